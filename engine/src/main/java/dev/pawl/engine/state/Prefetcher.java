package dev.pawl.engine.state;

import dev.pawl.engine.state.instances.InstanceTable;
import dev.pawl.engine.state.rows.Streams;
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
  private final Streams streams;
  private final int[] markSlots = new int[CAPACITY];
  private final int[] instanceHashes = new int[CAPACITY];
  private final int[] usageStreamIds = new int[CAPACITY];
  private final int[] usageModuleIds = new int[CAPACITY];
  private int usageCount;
  private int markCount;
  private int instanceCount;

  /** Keeps the compiler from removing the reads. */
  @SuppressWarnings("unused")
  private int sink;

  public Prefetcher(PartitionState state) {
    marks = state.getMarks();
    streams = state.getStreams();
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

  /** Adds the counters that change with the size of an instance of the module. */
  public void addUsage(int streamId, int moduleId) {
    if (usageCount < CAPACITY) {
      usageStreamIds[usageCount] = streamId;
      usageModuleIds[usageCount++] = moduleId;
    }
  }

  /** Reads what was added since the last call. */
  public void prefetch() {
    int sum = 0;
    for (int index = 0; index < markCount; index++) {
      sum += marks.getStreamId(markSlots[index]);
    }
    if (usageCount > 0) {
      sum += streams.touchUsages(usageStreamIds, usageModuleIds, usageCount);
      usageCount = 0;
    }
    sink = sum + table.touchInstances(instanceHashes, instanceCount);
    markCount = 0;
    instanceCount = 0;
  }
}
