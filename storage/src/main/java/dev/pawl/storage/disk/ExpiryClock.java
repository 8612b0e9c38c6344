package dev.pawl.storage.disk;

import dev.pawl.protocol.time.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The time by which data expires. After a start or a jump, and while the peers' clocks disagree
 * with the wall clock, it counts on from the last confirmed time on the monotonic clock. A leader's
 * time is confirmed in place of a wall clock that is ahead. Thread-safe.
 */
public final class ExpiryClock {
  private static final long MAX_STEP_MILLIS = 5_000;
  private static final long NO_WINDOW = Long.MIN_VALUE;

  private final Clock clock;
  private final long confirmationMillis;

  // An offset is the wall clock minus the monotonic clock.
  private long confirmedOffsetMillis;
  private long observedOffsetMillis;

  /** The monotonic time from which the observed offset counts as confirmed. */
  private long deadlineMillis;

  /**
   * The monotonic time at which the current window of a leader's reports began, or {@link
   * #NO_WINDOW}.
   */
  private long windowStartMillis = NO_WINDOW;

  private long minLeaderOffsetMillis;
  private boolean isLeaderTimeConfirmed;

  /**
   * Starts at {@code startMillis}, a time that has certainly passed.
   *
   * @param confirmationDelay how long after a jump {@link #reportDisagreement} may take to be
   *     called
   */
  public ExpiryClock(Clock clock, long startMillis, Duration confirmationDelay) {
    this.clock = clock;
    confirmationMillis = confirmationDelay.toMillis();
    long monotonicMillis = getMonotonicMillis();
    confirmedOffsetMillis = startMillis - monotonicMillis;
    observedOffsetMillis = clock.getEpochMillis() - monotonicMillis;
    deadlineMillis = monotonicMillis + confirmationMillis;
  }

  public synchronized void reportDisagreement() {
    deadlineMillis = getMonotonicMillis() + confirmationMillis;
    windowStartMillis = NO_WINDOW;
    isLeaderTimeConfirmed = false;
  }

  /**
   * Reports a disagreement, with the time of a leader. That clock may be wrong until its node hands
   * over, so only the lowest offset within the confirmation delay is confirmed.
   */
  public synchronized void reportLeaderTime(long leaderMillis) {
    long monotonicMillis = getMonotonicMillis();
    if (windowStartMillis == NO_WINDOW || monotonicMillis >= deadlineMillis) {
      windowStartMillis = monotonicMillis;
      minLeaderOffsetMillis = Long.MAX_VALUE;
    }
    deadlineMillis = monotonicMillis + confirmationMillis;
    minLeaderOffsetMillis = Math.min(minLeaderOffsetMillis, leaderMillis - monotonicMillis);
    if (monotonicMillis - windowStartMillis >= confirmationMillis) {
      confirmedOffsetMillis = Math.max(confirmedOffsetMillis, minLeaderOffsetMillis);
      windowStartMillis = NO_WINDOW;
      isLeaderTimeConfirmed = true;
    }
  }

  /** Returns whether {@link #getEpochMillis} is the current time, and not only a lower bound. */
  public synchronized boolean isTimeConfirmed() {
    return isWallClockConfirmed() || isLeaderTimeConfirmed;
  }

  public synchronized boolean isWallClockConfirmed() {
    long monotonicMillis = getMonotonicMillis();
    long offsetMillis = clock.getEpochMillis() - monotonicMillis;
    if (Math.abs(offsetMillis - observedOffsetMillis) > MAX_STEP_MILLIS) {
      reportDisagreement();
    }
    observedOffsetMillis = offsetMillis;
    return monotonicMillis >= deadlineMillis;
  }

  /** Returns a time that is never later than the wall clock's. */
  public synchronized long getEpochMillis() {
    if (isWallClockConfirmed()) {
      confirmedOffsetMillis = observedOffsetMillis;
    }
    return getMonotonicMillis() + Math.min(confirmedOffsetMillis, observedOffsetMillis);
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
