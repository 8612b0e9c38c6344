package dev.pawl.backup;

import dev.pawl.protocol.PartitionRequest.UnusedSequences;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides which restored outputs keep their ids. Clusters number their outputs alike, and a
 * consumer would drop an output that had the id of another. Thread-safe.
 */
final class OutputIdFilter {
  /** Whose outputs the restoring cluster may have had. */
  enum EarlierOutputs {
    /** Only those of the backup's cluster, so equal ids name equal outputs. */
    OF_SAME_CLUSTER,
    /** Only its own, whose sequences its partitions know. */
    OWN,
    /** Also those that it has restored from other clusters. */
    ANY
  }

  private final EarlierOutputs earlierOutputs;
  private final List<UnusedSequences> sequencesByPartitionIndex;
  private final LongAdder replacedCount = new LongAdder();

  OutputIdFilter(EarlierOutputs earlierOutputs, List<UnusedSequences> sequencesByPartitionIndex) {
    this.earlierOutputs = earlierOutputs;
    this.sequencesByPartitionIndex = sequencesByPartitionIndex;
  }

  /** Returns {@code outputId}, or an empty string if its output must get a new one. */
  String filterId(String outputId) {
    if (outputId.isEmpty() || canKeep(outputId)) {
      return outputId;
    }
    replacedCount.increment();
    return "";
  }

  private boolean canKeep(String outputId) {
    if (earlierOutputs != EarlierOutputs.OWN) {
      return earlierOutputs == EarlierOutputs.OF_SAME_CLUSTER;
    }
    int separatorIndex = outputId.indexOf('-');
    int partition = Integer.parseInt(outputId, 0, separatorIndex, 10);
    long sequence = Long.parseLong(outputId.substring(separatorIndex + 1));
    // A partition that is added later starts above every restored id.
    return partition > sequencesByPartitionIndex.size()
        || sequencesByPartitionIndex.get(partition - 1).ranges().stream()
            .anyMatch(range -> range.contains(sequence));
  }

  long getReplacedCount() {
    return replacedCount.sum();
  }
}
