package dev.pawl.engine.schedule;

/** A token bucket that may go into debt, because a callback's cost is known only afterwards. */
final class RateLimit {
  private final long burstNanos;
  private double nanosPerUnit;
  private long readyNanos;

  RateLimit(long burstNanos, long nowNanos) {
    this.burstNanos = burstNanos;
    readyNanos = nowNanos - burstNanos;
  }

  void setRate(long unitsPerSecond) {
    nanosPerUnit = 1e9 / Math.max(1, unitsPerSecond);
  }

  void charge(long units, long nowNanos) {
    readyNanos = Math.max(readyNanos, nowNanos - burstNanos) + (long) (units * nanosPerUnit);
  }

  /** Returns the time from which there is no debt. */
  long getReadyNanos() {
    return readyNanos;
  }
}
