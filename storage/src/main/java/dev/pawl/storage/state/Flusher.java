package dev.pawl.storage.state;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.Volume;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The thread that makes writes durable, and that starts a compaction when range deletions have left
 * much garbage: RocksDB alone would keep it until enough new writes arrive. Thread-safe.
 */
final class Flusher implements AutoCloseable {
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Coalesces requested flushes, each of which adds a file to level 0. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long FLUSH_MARGIN_BYTES = 1 << 20;
  private static final long MIN_GARBAGE_BYTES = 1 << 20;
  private static final double MIN_GARBAGE_FRACTION = 0.25;

  private final ExecutorService flushThread = BackgroundTasks.createPool("store-flusher", 1);
  private final ExecutorService compactThread = BackgroundTasks.createPool("store-compactor", 1);
  private final AtomicBoolean compactionQueued = new AtomicBoolean();
  private final Database database;
  private final Volume volume;
  private final BackgroundTasks tasks;
  private volatile long durableSequence;
  private long garbageBytes;

  // Guarded by this.
  private List<PendingWrite> pendingWrites = new ArrayList<>();
  private long lastFlushNanos = System.nanoTime() - MIN_INTERVAL_NANOS;
  private long firstWriteNanos;
  private boolean requested;
  private boolean closed;

  private record PendingWrite(List<KeyRange> deletedRanges, Runnable onDurable) {}

  Flusher(Database database, Volume volume, BackgroundTasks tasks) {
    this.volume = volume;
    this.database = database;
    this.tasks = tasks;
    this.durableSequence = database.getSequence();
  }

  void start() {
    flushThread.execute(() -> tasks.run(this::runUntilClosed));
  }

  long getDurableSequence() {
    return durableSequence;
  }

  /** Runs {@code onDurable} on the flush thread, once a batch that was just written is durable. */
  synchronized void onWritten(List<KeyRange> deletedRanges, Runnable onDurable) {
    if (pendingWrites.isEmpty()) {
      firstWriteNanos = System.nanoTime();
      notifyAll();
    }
    pendingWrites.add(new PendingWrite(deletedRanges, onDurable));
  }

  synchronized void requestFlush() {
    requested = !pendingWrites.isEmpty();
    notifyAll();
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    database.cancelCompaction();
    flushThread.close();
    compactThread.close();
  }

  private void runUntilClosed() throws IOException, InterruptedException {
    while (true) {
      List<PendingWrite> writes = awaitDueWrites();
      if (writes.isEmpty() || !awaitFreeSpace() || tasks.hasFailed()) {
        return;
      }
      long sequence = database.getSequence();
      database.flush();
      durableSequence = sequence;
      for (PendingWrite write : writes) {
        write.onDurable.run();
        garbageBytes += write.deletedRanges.stream().mapToLong(database::estimateFileBytes).sum();
      }
      compactIfNeeded();
    }
  }

  /** Returns the writes to flush, or an empty list once closed. */
  private synchronized List<PendingWrite> awaitDueWrites() throws InterruptedException {
    while (!closed) {
      long dueNanos =
          requested ? lastFlushNanos + MIN_INTERVAL_NANOS : firstWriteNanos + MAX_DELAY_NANOS;
      long remainingNanos = dueNanos - System.nanoTime();
      if (pendingWrites.isEmpty()) {
        wait();
      } else if (remainingNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } else {
        List<PendingWrite> writes = pendingWrites;
        pendingWrites = new ArrayList<>();
        requested = false;
        lastFlushNanos = System.nanoTime();
        return writes;
      }
    }
    return List.of();
  }

  /** Waits until the memtables fit, because a failed flush stops the node. False once closed. */
  private boolean awaitFreeSpace() throws IOException, InterruptedException {
    while (volume.getFreeBytes() < database.getMemtableBytes() + FLUSH_MARGIN_BYTES) {
      synchronized (this) {
        if (closed) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, MIN_INTERVAL_NANOS);
      }
    }
    return true;
  }

  private void compactIfNeeded() throws IOException {
    double thresholdBytes =
        Math.max(MIN_GARBAGE_BYTES, database.getFileBytes() * MIN_GARBAGE_FRACTION);
    if (garbageBytes < thresholdBytes) {
      return;
    }
    garbageBytes = 0;
    if (compactionQueued.compareAndSet(false, true)) {
      compactThread.execute(
          () -> {
            compactionQueued.set(false);
            tasks.run(database::compact);
          });
    }
  }
}
