package dev.pawl.storage.wal.writer;

import dev.pawl.protocol.time.Clock;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.DiskContention;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import dev.pawl.storage.wal.segments.BackdateMarkers;
import dev.pawl.storage.wal.segments.OwnerUsage;
import dev.pawl.storage.wal.segments.RestartMarker;
import dev.pawl.storage.wal.segments.Segments;
import dev.pawl.storage.wal.segments.WalIndex;
import dev.pawl.storage.wal.segments.WalRecord;
import dev.pawl.storage.wal.segments.WalRecovery;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The writer thread. All batches that arrive between two commits share the second. */
public final class GroupCommitter {
  private static final Duration TAIL_MARK_DELAY = Duration.ofMillis(100);
  private static final Duration WINDOW_INTERVAL = Duration.ofMillis(250);
  private static final long NEVER = Long.MAX_VALUE;

  /** What a loop needs from the writer thread after a batch of records. */
  public interface Completion {
    /** Runs when {@code index} reflects exactly the records submitted up to this batch. */
    default void onApplied(WalIndex index) {}

    /** Returns whether {@link #onDurable} also waits for a frame that confirms the records. */
    default boolean needsConfirmation() {
      return false;
    }

    /** Runs when those records are durable, on any of the WAL's threads. It must not block. */
    void onDurable();
  }

  private record Batch(List<WalRecord> records, Completion completion) {}

  private final Queue<Batch> queue = new ConcurrentLinkedQueue<>();
  private final Threads.Signal submissions;
  private final Clock clock;
  private final List<Completion> uncommittedCompletions = new ArrayList<>();
  private final WalIndex index;
  private final Segments segments;
  private final BackdateMarkers backdateMarkers;
  private final LogWindow window;
  private final SegmentWriter writer;
  private final RestartMarker restartMarker;
  private final SparePool spares;
  private final SegmentReclaimer reclaimer;
  private final OwnerUsage ownerUsage;
  private final CommitPacer pacer;
  private final Threads threads;
  private final DiskContention contention;
  private final Duration maxSegmentSpan;
  private final AtomicLong backdateMillis = new AtomicLong(NEVER);
  private final long recoveredWriteMillis;

  /** Only a sealed segment expires, so none with a record stays active beyond this time. */
  private long sealDeadlineNanos = NEVER;

  private long segmentStartNanos;
  private long windowAdvanceNanos;
  private long markedRecordBytes;
  private boolean isConfirmationDue;
  private @Nullable LossListener lossListener;
  private volatile boolean stopped;

  public GroupCommitter(
      WalRecovery recovery,
      LogWindow window,
      SegmentWriter writer,
      RestartMarker restartMarker,
      SparePool spares,
      SegmentReclaimer reclaimer,
      OwnerUsage ownerUsage,
      StorageConfig config,
      StorageContext context) {
    maxSegmentSpan = config.getMaxSegmentSpan();
    recoveredWriteMillis = recovery.tailWriteMillis();
    this.submissions = context.threads().createSignal();
    this.clock = context.clock();
    this.index = recovery.tail().index();
    this.segments = recovery.segments();
    this.backdateMarkers = recovery.backdateMarkers();
    this.window = window;
    this.writer = writer;
    this.restartMarker = restartMarker;
    this.spares = spares;
    this.reclaimer = reclaimer;
    this.ownerUsage = ownerUsage;
    segmentStartNanos = clock.getMonotonicNanos();
    windowAdvanceNanos = segmentStartNanos;
    pacer = new CommitPacer(segmentStartNanos);
    threads = context.threads();
    contention = context.contention();
  }

  /** Queues a batch from any thread, and takes ownership of {@code records}. */
  public void submit(List<WalRecord> records, Completion completion) {
    queue.add(new Batch(records, completion));
    submissions.raise();
  }

  /**
   * Lets the records so far expire with those of {@code erasedMillis}. A replica that has caught up
   * may have written an erased key's entries long after that time. Any thread may call it, and it
   * blocks.
   */
  public void onErasure(long erasedMillis) {
    long maxWriteMillis = erasedMillis + maxSegmentSpan.toMillis();
    if (maxWriteMillis < clock.getEpochMillis()) {
      backdateMarkers.addMarker(segments.getActiveNumber(), maxWriteMillis);
      backdateMillis.accumulateAndGet(maxWriteMillis, Math::min);
      submissions.raise();
    }
  }

  /** Call it before the thread starts. */
  public void setLossListener(LossListener listener) {
    lossListener = listener;
  }

  /** Ends the thread once the batches submitted so far are durable. */
  public void stop() {
    stopped = true;
    submissions.raise();
  }

  public void runUntilStopped(BackgroundTasks tasks, LongSupplier durableStoreSequence)
      throws IOException, InterruptedException {
    while (!stopped) {
      awaitNextCommit();
      if (tasks.hasFailed()) {
        return;
      }
      rollSegmentIfDue(durableStoreSequence);
      addQueuedBatches(durableStoreSequence);
      if (clock.getMonotonicNanos() - windowAdvanceNanos >= WINDOW_INTERVAL.toNanos()
          && writer.isWritable()
          && advanceWindow(durableStoreSequence.getAsLong())) {
        writer.addCheckpoint(index);
        onCheckpointAdded();
      }
      commitFrame();
      if (!writer.isTailMarked() && writer.getIdleNanos() >= TAIL_MARK_DELAY.toNanos()) {
        writer.markTail();
      }
    }
    addQueuedBatches(durableStoreSequence);
    commitFrame();
    if (writer.isWritable()) {
      // With this checkpoint, the next start depends on no earlier frame.
      writer.commitCheckpointIfItFits(index);
    }
    if (!writer.isTailMarked()) {
      writer.markTail();
    }
    writer.awaitDurable();
  }

