package dev.pawl.storage.blob;

import java.util.function.Consumer;

/** Takes the content of one blob of a known size and hash, a chunk at a time. */
public interface BlobWriter {
  /** Every result but {@link #INCOMPLETE} ends the write. */
  enum Result {
    INCOMPLETE,
    COMPLETE,
    /** The content has another hash or size. */
    MISMATCH,
    NO_SPACE
  }

  /** Adds the next chunk. Call it again, or {@link #abort}, only after {@code onWritten}. */
  void append(byte[] chunk, Consumer<Result> onWritten);

  /** Discards an incomplete write. */
  void abort();
}
