package dev.pawl.connectors.sink;

import dev.pawl.connectors.sink.LastRecords.Entry;
import dev.pawl.protocol.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/** The outputs of one open Kafka transaction, and the offsets that Kafka gave them. */
public final class SinkTransaction {
  /** A partition's last write so far. */
  private static final class LastWrite {
    long committedOffset = -1;
    long offset = -1;
    @Nullable Output output;
  }

  private final Producer<byte[], byte[]> producer;
  private final OutputTopic topic;

  // The producer's thread writes these, until flush returns.
  private final Map<Integer, LastWrite> writesByPartition = new HashMap<>();
  private final Set<Integer> truncatedPartitions = new HashSet<>();
  private boolean isContinuous = true;

  /** Begins a transaction whose outputs must follow {@code committed}. */
  public SinkTransaction(
      Producer<byte[], byte[]> producer, OutputTopic topic, LastRecords committed) {
    this.producer = producer;
    this.topic = topic;
    committed
        .entries()
        .forEach(entry -> getLastWrite(entry.partition()).committedOffset = entry.offset());
    producer.beginTransaction();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  public // commitTransaction throws if any send failed.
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
  public @Nullable List<Entry> flush() {
    producer.flush();
    if (!isContinuous || !truncatedPartitions.isEmpty() || !topic.tryAdvanceEnds()) {
      return null;
    }
    List<OutputTopic.LogEnd> ends = topic.getEnds();
    List<Entry> entries = new ArrayList<>();
    for (int partition : writesByPartition.keySet()) {
      LastWrite write = getLastWrite(partition);
      // A broker whose high watermark lacks an acknowledged write is not the leader.
      if (partition >= ends.size() || write.offset >= ends.get(partition).offset()) {
        return null;
      } else if (write.output != null) {
        entries.add(
            new Entry(
                partition,
                write.offset,
                Output.formatId(write.output.partition(), write.output.sequence()),
                ends.get(partition).leaderEpoch()));
      }
    }
    return entries;
  }

  /** Returns the partitions in which Kafka has reused the offsets of committed outputs. */
  Set<Integer> getTruncatedPartitions() {
    return truncatedPartitions;
  }

  private void onWritten(Output output, RecordMetadata metadata) {
    LastWrite write = getLastWrite(metadata.partition());
    if (metadata.hasOffset() && metadata.offset() <= write.committedOffset) {
      truncatedPartitions.add(metadata.partition());
    }
    isContinuous &= metadata.offset() > write.offset;
    write.offset = metadata.offset();
    write.output = output;
  }

  private LastWrite getLastWrite(int partition) {
    return writesByPartition.computeIfAbsent(partition, _ -> new LastWrite());
  }
}
