package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.pawl.connectors.LastRecords.Entry;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.Header;

/**
 * A sink's topic, and the proof that it has every output that the sink committed. A partition loses
 * records only with a new leader epoch, so {@link #verify} holds until {@link #hasNewLeader}.
 */
final class OutputTopic {
  private static final String ID_HEADER = "pawl-id";
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /**
   * Exceeds Kafka's default timeout of a transaction, which hides later records while it is open.
   */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(90);

  private final KafkaCluster kafka;
  private final Admin admin;
  private final String topic;
  private Map<TopicPartition, Optional<Integer>> verifiedEpochs = Map.of();

  OutputTopic(KafkaCluster kafka, Admin admin, String topic) {
    this.kafka = kafka;
    this.admin = admin;
    this.topic = topic;
  }

  ProducerRecord<byte[], byte[]> createRecord(Output output) {
    ProducerRecord<byte[], byte[]> record =
        new ProducerRecord<>(topic, output.key().getBytes(UTF_8), output.payload());
    record
        .headers()
        .add(ID_HEADER, output.getId().getBytes(UTF_8))
        .add("pawl-stream", new Route(output.tenant(), output.stream()).toString().getBytes(UTF_8))
        .add("pawl-module", output.module().getBytes(UTF_8));
    return record;
  }

  /**
   * Fails unless a {@code read_committed} consumer gets each of {@code lastRecords} that retention
   * has kept. Returns them without those of {@code acceptedLosses}, or of an earlier topic.
   */
  LastRecords verify(LastRecords lastRecords, Set<String> acceptedLosses) {
    TopicDescription description = KafkaCluster.describeTopic(admin, topic);
    verifiedEpochs = fetchLeaderEpochs(KafkaCluster.getPartitions(description));
    String topicId = description.topicId().toString();
    List<Entry> entries =
        lastRecords.entries().stream()
            .filter(_ -> lastRecords.topicId().equals(topicId))
            .filter(entry -> !acceptedLosses.contains(entry.getLocation()))
            .toList();
    List<Entry> lostEntries;
    try (Consumer<byte[], byte[]> consumer =
        kafka.createConsumer(
            IsolationLevel.READ_COMMITTED, Map.of(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10))) {
      lostEntries = entries.stream().filter(entry -> isLost(consumer, entry)).toList();
    }
    if (!lostEntries.isEmpty()) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          ("Kafka has lost committed outputs: topic '%s' does not return %s, and may lack outputs"
                  + " before that; start the sink with --accept-data-loss=%s to go on without them")
              .formatted(
                  topic,
                  lostEntries.stream().map(OutputTopic::describeEntry).collect(joining(", ")),
                  lostEntries.stream().map(Entry::getLocation).collect(joining(","))));
    }
    return new LastRecords(topicId, entries);
  }

  /**
   * Returns the partitions that have lost the marker of an aborted transaction of {@code
   * transactionalId}, which must have no open one. Its next commit would include those records.
   */
  List<TopicPartition> findUnmarkedAborts(String transactionalId, LastRecords committed) {
    long producerId = waitForMarkers(transactionalId).producerId();
    List<TopicPartition> partitions = new ArrayList<>();
    KafkaCluster.await(admin.describeProducers(verifiedEpochs.keySet()).all())
        .forEach(
            (partition, state) -> {
              long committedOffset = committed.getOffset(partition.partition());
              if (state.activeProducers().stream()
                  .filter(producer -> producer.producerId() == producerId)
                  .anyMatch(
                      producer ->
                          producer.currentTransactionStartOffset().orElse(-1) > committedOffset)) {
                partitions.add(partition);
              }
            });
    return partitions;
  }

  /** Returns whether a partition has had an election since {@link #verify}. */
  boolean hasNewLeader() {
    return !fetchLeaderEpochs(List.copyOf(verifiedEpochs.keySet())).equals(verifiedEpochs);
  }

  /** Returns whether {@code partition} existed at the last {@link #verify}. */
  boolean isVerified(int partition) {
    return partition < verifiedEpochs.size();
  }

  /** A producer's commit or abort returns before the coordinator has written the markers. */
  private TransactionDescription waitForMarkers(String transactionalId) {
    while (true) {
      TransactionDescription transaction =
          KafkaCluster.await(
              admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
      if (transaction.state() != TransactionState.PREPARE_ABORT
          && transaction.state() != TransactionState.PREPARE_COMMIT) {
        return transaction;
      }
      LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
    }
  }

  private Map<TopicPartition, Optional<Integer>> fetchLeaderEpochs(
      List<TopicPartition> partitions) {
    Map<TopicPartition, OffsetSpec> request =
        partitions.stream().collect(toMap(partition -> partition, _ -> OffsetSpec.latest()));
    Map<TopicPartition, Optional<Integer>> epochs = new HashMap<>();
    KafkaCluster.await(admin.listOffsets(request).all())
        .forEach((partition, end) -> epochs.put(partition, end.leaderEpoch()));
    return epochs;
  }

  private boolean isLost(Consumer<byte[], byte[]> consumer, Entry entry) {
    TopicPartition partition = new TopicPartition(topic, entry.partition());
    consumer.assign(List.of(partition));
    if (entry.offset() < KafkaCluster.fetchStartOffset(consumer, partition)) {
      return false;
    }
    // The admin client's end offset is the high watermark, which includes open transactions.
    var end = admin.listOffsets(Map.of(partition, OffsetSpec.latest())).partitionResult(partition);
    if (entry.offset() >= KafkaCluster.await(end).offset()) {
      return true;
    }
    consumer.seek(partition, entry.offset());
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    while (consumer.position(partition) <= entry.offset()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new PawlException(
            ErrorCode.UNAVAILABLE,
            ("an open transaction in topic '%s' hides %s; start the sink again once it has ended,"
                    + " or with --accept-data-loss=%s if Kafka has lost its marker")
                .formatted(topic, describeEntry(entry), entry.getLocation()));
      }
      List<ConsumerRecord<byte[], byte[]>> records = consumer.poll(POLL_TIMEOUT).records(partition);
      if (!records.isEmpty() && records.getFirst().offset() == entry.offset()) {
        Header id = records.getFirst().headers().lastHeader(ID_HEADER);
        return id == null || !Arrays.equals(id.value(), entry.outputId().getBytes(UTF_8));
      }
    }
    // Compaction removes the record if another producer has since written its key.
    return !isCompacted();
  }

  private boolean isCompacted() {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return KafkaCluster.await(admin.describeConfigs(List.of(resource)).all()).values().stream()
        .map(config -> config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value())
        .anyMatch(policy -> policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT));
  }

  private static String describeEntry(Entry entry) {
    return "output %s at offset %d of partition %d"
        .formatted(entry.outputId(), entry.offset(), entry.partition());
  }
}
