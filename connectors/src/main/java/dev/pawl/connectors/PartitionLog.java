package dev.pawl.connectors;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Asks a Kafka partition's leader which offsets and leader epochs its log has. Two logs that have
 * the same epoch are identical up to the lower of their ends of that epoch. Each call waits for
 * Kafka, so the source's thread makes one only at a start or after a change of leader.
 */
final class PartitionLog {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaCluster kafka;
  private final TopicPartition partition;
  private final Map<Integer, Boolean> presenceByEpoch = new HashMap<>();

  PartitionLog(KafkaCluster kafka, TopicPartition partition) {
    this.kafka = kafka;
    this.partition = partition;
  }

  TopicPartition getPartition() {
    return partition;
  }

  long fetchStartOffset() {
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      return KafkaCluster.fetchStartOffset(consumer, partition);
    }
  }

  /** Returns the high watermark. */
  long fetchEndOffset() {
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      return KafkaCluster.fetchEndOffset(consumer, partition);
    }
  }

  /** The answer is cached, so use a new instance after a truncation. */
  boolean hasEpoch(int epoch) {
    return presenceByEpoch.computeIfAbsent(
        epoch, _ -> LogPosition.getEpoch(fetchEpochEnd(epoch)) == epoch);
  }

  /**
   * Returns whether the records that precede {@code position} are still the same. A position
   * without an epoch was the log's start, which moves back only when a stale replica is elected.
   */
  boolean hasPosition(long position) {
    int epoch = LogPosition.getEpoch(position);
    return epoch == LogPosition.NO_EPOCH
        ? position == 0 || fetchStartOffset() >= LogPosition.getOffset(position)
        : fetchEpochEnd(epoch) >= position;
  }

  /**
   * Returns the position of {@code offset} with the epoch of a record batch beside it, or with none
   * if it is not after the log's start. Fails if it is after the log's end.
   */
  long fetchPosition(long offset) {
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.seek(partition, Math.max(0, offset - 1));
      while (KafkaCluster.fetchStartOffset(consumer, partition) < offset) {
        long endOffset = KafkaCluster.fetchEndOffset(consumer, partition);
        if (offset > endOffset) {
          throw createDivergenceError("ends before offset " + offset, endOffset);
        }
        OffsetAndMetadata next = consumer.poll(POLL_TIMEOUT).nextOffsets().get(partition);
        if (next != null && next.offset() >= offset) {
          return LogPosition.of(next.leaderEpoch().orElse(LogPosition.NO_EPOCH), offset);
        }
      }
      return LogPosition.of(LogPosition.NO_EPOCH, offset);
    }
  }

  /** Reports that the log diverges from what was read, at or before {@code upperBoundOffset}. */
  PawlException createDivergenceError(String cause, long upperBoundOffset) {
    return new PawlException(
        ErrorCode.SOURCE_MISMATCH,
        ("Kafka partition %s %s, so records before offset %d may be unread; reset the group's"
                + " offset to %d, which omits no record that Kafka retains, as docs/kafka.md"
                + " describes")
            .formatted(partition, cause, upperBoundOffset, fetchStartOffset()));
  }

  /**
   * Returns the end of the log's last epoch that is not above {@code epoch}, or position 0 if the
   * leader knows none. The public API exposes this request only through the validation of a seek.
   */
  long fetchEpochEnd(int epoch) {
    try (Consumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.endOffsets(List.of(partition)); // A seek is validated only if the leader is known.
      consumer.seek(partition, new OffsetAndMetadata(Long.MAX_VALUE, Optional.of(epoch), ""));
      consumer.position(partition);
    } catch (LogTruncationException e) {
      OffsetAndMetadata epochEnd = e.divergentOffsets().get(partition);
      return epochEnd == null ? 0 : LogPosition.of(epochEnd);
    }
    throw new PawlException(
        ErrorCode.UNAVAILABLE,
        "the leader of Kafka partition " + partition + " did not validate leader epoch " + epoch);
  }

  private Consumer<byte[], byte[]> createConsumer() {
    Consumer<byte[], byte[]> consumer =
        kafka.createConsumer(
            IsolationLevel.READ_UNCOMMITTED, Map.of(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 1));
    consumer.assign(List.of(partition));
    return consumer;
  }
}
