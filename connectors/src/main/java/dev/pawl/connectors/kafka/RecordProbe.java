package dev.pawl.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Reads one record from each of many partitions, with one new consumer. */
public final class RecordProbe {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_PARTITION_FETCH_BYTES = 32 << 10;

  private RecordProbe() {}

  /**
   * Returns the checksums of the records at {@code positions}. It omits a partition that has no
   * such record, or that does not answer soon.
   */
  public static Map<TopicPartition, Long> fetchChecksums(
      KafkaCluster kafka, Map<TopicPartition, Long> positions) {
    Map<TopicPartition, Long> checksums = new HashMap<>();
    Set<TopicPartition> unanswered = new HashSet<>(positions.keySet());
    long startNanos = System.nanoTime();
    try (Consumer<byte[], byte[]> consumer =
        kafka.createConsumer(
            IsolationLevel.READ_UNCOMMITTED,
            Map.of(
                ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
                1,
                ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
                MAX_PARTITION_FETCH_BYTES))) {
      consumer.assign(unanswered);
      positions.forEach(
          (partition, position) ->
              consumer.seek(partition, LogPosition.toKafkaOffset(position, "")));
      while (!unanswered.isEmpty() && !PartitionLog.hasElapsed(startNanos, TIMEOUT)) {
        Set<TopicPartition> answered = new HashSet<>();
        try {
          for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
            TopicPartition partition = new TopicPartition(record.topic(), record.partition());
            answered.add(partition);
            if (Long.valueOf(LogPosition.of(record)).equals(positions.get(partition))) {
              checksums.put(partition, RecordChecksums.computeChecksum(record));
            }
          }
        } catch (OffsetOutOfRangeException e) {
          answered.addAll(e.partitions());
        }
        if (unanswered.removeAll(answered)) {
          // Unlike a pause, this frees what was fetched.
          consumer.assign(unanswered);
        }
      }
    }
    return checksums;
  }
}
