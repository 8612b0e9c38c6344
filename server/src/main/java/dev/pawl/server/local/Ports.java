package dev.pawl.server.local;

import dev.pawl.server.config.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports on which nothing listens. */
public final class Ports {
  static final String LOOPBACK_HOST = "127.0.0.1";

  /** Below the ephemeral range, so that no connection takes the port of a node that is down. */
  private static final int MAX_PORT = 32_000;

  private static final int MIN_PORT = 10_000;
  private static final int MAX_ATTEMPTS = 100;
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private Ports() {}

  /** Returns the first of {@code count} consecutive free ports. */
  public static int findFreeRange(int count) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - count);
      if (IntStream.range(first, first + count)
          .allMatch(port -> isFree(new Address(LOOPBACK_HOST, port)))) {
        return first;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports in %d..%d".formatted(count, MIN_PORT, MAX_PORT));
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
