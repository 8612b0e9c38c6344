package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.sink.KafkaSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes rounds of one record per key on its own thread, whose payload is the round's number from
 * 1. Each round is a transaction, and some are first aborted, so the offsets have gaps.
 */
final class InputFeeder implements AutoCloseable {
  static final int KEY_COUNT = 50;
  static final String ROUTE_HEADER = "route";

  private static final int ROUNDS_PER_ABORT = 5;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(10);

  private final String topic;
  private final Route route;
  private final CompletableFuture<Void> completion;
  private volatile int roundCount;
  private volatile boolean isStopping;

  InputFeeder(KafkaCluster kafka, String topic, Route route) {
    this.topic = topic;
    this.route = route;
    completion = CompletableFuture.runAsync(() -> writeRounds(kafka), Thread.ofPlatform()::start);
  }

  /** Returns the number of committed rounds. */
  int getRoundCount() {
    return roundCount;
  }

  void stop() {
    isStopping = true;
    completion.join();
  }

  @Override
  public void close() {
    stop();
  }

  private void writeRounds(KafkaCluster kafka) {
    try (Producer<byte[], byte[]> producer =
        kafka.createProducer(Map.of("transactional.id", "feeder"))) {
      producer.initTransactions();
      for (int round = 1; !isStopping; round++) {
        if (round % ROUNDS_PER_ABORT == 0) {
          writeRound(producer, "aborted");
          producer.abortTransaction();
        }
        writeRound(producer, Integer.toString(round));
        KafkaSink.commitRecords(producer, List.of());
        roundCount = round;
        LockSupport.parkNanos(ROUND_INTERVAL.toNanos());
      }
    }
  }

  private void writeRound(Producer<byte[], byte[]> producer, String payload) {
    producer.beginTransaction();
    for (int index = 0; index < KEY_COUNT; index++) {
      ProducerRecord<byte[], byte[]> record =
          new ProducerRecord<>(topic, ("key-" + index).getBytes(UTF_8), payload.getBytes(UTF_8));
      record.headers().add(ROUTE_HEADER, route.toString().getBytes(UTF_8));
      var _ = producer.send(record);
    }
    producer.flush();
  }
}
