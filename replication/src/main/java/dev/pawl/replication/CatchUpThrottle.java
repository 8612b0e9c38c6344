package dev.pawl.replication;

import java.util.concurrent.TimeUnit;

/**
 * Limits a host's log reads, or its snapshots, for lagging followers, so that they spare intake.
 */
final class CatchUpThrottle {
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final double BURST_SECONDS = 0.1;

  private final Scheduler scheduler;
  private double bytesPerSecond;
  private double availableBytes;
  private long refillNanos;

  CatchUpThrottle(Scheduler scheduler, double bytesPerSecond) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
  }

  void setRate(double newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  /** Takes {@code byteCount} from the budget, or schedules {@code group} to try again. */
  boolean tryAcquireBytes(Group group, int byteCount) {
    double elapsedSeconds = (scheduler.getNowNanos() - refillNanos) / 1e9;
    refillNanos = scheduler.getNowNanos();
    availableBytes =
        Math.min(availableBytes + elapsedSeconds * bytesPerSecond, BURST_SECONDS * bytesPerSecond);
    if (availableBytes < 0) {
      scheduleRetry(group);
      return false;
    }
    availableBytes -= byteCount;
    return true;
  }

  /**
   * Adds to the budget: the unused part of a read, or the size of a new entry, so that a follower
   * gains on the leader at any intake rate.
   */
  void releaseBytes(long byteCount) {
    availableBytes += byteCount;
  }

  void scheduleRetry(Group group) {
    scheduler.wakeAt(group, scheduler.getNowNanos() + RETRY_NANOS);
  }
}
