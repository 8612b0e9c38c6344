package dev.pawl.cli.options;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** The content of a gzip file. It names a truncated file, for which the decoder has no message. */
final class GzipInput extends ProxyInputStream {
  private final Path file;

  private GzipInput(Path file, InputStream decoder) {
    super(decoder);
    this.file = file;
  }

  static InputStream decompress(Path file, InputStream input) throws IOException {
    try {
      // The JDK's decoder takes a damaged header of a later member for the end of the file.
      return new GzipInput(
          file,
          GzipCompressorInputStream.builder()
              .setInputStream(input)
              .setDecompressConcatenated(true)
              .get());
    } catch (IOException e) {
      throw describeError(file, e);
    }
  }

  @Override
  protected void handleIOException(IOException error) throws IOException {
    throw describeError(file, error);
  }

  private static IOException describeError(Path file, IOException error) {
    return error instanceof EOFException
        ? new IOException(file + " is truncated: it ends inside its gzip data", error)
        : error;
  }
}
