package dev.pawl.verify.simulation.cluster;

/** The simulated times between which an operation took effect. The end may be never. */
public record Interval(long startNanos, long endNanos) {
  public boolean precedes(Interval other) {
    return endNanos < other.startNanos;
  }

  @Override
  public String toString() {
    return "[" + Environment.formatTime(startNanos) + ", " + Environment.formatTime(endNanos) + "]";
  }
}
