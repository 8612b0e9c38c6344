package dev.pawl.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Allocates the blocks of files with {@code posix_fallocate}. Thread-safe. */
final class Preallocation {
  private static final int O_WRONLY = 1;
  private static final int ENOSPC = 28;
  private static final MethodHandle OPEN = Libc.linkFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = Libc.linkFunction("close", JAVA_INT);
  private static final MethodHandle FALLOCATE =
      Libc.linkFunction("posix_fallocate", JAVA_INT, JAVA_LONG, JAVA_LONG);

  /** The JDK encodes paths in the character set of the locale. */
  private static final Charset PATH_CHARSET =
      Charset.forName(Objects.requireNonNull(System.getProperty("sun.jnu.encoding")));

  private Preallocation() {}

  /** Allocates a file's blocks from {@code offset} to {@code sizeBytes}, if they fit. */
  static boolean extendFile(Path path, long offset, long sizeBytes) throws IOException {
    int errorNumber = callFallocate(path, offset, sizeBytes - offset);
    if (errorNumber != 0 && errorNumber != ENOSPC) {
      throw new IOException(
          "cannot allocate " + sizeBytes + " bytes for " + path + ": errno " + errorNumber);
    }
    return errorNumber == 0;
  }

  private static int callFallocate(Path path, long offset, long length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      byte[] name = (path + "\0").getBytes(PATH_CHARSET);
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(JAVA_BYTE, name), O_WRONLY);
      if (descriptor < 0) {
        // This call throws an exception that names the cause.
        FileChannel.open(path, StandardOpenOption.WRITE).close();
        throw new IOException("open failed");
      }
      int errorNumber = (int) FALLOCATE.invokeExact(descriptor, offset, length);
      if ((int) CLOSE.invokeExact(descriptor) != 0) {
        throw new IOException("close failed");
      }
      return errorNumber;
    } catch (FileSystemException error) {
      throw error;
    } catch (Throwable error) {
      throw new IOException("cannot allocate " + path + ": " + error.getMessage(), error);
    }
  }
}
