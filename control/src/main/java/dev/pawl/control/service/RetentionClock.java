package dev.pawl.control.service;

import dev.pawl.protocol.time.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The time by which versions age. Dropping one cannot be undone, so from the first trusted reading
 * on, it advances no faster than the monotonic clock.
 */
final class RetentionClock {
  private boolean hasOffset;
  private long offsetMillis;

  /** Returns 0 until the wall clock has been trusted once. */
  long readMillis(Clock clock, boolean isTrusted) {
    long wallMillis = clock.getEpochMillis();
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    if (isTrusted && !hasOffset) {
      hasOffset = true;
      offsetMillis = wallMillis - monotonicMillis;
    }
    return hasOffset ? Math.min(wallMillis, monotonicMillis + offsetMillis) : 0;
  }
}
