package dev.pawl.replication.loop;

import java.util.concurrent.TimeUnit;

/**
 * Limits the snapshots and old entries that a host sends, so that they yield to intake. Their rate
 * rises while it is what holds them back, and halves when a client is answered late. See
 * journal/repair-pacing.md.
 */
public final class CatchUpThrottle {
  /** Appends and acknowledgements wait behind a chunk on the same connection. */
  public static final int MAX_CHUNK_BYTES = 256 << 10;

  /** The ratio of the highest rate to the lowest, at which a repair still ends. */
  static final int RATE_RANGE = 32;

  private static final int MAX_TRANSFER_COUNT = 4;
  private static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double GROWTH = 1.1;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** At the highest rate. */
  private static final double BURST_SECONDS = 0.02;

  private final Scheduler scheduler;
  private final double maxBytesPerSecond;
  private double bytesPerSecond;
  private double availableBytes;
  private long refillNanos;
  private long nextIncreaseNanos;
  private long nextDecreaseNanos;
  private int transferCount;

  public CatchUpThrottle(Scheduler scheduler, long maxBytesPerSecond) {
    this.scheduler = scheduler;
    this.maxBytesPerSecond = (double) maxBytesPerSecond;
    bytesPerSecond = this.maxBytesPerSecond / RATE_RANGE;
  }

  public void onLateAnswer() {
    if (scheduler.getNowNanos() >= nextDecreaseNanos) {
      nextDecreaseNanos = scheduler.getNowNanos() + ADJUSTMENT_INTERVAL_NANOS;
      multiplyRate(0.5);
    }
  }

  /** Takes {@code byteCount} from the budget, or schedules {@code group} to try again. */
  public boolean tryAcquireBytes(HostedGroup group, int byteCount) {
    long nowNanos = scheduler.getNowNanos();
    double refillBytes = (nowNanos - refillNanos) / 1e9 * bytesPerSecond;
    availableBytes = Math.min(availableBytes + refillBytes, BURST_SECONDS * maxBytesPerSecond);
    refillNanos = nowNanos;
    if (availableBytes >= 0) {
      availableBytes -= byteCount;
      return true;
    }
    if (nowNanos >= nextIncreaseNanos) {
      multiplyRate(GROWTH);
    }
    scheduleRetry(group);
    return false;
  }

  /** Adds to the budget: the unused part of a chunk, or a credit for a group's new entries. */
  public void releaseBytes(long byteCount) {
    availableBytes += byteCount;
  }

  /** Takes one of the few transfer permits, or schedules {@code group} to try again. */
  public boolean tryAcquireTransfer(HostedGroup group) {
    if (transferCount == MAX_TRANSFER_COUNT) {
      scheduleRetry(group);
      return false;
    }
    transferCount++;
    return true;
  }

  public void releaseTransfer() {
    transferCount--;
  }

  private void multiplyRate(double factor) {
    nextIncreaseNanos = scheduler.getNowNanos() + ADJUSTMENT_INTERVAL_NANOS;
    bytesPerSecond =
        Math.clamp(bytesPerSecond * factor, maxBytesPerSecond / RATE_RANGE, maxBytesPerSecond);
  }

  private void scheduleRetry(HostedGroup group) {
    scheduler.wakeAt(group, scheduler.getNowNanos() + RETRY_NANOS);
  }
}
