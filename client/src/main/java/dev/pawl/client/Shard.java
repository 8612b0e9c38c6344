package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.stream.IntStream;

/**
 * One of {@code count} disjoint parts of the outputs. It consists of whole partitions, so all
 * outputs of a key are in one shard, in order. {@code index} starts at 0.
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

  /** Returns {@code partition - 1} for each partition of this shard. */
  public int[] listPartitionIndexes(int partitionCount) {
    if (count > partitionCount) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "shard %s has a count above the cluster's %d partitions".formatted(this, partitionCount));
    }
    return IntStream.iterate(index, next -> next < partitionCount, next -> next + count).toArray();
  }

  boolean contains(Shard other) {
    return other.count % count == 0 && other.index % count == index;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
