package dev.pawl.engine.state;

import dev.pawl.replication.Replica;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.StoreReader;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;

/** Flushes the {@link StoredQueue}s of a partition, and bounds their unflushed changes. */
final class StoredQueues implements RowKind {
  private static final long FLUSH_THRESHOLD_BYTES = 64 << 20;

  /** Entries that are loaded get removed, so above this loads wait for the next flush. */
  private static final long MAX_UNFLUSHED_BYTES = 2 * FLUSH_THRESHOLD_BYTES;

  private final Replica replica;
  private final List<KeyRange> droppedRanges = new ArrayList<>();
  private final List<Runnable> deferredLoads = new ArrayList<>();
  private List<StoredQueue<?>> changedQueues = new ArrayList<>();
  private List<StoredQueue<?>> flushingQueues = List.of();
  private long unflushedBytes;

  StoredQueues(Replica replica) {
    this.replica = replica;
  }

  StoreReader getStore() {
    return replica.getStore();
  }

  void addChanged(StoredQueue<?> queue) {
    changedQueues.add(queue);
  }

  void addDroppedRange(KeyRange range) {
    droppedRanges.add(range);
  }

  void addUnflushedBytes(long bytes) {
    unflushedBytes += bytes;
    if (unflushedBytes > FLUSH_THRESHOLD_BYTES) {
      replica.requestFlush();
    }
  }

  void runWhenMemoryIsFree(Runnable load) {
    if (unflushedBytes > MAX_UNFLUSHED_BYTES) {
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
    unflushedBytes = 0;
  }

  @Override
  public void onChangesStored() {
    flushingQueues.forEach(StoredQueue::onChangesStored);
    flushingQueues = List.of();
    List<Runnable> loads = List.copyOf(deferredLoads);
    deferredLoads.clear();
    loads.forEach(Runnable::run);
  }
}
