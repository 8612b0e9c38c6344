package dev.pawl.server.local;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.pawl.server.config.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports on which nothing listens. */
public final class Ports {
  static final String LOOPBACK_HOST = "127.0.0.1";

  /** Below the ephemeral range, so that no connection takes the port of a node that is down. */
  private static final int MAX_PORT = 32_000;

  private static final int MIN_PORT = 10_000;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /** Holds the next port to allocate, for all of the user's processes. */
  private static final Path CURSOR_FILE =
      Path.of(
          requireNonNull(System.getProperty("java.io.tmpdir")),
          "pawl-ports-" + Integer.toHexString(Objects.hashCode(System.getProperty("user.name"))));

  private Ports() {}

  /** Returns the first of {@code count} consecutive free ports. */
  public static int findFreeRange(int count) throws IOException {
    for (int attempt = 0; attempt < (MAX_PORT - MIN_PORT) / count; attempt++) {
      int first = allocateRange(CURSOR_FILE, count);
      if (IntStream.range(first, first + count)
          .allMatch(port -> isFree(new Address(LOOPBACK_HOST, port)))) {
        return first;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports in %d..%d".formatted(count, MIN_PORT, MAX_PORT));
  }

  /**
   * Returns the first of the {@code count} ports that follow the last allocation. A port is unbound
   * until its node starts and while that node is down, so a free port may belong to another
   * cluster. The first allocation is random, and so is each if {@code cursorFile} is not writable.
   */
  static synchronized int allocateRange(Path cursorFile, int count) {
    int first = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - count);
    try (FileChannel channel = FileChannel.open(cursorFile, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        FileLock _ = channel.lock()) {
      ByteBuffer cursor = ByteBuffer.allocate(Integer.BYTES);
      if (channel.read(cursor, 0) == Integer.BYTES) {
        int next = cursor.getInt(0);
        first = next >= MIN_PORT && next <= MAX_PORT - count ? next : MIN_PORT;
      }
      channel.write(cursor.clear().putInt(0, first + count), 0);
      return first;
    } catch (IOException _) {
      return first;
    }
  }

  static boolean isListening(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(address.resolve(), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  static boolean isFree(Address address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address.resolve());
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
