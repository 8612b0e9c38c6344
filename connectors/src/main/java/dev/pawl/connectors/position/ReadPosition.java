package dev.pawl.connectors.position;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's position in one Kafka partition. Every poll passes through it, and it advances only
 * by a read that continues the log of its position.
 */
public final class ReadPosition {
  private final PartitionLog log;
  private long position;

  public ReadPosition(PartitionLog log, long position) {
    this.log = log;
    this.position = position;
  }

  public long getPosition() {
    return position;
  }

  /**
   * Returns this partition's part of {@code polled}, or null if it has none.
   *
   * @throws RestartRequiredException if the log has lost records that preceded the position
   */
  public @Nullable LogRead advance(ConsumerRecords<byte[], byte[]> polled) {
    List<ConsumerRecord<byte[], byte[]>> records = polled.records(log.getPartition());
    long endPosition = records.isEmpty() ? position : LogPosition.of(records.getLast()) + 1;
    // nextOffsets() also lists empty fetches, which have no leader epoch.
    OffsetAndMetadata next = polled.nextOffsets().get(log.getPartition());
    if (next != null && next.offset() > LogPosition.getOffset(endPosition)) {
      endPosition =
          LogPosition.of(
              next.leaderEpoch().orElse(LogPosition.getEpoch(endPosition)), next.offset());
    }
    if (endPosition == position) {
      return null;
    }
    // The consumer's own validation misses a lost epoch if the log's earlier one ends no sooner.
    if (!LogPosition.isSameEpoch(position, endPosition) && !log.hasPosition(position)) {
      throw new RestartRequiredException("Kafka has truncated the partition");
    }
    position = endPosition;
    return new LogRead(records, endPosition);
  }
}
