package dev.pawl.engine.runtime;

/**
 * Makes the partitions of a loop that fires many timers fire them together. Otherwise each
 * partition would commit and replicate an entry in every millisecond, which costs more than its
 * callbacks.
 */
public final class TimerTick {
  private static final long INTERVAL_MILLIS = 20;

  private static final long PERIOD_NANOS = 100_000_000;

  /** Fewer wake-ups per period cost too little to delay them. */
  private static final int MIN_WAKEUP_COUNT = 200;

  private long periodEndNanos = Long.MIN_VALUE;
  private int wakeupCount;
  private long tickEndNanos = Long.MIN_VALUE;

  public void onWakeup(long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      wakeupCount = 0;
    }
    if (++wakeupCount == MIN_WAKEUP_COUNT) {
      tickEndNanos = periodEndNanos + PERIOD_NANOS;
    }
  }

  /** Returns the time at which to handle a wake-up, which is the same on every node. */
  public long roundUp(long wakeupMillis, long nowNanos) {
    return nowNanos >= tickEndNanos || wakeupMillis > Long.MAX_VALUE - INTERVAL_MILLIS
        ? wakeupMillis
        : Math.ceilDiv(wakeupMillis, INTERVAL_MILLIS) * INTERVAL_MILLIS;
  }
}
