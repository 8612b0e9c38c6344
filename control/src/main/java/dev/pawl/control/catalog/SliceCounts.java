package dev.pawl.control.catalog;

import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.SliceMap;
import java.util.Arrays;
import java.util.BitSet;
import org.pcollections.TreePMap;

/** How many slices some streams have in each partition. Immutable, and not stored. */
final class SliceCounts {
  static final SliceCounts EMPTY = new SliceCounts(0, TreePMap.empty());

  /** The streams that store no map. They are apart, because rows load in any order. */
  private final int originalStreamCount;

  /**
   * By how much a partition's count exceeds that of the one before it, so a run has two entries.
   */
  private final TreePMap<Integer, Integer> deltasByPartition;

  private SliceCounts(int originalStreamCount, TreePMap<Integer, Integer> deltasByPartition) {
    this.originalStreamCount = originalStreamCount;
    this.deltasByPartition = deltasByPartition;
  }

  /** {@code sign} is 1 to add the stream, and -1 to remove it. */
  SliceCounts addStream(StreamDefinition stream, int sign) {
    SliceMap slices = stream.storedSlices();
    return slices == null
        ? new SliceCounts(originalStreamCount + sign, deltasByPartition)
        : new SliceCounts(originalStreamCount, addSlices(slices, sign));
  }

  boolean isEmpty() {
    return originalStreamCount == 0 && deltasByPartition.isEmpty();
  }

  /** Returns the partitions that have a slice. */
  BitSet findPartitions(Partitioner partitioner) {
    BitSet partitions = new BitSet();
    int count = 0;
    int previousPartition = 0;
    for (var entry : getAllDeltas(partitioner).entrySet()) {
      partitions.set(previousPartition, entry.getKey(), count > 0);
      previousPartition = entry.getKey();
      count += entry.getValue();
    }
    return partitions;
  }

  /** Returns the first of the {@code sliceCount} consecutive partitions with the fewest slices. */
  int chooseFirstPartition(int sliceCount, int partitionCount, Partitioner partitioner) {
    TreePMap<Integer, Integer> deltas = getAllDeltas(partitioner);
    long[] counts = new long[partitionCount];
    for (int index = 0; index < partitionCount; index++) {
      counts[index] = (index == 0 ? 0 : counts[index - 1]) + deltas.getOrDefault(index + 1, 0);
    }
    long sum = Arrays.stream(counts, 0, sliceCount).sum();
    long lowestSum = sum;
    int firstIndex = 0;
    for (int index = 1; index < partitionCount; index++) {
      sum += counts[(index + sliceCount - 1) % partitionCount] - counts[index - 1];
      if (sum < lowestSum) {
        lowestSum = sum;
        firstIndex = index;
      }
    }
    return firstIndex + 1;
  }

  private TreePMap<Integer, Integer> getAllDeltas(Partitioner partitioner) {
    return addSlices(partitioner.getOriginalSlices(), originalStreamCount);
  }

  private TreePMap<Integer, Integer> addSlices(SliceMap slices, int streamCount) {
    TreePMap<Integer, Integer> deltas = deltasByPartition;
    for (SliceMap.Run run : slices.runs()) {
      deltas = addDelta(deltas, run.firstPartition(), streamCount);
      deltas = addDelta(deltas, run.firstPartition() + run.count(), -streamCount);
    }
    return deltas;
  }

  private static TreePMap<Integer, Integer> addDelta(
      TreePMap<Integer, Integer> deltas, int partition, int delta) {
    int sum = deltas.getOrDefault(partition, 0) + delta;
    return sum == 0 ? deltas.minus(partition) : deltas.plus(partition, sum);
  }
}
