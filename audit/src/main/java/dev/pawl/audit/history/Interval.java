package dev.pawl.audit.history;

/** A range of {@link History#getTimeNanos}, with both ends included. */
public record Interval(long startNanos, long endNanos) {
  public static final long NEVER = Long.MAX_VALUE;

  /** Returns the interval from {@code startNanos} until now. */
  public static Interval since(long startNanos) {
    return new Interval(startNanos, History.getTimeNanos());
  }

  public boolean overlaps(Interval other) {
    return startNanos <= other.endNanos && other.startNanos <= endNanos;
  }
}
