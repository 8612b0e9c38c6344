package dev.pawl.engine.state.rows;

import dev.pawl.engine.state.memory.QueueBudget;
import dev.pawl.replication.Replica;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;

/** Flushes the {@link StoredQueue}s of a partition, and bounds their unflushed changes. */
public final class StoredQueues implements RowKind {
  private final Replica replica;
  private final QueueBudget budget;
  private final BatchedReader reader;
  private final List<KeyRange> droppedRanges = new ArrayList<>();
  private final List<Runnable> deferredLoads = new ArrayList<>();
  private List<StoredQueue<?>> changedQueues = new ArrayList<>();
  private List<StoredQueue<?>> flushingQueues = List.of();
  private long unflushedBytes;
  private long flushingBytes;

  public StoredQueues(Replica replica, QueueBudget budget) {
    this.replica = replica;
    this.budget = budget;
    reader = new BatchedReader(replica.getStore());
    budget.addPartitions(1);
  }

  BatchedReader getReader() {
    return reader;
  }

  void addChanged(StoredQueue<?> queue) {
    changedQueues.add(queue);
  }

  public void addDroppedRange(KeyRange range) {
    droppedRanges.add(range);
  }

  public void addUnflushedBytes(long bytes) {
    unflushedBytes += bytes;
    budget.addBytes(bytes, 0);
    requestFlushIfExceeded();
  }

  public void requestFlushIfExceeded() {
    if (budget.isExceededBy(unflushedBytes)) {
      replica.requestFlush();
    }
  }

  public long getHeldBytes() {
    return unflushedBytes + flushingBytes;
  }

  public boolean hasDeferredLoads() {
    return !deferredLoads.isEmpty();
  }

  /** Returns whether flushes have fallen behind. If so, one is running or has been requested. */
  public boolean awaitsFlush() {
    boolean isExhausted = budget.isExhaustedBy(unflushedBytes + flushingBytes);
    if (isExhausted && flushingBytes == 0) {
      replica.requestFlush();
    }
    return isExhausted;
  }

  /** Entries that are loaded get removed, so over the budget a load waits for the next flush. */
  public void runWhenMemoryIsFree(Runnable load) {
    if (budget.isExceededBy(unflushedBytes)) {
      replica.requestFlush();
      deferredLoads.add(load);
    } else {
      load.run();
    }
  }

  @Override
  public void collectChanges(WriteBatch batch) {
    droppedRanges.forEach(batch::deleteRange);
    droppedRanges.clear();
    flushingQueues = changedQueues;
    changedQueues = new ArrayList<>();
    flushingQueues.forEach(queue -> queue.collectChanges(batch));
    budget.addBytes(-unflushedBytes, unflushedBytes);
    flushingBytes += unflushedBytes;
    unflushedBytes = 0;
  }

  @Override
  public void onChangesStored() {
    flushingQueues.forEach(StoredQueue::onChangesStored);
    flushingQueues = List.of();
    budget.addBytes(0, -flushingBytes);
    flushingBytes = 0;
    List<Runnable> loads = List.copyOf(deferredLoads);
    deferredLoads.clear();
    loads.forEach(Runnable::run);
  }

  /** Returns this partition's bytes and share to the budget. */
  public void close() {
    budget.addBytes(-unflushedBytes, -flushingBytes);
    budget.addPartitions(-1);
  }
}
