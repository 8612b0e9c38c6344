package dev.pawl.protocol.values;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The slices of one stream: ranges of its key hash, each with an id and in a partition of its own.
 * Its size follows the number of runs, so a slice in every partition takes a few bytes.
 *
 * <p>A slice's <em>index</em> is its position in the order of hashes.
 *
 * @param runs in the order of their hashes, which they cover exactly
 */
public record SliceMap(List<Run> runs) {
  public static final int NO_INDEX = -1;

  /** Shared by all streams that have them, so that routing finds them in the CPU cache. */
  private static final Map<Integer, SliceMap> FULL_MAPS = new ConcurrentHashMap<>();

  /**
   * The {@code count} ranges from {@code firstRange} on, of {@code rangeCount} equal ones, with
   * consecutive partitions and ids. A multiple of {@code rangeCount} divides each range exactly.
   */
  public record Run(int rangeCount, int firstRange, int count, int firstPartition, int firstId) {}

  /**
   * The keys in one of {@code rangeCount} equal ranges of the hash.
   *
   * @param id unique within its stream, and never reused
   * @param range from 0
   */
  public record Slice(int id, int partition, int range, int rangeCount) {
    /** Returns its lowest hash, which is unsigned. */
    public long getFirstHash() {
      return computeFirstHash(range);
    }

    public long getLastHash() {
      return computeFirstHash(range + 1) - 1;
    }

    public boolean hasSameRange(Slice other) {
      return range == other.range && rangeCount == other.rangeCount;
    }

    private long computeFirstHash(int anyRange) {
      return ((((long) anyRange << 32) + rangeCount - 1) / rangeCount) << 32;
    }
  }

  /** Returns one slice in each of the partitions from 1 to {@code partitionCount}. */
  public static SliceMap ofAllPartitions(int partitionCount) {
    return FULL_MAPS.computeIfAbsent(partitionCount, count -> ofEqualSlices(count, 1, count));
  }

  /** Puts the slices in consecutive partitions, in which 1 follows {@code partitionCount}. */
  public static SliceMap ofEqualSlices(int sliceCount, int firstPartition, int partitionCount) {
    int headCount = Math.min(sliceCount, partitionCount - firstPartition + 1);
    Run head = new Run(sliceCount, 0, headCount, firstPartition, 1);
    return new SliceMap(
        headCount == sliceCount
            ? List.of(head)
            : List.of(
                head, new Run(sliceCount, headCount, sliceCount - headCount, 1, headCount + 1)));
  }

  /** Returns which of {@code rangeCount} equal ranges has {@code keyHash}, from 0. */
  public static int computeRange(int rangeCount, long keyHash) {
    return (int) (((keyHash >>> 32) * rangeCount) >>> 32);
  }

  public int getPartition(long keyHash) {
    for (int index = 0; ; index++) {
      Run run = runs.get(index);
      int offset = computeRange(run.rangeCount, keyHash) - run.firstRange;
      if (offset < run.count) {
        return run.firstPartition + offset;
      }
    }
  }

  public int countSlices() {
    return runs.stream().mapToInt(Run::count).sum();
  }

  /** Returns the index of the slice in {@code partition}, or {@link #NO_INDEX}. */
  public int findIndex(int partition) {
    int firstIndex = 0;
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      int offset = partition - run.firstPartition;
      if (offset >= 0 && offset < run.count) {
        return firstIndex + offset;
      }
      firstIndex += run.count;
    }
    return NO_INDEX;
  }

  public boolean hasPartition(int partition) {
    return findIndex(partition) != NO_INDEX;
  }

  public Slice getSlice(int index) {
    int offset = index;
    for (Run run : runs) {
      if (offset >= 0 && offset < run.count) {
        return new Slice(
            run.firstId + offset,
            run.firstPartition + offset,
            run.firstRange + offset,
            run.rangeCount);
      }
      offset -= run.count;
    }
    throw new IndexOutOfBoundsException("no slice has index " + index);
  }

  public List<Slice> listSlices() {
    return IntStream.range(0, countSlices()).mapToObj(this::getSlice).toList();
  }

  /** Returns the slices that have a hash of {@code other}, which may be of any map. */
  public List<Slice> listOverlappingSlices(Slice other) {
    return IntStream.rangeClosed(
            findIndex(getPartition(other.getFirstHash())),
            findIndex(getPartition(other.getLastHash())))
        .mapToObj(this::getSlice)
        .toList();
  }

  /** Returns the partition of each slice, by index. */
  public List<Integer> listPartitions() {
    return runs.stream()
        .flatMap(run -> IntStream.range(run.firstPartition, run.firstPartition + run.count).boxed())
        .toList();
  }

  /** Returns a new set of the partitions. */
  public BitSet toPartitionSet() {
    BitSet partitions = new BitSet();
    runs.forEach(run -> partitions.set(run.firstPartition, run.firstPartition + run.count));
    return partitions;
  }

  public int getHighestPartition() {
    return runs.stream().mapToInt(run -> run.firstPartition + run.count - 1).max().orElseThrow();
  }
}
