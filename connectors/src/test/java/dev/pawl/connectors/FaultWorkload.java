package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Writes records to one topic on its own thread. A record's value is its id, which is written at
 * most once, and rises along each key. A key belongs to one partition, and new keys keep appearing.
 */
final class FaultWorkload implements AutoCloseable {
  private static final int RECORDS_PER_BATCH = 40;
  private static final int BATCHES_PER_ABORT = 5;
  private static final int ACTIVE_KEY_COUNT = 20;
  private static final int IDS_PER_NEW_KEY = 200;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(50);

  /** A partition is idle for this long at times, so that its fetches are empty. */
  private static final int BATCHES_PER_IDLE_PERIOD = 200;

  private final Map<String, Object> config;
  private final String topic;
  private final boolean isTransactional;
  private final List<Route> routes;
  private final AtomicLong lastId;
  private final Random random;
  private final CompletableFuture<Void> completion;
  private volatile int partitionCount;
  private volatile boolean isStopping;
  private int batchCount;

  FaultWorkload(
      KafkaCluster kafka,
      String topic,
      int partitionCount,
      boolean isTransactional,
      List<Route> routes,
      AtomicLong lastId,
      long seed) {
    this.topic = topic;
    this.partitionCount = partitionCount;
    this.isTransactional = isTransactional;
    this.routes = routes;
    this.lastId = lastId;
    random = new Random(seed);
    config = new HashMap<>(kafka.properties());
    config.putAll(
        isTransactional
            ? Map.of("transactional.id", "workload-" + topic)
            // After an unclean election, a retry could write a record twice.
            : Map.of(
                "enable.idempotence",
                false,
                "retries",
                0,
                "max.in.flight.requests.per.connection",
                1));
    config.put("metadata.max.age.ms", 1000);
    completion = CompletableFuture.runAsync(this::writeUntilStopped, Thread.ofPlatform()::start);
  }

  int getPartitionCount() {
    return partitionCount;
  }

  void setPartitionCount(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  @Override
  public void close() {
    isStopping = true;
    completion.join();
  }

  private void writeUntilStopped() {
    while (!isStopping) {
      Producer<byte[], byte[]> producer =
          new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
      try {
        if (isTransactional) {
          producer.initTransactions();
        }
        while (!isStopping) {
          writeBatch(producer);
          LockSupport.parkNanos(BATCH_INTERVAL.toNanos());
        }
      } catch (KafkaException e) {
        System.out.println("The workload of " + topic + " replaces its producer: " + e);
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }

  private void writeBatch(Producer<byte[], byte[]> producer) {
    if (isTransactional) {
      producer.beginTransaction();
    }
    int idlePartition = batchCount++ / BATCHES_PER_IDLE_PERIOD % partitionCount;
    for (int index = 0; index < RECORDS_PER_BATCH; index++) {
      int partition = random.nextInt(partitionCount);
      if (partition != idlePartition) {
        var _ = producer.send(createRecord(partition));
      }
    }
    producer.flush();
    if (isTransactional && random.nextInt(BATCHES_PER_ABORT) == 0) {
      producer.abortTransaction();
    } else if (isTransactional) {
      producer.commitTransaction();
    }
  }

  private ProducerRecord<byte[], byte[]> createRecord(int partition) {
    long id = lastId.incrementAndGet();
    Route route = routes.get(random.nextInt(routes.size()));
    long keyIndex = id / IDS_PER_NEW_KEY + random.nextInt(ACTIVE_KEY_COUNT);
    String key = "%s/%s-%d-%s-%d".formatted(route, topic, partition, route.tenant(), keyIndex);
    return new ProducerRecord<>(
        topic, partition, key.getBytes(UTF_8), Long.toString(id).getBytes(UTF_8));
  }
}
