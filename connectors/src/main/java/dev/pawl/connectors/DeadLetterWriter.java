package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Copies records that Pawl cannot take to a Kafka topic. The source's thread calls it. */
final class DeadLetterWriter implements AutoCloseable {
  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private volatile @Nullable KafkaException failure;

  DeadLetterWriter(KafkaCluster kafka, String topic) {
    producer = kafka.createProducer(Map.of());
    this.topic = topic;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback keeps the failure for flush.
  void write(ConsumerRecord<byte[], byte[]> record, String reason) {
    String origin = record.topic() + "/" + record.partition() + "/" + record.offset();
    // Kafka's retention goes by timestamp, so the copy has the current time.
    ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(topic, record.key(), record.value());
    record.headers().forEach(copy.headers()::add);
    copy.headers().add("pawl-origin", origin.getBytes(UTF_8));
    copy.headers().add("pawl-error", reason.getBytes(UTF_8));
    copy.headers().add("pawl-timestamp", Long.toString(record.timestamp()).getBytes(UTF_8));
    producer.send(
        copy,
        (_, error) -> {
          if (error != null) {
            failure =
                new KafkaException(
                    "cannot write record " + origin + " to dead-letter topic " + topic, error);
          }
        });
  }

  /** Returns once Kafka has acknowledged every dead letter, and throws if any has ever failed. */
  void flush() {
    producer.flush();
    KafkaException currentFailure = failure;
    if (currentFailure != null) {
      throw currentFailure;
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
