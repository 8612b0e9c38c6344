package dev.pawl.storage.wal.segments;

import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.time.DurationBuckets;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counters of the WAL's I/O, which any thread may read. */
public final class WalMetrics {
  private static final long IDLE = Long.MIN_VALUE;

  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong commitNanos = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLongArray commitCountsByDuration = new AtomicLongArray(DurationBuckets.COUNT);
  private final Clock clock;
  private volatile long ioStartNanos = IDLE;

  public WalMetrics(Clock clock) {
    this.clock = clock;
  }

  public long getCommitCount() {
    return commitCount.get();
  }

  public long getCommitNanos() {
    return commitNanos.get();
  }

  public List<Long> getCommitCountsByDuration() {
    return IntStream.range(0, DurationBuckets.COUNT).mapToObj(commitCountsByDuration::get).toList();
  }

  public long getWrittenBytes() {
    return writtenBytes.get();
  }

  /** Returns how long the oldest unconfirmed commit has waited, or 0. */
  public long getPendingNanos() {
    long startNanos = ioStartNanos;
    return startNanos == IDLE ? 0 : clock.getMonotonicNanos() - startNanos;
  }

  public void setPendingSince(long startNanos) {
    ioStartNanos = startNanos;
  }

  public void clearPending() {
    ioStartNanos = IDLE;
  }

  public void recordCommit(long durationNanos) {
    commitCount.incrementAndGet();
    commitNanos.addAndGet(durationNanos);
    commitCountsByDuration.incrementAndGet(DurationBuckets.getIndex(durationNanos / 1_000));
  }

  public void addWrittenBytes(long bytes) {
    writtenBytes.addAndGet(bytes);
  }
}
