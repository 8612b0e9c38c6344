package dev.pawl.storage.wal;

import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.ExpiryClock;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.disk.ForeignDataException;
import dev.pawl.storage.disk.MarkerMemory;
import dev.pawl.storage.disk.OwnerCheck;
import dev.pawl.storage.disk.Quarantine;
import dev.pawl.storage.disk.Scrubber;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import dev.pawl.storage.disk.UnsupportedFormatException;
import dev.pawl.storage.wal.reader.HistoryArchive;
import dev.pawl.storage.wal.reader.HistoryExtracts;
import dev.pawl.storage.wal.reader.WalReaders;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import dev.pawl.storage.wal.segments.OwnerUsage;
import dev.pawl.storage.wal.segments.RestartMarker;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.SegmentScanner;
import dev.pawl.storage.wal.segments.SegmentVerifier;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalDirectory;
import dev.pawl.storage.wal.segments.WalIndex;
import dev.pawl.storage.wal.segments.WalMetrics;
import dev.pawl.storage.wal.segments.WalRecord;
import dev.pawl.storage.wal.segments.WalRecovery;
import dev.pawl.storage.wal.writer.GroupCommitter;
import dev.pawl.storage.wal.writer.LogWindow;
import dev.pawl.storage.wal.writer.LossListener;
import dev.pawl.storage.wal.writer.SegmentPreparer;
import dev.pawl.storage.wal.writer.SegmentReclaimer;
import dev.pawl.storage.wal.writer.SegmentTrimmer;
import dev.pawl.storage.wal.writer.SegmentWriter;
import dev.pawl.storage.wal.writer.SparePool;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A node's WAL and its threads. One thread opens, starts and closes it. */
public final class Wal implements Closeable {
  private final Map<Integer, LogState> unopenedStates = new ConcurrentHashMap<>();
  private final Threads.Pool writerThread;
  private final Threads.Pool reclaimerThread;
  private final BackgroundTasks tasks;
  private final WalDirectory directory;
  private final WalMetrics metrics;
  private final SegmentScanner.Result tail;
  private final Segments segments;
  private final ExpiryClock expiryClock;
  private final long requiredStoreSequence;
  private final WalRecovery recovery;
  private final RestartMarker restartMarker;
  private final SegmentPreparer preparer;
  private final SegmentWriter writer;
  private final SegmentReclaimer reclaimer;
  private final GroupCommitter committer;
  private final WalReaders readers;
  private final HistoryArchive archive;
  private final OwnerUsage ownerUsage;
  private final HistoryExtracts extracts;
  private final Scrubber scrubber;

