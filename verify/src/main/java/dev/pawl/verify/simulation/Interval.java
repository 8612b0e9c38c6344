package dev.pawl.verify.simulation;

/** The simulated times between which an operation took effect. The end may be never. */
record Interval(long startNanos, long endNanos) {
  boolean precedes(Interval other) {
    return endNanos < other.startNanos;
  }

  @Override
  public String toString() {
    return "[" + Environment.formatTime(startNanos) + ", " + Environment.formatTime(endNanos) + "]";
  }
}
