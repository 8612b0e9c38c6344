package dev.pawl.engine.timers;

import dev.pawl.engine.runtime.HoldInterval;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.time.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Delays a partition's timers after an outage, for as long as it lasted and at most 10 s. A timer
 * that detects silence would otherwise fire before the messages that senders are still retrying.
 *
 * <p>Every replica keeps its own, from what it sees, so the delay survives a handover. An outage is
 * any gap between two moments at which the partition was available. Gaps count on the wall clock
 * too, which covers a suspended machine, and a jump of all clocks that makes timers due at once.
 *
 * <p>Outages in close succession extend the hold, but not for every timer. The hold's time is
 * counted in periods of 20 s, and a timer that was due throughout a period is released from it. So
 * no timer starves while a disk stays slow, and a recent one still waits for the latest outage.
 */
final class TimerHold {
  /** The sum of the holds that one timer waits for before it may be released. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Longer than the interval between the turns of an idle loop. */
  static final long MIN_OUTAGE_MILLIS = 500;

  /** How long a leader may have been dead before its followers notice. */
  private static final long DETECTION_MILLIS = 1_000;

  private final PartitionState state;

  /** Also has the holds that a partition without timers would have had with some. */
  private final HoldInterval interval = new HoldInterval();

  private long availableEpochMillis;
  private long availableNanos;
  private long endNanos;

  /** For how long before {@link #availableNanos} the current outage has lasted. */
  private long undetectedMillis;

  /** By how much the hold was extended since the recorded time {@link #periodStartMillis}. */
  private long periodHoldNanos = PERIOD_NANOS;

  private long periodStartMillis = Long.MIN_VALUE;
  private long releasedThroughMillis = Long.MIN_VALUE;

  TimerHold(PartitionState state, long nowNanos) {
    this.state = state;
    availableNanos = nowNanos;
    endNanos = nowNanos;
  }

  /** Returns how long to delay timers after an outage of {@code outageMillis}. */
  static long getHoldNanos(long outageMillis) {
    return outageMillis < MIN_OUTAGE_MILLIS
        ? 0
        : TimeUnit.MILLISECONDS.toNanos(Math.min(outageMillis, HoldTimers.MAX_HOLD_MILLIS));
  }

  /**
   * A follower's outage ends with a recent entry, not with an election, because the winner may
   * still have its log to apply.
   */
  void onFollowerTurn(long nowNanos, long epochMillis, boolean hasLeader) {
    if (Math.abs(epochMillis - state.getTimeMillis()) < DETECTION_MILLIS
        || (hasLeader && getGapMillis(nowNanos, epochMillis) < MIN_OUTAGE_MILLIS)) {
      onAvailable(nowNanos, epochMillis);
    }
  }

