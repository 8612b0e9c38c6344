package dev.pawl.connectors.source;

import static java.util.Objects.requireNonNull;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.RecordProbe;
import dev.pawl.connectors.position.PartitionProgress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Verifies many partitions at once, where the log still has the last record that was read. Each of
 * the others verifies itself, which takes several new consumers. The source's thread calls it.
 */
final class LogVerifier {
  /** Fewer partitions are not worth the wait for one that has no leader. */
  private static final int MIN_PARTITION_COUNT = 4;

  private static final int MAX_PARTITION_COUNT = 256;

  private final KafkaCluster kafka;
  private final Map<TopicPartition, PartitionBuffer> buffers;
  private final Set<TopicPartition> duePartitions = new HashSet<>();

  LogVerifier(KafkaCluster kafka, Map<TopicPartition, PartitionBuffer> buffers) {
    this.kafka = kafka;
    this.buffers = buffers;
  }

  void addDuePartition(TopicPartition partition) {
    duePartitions.add(partition);
  }

  boolean hasDuePartition() {
    return !duePartitions.isEmpty();
  }

  /**
   * Verifies some of the due partitions, {@code urgent} ones first, and returns those that match.
   * The consumer must discard what it has fetched from them.
   */
  Set<TopicPartition> verifyDuePartitions(Set<TopicPartition> urgent) {
    Map<TopicPartition, Long> positions = new HashMap<>();
    for (TopicPartition partition :
        Stream.concat(urgent.stream(), duePartitions.stream()).toList()) {
      if (positions.size() == MAX_PARTITION_COUNT) {
        break;
      }
      PartitionBuffer buffer = buffers.get(partition);
      if (duePartitions.remove(partition) && buffer != null) {
        long position = buffer.getProgress().findLastSampledPosition();
        if (position != LogPosition.NONE) {
          positions.put(partition, position);
        }
      }
    }
    Set<TopicPartition> verified = new HashSet<>();
    if (positions.size() >= MIN_PARTITION_COUNT) {
      RecordProbe.fetchChecksums(kafka, positions)
          .forEach(
              (partition, checksum) -> {
                PartitionProgress progress = requireNonNull(buffers.get(partition)).getProgress();
                if (progress.tryVerifyByLastSample(checksum)) {
                  verified.add(partition);
                }
              });
    }
    return verified;
  }
}
