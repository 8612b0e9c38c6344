package dev.pawl.connectors;

import dev.pawl.connectors.LastRecords.Entry;
import dev.pawl.protocol.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/** The outputs of one open Kafka transaction, and the offsets that Kafka gave them. */
final class SinkTransaction {
  /** A partition's last write so far. */
  private static final class LastWrite {
    long offset = -1;
    @Nullable Output output;
  }

  private final Producer<byte[], byte[]> producer;
  private final OutputTopic topic;

  // The producer's thread writes these, until flush returns.
  private final Map<Integer, LastWrite> writesByPartition = new HashMap<>();
  private boolean isContinuous = true;

  /** Begins a transaction whose outputs must follow {@code committed}. */
  SinkTransaction(Producer<byte[], byte[]> producer, OutputTopic topic, LastRecords committed) {
    this.producer = producer;
    this.topic = topic;
    committed.entries().forEach(entry -> getLastWrite(entry.partition()).offset = entry.offset());
    producer.beginTransaction();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // commitTransaction throws if any send failed.
  void write(Output output) {
    producer.send(
        topic.createRecord(output),
        (metadata, error) -> {
          if (error == null) {
            onWritten(output, metadata);
          }
        });
  }

  /**
   * Waits for every write, and returns the last one of each partition, or null if the topic must be
   * verified again: then Kafka may have lost outputs of this transaction or of earlier ones.
   */
  @Nullable List<Entry> flush() {
    producer.flush();
    if (!isContinuous
        || !writesByPartition.keySet().stream().allMatch(topic::isVerified)
        || topic.hasNewLeader()) {
      return null;
    }
    List<Entry> entries = new ArrayList<>();
    writesByPartition.forEach(
        (partition, write) -> {
          if (write.output != null) {
            entries.add(new Entry(partition, write.offset, write.output.getId()));
          }
        });
    return entries;
  }

  private void onWritten(Output output, RecordMetadata metadata) {
    LastWrite write = getLastWrite(metadata.partition());
    isContinuous &= metadata.offset() > write.offset;
    write.offset = metadata.offset();
    write.output = output;
  }

  private LastWrite getLastWrite(int partition) {
    return writesByPartition.computeIfAbsent(partition, _ -> new LastWrite());
  }
}
