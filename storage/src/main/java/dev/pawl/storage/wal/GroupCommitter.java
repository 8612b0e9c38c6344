package dev.pawl.storage.wal;

import dev.pawl.storage.disk.BackgroundTasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The writer thread. All batches that arrive during one commit share the next. */
final class GroupCommitter {
  private static final long TAIL_MARK_DELAY_MILLIS = 100;
  private static final long WINDOW_INTERVAL_MILLIS = 250;

  /** What a loop needs from the writer thread after a batch of records. */
  interface Completion {
    /** Runs when {@code index} reflects exactly the records submitted up to this batch. */
    default void onApplied(WalIndex index) {}

    /** Runs when those records are durable. */
    void onDurable();
  }

  private record Batch(List<WalRecord> records, Completion completion) {}

  private final BlockingQueue<Batch> queue = new LinkedBlockingQueue<>();
  private final List<Completion> uncommittedCompletions = new ArrayList<>();
  private final WalIndex index;
  private final Segments segments;
  private final LogWindow window;
  private final SegmentWriter writer;
  private final SparePool spares;
  private final SegmentReclaimer reclaimer;
  private long segmentStartNanos = System.nanoTime();
  private long windowAdvanceNanos = System.nanoTime();
  private boolean stopped;

  GroupCommitter(
      WalRecovery recovery,
      LogWindow window,
      SegmentWriter writer,
      SparePool spares,
      SegmentReclaimer reclaimer) {
    this.index = recovery.tail().index();
    this.segments = recovery.segments();
    this.window = window;
    this.writer = writer;
    this.spares = spares;
    this.reclaimer = reclaimer;
  }

  /** Queues a batch from any thread, and takes ownership of {@code records}. */
  void submit(List<WalRecord> records, Completion completion) {
    queue.add(new Batch(records, completion));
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
      long timeoutMillis = writer.isTailMarked() ? WINDOW_INTERVAL_MILLIS : TAIL_MARK_DELAY_MILLIS;
      Batch first = queue.poll(timeoutMillis, TimeUnit.MILLISECONDS);
      if (tasks.hasFailed()) {
        return;
      }
      if (first != null) {
        batches.add(first);
        queue.drainTo(batches);
        commitBatches(batches, durableStoreSequence);
        batches.clear();
      }
      long sinceAdvanceNanos = System.nanoTime() - windowAdvanceNanos;
      if (TimeUnit.NANOSECONDS.toMillis(sinceAdvanceNanos) >= WINDOW_INTERVAL_MILLIS
          && advanceWindow(durableStoreSequence.getAsLong())) {
        writer.addCheckpoint(index);
        writer.commit();
        onCheckpointDurable();
      }
      long idleNanos = writer.getIdleNanos();
      if (!writer.isTailMarked()
          && (stopped || TimeUnit.NANOSECONDS.toMillis(idleNanos) >= TAIL_MARK_DELAY_MILLIS)) {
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
    long nowNanos = System.nanoTime();
    spares.recordWriteRate(sizeBytes, nowNanos - segmentStartNanos);
    segmentStartNanos = nowNanos;
    advanceWindow(storeSequence);
    writer.startSegment(spares, index);
    segments.sealActive(sizeBytes, System.currentTimeMillis());
    window.onSegmentStarted();
    onCheckpointDurable();
  }

  private boolean advanceWindow(long storeSequence) {
    windowAdvanceNanos = System.nanoTime();
    index.setStoreSequence(storeSequence);
    return window.advance(reclaimer.getForcedLogStart());
  }

  private void onCheckpointDurable() {
    segments.setLogStartNumber(index.getLogStartSegment());
    reclaimer.wakeUp();
  }
}
