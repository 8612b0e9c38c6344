package dev.pawl.engine.erasure;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.state.Erasure;
import dev.pawl.engine.state.ErasureFilter;
import dev.pawl.engine.state.OutboxMessage;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.Outboxes;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.Retained;
import dev.pawl.engine.state.RetainedLog;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One pass over a stream's outputs, dead letters and outbox messages, none of which is indexed by
 * key. It logs the removal of each one that is erased, and then finishes the erasures that were
 * pending at its start.
 */
final class ErasureSweep {
  /** A part of the pass. */
  private interface Scan {
    boolean isFinished();

    /** Reads a page, and passes to {@code callback} an action that logs removals and advances. */
    void readPage(Consumer<Runnable> callback);
  }

  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_COUNT = 1_024;

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final Erasure lastErasure;
  private final int streamId;
  private final ErasureFilter filter;
  private final RetainedLog retained;
  private final Deque<Scan> scans = new ArrayDeque<>();
  private boolean areErasuresCommitted;

  /** {@code lastErasure} is the stream's newest. */
  ErasureSweep(Replica replica, PartitionState state, LeaderLog log, Erasure lastErasure) {
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.lastErasure = lastErasure;
    streamId = lastErasure.streamId();
    filter = state.getErasures().getFilter();
    retained = state.getRetained();
    long lastSequence =
        state.getErasures().getPending().stream()
            .filter(erasure -> erasure.streamId() == streamId)
            .mapToLong(Erasure::lastSequence)
            .max()
            .orElseThrow();
    scans.add(new RetainedScan(RecordType.REMOVE_DEAD_LETTER, lastSequence));
    scans.add(new RetainedScan(RecordType.REMOVE_OUTPUT, lastSequence));
    for (OutboxQueue queue : state.getOutboxes().getQueues()) {
      if (queue.getId().streamId() == streamId || queue.getId().destinationStreamId() == streamId) {
        scans.add(new OutboxScan(queue));
      }
    }
  }

  /** The removal of the stream also finishes its erasures. */
  boolean isFinished() {
    return !state.getErasures().getPending().contains(lastErasure);
  }

  void runStep(Runnable onDone) {
    while (!scans.isEmpty() && scans.element().isFinished()) {
      scans.remove();
    }
    Consumer<Runnable> endStep =
        logRecords -> {
          if (!log.isClosed() && !replica.isHandingOver() && !isFinished()) {
            logRecords.run();
          }
          onDone.run();
        };
    if (scans.isEmpty()) {
      endStep.accept(
          () -> appendRecord(RecordType.FINISH_ERASURES, streamId, 0, lastErasure.position()));
    } else {
      scans.element().readPage(endStep);
    }
  }

  private void appendRecord(RecordType type, int recordStreamId, long id, long value) {
    log.append(type, lastErasure.tenantId(), recordStreamId, id, value);
  }

  /** Visits the stream's outputs, or its dead letters. */
  private final class RetainedScan implements Scan {
    private final RecordType removalType;
    private final long lastSequence;
    private long cursor;

    RetainedScan(RecordType removalType, long lastSequence) {
      this.removalType = removalType;
      this.lastSequence = lastSequence;
    }

    @Override
    public boolean isFinished() {
      return cursor >= lastSequence;
    }

    @Override
    public void readPage(Consumer<Runnable> callback) {
      Consumer<RetainedLog.Page> readKeys =
          listed -> {
            RetainedLog.Page page = listed.select(cursor, PAGE_BYTES);
            retained.readKeys(
                page.entries(), keys -> callback.accept(() -> removeErased(page, keys.get())));
          };
      if (removalType == RecordType.REMOVE_OUTPUT) {
        retained.listOutputs(streamId, cursor, PAGE_COUNT, readKeys);
      } else {
        retained.listDeadLetters(streamId, cursor, PAGE_COUNT, readKeys);
      }
    }

    /** A subscription may have released outputs during the read. No request takes a dead letter. */
    private void removeErased(RetainedLog.Page page, List<String> keys) {
      for (int index = 0; index < keys.size(); index++) {
        Retained entry = page.entries().get(index);
        if (filter.isErased(entry, keys.get(index)) && !retained.isReleased(entry)) {
          appendRecord(removalType, streamId, entry.getSequence(), entry.getChargedBytes());
        }
      }
      cursor = page.throughSequence();
    }
  }

  /** Visits a queue from or to the stream. Its first messages may be delivered at any time. */
  private final class OutboxScan implements Scan {
    private final OutboxQueue queue;
    private final long endIndex;
    private long nextIndex;

    OutboxScan(OutboxQueue queue) {
      this.queue = queue;
      endIndex = queue.getFirstIndex() + queue.getCount();
    }

    @Override
    public boolean isFinished() {
      return Math.max(nextIndex, queue.getFirstIndex()) >= endIndex;
    }

    @Override
    public void readPage(Consumer<Runnable> callback) {
      if (!areErasuresCommitted) {
        awaitCommit(() -> callback.accept(() -> areErasuresCommitted = true));
        return;
      }
      nextIndex = Math.max(nextIndex, queue.getFirstIndex());
      Consumer<List<byte[]>> onRead = messages -> callback.accept(() -> eraseMessages(messages));
      if (queue.findInMemory(nextIndex) == null) {
        queue.readMessages(replica.getStore(), nextIndex, PAGE_BYTES, onRead);
      } else {
        onRead.accept(
            LongStream.range(nextIndex, endIndex)
                .limit(PAGE_COUNT)
                .mapToObj(index -> requireNonNull(queue.findInMemory(index)))
                .toList());
      }
    }

    /** Delivery skips an erased message at once, which the loss of the erasure would not undo. */
    private void awaitCommit(Runnable callback) {
      log.releaseAfterCommit(
          new GatedAction() {
            @Override
            public void onCommitted() {
              callback.run();
            }

            @Override
            public void onOutcomeUnknown() {}
          });
    }

    private void eraseMessages(List<byte[]> messages) {
      OutboxQueue.Id id = queue.getId();
      for (byte[] message : messages) {
        if (nextIndex >= queue.getFirstIndex()
            && !OutboxMessage.isErased(message)
            && filter.isErased(id, message)) {
          appendRecord(
              RecordType.ERASE_OUTBOX_MESSAGE, id.streamId(), Outboxes.encodeTrimId(id), nextIndex);
        }
        nextIndex++;
      }
    }
  }
}
