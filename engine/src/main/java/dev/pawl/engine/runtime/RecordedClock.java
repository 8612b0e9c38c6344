package dev.pawl.engine.runtime;

import dev.pawl.protocol.time.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The time that a leader records for callbacks. It is the wall clock, but it never decreases and
 * never stands still: when the wall clock is behind the last recorded time, as after a correction,
 * it advances at 11/12 of the monotonic clock's rate until the two meet.
 */
final class RecordedClock {
  private static final long SLEW_DIVISOR = 12;

  private long originMillis;
  private long originNanos;

  RecordedClock(long lastRecordedMillis, long nowNanos) {
    originMillis = lastRecordedMillis;
    originNanos = nowNanos;
  }

  /** Returns the time that an entry would get. A reading that is not recorded leaves no trace. */
  long readMillis(long nowNanos, long wallMillis) {
    return Math.max(wallMillis, getSlewedMillis(nowNanos));
  }

  /** Like {@link #readMillis}, for an entry. No later reading is lower. */
  long recordMillis(long nowNanos, long wallMillis, Clock clock) {
    if (wallMillis > getSlewedMillis(nowNanos)) {
      originMillis = wallMillis;
      // nowNanos is from the start of the turn, so a pause since then would count twice.
      originNanos = clock.getMonotonicNanos();
    }
    return getSlewedMillis(nowNanos);
  }

  /** No later reading is below {@code minMillis}. */
  void advanceTo(long minMillis, long nowNanos) {
    if (minMillis > getSlewedMillis(nowNanos)) {
      originMillis = minMillis;
      originNanos = nowNanos;
    }
  }

  private long getSlewedMillis(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - originNanos);
    return originMillis + TimeUnit.NANOSECONDS.toMillis(elapsedNanos - elapsedNanos / SLEW_DIVISOR);
  }
}
