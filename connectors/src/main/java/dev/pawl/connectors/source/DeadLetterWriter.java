package dev.pawl.connectors.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.connectors.kafka.KafkaCluster;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/** Copies records that Pawl cannot take to a Kafka topic. The source's thread calls it. */
final class DeadLetterWriter implements AutoCloseable {
  private final Producer<byte[], byte[]> producer;
  private final String topic;

  /** Each flush empties it. */
  private final Queue<Runnable> fallbackSends = new ConcurrentLinkedQueue<>();

  private volatile @Nullable KafkaException failure;

  DeadLetterWriter(KafkaCluster kafka, String topic) {
    producer = kafka.createProducer(Map.of());
    this.topic = topic;
  }

  void write(ConsumerRecord<byte[], byte[]> record, String reason) {
    String origin = record.topic() + "/" + record.partition() + "/" + record.offset();
    // Kafka's retention goes by timestamp, so the copy has the current time.
    ProducerRecord<byte[], byte[]> reference = new ProducerRecord<>(topic, new byte[0]);
    reference.headers().add("pawl-origin", origin.getBytes(UTF_8));
    reference.headers().add("pawl-error", reason.getBytes(UTF_8));
    reference.headers().add("pawl-timestamp", Long.toString(record.timestamp()).getBytes(UTF_8));
    ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(topic, record.key(), record.value());
    record.headers().forEach(copy.headers()::add);
    reference.headers().forEach(copy.headers()::add);
    reference.headers().add("pawl-content-omitted", "true".getBytes(UTF_8));
    sendLetter(origin, copy, reference);
  }

  /** Kafka limits compressed sizes, so it may refuse {@code letter} and accept its original. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback keeps the failure for flush.
  private void sendLetter(
      String origin,
      ProducerRecord<byte[], byte[]> letter,
      @Nullable ProducerRecord<byte[], byte[]> fallback) {
    producer.send(
        letter,
        (_, error) -> {
          if (error instanceof RecordTooLargeException && fallback != null) {
            fallbackSends.add(() -> sendLetter(origin, fallback, null));
          } else if (error != null) {
            failure =
                new KafkaException(
                    "cannot write record " + origin + " to dead-letter topic " + topic, error);
          }
        });
  }

  /** Returns once Kafka has acknowledged every dead letter, and throws if any has ever failed. */
  void flush() {
    producer.flush();
    for (Runnable send; (send = fallbackSends.poll()) != null; ) {
      send.run();
    }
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
