package dev.pawl.engine.state.instances;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.state.Prefetcher;
import dev.pawl.replication.StateMachine;
import dev.pawl.storage.WriteBatch;
import org.jspecify.annotations.Nullable;

/**
 * Adds the instances that were dirty when a flush began to its batch, a slice in each turn, so that
 * a large partition does not stall its loop. An instance that is about to change is collected at
 * once, so the batch is a consistent cut although records are applied meanwhile.
 */
public final class InstanceCollector {
  private static final int MAX_SLICE_BYTES = 128 << 10;

  /** Small partitions take several slices too, so that all sizes run the same code. */
  private static final int MIN_SLICE_COUNT = 4;

  private static final int PREFETCH_COUNT = 32;

  /** References bring the next flush forward, so they must save most of this one's bytes. */
  private static final int MIN_REFERABLE_BYTES_PER_DIRTY_BYTE = 3;

  private final InstanceTable table;
  private final LoggedStates loggedStates;
  private final InstanceRows rows = new InstanceRows();
  private final int[] slots = new int[PREFETCH_COUNT];
  private @Nullable WriteBatch batch;
  private int uncollectedCount;
  private int maxSliceInstanceCount;
  private int sweepSlot;

  /** The size of the pages that have turned dirty since the last flush began. */
  private long dirtiedBytes;

  /** The expected size of the instances in {@link #batch}. */
  private long expectedBatchBytes;

  /** Keeps the compiler from removing the reads; see {@link Prefetcher}. */
  @SuppressWarnings("unused")
  private int sink;

  InstanceCollector(InstanceTable table, LoggedStates loggedStates) {
    this.loggedStates = loggedStates;
    this.table = table;
  }

  public void markDirty(byte[] instance, long pages) {
    long oldPages = Instances.getDirtyPages(instance);
    dirtiedBytes += getPageBytes(instance, pages & ~oldPages);
    Instances.setDirtyPages(instance, oldPages | pages);
  }

  /** See {@link LoggedStates#add}. */
  public void markLogged(byte[] instance, long entryIndex) {
    dirtiedBytes =
        Math.max(0, dirtiedBytes - getPageBytes(instance, Instances.getDirtyPages(instance)));
    loggedStates.add(instance, entryIndex);
  }

  /** Must precede a change of an instance's size, which may replace its array. */
  public void unmarkLogged(byte[] instance) {
    markDirty(instance, loggedStates.remove(instance));
  }

  long getUncollectedBytes() {
    return dirtiedBytes
        + loggedStates.getSizeBytes()
        + (batch == null ? 0 : Math.max(0, expectedBatchBytes - batch.getSizeBytes()));
  }

  void begin(WriteBatch newBatch, long minReferencedIndex) {
    boolean usesReferences =
        loggedStates.getSizeBytes() >= MIN_REFERABLE_BYTES_PER_DIRTY_BYTE * dirtiedBytes;
    loggedStates.beginFlush(usesReferences ? minReferencedIndex : StateMachine.NO_REFERENCES);
    expectedBatchBytes = dirtiedBytes;
    dirtiedBytes = 0;
    batch = newBatch;
    uncollectedCount = table.markDirtyAsUncollected();
    maxSliceInstanceCount = Math.ceilDiv(uncollectedCount, MIN_SLICE_COUNT);
  }

  public void collectBeforeChange(int slot) {
    if (table.hasFlag(slot, InstanceTable.UNCOLLECTED)) {
      collect(slot);
    }
  }

  /** Returns whether the batch is complete. */
  boolean collectSlice() {
    int endCount = Math.max(0, uncollectedCount - maxSliceInstanceCount);
    long sliceBytes = 0;
    while (uncollectedCount > endCount && sliceBytes < MAX_SLICE_BYTES) {
      int slotCount = Math.min(PREFETCH_COUNT, uncollectedCount - endCount);
      findNextSlots(slotCount);
      for (int index = 0; index < slotCount; index++) {
        sweepSlot = slots[index];
        sliceBytes += collect(sweepSlot);
      }
    }
    if (uncollectedCount == 0 && batch != null) {
      loggedStates.finishFlush(batch);
      batch = null;
    }
    return batch == null;
  }

  /**
   * Fills {@link #slots} and prefetches their instances. The sweep wraps around, because the table
   * may have moved an instance to a slot that it had passed.
   */
  private void findNextSlots(int slotCount) {
    int mask = table.getCapacity() - 1;
    for (int index = 0, slot = sweepSlot & mask; index < slotCount; slot = (slot + 1) & mask) {
      if (table.hasFlag(slot, InstanceTable.UNCOLLECTED)) {
        slots[index++] = slot;
      }
    }
    for (int index = 0; index < slotCount; index++) {
      sink += table.touchInstanceAt(slots[index]);
    }
  }

  /** Returns about how many bytes the batch has gained. */
  private int collect(int slot) {
    byte[] instance = table.get(slot);
    table.clearFlags(slot, InstanceTable.UNCOLLECTED);
    uncollectedCount--;
    if (loggedStates.tryCollect(instance, requireNonNull(batch))) {
      table.setFlags(slot, InstanceTable.DIRTY);
      return instance.length - Instances.getStateSize(instance);
    }
    long dirtyPages = Instances.getDirtyPages(instance) | loggedStates.remove(instance);
    Instances.setDirtyPages(instance, dirtyPages);
    rows.write(instance, requireNonNull(batch));
    Instances.setDirtyPages(instance, 0);
    return getPageBytes(instance, dirtyPages);
  }

  private static int getPageBytes(byte[] instance, long pages) {
    return Math.min(Long.bitCount(pages) * Delta.PAGE_BYTES, instance.length);
  }
}
