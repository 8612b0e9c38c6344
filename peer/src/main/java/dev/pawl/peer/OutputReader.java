package dev.pawl.peer;

import dev.pawl.bench.measurement.Latencies;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.workload.GuestMath;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Passes committed outputs to the checker, and records their latency. One thread at a time. */
final class OutputReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

  private final Checker checker;
  private final Consumer<String, byte[]> consumer;

  OutputReader(KafkaDeployment deployment, Checker checker) {
    this.checker = checker;
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            deployment.getBootstrapServers(),
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            1_000_000);
    consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new ByteArrayDeserializer());
    consumer.assign(deployment.listOutputPartitions());
  }

  /** Polls once, and records the latency of messages sent from {@code timedStartNanos} on. */
  void pollOutputs(Latencies latencies, long timedStartNanos) {
    ConsumerRecords<String, byte[]> outputs = consumer.poll(POLL_TIMEOUT);
    long nowNanos = System.nanoTime();
    for (ConsumerRecord<String, byte[]> output : outputs) {
      checker.addOutput(0, output.key(), output.value());
      long sendTimeNanos = GuestMath.getSendTime(output.value());
      if (sendTimeNanos >= timedStartNanos) {
        latencies.recordNanos(nowNanos - sendTimeNanos);
      }
    }
  }

  boolean hasReached(Map<TopicPartition, Long> offsets) {
    return offsets.entrySet().stream()
        .allMatch(entry -> consumer.position(entry.getKey()) >= entry.getValue());
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