  /** Recovers the WAL in {@code path}. Nothing is written yet, and no thread starts. */
  public Wal(
      Path path,
      StorageConfig config,
      MarkerMemory markerMemory,
      RandomGenerator random,
      StorageContext context)
      throws IOException {
    long startMillis = markerMemory.readUptimeMillis();
    directory = new WalDirectory(context.files(), path);
    recovery = WalRecovery.recover(directory, context.damageCounter());
    metrics = new WalMetrics(context.clock());
    // A segment is allocated at once, so it must be small beside the volume's reserve.
    SparePool spares =
        new SparePool(
            directory, Math.min(config.logBytes(), context.volume().getTotalBytes() / 8), metrics);
    writerThread = context.threads().createPool("wal-writer", 1);
    reclaimerThread = context.threads().createPool("wal-reclaimer", 1);
    tasks = context.tasks();
    tail = recovery.tail();
    restartMarker = new RestartMarker(directory, tail, markerMemory, startMillis, random);
    if (restartMarker.isDiskOld()) {
      tail.index().getGroups().forEach(group -> group.getState().markLostCommits());
    }
    segments = recovery.segments();
    requiredStoreSequence = tail.index().getStoreSequence();
    FileOwner owner = tail.header().owner();
    preparer = new SegmentPreparer(directory, owner, spares, context);
    writer =
        new SegmentWriter(
            directory,
            tail.header(),
            tail.endOffset(),
            preparer,
            segments::markDamaged,
            metrics,
            context);
    long firstNumber = segments.getFirstNumber();
    long oldestWriteMillis =
        firstNumber < segments.getActiveNumber()
            ? segments.getLastWriteMillis(firstNumber)
            : recovery.tailWriteMillis();
    expiryClock =
        new ExpiryClock(context.clock(), oldestWriteMillis, config.getPurgeInterval().dividedBy(2));
    SegmentTrimmer trimmer = new SegmentTrimmer(directory, segments, writer::getDurablePosition);

    ownerUsage =
        new OwnerUsage(
            Math.max(config.historyBytes(), config.logBytes()), segments.getSealedSizeBytes());
    extracts =
        new HistoryExtracts(
            directory,
            segments,
            recovery.backdateMarkers(),
            ownerUsage,
            owner.directoryId(),
            config,
            context);
    archive = new HistoryArchive(directory, segments, extracts, expiryClock, config, context);
    reclaimer =
        new SegmentReclaimer(
            directory,
            segments,
            recovery.marker(),
            recovery.backdateMarkers(),
            archive,
            extracts,
            spares,
            trimmer,
            expiryClock,
            context,
            config);
    LogWindow window = new LogWindow(recovery, config.logBytes());
    committer =
        new GroupCommitter(
            recovery,
            window,
            writer,
            restartMarker,
            spares,
            reclaimer,
            ownerUsage,
            config,
            context);
    readers =
        new WalReaders(
            directory,
            segments,
            archive,
            extracts,
            owner.directoryId(),
            config.logBytes(),
            context);
    scrubber = new Scrubber("wal-scrubber", context);
    for (GroupIndex group : tail.index().getGroups()) {
      unopenedStates.put(group.getGroupId(), group.getState().copy());
    }
  }

  /** Creates the directory {@code path} with an empty WAL. */
  public static void create(Path path, FileOwner owner, StorageContext context) throws IOException {
    context.files().createDirectory(path);
    createSegment(new WalDirectory(context.files(), path), owner, new WalIndex(), context);
  }

  /** Creates the segment at which the log of {@code index} starts, with only that checkpoint. */
  public static void createSegment(
      WalDirectory directory, FileOwner owner, WalIndex index, StorageContext context)
      throws IOException {
    WalMetrics metrics = new WalMetrics(context.clock());
    SegmentPreparer preparer =
        new SegmentPreparer(directory, owner, new SparePool(directory, 0, metrics), context);
    SegmentFormat.Header header = preparer.tryCreateSegment(index.getLogStartSegment());
    if (header == null) {
      throw preparer.createNoSpaceException();
    }
    // The calling thread writes a frame of one block, so no other thread starts.
    SegmentWriter writer =
        new SegmentWriter(directory, header, 0, preparer, (_, _) -> {}, metrics, context);
    writer.startSegment(header, index);
    writer.commit();
  }

  /** Adds each segment with an intact header to {@code check}, the newest first. */
  public static void checkOwners(Path path, FileSystem files, OwnerCheck check) throws IOException {
    WalDirectory directory = new WalDirectory(files, path);
    for (long number : directory.listSegmentNumbers().reversed()) {
      try {
        check.addFile(directory.getSegmentPath(number), directory.readHeader(number).owner());
      } catch (ForeignDataException | UnsupportedFormatException refusal) {
        throw refusal;
      } catch (IOException damage) {
        // Recovery reports a segment of the log, and the scrubber reports history.
      }
    }
  }

  /** Returns the owner that the newest segment named at start-up. */
  public FileOwner getRecoveredOwner() {
    return tail.header().owner();
  }

  /** Returns whether a group has yet to record lost commits. Call it before {@link #start}. */
  public boolean hasLostCommits() {
    return tail.index().hasLostCommits();
  }

  /** See {@link GroupCommitter#setLossListener}. */
  public void setLossListener(LossListener listener) {
    committer.setLossListener(listener);
  }

