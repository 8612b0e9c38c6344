package dev.pawl.client.internal.producer;

import dev.pawl.protocol.routing.StreamRouting;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The idle source partitions of a producer's batches. A batch has its source partitions to itself,
 * so that its failure reaches no other batch. Chains are reused, because each has a mark that
 * counts against a quota. The producer's lock guards it.
 */
public final class SourcePartitionPool {
  private static final long MIN_POOLED_BYTES = 32 << 20;
  private static final int SOURCE_PARTITION_BYTES = 80;
  private static final int REFERENCE_BYTES = 4;

  /** One stream's source, and its idle source partitions. */
  static final class Entry {
    private final EphemeralSourceState source;

    /** For each slice, a stack that is linked by {@link SourcePartitionState#nextIdle}. */
    private final @Nullable SourcePartitionState[] idleSourcePartitions;

    /** Includes the source partitions in use. */
    private long sizeBytes;

    private Entry(EphemeralSourceState source) {
      this.source = source;
      idleSourcePartitions = new SourcePartitionState[source.routing.slices().countSlices()];
    }
  }

  private final Sender sender;
  private final long maxBytes;

  /** In the order of last use. */
  private final Map<Integer, Entry> entriesByStreamId =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private long sizeBytes;

  public SourcePartitionPool(Sender sender, SenderOptions options) {
    this.sender = sender;
    maxBytes = Math.max(MIN_POOLED_BYTES, options.bufferBytes() / 4);
  }

  /** Returns a source partition that has no pending message. */
  Lease acquire(StreamRouting routing, int partition) {
    Entry entry = entriesByStreamId.get(routing.streamId());
    if (entry == null || !entry.source.routing.slices().equals(routing.slices())) {
      sizeBytes -= entry == null ? 0 : entry.sizeBytes;
      entry = new Entry(new EphemeralSourceState(sender, routing));
      entriesByStreamId.put(routing.streamId(), entry);
      charge(
          entry, SOURCE_PARTITION_BYTES + 2L * REFERENCE_BYTES * entry.idleSourcePartitions.length);
    }
    int index = entry.source.getSliceIndex(partition);
    SourcePartitionState sourcePartition = entry.idleSourcePartitions[index];
    if (sourcePartition == null) {
      charge(entry, SOURCE_PARTITION_BYTES);
      return new Lease(entry, entry.source.createSourcePartition(partition));
    }
    entry.idleSourcePartitions[index] = sourcePartition.nextIdle;
    sourcePartition.nextIdle = null;
    return new Lease(entry, sourcePartition);
  }

  /** A source partition that one batch uses. */
  record Lease(Entry entry, SourcePartitionState sourcePartition) {
    /** Returns the source partition, which must have no pending message. */
    void release() {
      int index = entry.source.getSliceIndex(sourcePartition.partition);
      sourcePartition.nextIdle = entry.idleSourcePartitions[index];
      entry.idleSourcePartitions[index] = sourcePartition;
    }
  }

  private void charge(Entry entry, long byteCount) {
    entry.sizeBytes += byteCount;
    sizeBytes += byteCount;
    Iterator<Entry> leastRecent = entriesByStreamId.values().iterator();
    while (sizeBytes > maxBytes && entriesByStreamId.size() > 1) {
      sizeBytes -= leastRecent.next().sizeBytes;
      leastRecent.remove();
    }
  }
}
