package dev.pawl.engine.state;

import dev.pawl.engine.state.instances.InstanceTable;
import dev.pawl.engine.state.sources.ProducerSequences;

/**
 * Brings a batch's source marks and instances into the CPU cache before the batch is processed.
 *
 * <p>Each lookup is a chain of cache misses, and one record at a time pays them in sequence. The
 * loops here have no dependency between iterations, so the processor overlaps their misses. Java
 * has no prefetch instruction, so they read a byte of each cache line instead.
 */
public final class Prefetcher {

  /** The messages of one prefetch. More would push the first ones out of the CPU cache. */
  public static final int MESSAGE_COUNT = 64;

  /** Leaves room for several modules per message. Further lookups are not prefetched. */
  private static final int CAPACITY = 4 * MESSAGE_COUNT;

  private final ProducerSequences marks;
  private final InstanceTable table;
  private final int[] markSlots = new int[CAPACITY];
  private final int[] instanceHashes = new int[CAPACITY];
  private int markCount;
  private int instanceCount;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("unused")
  private int sink;

  public Prefetcher(PartitionState state) {
    marks = state.getMarks();
    table = state.getInstances().getTable();
  }

  /** Reads a frame or entry, whose parser would find each cache line only after the last one. */
  public void prefetchBytes(byte[] bytes, int length) {
    int sum = 0;
    for (int offset = 0; offset < length; offset += InstanceTable.CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    sink = sum;
  }

  public void addMark(int streamId, long sourceId) {
    if (markCount < CAPACITY) {
      markSlots[markCount++] = marks.getHomeSlot(streamId, sourceId);
    }
  }

  public void addInstance(long keyHash, int moduleId) {
    if (instanceCount < CAPACITY) {
      instanceHashes[instanceCount++] = InstanceTable.computeHash(keyHash, moduleId);
    }
  }

  /** Reads what was added since the last call. */
  public void prefetch() {
    int sum = 0;
    for (int index = 0; index < markCount; index++) {
      sum += marks.getStreamId(markSlots[index]);
    }
    sink = sum + table.touchInstances(instanceHashes, instanceCount);
    markCount = 0;
    instanceCount = 0;
  }
}
