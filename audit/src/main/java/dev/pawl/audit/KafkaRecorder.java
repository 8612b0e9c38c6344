package dev.pawl.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.audit.history.Channel;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.Interval;
import dev.pawl.audit.history.SentMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes the topic {@code TENANT-in} and reads {@code TENANT-out}. The connectors run elsewhere,
 * and the source's name is the tenant's. Each loop runs on a thread of its own.
 */
final class KafkaRecorder implements AutoCloseable {
  private static final int PARTITION_COUNT = 6;

  private final Workload workload;
  private final History history;
  private final Map<String, Object> config;
  private final String inputTopic;
  private final String outputTopic;
  private volatile boolean isClosed;

  KafkaRecorder(Workload workload, String bootstrapServers)
      throws ExecutionException, InterruptedException {
    this.workload = workload;
    history = workload.history;
    config = Map.of("bootstrap.servers", bootstrapServers, "isolation.level", "read_committed");
    inputTopic = workload.tenant + "-in";
    outputTopic = workload.tenant + "-out";
    try (AdminClient admin = AdminClient.create(config)) {
      List<NewTopic> topics =
          Stream.of(inputTopic, outputTopic, workload.tenant + "-dead-letters")
              .map(name -> new NewTopic(name, Optional.of(PARTITION_COUNT), Optional.empty()))
              .toList();
      admin.createTopics(topics).all().get();
    }
  }

  /** Returns once the source connector has committed every record. */
  void produceRecords(double messagesPerSecond) throws ExecutionException, InterruptedException {
    int sourceId = history.createSourceId();
    Pacer pacer = new Pacer(messagesPerSecond);
    Map<TopicPartition, Long> lastOffsets = new ConcurrentHashMap<>();
    try (KafkaProducer<String, byte[]> producer =
        new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer())) {
      while (workload.isWriting) {
        pacer.waitForTurn(1);
        SentMessage message = workload.createMessage(sourceId);
        var _ =
            producer.send(
                new ProducerRecord<>(inputTopic, message.getKey(), message.encodePayload()),
                (metadata, error) -> {
                  if (error == null) {
                    message.confirm(Interval.NEVER);
                    history.incrementCounter("kafka.record");
                    lastOffsets.put(
                        new TopicPartition(inputTopic, metadata.partition()), metadata.offset());
                  }
                });
      }
    }
    try (AdminClient admin = AdminClient.create(config)) {
      while (!lastOffsets.isEmpty()) {
        Workload.sleepMillis(200);
        admin
            .listConsumerGroupOffsets(workload.tenant)
            .partitionsToOffsetAndMetadata()
            .get()
            .forEach(
                (partition, commit) ->
                    lastOffsets.computeIfPresent(
                        partition, (_, last) -> commit.offset() > last ? null : last));
      }
    }
  }

  void consumeOutputs() {
    try (KafkaConsumer<String, byte[]> consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(outputTopic, index))
              .toList());
      consumer.seekToBeginning(consumer.assignment());
      while (!isClosed) {
        for (ConsumerRecord<String, byte[]> record : consumer.poll(Duration.ofMillis(100))) {
          InstanceHistory instance =
              history.getInstance(getHeader(record, "pawl-module"), record.key());
          history.addDelivery(
              Channel.KAFKA, instance, getHeader(record, "pawl-id"), record.value());
        }
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private static String getHeader(ConsumerRecord<String, byte[]> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }
}
