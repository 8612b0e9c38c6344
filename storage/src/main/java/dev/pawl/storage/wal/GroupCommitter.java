package dev.pawl.storage.wal;

import dev.pawl.protocol.Clock;
import dev.pawl.storage.disk.BackgroundTasks;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.disk.Threads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/** The writer thread. All batches that arrive during one commit share the next. */
final class GroupCommitter {
  private static final Duration TAIL_MARK_DELAY = Duration.ofMillis(100);
  private static final Duration WINDOW_INTERVAL = Duration.ofMillis(250);

  /** What a loop needs from the writer thread after a batch of records. */
  interface Completion {
    /** Runs when {@code index} reflects exactly the records submitted up to this batch. */
    default void onApplied(WalIndex index) {}

    /** Runs when those records are durable. */
    void onDurable();
  }

  private record Batch(List<WalRecord> records, Completion completion) {}

  private final Queue<Batch> queue = new ConcurrentLinkedQueue<>();
  private final Threads.Signal submissions;
  private final Clock clock;
  private final List<Completion> uncommittedCompletions = new ArrayList<>();
  private final WalIndex index;
  private final Segments segments;
  private final LogWindow window;
  private final SegmentWriter writer;
  private final SparePool spares;
  private final SegmentReclaimer reclaimer;
  private long segmentStartNanos;
  private long windowAdvanceNanos;
  private boolean stopped;

  GroupCommitter(
      WalRecovery recovery,
      LogWindow window,
      SegmentWriter writer,
      SparePool spares,
      SegmentReclaimer reclaimer,
      StorageContext context) {
    this.submissions = context.threads().createSignal();
    this.clock = context.clock();
    this.index = recovery.tail().index();
    this.segments = recovery.segments();
    this.window = window;
    this.writer = writer;
    this.spares = spares;
    this.reclaimer = reclaimer;
    segmentStartNanos = clock.getMonotonicNanos();
    windowAdvanceNanos = segmentStartNanos;
  }

  /** Queues a batch from any thread, and takes ownership of {@code records}. */
  void submit(List<WalRecord> records, Completion completion) {
    queue.add(new Batch(records, completion));
    submissions.raise();
  }

  /** Ends the thread once the batches submitted so far are durable. */
  void stop() {
    spares.close();
    submit(List.of(), () -> stopped = true);
  }

  void runUntilStopped(BackgroundTasks tasks, LongSupplier durableStoreSequence)
      throws IOException, InterruptedException {
    List<Batch> batches = new ArrayList<>();
    while (!stopped) {
      submissions.await(writer.isTailMarked() ? WINDOW_INTERVAL : TAIL_MARK_DELAY);
      if (tasks.hasFailed()) {
        return;
      }
      if (writer.isHeaderOutdated()
          || segments.getLastDamagedNumber() >= writer.getSegmentNumber()) {
        rollSegment(durableStoreSequence.getAsLong());
      }
      for (Batch batch = queue.poll(); batch != null; batch = queue.poll()) {
        batches.add(batch);
      }
      commitBatches(batches, durableStoreSequence);
      batches.clear();
      if (clock.getMonotonicNanos() - windowAdvanceNanos >= WINDOW_INTERVAL.toNanos()
          && advanceWindow(durableStoreSequence.getAsLong())) {
        writer.addCheckpoint(index);
        writer.commit();
        onCheckpointDurable();
      }
      if (!writer.isTailMarked()
          && (stopped || writer.getIdleNanos() >= TAIL_MARK_DELAY.toNanos())) {
        writer.markTail();
      }
    }
  }

  private void commitBatches(List<Batch> batches, LongSupplier durableStoreSequence)
      throws IOException {
    for (Batch batch : batches) {
      for (WalRecord record : batch.records) {
        if (writer.isFrameFull()) {
          commitFrame();
        }
        if (writer.isSegmentFull()) {
          spares.recordWriteRate(
              writer.getSegmentBytes(), clock.getMonotonicNanos() - segmentStartNanos);
          rollSegment(durableStoreSequence.getAsLong());
        }
        writer.addRecord(record, index.getGroup(record.groupId()));
      }
      batch.completion.onApplied(index);
      uncommittedCompletions.add(batch.completion);
    }
    commitFrame();
  }

  private void commitFrame() throws IOException {
    writer.commit();
    uncommittedCompletions.forEach(Completion::onDurable);
    uncommittedCompletions.clear();
  }

  private void rollSegment(long storeSequence) throws IOException {
    int sizeBytes = writer.getSegmentBytes();
    segmentStartNanos = clock.getMonotonicNanos();
    advanceWindow(storeSequence);
    writer.startSegment(index);
    segments.sealActive(sizeBytes, clock.getEpochMillis());
    window.onSegmentStarted();
    onCheckpointDurable();
  }

  private boolean advanceWindow(long storeSequence) {
    windowAdvanceNanos = clock.getMonotonicNanos();
    index.setStoreSequence(storeSequence);
    long firstIntact = Math.min(segments.getLastDamagedNumber() + 1, writer.getSegmentNumber());
    return window.advance(Math.max(reclaimer.getForcedLogStart(), firstIntact));
  }

  private void onCheckpointDurable() {
    segments.setLogStartNumber(index.getLogStartSegment());
    reclaimer.wakeUp();
  }
}
