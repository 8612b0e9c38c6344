package dev.pawl.cli.send;

import dev.pawl.input.InputRow;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.BiPredicate;
import org.apache.commons.io.output.DeferredFileOutputStream;

/**
 * Rows that wait to be sent, with their checksums: in memory, or past a limit in a temporary file.
 */
final class HeldRows implements Closeable {
  private static final int MAX_MEMORY_BYTES = 64 << 20;

  private final DeferredFileOutputStream storage =
      DeferredFileOutputStream.builder()
          .setThreshold(MAX_MEMORY_BYTES)
          .setPrefix("pawl-send-")
          .get();
  private final DataOutputStream output = new DataOutputStream(new BufferedOutputStream(storage));
  private long rowCount;

  void add(InputRow row, int checksum) throws IOException {
    output.writeLong(row.lineNumber());
    output.writeLong(row.sequence());
    output.writeInt(row.key().length);
    output.write(row.key());
    output.writeInt(row.payload().length);
    output.write(row.payload());
    output.writeBoolean(row.isHeader());
    output.writeInt(checksum);
    rowCount++;
    if (storage.getFile() != null) {
      storage.getFile().deleteOnExit(); // A signal ends the command without closing this.
    }
  }

  /** Passes each row to {@code sender} until that returns false, and returns whether none did. */
  boolean sendAll(BiPredicate<InputRow, Integer> sender) throws IOException {
    output.close();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(storage.toInputStream()))) {
      for (long index = 0; index < rowCount; index++) {
        InputRow row =
            new InputRow(
                input.readLong(),
                input.readLong(),
                input.readNBytes(input.readInt()),
                input.readNBytes(input.readInt()),
                input.readBoolean());
        if (!sender.test(row, input.readInt())) {
          return false;
        }
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    try {
      output.close();
    } finally {
      if (storage.getPath() != null) {
        Files.deleteIfExists(storage.getPath());
      }
    }
  }
}
