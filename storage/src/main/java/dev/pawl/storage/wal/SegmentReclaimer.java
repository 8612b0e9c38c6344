package dev.pawl.storage.wal;

import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.Volume;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The thread that watches free space, removes expired history and prepares spare files. */
final class SegmentReclaimer {
  private static final long INTERVAL_MILLIS = 250;

  private final WalDirectory directory;
  private final Segments segments;
  private final SparePool spares;
  private final Volume volume;
  private final StorageConfig config;
  private final WalMetrics metrics;
  private final Semaphore wakeUps = new Semaphore(0);
  private volatile long forcedLogStart;
  private volatile boolean stopped;

  SegmentReclaimer(
      WalDirectory directory,
      Segments segments,
      SparePool spares,
      Volume volume,
      StorageConfig config,
      WalMetrics metrics) {
    this.directory = directory;
    this.segments = segments;
    this.spares = spares;
    this.volume = volume;
    this.config = config;
    this.metrics = metrics;
  }

  /** Returns the segment where the log should start because of age or a lack of space. */
  long getForcedLogStart() {
    return forcedLogStart;
  }

  void wakeUp() {
    wakeUps.release();
  }

  void stop() {
    stopped = true;
    wakeUp();
  }

  void runUntilStopped(BackgroundTasks tasks) throws IOException, InterruptedException {
    while (!stopped && !tasks.hasFailed()) {
      removeExpiredSegments();
      if (volume.hasFreeSpace()) {
        metrics.addWrittenBytes(spares.refill());
      }
      if (wakeUps.tryAcquire(INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        wakeUps.drainPermits();
      }
    }
  }

  void removeExpiredSegments() throws IOException {
    volume.refresh();
    long sizeBytes = segments.getSealedSizeBytes();
    long firstByAge =
        segments.findFirstWrittenAfter(System.currentTimeMillis() - config.historyAge().toMillis());
    forcedLogStart = Math.max(firstByAge, findFirstAfterFreeing(volume.getLogDeficitBytes()));
    long excessBytes = Math.max(sizeBytes - config.historyBytes(), volume.getHistoryDeficitBytes());
    long keptNumber = Math.max(firstByAge, findFirstAfterFreeing(excessBytes));
    OptionalLong number = segments.removeOldestBefore(keptNumber);
    while (number.isPresent()) {
      spares.recycleOrDelete(directory.getSegmentPath(number.getAsLong()));
      number = segments.removeOldestBefore(keptNumber);
    }
  }

  private long findFirstAfterFreeing(long bytes) {
    return bytes <= 0 ? 0 : segments.findFirstWithinBytes(segments.getSealedSizeBytes() - bytes);
  }
}
