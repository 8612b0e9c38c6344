package dev.pawl.replication;

import java.util.concurrent.TimeUnit;

/**
 * Limits the snapshots that a host sends, so that they yield to intake. Their rate rises while it
 * is what holds them back, and halves when a client is answered late. See journal/repair-pacing.md.
 */
final class SnapshotPacer {
  /** Appends and acknowledgements wait behind a chunk on the same connection. */
  static final int MAX_CHUNK_BYTES = 256 << 10;

  /** The ratio of the highest rate to the lowest, at which a repair still ends. */
  static final int RATE_RANGE = 32;

  private static final int MAX_TRANSFER_COUNT = 4;
  private static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double GROWTH = 1.1;

  private final Scheduler scheduler;
  private final CatchUpThrottle throttle;
  private final double maxBytesPerSecond;
  private double bytesPerSecond;
  private long nextIncreaseNanos;
  private long nextDecreaseNanos;
  private int transferCount;

  SnapshotPacer(Scheduler scheduler, long maxBytesPerSecond) {
    this.scheduler = scheduler;
    this.maxBytesPerSecond = (double) maxBytesPerSecond;
    bytesPerSecond = this.maxBytesPerSecond / RATE_RANGE;
    throttle = new CatchUpThrottle(scheduler, bytesPerSecond);
  }

  void onLateAnswer() {
    if (scheduler.getNowNanos() >= nextDecreaseNanos) {
      nextDecreaseNanos = scheduler.getNowNanos() + ADJUSTMENT_INTERVAL_NANOS;
      multiplyRate(0.5);
    }
  }

  /** Takes {@code byteCount} from the budget, or schedules {@code group} to try again. */
  boolean tryAcquireBytes(Group group, int byteCount) {
    boolean isAcquired = throttle.tryAcquireBytes(group, byteCount);
    if (!isAcquired && scheduler.getNowNanos() >= nextIncreaseNanos) {
      multiplyRate(GROWTH);
    }
    return isAcquired;
  }

  void releaseBytes(long byteCount) {
    throttle.releaseBytes(byteCount);
  }

  /** Takes one of the few transfer permits, or schedules {@code group} to try again. */
  boolean tryAcquireTransfer(Group group) {
    if (transferCount == MAX_TRANSFER_COUNT) {
      throttle.scheduleRetry(group);
      return false;
    }
    transferCount++;
    return true;
  }

  void releaseTransfer() {
    transferCount--;
  }

  private void multiplyRate(double factor) {
    nextIncreaseNanos = scheduler.getNowNanos() + ADJUSTMENT_INTERVAL_NANOS;
    bytesPerSecond =
        Math.clamp(bytesPerSecond * factor, maxBytesPerSecond / RATE_RANGE, maxBytesPerSecond);
    throttle.setRate(bytesPerSecond);
  }
}