  /** Returns whether the newest segment had format 1 at start-up. */
  public boolean isFormat1() {
    return tail.header().version() == 1;
  }

  /** Starts a segment that names {@code owner}, soon. Any thread may call it. */
  public void setOwner(FileOwner owner) {
    preparer.setOwner(owner);
    committer.submit(List.of(), () -> {});
  }

  /** See {@link dev.pawl.storage.Storage#setHistorySplitter}. Any thread may call it. */
  public void setHistorySplitter(HistorySplitter splitter) {
    ownerUsage.setSplitter(splitter);
  }

  /** See {@link GroupCommitter#onErasure}. */
  public void onErasure(long erasedMillis) {
    committer.onErasure(erasedMillis);
  }

  /** Returns a recovered hard state, or an empty array. Call it before any log is opened. */
  public byte[] getHardState(int groupId) {
    return unopenedStates.getOrDefault(groupId, new LogState()).getHardState();
  }

  /** Returns the sequence number that the state store must have reached for the log to suffice. */
  public long getRequiredStoreSequence() {
    return requiredStoreSequence;
  }

  /** Returns the generation of each recovered group. Call it before any log is opened. */
  public Map<Integer, Integer> getGenerations() {
    Map<Integer, Integer> generations = new HashMap<>();
    unopenedStates.forEach((groupId, state) -> generations.put(groupId, state.getGeneration()));
    return generations;
  }

  /** Returns the groups whose log is not empty. Call it before any log is opened. */
  public List<Integer> getGroupIds() {
    return unopenedStates.entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Completes a deletion that only the state store recorded before a crash. */
  public void raiseGeneration(int groupId, int generation) {
    LogState state = unopenedStates.computeIfAbsent(groupId, id -> new LogState());
    if (state.getGeneration() < generation) {
      WalRecord record = new WalRecord.Delete(groupId, generation);
      record.applyTo(state);
      committer.submit(List.of(record), () -> {});
    }
  }

  /** Makes what was recovered durable, and deletes unused files and expired history. */
  public void finishRecovery(Quarantine quarantine) throws IOException {
    recovery.makeDurable(directory, quarantine);
    restartMarker.start();
    tail.index().setFirstSegmentMarked();
    archive.loadFiles();
    extracts.loadFiles();
    reclaimer.removeExpiredSegments();
  }

  public void start(LongSupplier durableStoreSequence) {
    SegmentVerifier verifier = new SegmentVerifier(directory, segments, writer::getDurablePosition);
    scrubber.start(
        _ -> {
          verifier.verifyFiles(scrubber);
          archive.verifyFiles(scrubber);
          extracts.verifyFiles(scrubber);
        });
    preparer.requestSegment(tail.header().segmentNumber() + 1);
    writerThread.execute(
        () -> tasks.run(() -> committer.runUntilStopped(tasks, durableStoreSequence)));
    reclaimerThread.execute(() -> tasks.run(() -> reclaimer.runUntilStopped(tasks)));
  }

  public LoopWal createLoopWal(Executor loop, LoopWal.DamageListener damageListener) {
    return new LoopWal(loop, damageListener, committer, readers, unopenedStates);
  }

  public RestartMarker getRestartMarker() {
    return restartMarker;
  }

  public ExpiryClock getExpiryClock() {
    return expiryClock;
  }

  public WalMetrics getMetrics() {
    return metrics;
  }

  public long getScrubbedBytes() {
    return scrubber.getScrubbedBytes();
  }

  public long getSizeBytes() {
    return segments.getSealedSizeBytes()
        + archive.getSizeBytes()
        + extracts.getSizeBytes()
        + writer.getCapacityBytes();
  }

  @Override
  public void close() throws IOException {
    preparer.stopWaitingForSpace();
    committer.stop();
    writerThread.close();
    writer.close();
    preparer.close();
    reclaimer.stop();
    reclaimerThread.close();
    readers.close();
    scrubber.close();
  }
}
