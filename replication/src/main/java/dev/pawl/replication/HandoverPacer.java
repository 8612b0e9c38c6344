package dev.pawl.replication;

import java.util.concurrent.TimeUnit;

/**
 * Paces a host's planned handovers. A node that has just started runs uncompiled code, and stalls
 * if it gains much traffic at once. So traffic moves to each peer at a bounded rate, and not at all
 * while that peer's loop is busy. See journal/rolling-restart.md.
 */
final class HandoverPacer {
  /** The intake, in bytes per second, that a peer gains in one second. */
  private static final double GROWTH_PER_SECOND = 2 << 20;

  /** Lets many light groups move in one turn. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int BUSY_PERCENT = 60;

  /** A peer that is no more than this above the local loop is not busy, but shares an overload. */
  private static final int MARGIN_PERCENT = 10;

  private static final double AVERAGING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private double utilization;
  private long lastTurnNanos;

  HandoverPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void onTurnEnded(long durationNanos) {
    long elapsedNanos = Math.max(durationNanos, scheduler.getNowNanos() - lastTurnNanos);
    lastTurnNanos = scheduler.getNowNanos();
    utilization =
        (utilization * AVERAGING_NANOS + durationNanos) / (AVERAGING_NANOS + elapsedNanos);
  }

  /** Returns the share of the recent time that this loop's turns have taken. */
  int getUtilizationPercent() {
    return (int) (100 * utilization);
  }

  /** Returns whether a group with this intake may move to {@code peer} now, and counts it if so. */
  boolean tryAcquire(Peer peer, double bytesPerSecond) {
    long startNanos = Math.max(scheduler.getNowNanos(), peer.nextHandoverNanos);
    if (startNanos > scheduler.getNowNanos() + BURST_NANOS
        || peer.utilizationPercent
            > Math.max(BUSY_PERCENT, getUtilizationPercent() + MARGIN_PERCENT)) {
      return false;
    }
    long intervalNanos = (long) (1e9 * bytesPerSecond / GROWTH_PER_SECOND);
    peer.nextHandoverNanos = startNanos + Math.min(intervalNanos, MAX_INTERVAL_NANOS);
    return true;
  }
}
