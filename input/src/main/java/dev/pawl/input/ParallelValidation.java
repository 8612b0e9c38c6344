package dev.pawl.input;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Validates a UTF-8 file in parts, on several threads. Each part is read after the file's first
 * lines, which supply the header.
 *
 * <p>The parts are cut at line breaks, which need not end a row. But the first part that ends
 * inside a row is invalid, so if all are valid, every cut was between rows. In any other case there
 * is no verdict, and only a read from the start can give one.
 */
public final class ParallelValidation {
  public interface ReaderFactory {
    RowReader open(InputStream input) throws IOException;
  }

  /** A cut is at the last line break within this many bytes. */
  private static final int WINDOW_BYTES = 64 << 10;

  private ParallelValidation() {}

  /** Returns the number of rows if all are valid, and otherwise nothing. */
  public static OptionalLong tryCountRows(Path file, int partCount, ReaderFactory readers)
      throws IOException {
    long sizeBytes = Files.size(file);
    byte[] head = readLines(file, 0);
    boolean hasWideCharacters = IntStream.range(0, head.length).anyMatch(index -> head[index] == 0);
    if (partCount < 2 || sizeBytes / partCount <= WINDOW_BYTES || hasWideCharacters) {
      return OptionalLong.empty();
    }
    long[] cuts = new long[partCount + 1];
    for (int index = 0; index < partCount; index++) {
      long offset = sizeBytes / partCount * index;
      cuts[index] = offset + readLines(file, offset).length;
      if (cuts[index] == offset) {
        return OptionalLong.empty();
      }
    }
    cuts[partCount] = sizeBytes;
    try {
      long headCount = countRows(readers, head, file, 0, 0);
      return headCount == 0
          ? OptionalLong.empty()
          : OptionalLong.of(
              headCount
                  + IntStream.range(0, partCount)
                      .parallel()
                      .mapToLong(
                          index ->
                              countRows(readers, head, file, cuts[index], cuts[index + 1])
                                  - headCount)
                      .sum());
    } catch (PawlException | IncompleteRowException | UncheckedIOException _) {
      return OptionalLong.empty();
    }
  }

  private static byte[] readLines(Path file, long offset) throws IOException {
    try (InputStream input = openRange(file, offset, offset + WINDOW_BYTES)) {
      byte[] bytes = input.readAllBytes();
      int length = bytes.length;
      while (length > 0 && bytes[length - 1] != '\n') {
        length--;
      }
      return Arrays.copyOf(bytes, length);
    }
  }

  private static long countRows(
      ReaderFactory readers, byte[] head, Path file, long start, long end) {
    try (InputStream range = openRange(file, start, end);
        RowReader reader =
            readers.open(new SequenceInputStream(new ByteArrayInputStream(head), range))) {
      long count = 0;
      while (reader.readRow() != null) {
        count++;
      }
      if (reader instanceof CsvRowReader csv && csv.hasSecondHeader()) {
        throw new PawlException(ErrorCode.INVALID_ARGUMENT, "later parts have another header");
      }
      return count;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream openRange(Path file, long start, long end) throws IOException {
    return BoundedInputStream.builder()
        .setInputStream(Channels.newInputStream(Files.newByteChannel(file).position(start)))
        .setMaxCount(end - start)
        .get();
  }
}
