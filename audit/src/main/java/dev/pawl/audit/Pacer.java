package dev.pawl.audit;

import dev.pawl.audit.history.History;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Spaces one thread's messages at a rate, and makes up for at most a second of delay. */
final class Pacer {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MIN_SLEEP_NANOS = Duration.ofMillis(2).toNanos();

  private final double intervalNanos;
  private long nextTimeNanos = History.getTimeNanos();

  Pacer(double messagesPerSecond) {
    intervalNanos = SECOND_NANOS / messagesPerSecond;
  }

  void waitForTurn(int messageCount) {
    long nowNanos = History.getTimeNanos();
    if (nextTimeNanos - nowNanos > MIN_SLEEP_NANOS) {
      LockSupport.parkNanos(nextTimeNanos - nowNanos);
    }
    nextTimeNanos =
        Math.max(nextTimeNanos, nowNanos - SECOND_NANOS) + (long) (messageCount * intervalNanos);
  }
}
