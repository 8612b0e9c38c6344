package dev.pawl.server.local;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a condition that offers no notification. */
public final class Polling {
  private static final long MIN_INTERVAL_MILLIS = 5;
  private static final long MAX_INTERVAL_MILLIS = 200;

  private Polling() {}

  /** A condition whose exception ends the wait. */
  public interface Condition {
    boolean isMet() throws IOException;
  }

  /** Returns whether {@code condition} was met within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long intervalMillis = MIN_INTERVAL_MILLIS;
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      sleep(Duration.ofMillis(intervalMillis));
      intervalMillis = Math.min(intervalMillis * 3 / 2, MAX_INTERVAL_MILLIS);
    }
    return true;
  }

  static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting");
    }
  }
}
