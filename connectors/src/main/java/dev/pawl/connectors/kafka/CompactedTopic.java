package dev.pawl.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * A partition of a topic that holds a connector's progress, by key. Unlike a group's offset, a
 * record there never expires and may exceed 4 KiB.
 */
public final class CompactedTopic {
  private static final String BARRIER_KEY = "barrier";
  private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(10);

  /**
   * A producer leaves a deposed leader only after a request's timeout, and may need several. Its
   * retries are idempotent, so a slow write still completes within {@code delivery.timeout.ms}.
   */
  private static final int DEFAULT_REQUEST_TIMEOUT_MILLIS = 2000;

  /** The active segment is never compacted, so its size bounds a read of the topic. */
  private static final int SEGMENT_BYTES = 16 << 20;

  private final KafkaCluster kafka;
  private final TopicPartition partition;

  public CompactedTopic(KafkaCluster kafka, String name) {
    this(kafka, new TopicPartition(name, 0));
  }

  public CompactedTopic(KafkaCluster kafka, TopicPartition partition) {
    this.kafka = kafka;
    this.partition = partition;
  }

  /**
   * Returns the topic's partition count. Needs no permission to create topics if the topic exists,
   * which must then be compacted.
   */
  public int createIfMissing(
      Admin admin, int partitionCount, int replicaCount, int minInSyncReplicaCount) {
    Optional<TopicDescription> existing = KafkaCluster.findTopic(admin, partition.topic());
    if (existing.isPresent()) {
      requireCompaction(admin);
      return existing.get().partitions().size();
    }
    NewTopic topic =
        new NewTopic(partition.topic(), partitionCount, (short) replicaCount)
            .configs(
                Map.of(
                    TopicConfig.CLEANUP_POLICY_CONFIG,
                    TopicConfig.CLEANUP_POLICY_COMPACT,
                    TopicConfig.SEGMENT_BYTES_CONFIG,
                    Integer.toString(SEGMENT_BYTES),
                    TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                    "false",
                    TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                    Integer.toString(minInSyncReplicaCount)));
    try {
      KafkaCluster.await(admin.createTopics(List.of(topic)).all());
    } catch (TopicExistsException _) {
      // Another process has created it.
    }
    return partitionCount;
  }

  /** Retention would delete the progress of a connector that is stopped or idle. */
  private void requireCompaction(Admin admin) {
    String policy;
    try {
      policy = KafkaCluster.fetchCleanupPolicy(admin, partition.topic());
    } catch (UnknownTopicOrPartitionException _) {
      return; // Another process has just created it, and this broker does not know it yet.
    } catch (AuthorizationException _) {
      throw new PawlException(
          ErrorCode.PERMISSION_DENIED,
          "cannot verify that Kafka topic '%s' is compacted; grant DescribeConfigs on it"
              .formatted(partition.topic()));
    }
    if (!policy.strip().equals(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "Kafka topic '%s' has cleanup.policy=%s, which deletes the connector's progress; set cleanup.policy=compact"
              .formatted(partition.topic(), policy));
    }
  }

  /** Returns a producer for writes that other work waits for. */
  public Producer<byte[], byte[]> createProducer() {
    String name = ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG;
    return kafka.createProducer(
        Map.of(name, kafka.properties().getOrDefault(name, DEFAULT_REQUEST_TIMEOUT_MILLIS)));
  }

  public ProducerRecord<byte[], byte[]> createRecord(String key, String value) {
    return new ProducerRecord<>(
        partition.topic(), partition.partition(), key.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  public TopicPartition getPartition() {
    return partition;
  }

  /** Returns the last committed value of each key, as text. */
  public Map<String, String> readValues() {
    Map<String, String> valuesByKey = new HashMap<>();
    readRecords(
        record ->
            valuesByKey.compute(
                new String(record.key(), UTF_8),
                (_, _) -> record.value() == null ? null : new String(record.value(), UTF_8)));
    return valuesByKey;
  }

  /**
   * Passes each committed record to {@code action}. It reads up to a record that it writes first,
   * because a deposed leader still reports its own end offset, but cannot acknowledge a write.
   */
  public void readRecords(Consumer<ConsumerRecord<byte[], byte[]>> action) {
    long barrierOffset = writeBarrier();
    if (!new PartitionLog(kafka, partition)
        .tryReadRange(
            IsolationLevel.READ_COMMITTED, 0, barrierOffset, LogPosition.NO_EPOCH, action)) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "cannot read Kafka partition %s up to offset %d".formatted(partition, barrierOffset));
    }
  }

  /** A producer can wait for a deposed leader without any limit, so each attempt has a new one. */
  private long writeBarrier() {
    long startNanos = System.nanoTime();
    do {
      Producer<byte[], byte[]> producer = kafka.createProducer(Map.of());
      try {
        CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
        Future<RecordMetadata> write =
            producer.send(createRecord(BARRIER_KEY, ""), (_, _) -> isAnswered.complete(true));
        if (isAnswered
                .completeOnTimeout(false, BARRIER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join()
            && KafkaCluster.await(write).hasOffset()) {
          return KafkaCluster.await(write).offset();
        }
      } finally {
        producer.close(Duration.ZERO);
      }
    } while (!PartitionLog.hasElapsed(startNanos, kafka.getDeliveryTimeout()));
    throw new PawlException(
        ErrorCode.UNAVAILABLE,
        "Kafka partition " + partition + " acknowledged no write within delivery.timeout.ms");
  }
}
