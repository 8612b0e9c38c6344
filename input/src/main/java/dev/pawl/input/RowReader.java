package dev.pawl.input;

import dev.pawl.protocol.PawlException;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads an input's messages as they arrive, in bounded memory. */
public interface RowReader extends Closeable {
  /**
   * Returns the next message, which is within the size limits, or null at the end. Bad input throws
   * a {@link PawlException} that names the line and the cause.
   */
  @Nullable InputRow readRow() throws IOException;
}
