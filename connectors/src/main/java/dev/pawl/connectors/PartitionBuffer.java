package dev.pawl.connectors;

import dev.pawl.connectors.RecordRouter.Destination;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The unacknowledged records of one assigned Kafka partition, queued by stream so that a refused
 * stream delays no other. The source's thread calls it.
 */
final class PartitionBuffer {
  private final SourceContext context;
  private final String sourceName;
  private final Map<Route, StreamSender> senders = new HashMap<>();
  private long nextOffset;

  PartitionBuffer(SourceContext context, String sourceName) {
    this.context = context;
    this.sourceName = sourceName;
  }

  /** {@code nextOffset} follows the records, and any transaction markers after them. */
  void addRecords(List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {
    records.forEach(this::addRecord);
    this.nextOffset = nextOffset;
  }

  void advance() {
    senders.values().forEach(StreamSender::advance);
    senders.values().removeIf(StreamSender::isUnused);
  }

  long getBufferedBytes() {
    return senders.values().stream().mapToLong(StreamSender::getBufferedBytes).sum();
  }

  /** Returns the offset below which each record is acknowledged, or given to the dead letters. */
  long getCommittableOffset() {
    return senders.values().stream()
        .mapToLong(StreamSender::getFirstPendingOffset)
        .reduce(nextOffset, Math::min);
  }

  private void addRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      Destination destination = context.router().findDestination(record);
      PendingRecord pending = new PendingRecord(record, destination.key());
      senders
          .computeIfAbsent(
              destination.route(), route -> new StreamSender(context, route, sourceName))
          .add(pending);
    } catch (IllegalArgumentException e) {
      context.deadLetters().write(record, String.valueOf(e.getMessage()));
    }
  }
}
