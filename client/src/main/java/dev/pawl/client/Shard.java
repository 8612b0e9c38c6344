package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.stream.IntStream;

/**
 * One of {@code count} disjoint parts of the outputs. It consists of whole partitions, so all
 * outputs of a key are in one shard, in order. A stream with fewer slices than {@code count} leaves
 * some shards empty. {@code index} starts at 0.
 */
public record Shard(int index, int count) {
  public static final Shard ALL = new Shard(0, 1);

  public Shard {
    if (index < 0 || index >= count) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "shard %d/%d needs an index from 0 to one below its count".formatted(index, count));
    }
  }

  /** Parses {@code INDEX/COUNT}, or fails with {@link ErrorCode#INVALID_ARGUMENT}. */
  public static Shard parse(String text) {
    if (!text.matches("[0-9]{1,9}/[0-9]{1,9}")) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "shard '" + text + "' must be INDEX/COUNT, such as 0/2");
    }
    String[] numbers = text.split("/", 2);
    return new Shard(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }

  /** Returns whether {@code partition} belongs to this shard. */
  public boolean hasPartition(int partition) {
    return (partition - 1) % count == index;
  }

  /** Returns those of the partitions from 1 to {@code partitionCount} that belong to this shard. */
  int[] listPartitions(int partitionCount) {
    requireCountWithin(partitionCount);
    return IntStream.rangeClosed(1, partitionCount).filter(this::hasPartition).toArray();
  }

  void requireCountWithin(int partitionCount) {
    if (count > partitionCount) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "shard %s has a count above the cluster's %d partitions".formatted(this, partitionCount));
    }
  }

  boolean contains(Shard other) {
    return other.count % count == 0 && other.index % count == index;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
