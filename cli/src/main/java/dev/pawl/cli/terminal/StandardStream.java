package dev.pawl.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** The process's standard output or error. Unlike {@link System#out}, it notices a closed pipe. */
public final class StandardStream extends PrintWriter {
  private static final int BUFFER_CHARS = 64 << 10;
  private static final int S_IFMT = 0xf000;
  private static final int S_IFCHR = 0x2000;

  private final FileDescriptor descriptor;
  private final Path path;

  public StandardStream(FileDescriptor descriptor, Path path) {
    super(
        new BufferedWriter(
            new OutputStreamWriter(new FileOutputStream(descriptor), UTF_8), BUFFER_CHARS),
        /* autoFlush= */ true);
    this.descriptor = descriptor;
    this.path = path;
  }

  /** Returns false for a pipe or socket, whose reader may fail after it has read a line. */
  public boolean isFileOrTerminal() throws IOException {
    return Files.isRegularFile(path)
        || (Files.exists(path)
            && ((int) Files.getAttribute(path, "unix:mode") & S_IFMT) == S_IFCHR);
  }

  /** Ends the last line of a regular file, which an interrupted writer may have left unfinished. */
  public void finishLastLine() throws IOException {
    if (Files.isRegularFile(path) && Files.isReadable(path) && Files.size(path) > 0) {
      try (InputStream content = Files.newInputStream(path)) {
        content.skipNBytes(Files.size(path) - 1);
        if (content.read() != '\n') {
          println();
        }
      }
    }
  }

  /** Makes what was flushed durable, if this is a regular file. */
  public void syncFile() throws IOException {
    if (Files.isRegularFile(path)) {
      descriptor.sync();
    }
  }
}
