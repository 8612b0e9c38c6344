package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a Kafka topic to Pawl exactly once, on the calling thread. The marks of named sources
 * decide what is a duplicate. The group's offsets only say where to resume, so they may lag, but
 * never pass an unacknowledged record.
 */
final class KafkaSource implements ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);

  record Options(
      String name, String topic, String deadLetterTopic, RecordRouter router, long bufferBytes) {}

  private final Options options;
  private final SourceContext context;
  private final Admin admin;
  private final Consumer<byte[], byte[]> consumer;
  private final Uuid topicId;
  private final Map<TopicPartition, PartitionBuffer> buffers = new HashMap<>();

  private KafkaSource(
      Options options,
      SourceContext context,
      Admin admin,
      Consumer<byte[], byte[]> consumer,
      Uuid topicId) {
    this.options = options;
    this.context = context;
    this.admin = admin;
    this.consumer = consumer;
    this.topicId = topicId;
  }

  /** Runs until {@code isStopping} returns true. */
  static void run(
      PawlClient client, KafkaCluster kafka, Options options, BooleanSupplier isStopping) {
    // One source gets at most half of the producer's buffer.
    Producer producer =
        client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(2 * options.bufferBytes()));
    Map<String, Object> group = Map.of(ConsumerConfig.GROUP_ID_CONFIG, options.name());
    try (Admin admin = kafka.createAdmin();
        DeadLetterWriter deadLetters = new DeadLetterWriter(kafka, options.deadLetterTopic());
        Consumer<byte[], byte[]> consumer =
            kafka.createConsumer(IsolationLevel.READ_COMMITTED, group)) {
      KafkaCluster.fetchTopicId(admin, options.deadLetterTopic());
      Uuid topicId = KafkaCluster.fetchTopicId(admin, options.topic());
      int topicChecksum = topicId.toString().hashCode();
      SourceContext context =
          new SourceContext(client, producer, deadLetters, options.router(), topicChecksum);
      new KafkaSource(options, context, admin, consumer, topicId).consumeUntil(isStopping);
    } finally {
      producer.abort();
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    consumer.committed(Set.copyOf(partitions)).values().stream()
        // An operator's reset of the offsets leaves no metadata.
        .filter(committed -> committed != null && !committed.metadata().isEmpty())
        .forEach(committed -> checkTopicId(committed.metadata()));
    LOG.info("Source {} was assigned {}", options.name(), partitions);
  }

  /** The next owner reads from the committed offset, and its open fences the sends in flight. */
  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    partitions.forEach(buffers::remove);
  }

  private void consumeUntil(BooleanSupplier isStopping) {
    consumer.subscribe(List.of(options.topic()), this);
    long committedAtNanos = System.nanoTime();
    while (!isStopping.getAsBoolean()) {
      pollRecords();
      buffers.forEach(this::advancePartition);
      context.deadLetters().flush();
      if (System.nanoTime() - committedAtNanos >= COMMIT_INTERVAL.toNanos()) {
        commitOffsets();
        committedAtNanos = System.nanoTime();
      }
    }
    commitOffsets();
  }

  private void pollRecords() {
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
      records
          .nextOffsets()
          .forEach(
              (partition, next) ->
                  buffers
                      .computeIfAbsent(partition, this::createBuffer)
                      .addRecords(records.records(partition), next.offset()));
    } catch (NoOffsetForPartitionException e) {
      // Unlike auto.offset.reset=earliest, this leaves an offset that is out of range an error.
      consumer.seekToBeginning(e.partitions());
    }
  }

  private PartitionBuffer createBuffer(TopicPartition partition) {
    return new PartitionBuffer(
        context,
        "kafka/%s/%s/%s".formatted(options.name(), options.topic(), partition.partition()));
  }

  private void advancePartition(TopicPartition partition, PartitionBuffer buffer) {
    buffer.advance();
    if (buffer.getBufferedBytes() >= options.bufferBytes() / buffers.size()) {
      consumer.pause(List.of(partition));
    } else {
      consumer.resume(List.of(partition));
    }
  }

  private void commitOffsets() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    buffers.forEach(
        (partition, buffer) ->
            offsets.put(
                partition,
                new OffsetAndMetadata(buffer.getCommittableOffset(), topicId.toString())));
    try {
      checkTopicId(KafkaCluster.fetchTopicId(admin, options.topic()).toString());
      consumer.commitSync(offsets);
    } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
      LOG.warn("Source {} will commit its offsets later: {}", options.name(), e.toString());
    }
  }

  private void checkTopicId(String otherTopicId) {
    if (!otherTopicId.equals(topicId.toString())) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          "the topic was recreated: '%s' has had the ids %s and %s; use another --name to read the new topic"
              .formatted(options.topic(), topicId, otherTopicId));
    }
  }
}
