package dev.pawl.connectors.source;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.position.LogRead;
import dev.pawl.connectors.position.ReadPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of lagging streams a second time, outside the consumer group, so that the first
 * read never has to go back. The source's thread calls it.
 */
final class RereadConsumer implements AutoCloseable {
  /** With a timeout of 0, a poll would read only one socket buffer of a fetch. */
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  private final Consumer<byte[], byte[]> consumer;
  private final Map<TopicPartition, ReadPosition> positions = new HashMap<>();

  RereadConsumer(KafkaCluster kafka) {
    consumer = kafka.createConsumer(IsolationLevel.READ_COMMITTED, Map.of());
  }

  /** Returns the fetched records that the {@code buffers} ask for. */
  ConsumerRecords<byte[], byte[]> poll(Map<TopicPartition, PartitionBuffer> buffers) {
    consumer.pause(consumer.assignment());
    buffers.forEach(this::resumeIfLagging);
    if (consumer.paused().size() == positions.size()) {
      return ConsumerRecords.empty();
    }
    Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new HashMap<>();
    Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();
    try {
      BoundedPoll.repeatPoll(
          POLL_TIMEOUT,
          timeout -> {
            ConsumerRecords<byte[], byte[]> polled = consumer.poll(timeout);
            for (TopicPartition partition : polled.partitions()) {
              records
                  .computeIfAbsent(partition, _ -> new ArrayList<>())
                  .addAll(polled.records(partition));
            }
            // An empty fetch repeats the offset without its leader epoch.
            polled
                .nextOffsets()
                .forEach(
                    (partition, next) ->
                        nextOffsets.merge(
                            partition,
                            next,
                            (earlier, _) -> next.offset() > earlier.offset() ? next : earlier));
            return polled;
          });
    } catch (OffsetOutOfRangeException e) {
      // The earlier polls' records are discarded, so their partitions must seek again.
      nextOffsets.keySet().forEach(this::remove);
      throw e;
    }
    return new ConsumerRecords<>(records, nextOffsets);
  }

  /** See {@link ReadPosition#advance}. */
  @Nullable LogRead advance(TopicPartition partition, ConsumerRecords<byte[], byte[]> polled) {
    ReadPosition position = positions.get(partition);
    return position == null ? null : position.advance(polled);
  }

  /** Discards the position and the fetched records of {@code partition}. */
  void remove(TopicPartition partition) {
    if (positions.remove(partition) != null) {
      consumer.assign(positions.keySet());
    }
  }

  @Override
  public void close() {
    consumer.close();
  }

  private void resumeIfLagging(TopicPartition partition, PartitionBuffer buffer) {
    long position = buffer.getRereadPosition();
    if (position == LogPosition.NONE) {
      return;
    }
    ReadPosition previous = positions.get(partition);
    if (previous == null || previous.getPosition() != position) {
      positions.put(partition, new ReadPosition(buffer.getProgress().getLog(), position));
      if (previous == null) {
        consumer.assign(positions.keySet());
      }
      consumer.seek(partition, LogPosition.toKafkaOffset(position, ""));
    }
    consumer.resume(List.of(partition));
  }
}
