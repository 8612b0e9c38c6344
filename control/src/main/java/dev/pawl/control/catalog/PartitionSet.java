package dev.pawl.control.catalog;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** A set of partitions in a row, as the words of a {@link BitSet}. */
public record PartitionSet(List<Long> words) {
  public static final PartitionSet EMPTY = new PartitionSet(List.of());

  public static PartitionSet of(BitSet partitions) {
    return new PartitionSet(Arrays.stream(partitions.toLongArray()).boxed().toList());
  }

  public BitSet toBitSet() {
    return BitSet.valueOf(words.stream().mapToLong(Long::longValue).toArray());
  }

  public PartitionSet withPartitions(BitSet added) {
    BitSet union = toBitSet();
    union.or(added);
    return of(union);
  }
}