  /**
   * A replica that was down during an outage learns of it from the gap between two entries, once it
   * has applied the second. The first had the time {@code previousMillis}.
   */
  void onEntryApplied(long previousMillis, Clock clock) {
    if (availableEpochMillis == 0) {
      long ageMillis = Math.max(0, clock.getEpochMillis() - state.getTimeMillis());
      // The gap may have been idle, so the history gets no hold for it.
      extend(
          clock.getMonotonicNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis),
          state.getTimeMillis() - previousMillis);
    }
  }

  /** A follower cannot see that its leader does not commit, until the leader's note commits. */
  void onStallNoteApplied(Clock clock) {
    if (availableEpochMillis != 0) {
      long stallMillis = clock.getEpochMillis() - state.getTimeMillis();
      extend(clock.getMonotonicNanos(), stallMillis + MIN_OUTAGE_MILLIS);
      addToInterval(clock.getMonotonicNanos(), stallMillis, stallMillis + MIN_OUTAGE_MILLIS);
    }
  }

  /** A new leader cannot tell how long its predecessor was silent, so it assumes the longest. */
  void onLeadershipGained(long nowNanos, long epochMillis) {
    long outageMillis = getGapMillis(nowNanos, epochMillis) + DETECTION_MILLIS;
    extend(nowNanos, outageMillis);
    // The predecessor fired timers until its last entry.
    long sinceLastEntryMillis = Math.max(0, epochMillis - state.getTimeMillis());
    addToInterval(nowNanos, Math.min(outageMillis, sinceLastEntryMillis), outageMillis);
  }

  /** Reports that the leader does not commit, which it notices only after some time. */
  void onStalled() {
    undetectedMillis = Math.max(undetectedMillis, MIN_OUTAGE_MILLIS);
  }

  /** Continues a predecessor's hold, of which {@code remainingMillis} are left. */
  void onHoldInherited(long nowNanos, long remainingMillis) {
    extend(nowNanos, remainingMillis);
    addToInterval(nowNanos, 0, remainingMillis);
  }

  /** Reports that the current outage has lasted for at least {@code outageMillis}. */
  void onOutageInherited(long nowNanos, long epochMillis, long outageMillis) {
    undetectedMillis =
        Math.max(undetectedMillis, outageMillis - getGapMillis(nowNanos, epochMillis));
  }

  long getUndetectedMillis() {
    return undetectedMillis;
  }

  /** Returns the time since the partition last took messages. */
  long getOutageMillis(long nowNanos, long epochMillis) {
    return getGapMillis(nowNanos, epochMillis) + undetectedMillis;
  }

  /** Reports that the partition takes messages. */
  void onAvailable(long nowNanos, long epochMillis) {
    long outageMillis = getOutageMillis(nowNanos, epochMillis);
    extend(nowNanos, outageMillis);
    addToInterval(nowNanos, getGapMillis(nowNanos, epochMillis), outageMillis);
    undetectedMillis = 0;
    availableNanos = nowNanos;
    availableEpochMillis = epochMillis;
  }

  /** Starts the next period at the recorded time {@code timeMillis}, if this one is complete. */
  void advancePeriod(long timeMillis) {
    if (periodHoldNanos >= PERIOD_NANOS) {
      // A period that started during a jump of the clocks, since corrected, releases nothing.
      if (periodStartMillis < timeMillis) {
        releasedThroughMillis = periodStartMillis;
      }
      periodStartMillis = timeMillis;
      periodHoldNanos = 0;
    }
  }

  /** Returns the monotonic time before which only released timers may fire. */
  long getEndNanos() {
    return endNanos;
  }

  /** Adds the hold that is in effect to {@code sum}, with an outage that has just ended. */
  void addHoldTo(HoldInterval sum, long nowNanos, long epochMillis) {
    addToInterval(
        nowNanos, getGapMillis(nowNanos, epochMillis), getOutageMillis(nowNanos, epochMillis));
    if (nowNanos < endNanos) {
      // A hold that was inferred from a gap between entries is known only from here on.
      interval.addHold(nowNanos, endNanos);
    }
    sum.addIfInEffect(interval, nowNanos);
  }

  /**
   * Notes, only for the history, the hold after an outage of {@code outageMillis}, in whose last
   * {@code idleMillis} no timer has fired.
   */
  void addToInterval(long nowNanos, long idleMillis, long outageMillis) {
    long holdNanos = getHoldNanos(outageMillis);
    // The time before a partition's first record is no outage.
    if (holdNanos > 0 && state.getPosition() != 0) {
      interval.addHold(nowNanos - TimeUnit.MILLISECONDS.toNanos(idleMillis), nowNanos + holdNanos);
    }
  }

  /** Returns the latest deadline of a timer that may fire during the hold. */
  long getReleasedThroughMillis() {
    return releasedThroughMillis;
  }

  private long getGapMillis(long nowNanos, long epochMillis) {
    // Before this replica was opened, its entries are all that shows when the partition ran.
    long sinceEpochMillis =
        availableEpochMillis == 0 ? state.getTimeMillis() : availableEpochMillis;
    return Math.max(
        TimeUnit.NANOSECONDS.toMillis(nowNanos - availableNanos), epochMillis - sinceEpochMillis);
  }

  /** Delays timers from {@code nowNanos} on, as after an outage of {@code outageMillis}. */
  private void extend(long nowNanos, long outageMillis) {
    if (state.getWakeups().hasTimers()) {
      long newEndNanos = Math.max(endNanos, nowNanos + getHoldNanos(outageMillis));
      periodHoldNanos += newEndNanos - Math.max(endNanos, nowNanos);
      endNanos = newEndNanos;
    }
  }
}
