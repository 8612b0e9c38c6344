package dev.pawl.storage.wal;

import dev.pawl.protocol.Clock;
import java.util.concurrent.atomic.AtomicLong;

/** Counters of the WAL's I/O, which any thread may read. */
public final class WalMetrics {
  private static final long IDLE = Long.MIN_VALUE;

  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong commitNanos = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final Clock clock;
  private volatile long ioStartNanos = IDLE;

  WalMetrics(Clock clock) {
    this.clock = clock;
  }

  public long getCommitCount() {
    return commitCount.get();
  }

  public long getCommitNanos() {
    return commitNanos.get();
  }

  public long getWrittenBytes() {
    return writtenBytes.get();
  }

  /** Returns how long the writer's current I/O has run, or 0. */
  public long getPendingNanos() {
    long startNanos = ioStartNanos;
    return startNanos == IDLE ? 0 : clock.getMonotonicNanos() - startNanos;
  }

  void onIoStarted() {
    ioStartNanos = clock.getMonotonicNanos();
  }

  void onIoFinished() {
    ioStartNanos = IDLE;
  }

  void onCommitFinished() {
    commitCount.incrementAndGet();
    commitNanos.addAndGet(getPendingNanos());
    onIoFinished();
  }

  void addWrittenBytes(long bytes) {
    writtenBytes.addAndGet(bytes);
  }
}
