package dev.pawl.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Creates Kafka clients from the user's {@code properties}, and overrides those on which the
 * delivery guarantees depend.
 */
public record KafkaCluster(Map<String, Object> properties) {
  /**
   * A fetch for idle partitions holds up those of the same broker that were paused when it began.
   */
  private static final int DEFAULT_FETCH_WAIT_MILLIS = 50;

  /** See {@link dev.pawl.connectors.source.BoundedPoll}. */
  private static final int DEFAULT_MAX_POLL_RECORDS = 16;

  private static final int DEFAULT_MAX_REQUEST_BYTES = 16 << 20;
  private static final int DEFAULT_BATCH_BYTES = 256 << 10;
  private static final long DEFAULT_PRODUCER_BUFFER_BYTES = 256 << 20;

  /** Returns this cluster with a static member id, if one is set, that is unique in the process. */
  public KafkaCluster withMemberIndex(int memberIndex) {
    Map<String, Object> config = new HashMap<>(properties);
    config.computeIfPresent(
        ConsumerConfig.GROUP_INSTANCE_ID_CONFIG, (_, id) -> id + "-" + memberIndex);
    return new KafkaCluster(config);
  }

  Duration getDeliveryTimeout() {
    String name = ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG;
    Object millis =
        properties.getOrDefault(name, ProducerConfig.configDef().defaultValues().get(name));
    return Duration.ofMillis(Long.parseLong(String.valueOf(millis).strip()));
  }

  public Admin createAdmin() {
    return Admin.create(properties);
  }

  /** The consumer never commits or resets an offset by itself. */
  public Consumer<byte[], byte[]> createConsumer(
      IsolationLevel isolationLevel, Map<String, Object> overrides) {
    Map<String, Object> config = mergeProperties(overrides);
    config.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, DEFAULT_MAX_POLL_RECORDS);
    config.putIfAbsent(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, DEFAULT_FETCH_WAIT_MILLIS);
    config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolationLevel.toString());
    config.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "classic");
    config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** A rebalance revokes only the partitions that move, so the others keep their open sources. */
  public Consumer<byte[], byte[]> createGroupMember(String groupId) {
    return createConsumer(
        IsolationLevel.READ_COMMITTED,
        Map.of(
            ConsumerConfig.GROUP_ID_CONFIG,
            groupId,
            ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG,
            CooperativeStickyAssignor.class.getName()));
  }

  /** The producer's retries neither repeat nor reorder records. */
  public Producer<byte[], byte[]> createProducer(Map<String, Object> overrides) {
    Map<String, Object> config = mergeProperties(overrides);
    config.putIfAbsent(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, DEFAULT_MAX_REQUEST_BYTES);
    config.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, DEFAULT_BATCH_BYTES);
    config.putIfAbsent(ProducerConfig.BUFFER_MEMORY_CONFIG, DEFAULT_PRODUCER_BUFFER_BYTES);
    config.put(ProducerConfig.ACKS_CONFIG, "all");
    config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    config.put(ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, false);
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  public static Uuid fetchTopicId(Admin admin, String topic) {
    return describeTopic(admin, topic).topicId();
  }

  /** Fails with {@link ErrorCode#NOT_FOUND} if {@code topic} does not exist. */
  public static TopicDescription describeTopic(Admin admin, String topic) {
    return findTopic(admin, topic)
        .orElseThrow(
            () ->
                new PawlException(
                    ErrorCode.NOT_FOUND, "Kafka topic '" + topic + "' does not exist"));
  }

  public static Optional<TopicDescription> findTopic(Admin admin, String topic) {
    try {
      return Optional.ofNullable(
          KnownTopics.awaitReply(topic, () -> admin.describeTopics(List.of(topic)).allTopicNames())
              .get(topic));
    } catch (UnknownTopicOrPartitionException _) {
      return Optional.empty();
    }
  }

  public static String fetchCleanupPolicy(Admin admin, String topic) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return requireNonNull(
            KnownTopics.awaitReply(topic, () -> admin.describeConfigs(List.of(resource)).all())
                .get(resource))
        .get(TopicConfig.CLEANUP_POLICY_CONFIG)
        .value();
  }

  public static List<TopicPartition> getPartitions(TopicDescription topic) {
    return IntStream.range(0, topic.partitions().size())
        .mapToObj(index -> new TopicPartition(topic.name(), index))
        .toList();
  }

  static long fetchStartOffset(Consumer<?, ?> consumer, TopicPartition partition) {
    return requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
  }

  public static long fetchEndOffset(Consumer<?, ?> consumer, TopicPartition partition) {
    return requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
  }

  /** Returns the result of a Kafka client's {@code future}, or throws its failure. */
  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  private Map<String, Object> mergeProperties(Map<String, Object> overrides) {
    Map<String, Object> config = new HashMap<>(properties);
    config.putAll(overrides);
    return config;
  }
}
