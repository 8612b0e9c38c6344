package dev.pawl.replication.loop;

import dev.pawl.replication.transport.Peer;
import java.util.concurrent.TimeUnit;

/**
 * Paces a host's planned handovers. A node that has just started runs uncompiled code, and stalls
 * if it gains much traffic at once. So traffic moves to each peer at a bounded rate, and not at all
 * while that peer's loop is busy or warming up. See journal/rolling-restart.md.
 */
public final class HandoverPacer {
  /** The intake, in bytes per second, that a peer gains in one second. */
  private static final double GROWTH_PER_SECOND = 2 << 20;

  /** Lets many light groups move in one turn. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int BUSY_PERCENT = 45;

  /** A peer that is no more than this above the local loop is not busy, but shares an overload. */
  private static final int MARGIN_PERCENT = 10;

  private static final double AVERAGING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Above any utilization and its margin. */
  private static final int REFUSING_PERCENT = 127;

  /**
   * A host refuses handovers for this long after its first election, half as long after its second,
   * and so on.
   */
  private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Below this utilization, even uncompiled code keeps up, so there is no slow start. */
  private static final int LIGHT_PERCENT = 10;

  private final Scheduler scheduler;
  private boolean isWarmingUp;
  private long wonElectionCount;
  private long refusalEndNanos;
  private double utilization;
  private long lastTurnNanos;

  public HandoverPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void onTurnEnded(long durationNanos) {
    long elapsedNanos = Math.max(durationNanos, scheduler.getNowNanos() - lastTurnNanos);
    lastTurnNanos = scheduler.getNowNanos();
    utilization =
        (utilization * AVERAGING_NANOS + durationNanos) / (AVERAGING_NANOS + elapsedNanos);
  }

  /** Sets whether a replica of this host is replaying its log or loading its state. */
  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  public void onElectionWon() {
    refusalEndNanos = scheduler.getNowNanos() + SLOW_START_NANOS / ++wonElectionCount;
  }

  /** Returns what peers are told: the utilization, or a higher value to refuse all handovers. */
  public int getLoadPercent() {
    int percent = getUtilizationPercent();
    boolean isStartingSlowly =
        scheduler.getNowNanos() < refusalEndNanos && percent >= LIGHT_PERCENT;
    return isWarmingUp || isStartingSlowly ? REFUSING_PERCENT : percent;
  }

  /** Returns the share of the recent time that this loop's turns have taken. */
  private int getUtilizationPercent() {
    return (int) (100 * utilization);
  }

  /** Returns whether a group with this intake may move to {@code peer} now, and counts it if so. */
  public boolean tryAcquire(Peer peer, double bytesPerSecond) {
    long startNanos = Math.max(scheduler.getNowNanos(), peer.nextHandoverNanos);
    if (startNanos > scheduler.getNowNanos() + BURST_NANOS
        || peer.loadPercent > Math.max(BUSY_PERCENT, getUtilizationPercent() + MARGIN_PERCENT)) {
      return false;
    }
    long intervalNanos = (long) (1e9 * bytesPerSecond / GROWTH_PER_SECOND);
    peer.nextHandoverNanos = startNanos + Math.min(intervalNanos, MAX_INTERVAL_NANOS);
    return true;
  }
}
