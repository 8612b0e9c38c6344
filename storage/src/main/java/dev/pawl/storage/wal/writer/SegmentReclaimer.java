package dev.pawl.storage.wal.writer;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.ExpiryClock;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import dev.pawl.storage.disk.Volume;
import dev.pawl.storage.wal.reader.ArchiveReclaimer;
import dev.pawl.storage.wal.reader.HistoryArchive;
import dev.pawl.storage.wal.reader.HistoryExtracts;
import dev.pawl.storage.wal.segments.BackdateMarkers;
import dev.pawl.storage.wal.segments.FirstSegmentMarker;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalDirectory;
import java.io.IOException;
import java.time.Duration;

/** The thread that watches free space and removes expired history. */
public final class SegmentReclaimer {
  private static final Duration INTERVAL = Duration.ofMillis(250);

  private final WalDirectory directory;
  private final Segments segments;
  private final FirstSegmentMarker marker;
  private final BackdateMarkers backdateMarkers;
  private final FutureSegments futureSegments;
  private final HistoryArchive archive;
  private final ArchiveReclaimer archiveReclaimer;
  private final HistoryExtracts extracts;
  private final SparePool spares;
  private final SegmentTrimmer trimmer;
  private final Volume volume;
  private final StorageConfig config;
  private final Clock clock;
  private final ExpiryClock expiryClock;
  private final Threads.Signal wakeUps;
  private volatile long forcedLogStart;
  private volatile long spaceLogStart;
  private volatile long overdueLogStart;
  private long sampledFirstByAge;
  private long sampleNanos;
  private volatile boolean stopped;

  public SegmentReclaimer(
      WalDirectory directory,
      Segments segments,
      FirstSegmentMarker marker,
      BackdateMarkers backdateMarkers,
      HistoryArchive archive,
      HistoryExtracts extracts,
      SparePool spares,
      SegmentTrimmer trimmer,
      ExpiryClock expiryClock,
      StorageContext context,
      StorageConfig config) {
    this.directory = directory;
    this.segments = segments;
    this.marker = marker;
    this.backdateMarkers = backdateMarkers;
    futureSegments = new FutureSegments(segments, config.historyAge(), context.clock());
    this.archive = archive;
    archiveReclaimer = new ArchiveReclaimer(archive, extracts, context.volume());
    this.extracts = extracts;
    this.spares = spares;
    this.volume = context.volume();
    this.clock = context.clock();
    this.wakeUps = context.threads().createSignal();
    this.config = config;
    this.trimmer = trimmer;
    this.expiryClock = expiryClock;
    sampleNanos = clock.getMonotonicNanos();
  }

  /** Returns the segment where the log should start because of age or a lack of space. */
  long getForcedLogStart() {
    return forcedLogStart;
  }

  /**
   * Returns the segment that follows those which expired so long ago that all groups should have
   * flushed.
   */
  long getOverdueLogStart() {
    return overdueLogStart;
  }

  /** Returns the segment where a log with extended retention should start for lack of space. */
  long getSpaceLogStart() {
    return spaceLogStart;
  }

  void wakeUp() {
    wakeUps.raise();
  }

  public void stop() {
    stopped = true;
    wakeUp();
  }

  public void runUntilStopped(BackgroundTasks tasks) throws IOException, InterruptedException {
    while (!stopped && !tasks.hasFailed()) {
      removeExpiredSegments();
      trimmer.trimSealedSegments();
      spares.deleteStaleSpares(clock.getMonotonicNanos());
      wakeUps.await(INTERVAL);
    }
  }