  private void rollSegmentIfDue(LongSupplier durableStoreSequence) throws IOException {
    boolean isDue =
        writer.isSegmentOutdated()
            || clock.getMonotonicNanos() >= sealDeadlineNanos
            || backdateMillis.get() != NEVER;
    if ((isDue && writer.hasNextSegment())
        || segments.getLastDamagedNumber() >= writer.getSegmentNumber()) {
      long maxWriteMillis = backdateMillis.getAndSet(NEVER);
      rollSegment(durableStoreSequence.getAsLong());
      segments.backdateSealed(maxWriteMillis);
    }
  }

  /** Sleeps through the pacer's delay, so that no submission wakes the thread meanwhile. */
  private void awaitNextCommit() throws InterruptedException {
    Duration delay = pacer.getDelay(clock.getMonotonicNanos());
    if (delay.isPositive()) {
      threads.sleep(delay);
    }
    submissions.await(writer.isTailMarked() ? WINDOW_INTERVAL : TAIL_MARK_DELAY);
  }

  private void addQueuedBatches(LongSupplier durableStoreSequence) throws IOException {
    long startNanos = clock.getMonotonicNanos();
    long startBytes = writer.getRecordBytes();
    int recordCount = 0;
    for (int remaining = queue.size(); remaining > 0; remaining--) {
      Batch batch = queue.remove();
      for (WalRecord record : batch.records) {
        addRecord(record, durableStoreSequence);
      }
      recordCount += batch.records.size();
      batch.completion.onApplied(index);
      uncommittedCompletions.add(batch.completion);
      isConfirmationDue |= batch.completion.needsConfirmation();
    }
    pacer.recordCommit(startNanos, recordCount, writer.getRecordBytes() - startBytes);
  }

  private void addRecord(WalRecord record, LongSupplier durableStoreSequence) throws IOException {
    if (!writer.isWritable()) {
      rollSegment(durableStoreSequence.getAsLong());
    }
    if (writer.isFrameFull() && isConfirmationDue) {
      writer.commit(); // One frame confirms all of these, so their writes can overlap.
    } else if (writer.isFrameFull()) {
      commitFrame();
    }
    if (writer.isSegmentFull()) {
      rollSegment(durableStoreSequence.getAsLong());
    }
    if (sealDeadlineNanos == NEVER) {
      sealDeadlineNanos = clock.getMonotonicNanos() + maxSegmentSpan.toNanos();
    }
    writer.addRecord(record, index.getGroup(record.groupId()));
    // The copy has loaded the entry into this core's cache, without a miss for each message.
    if (record instanceof WalRecord.Entry added) {
      ownerUsage.addEntry(added.groupId(), added.entry(), writer.getSegmentNumber());
    }
  }

  private void commitFrame() throws IOException {
    writer.commit();
    if (isConfirmationDue) {
      isConfirmationDue = false;
      writer.confirmCommits();
    }
    if (markedRecordBytes != writer.getRecordBytes()) {
      markedRecordBytes = writer.getRecordBytes();
      writer.runWhenDurable(() -> restartMarker.raisePosition(writer.getDurablePosition()));
    }
    List<Completion> completions = List.copyOf(uncommittedCompletions);
    uncommittedCompletions.clear();
    writer.runWhenDurable(() -> completions.forEach(Completion::onDurable));
    if (lossListener != null && !index.hasLostCommits()) {
      writer.awaitDurable();
      lossListener.onLossRecorded();
      lossListener = null;
    }
  }

  private void rollSegment(long storeSequence) throws IOException {
    int sizeBytes = writer.getSegmentBytes();
    boolean isRecovered = !writer.isWritable();
    if (!isRecovered) {
      spares.recordWriteRate(sizeBytes, clock.getMonotonicNanos() - segmentStartNanos);
    }
    sealDeadlineNanos = NEVER;
    segmentStartNanos = clock.getMonotonicNanos();
    advanceWindow(storeSequence);
    writer.startNextSegment(index);
    segments.sealActive(sizeBytes, isRecovered ? recoveredWriteMillis : clock.getEpochMillis());
    ownerUsage.onSegmentSealed(sizeBytes, writer.getSegmentNumber(), segments.getFirstNumber());
    window.onSegmentStarted();
    onCheckpointAdded();
  }

  private boolean advanceWindow(long storeSequence) {
    windowAdvanceNanos = clock.getMonotonicNanos();
    index.setStoreSequence(storeSequence);
    long firstIntact = Math.min(segments.getLastDamagedNumber() + 1, writer.getSegmentNumber());
    boolean hasAdvanced =
        window.advance(
            Math.max(reclaimer.getForcedLogStart(), firstIntact),
            Math.max(reclaimer.getSpaceLogStart(), firstIntact),
            reclaimer.getOverdueLogStart());
    contention.setFlushOverdue(window.isFlushOverdue());
    return hasAdvanced;
  }

  /** The segments before the checkpoint's log start become history once it is durable. */
  private void onCheckpointAdded() {
    long logStart = index.getLogStartSegment();
    uncommittedCompletions.add(
        () -> {
          segments.setLogStartNumber(logStart);
          reclaimer.wakeUp();
        });
  }
}
