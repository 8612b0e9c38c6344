package dev.pawl.engine.runtime;

/** The latest run of overlapping holds of timers, in monotonic time. */
public final class HoldInterval {
  private long startNanos = Long.MAX_VALUE;
  private long endNanos = Long.MIN_VALUE;

  public void addHold(long fromNanos, long untilNanos) {
    startNanos = fromNanos > endNanos ? fromNanos : Math.min(startNanos, fromNanos);
    endNanos = Math.max(endNanos, untilNanos);
  }

  /** Adds {@code other}, unless it has ended by {@code nowNanos}. */
  public void addIfInEffect(HoldInterval other, long nowNanos) {
    if (nowNanos < other.endNanos) {
      addHold(other.startNanos, other.endNanos);
    }
  }

  public void clear() {
    startNanos = Long.MAX_VALUE;
    endNanos = Long.MIN_VALUE;
  }

  public boolean isEmpty() {
    return endNanos == Long.MIN_VALUE;
  }

  public long getStartNanos() {
    return startNanos;
  }

  public long getEndNanos() {
    return endNanos;
  }
}
