package dev.pawl.protocol.time;

/** A token bucket that may go into debt, because some costs are known only afterwards. */
public final class RateLimit {
  /** Over a year, and small enough that the charges of one message cannot overflow. */
  private static final long MAX_CHARGE_NANOS = 1L << 55;

  private final long burstNanos;
  private double nanosPerUnit;
  private long readyNanos;

  public RateLimit(long burstNanos, long nowNanos) {
    this.burstNanos = burstNanos;
    readyNanos = nowNanos - burstNanos;
  }

  public void setRate(long unitsPerSecond) {
    nanosPerUnit = 1e9 / Math.max(1, unitsPerSecond);
  }

  /** Sets the rate of a bucket that is in use. Its debt keeps its size in units, not in time. */
  public void changeRate(long unitsPerSecond, long nowNanos) {
    double debtUnits = (readyNanos - nowNanos) / nanosPerUnit;
    setRate(unitsPerSecond);
    if (readyNanos > nowNanos) {
      readyNanos = nowNanos + toNanos(debtUnits);
    }
  }

  public void charge(long units, long nowNanos) {
    readyNanos = Math.max(readyNanos, nowNanos - burstNanos) + toNanos((double) units);
  }

  private long toNanos(double units) {
    return Math.min((long) (units * nanosPerUnit), MAX_CHARGE_NANOS);
  }

  /** Returns the time from which there is no debt. */
  public long getReadyNanos() {
    return readyNanos;
  }

  /** Charges {@code units} and returns true, unless there is debt. */
  public boolean tryCharge(long units, long nowNanos) {
    if (readyNanos > nowNanos) {
      return false;
    }
    charge(units, nowNanos);
    return true;
  }
}