  public void removeExpiredSegments() throws IOException {
    volume.refresh();
    if (expiryClock.isWallClockConfirmed()) {
      futureSegments.backdateIfConfirmed();
    }

    long deadlineNanos = clock.getMonotonicNanos() + INTERVAL.toNanos();
    if (!archiveReclaimer.removeExpiredFiles(() -> clock.getMonotonicNanos() > deadlineNanos)) {
      wakeUp();
    }
    long sizeBytes =
        segments.getSealedSizeBytes() + archive.getSizeBytes() + extracts.getSizeBytes();
    long firstByAge =
        segments.findFirstWrittenAfter(
            expiryClock.getEpochMillis() - config.historyAge().toMillis());
    spaceLogStart = findFirstAfterFreeing(volume.getHistoryDeficitBytes());
    forcedLogStart = Math.max(firstByAge, findFirstAfterFreeing(volume.getLogDeficitBytes()));
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - sampleNanos >= config.getPurgeInterval().toNanos()) {
      overdueLogStart = sampledFirstByAge;
      sampledFirstByAge = firstByAge;
      sampleNanos = nowNanos;
    }
    extracts.createManifestIfAbsent();
    long overBudgetBytes = extracts.isAwaitingSplitter() ? 0 : sizeBytes - config.historyBytes();
    long excessBytes = Math.max(overBudgetBytes, volume.getHistoryDeficitBytes());
    long firstBySize = findFirstAfterFreeing(excessBytes);
    // The oldest copied file goes before newer segments, in the next round.
    long firstByFiles = segments.findFirstWrittenAfter(archive.getOldestWriteMillis() - 1);
    long oldFirstNumber = segments.getFirstNumber();
    removeSegmentsBefore(Math.max(firstByAge, Math.min(firstBySize, firstByFiles)), firstByAge);
    if (firstByFiles < firstBySize && segments.getFirstNumber() > oldFirstNumber) {
      wakeUp();
    }
    removeExpiredExtracts();
    // The start of the history depends on whether the last removed segment was backdated.
    backdateMarkers.deleteMarkersBefore(extracts.getFirstSegmentNumber() - 1);
  }

  /** A round ends early if extraction is slow, so that the next one sees current values. */
  private void removeSegmentsBefore(long keptNumber, long firstByAge) throws IOException {
    long endNumber = Math.min(keptNumber, segments.getLogStartNumber());
    long oldFirstNumber = segments.getFirstNumber();
    long deadlineNanos = clock.getMonotonicNanos() + INTERVAL.toNanos();
    long firstNumber = oldFirstNumber;
    for (; firstNumber < endNumber; firstNumber++) {
      boolean keepsLightOwners = firstNumber >= firstByAge && volume.getLogDeficitBytes() <= 0;
      if (keepsLightOwners && clock.getMonotonicNanos() > deadlineNanos) {
        wakeUp();
        break;
      }
      long writeMillis = Math.min(segments.getLastWriteMillis(firstNumber), clock.getEpochMillis());
      extracts.extractSegment(
          firstNumber, writeMillis, keepsLightOwners, archive.getSizeBytes() > 0);
      segments.removeFirst();
    }
    if (firstNumber > oldFirstNumber) {
      marker.recordNumber(firstNumber);
    }
    long staleNanos = clock.getMonotonicNanos() + config.getMaxStaleAge().toNanos();
    for (long number = oldFirstNumber; number < firstNumber; number++) {
      spares.recycleOrDelete(directory.getSegmentPath(number), staleNanos);
      if (marker.findNumber().isEmpty()) {
        // Without a marker, a gap that a power loss leaves would count as damage.
        directory.sync();
      }
    }
  }

  /** An extract expires as its segment would have, and goes before a group must flush for space. */
  private void removeExpiredExtracts() throws IOException {
    long cutoffMillis = expiryClock.getEpochMillis() - config.historyAge().toMillis();
    // The age of a file with a date in the future is unknown.
    long maxMillis =
        expiryClock.isWallClockConfirmed()
            ? clock.getEpochMillis() + config.getPurgeInterval().toMillis()
            : Long.MAX_VALUE;
    boolean lacksSpace = volume.getLogDeficitBytes() > 0;
    extracts.deleteThroughLast(
        file ->
            lacksSpace
                || file.writeMillis() > maxMillis
                || backdateMarkers.limitWriteMillis(file.getSegmentNumber(), file.writeMillis())
                    <= cutoffMillis);
    extracts.deleteFilesIfUnreachable();
    extracts.compactIfOverBudget(() -> stopped);
    archiveReclaimer.compactIfOverBudget(() -> stopped);
  }

  private long findFirstAfterFreeing(long bytes) {
    return bytes <= 0 ? 0 : segments.findFirstWithinBytes(segments.getSealedSizeBytes() - bytes);
  }
}
