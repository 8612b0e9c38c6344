package dev.pawl.storage.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The pipe that is this process's standard output, if it is one. Linux only. */
public final class OutputPipe {
  private static final int STDOUT_FILENO = 1;
  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final int POLL_INTERVAL_MILLIS = 2;
  private static final Path PATH = Path.of("/proc/self/fd/" + STDOUT_FILENO);
  private static final MethodHandle POLL = Libc.linkFunction("poll", ADDRESS, JAVA_LONG, JAVA_INT);

  /** Its {@code available} is the ioctl FIONREAD, which works on either end of a pipe. */
  private static final FileInputStream UNREAD_BYTES = new FileInputStream(FileDescriptor.out);

  private OutputPipe() {}

  /**
   * Returns true once the reader has read all that was written, or at once if there is no pipe.
   * Returns false if the reader closes the pipe before that, or reads nothing for {@code timeout}.
   */
  public static boolean waitUntilEmpty(Duration timeout) throws IOException {
    if (!Files.exists(PATH) || ((int) Files.getAttribute(PATH, "unix:mode") & S_IFMT) != S_IFIFO) {
      return true;
    }
    long readAtNanos = System.nanoTime();
    int unreadBytes = UNREAD_BYTES.available();
    boolean isClosed = false;
    while (unreadBytes > 0
        && !isClosed
        && Duration.ofNanos(System.nanoTime() - readAtNanos).compareTo(timeout) < 0) {
      isClosed = pollForClose();
      int previousBytes = unreadBytes;
      unreadBytes = UNREAD_BYTES.available();
      if (unreadBytes < previousBytes) {
        readAtNanos = System.nanoTime();
      }
    }
    return unreadBytes == 0;
  }

  private static boolean pollForClose() {
    try (Arena arena = Arena.ofConfined()) {
      // A struct pollfd that requests no event still gets POLLERR.
      MemorySegment request = arena.allocateFrom(JAVA_INT, STDOUT_FILENO, 0);
      return (int) POLL.invokeExact(request, 1L, POLL_INTERVAL_MILLIS) > 0;
    } catch (Throwable error) {
      throw new LinkageError("cannot poll standard output", error);
    }
  }
}
