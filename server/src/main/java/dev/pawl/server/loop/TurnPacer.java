package dev.pawl.server.loop;

/**
 * Decides how soon a loop's next turn may start. Each turn costs a WAL write, a frame per peer and
 * the wake-ups of their threads, whatever its size, and a message waits for four turns.
 *
 * <p>So the interval grows with the fourth power of the loop's utilization. The turns of a lightly
 * loaded loop follow each other at once, and a busy loop, whose CPU time is worth more than
 * latency, takes large batches. See journal/turn-pacing.md.
 */
final class TurnPacer {
  private static final long MAX_INTERVAL_NANOS = 5_000_000;

  /** The utilization at which the interval reaches its maximum. */
  private static final double HIGH_UTILIZATION = 0.4;

  /** The time over which the utilization is averaged. */
  private static final double AVERAGING_NANOS = 200_000_000;

  private double utilization;
  private long lastEndNanos;

  TurnPacer(long nowNanos) {
    lastEndNanos = nowNanos;
  }

  /** Returns the earliest start of the next turn. */
  long onTurnEnded(long startNanos, long endNanos) {
    long busyNanos = endNanos - startNanos;
    long periodNanos = endNanos - lastEndNanos;
    lastEndNanos = endNanos;
    utilization = (utilization * AVERAGING_NANOS + busyNanos) / (AVERAGING_NANOS + periodNanos);
    double load = Math.min(1, utilization / HIGH_UTILIZATION);
    return startNanos + (long) (MAX_INTERVAL_NANOS * Math.pow(load, 4));
  }
}
