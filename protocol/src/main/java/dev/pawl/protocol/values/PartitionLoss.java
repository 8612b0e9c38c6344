package dev.pawl.protocol.values;

import java.util.List;

/**
 * What the catalog knows of a partition's last history epoch, at whose start the partition may have
 * lost entries that forwarded or applied messages.
 *
 * @param lostPositions those that the partition has skipped since its last complete check
 */
public record PartitionLoss(long historyEpoch, List<Range> lostPositions, Stage stage) {
  /** How far the other partitions have been searched for traces of the lost positions. */
  public enum Stage {
    /** The partition runs no callback. */
    UNCHECKED,
    /** Some partitions have not answered, so it neither sends nor takes forwarded messages. */
    PARTLY_CHECKED,
    CHECKED
  }

  /** Both bounds are excluded: one is the last surviving value, the other the epoch's first. */
  public record Range(long after, long before) {
    public boolean contains(long value) {
      return after < value && value < before;
    }
  }

  /** Returns the entry of a history epoch that needs no check. */
  public static PartitionLoss createChecked(long historyEpoch) {
    return new PartitionLoss(historyEpoch, List.of(), Stage.CHECKED);
  }

  public boolean isChecked() {
    return stage == Stage.CHECKED;
  }

  public boolean isLost(long position) {
    return !lostPositions.isEmpty()
        && lostPositions.stream().anyMatch(range -> range.contains(position));
  }
}
