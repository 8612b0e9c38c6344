package dev.pawl.connectors.sink;

import static java.util.stream.Collectors.joining;

import dev.pawl.client.Cursor;
import dev.pawl.connectors.kafka.CompactedTopic;
import dev.pawl.connectors.kafka.KafkaCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The compacted topic that holds one sink's progress. */
final class CursorTopic {
  private static final String CURSOR_KEY = "cursor";
  private static final String LAST_RECORDS_KEY = "last-records";
  private static final String LAST_EPOCHS_KEY = "last-epochs";
  private static final String END_OFFSETS_KEY = "end-offsets";
  private static final String PARTITION_COUNT_KEY = "partition-count";

  /**
   * A sink's committed progress. It has no {@code cursor} before its first output.
   *
   * @param endOffsets by partition. The cursor has passed every output that the sink committed
   *     below them. It is empty if they were never stored
   * @param keyPartitionCount the number of partitions over which the keys are spread, or 0
   */
  record Progress(
      @Nullable Cursor cursor,
      LastRecords lastRecords,
      List<Long> endOffsets,
      int keyPartitionCount) {}

  private final CompactedTopic topic;

  CursorTopic(KafkaCluster kafka, String sinkName) {
    topic = new CompactedTopic(kafka, "pawl-cursor-" + sinkName);
  }

  /** The cursor has as many replicas as {@code outputTopic}, because its loss repeats outputs. */
  void createIfMissing(Admin admin, String outputTopic) {
    int replicaCount =
        KafkaCluster.describeTopic(admin, outputTopic).partitions().getFirst().replicas().size();
    topic.createIfMissing(
        admin,
        /* partitionCount= */ 1,
        replicaCount,
        /* minInSyncReplicaCount= */ replicaCount / 2 + 1);
  }

  TopicPartition getPartition() {
    return topic.getPartition();
  }

  /** Returns the records to write after a transaction's outputs. Any prefix of them is safe. */
  List<ProducerRecord<byte[], byte[]>> createRecords(Progress progress) {
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    records.add(
        topic.createRecord(PARTITION_COUNT_KEY, Integer.toString(progress.keyPartitionCount())));
    records.add(topic.createRecord(LAST_EPOCHS_KEY, progress.lastRecords().encodeEpochs()));
    records.add(topic.createRecord(LAST_RECORDS_KEY, progress.lastRecords().encode()));
    Cursor cursor = progress.cursor();
    if (cursor != null) {
      records.add(topic.createRecord(CURSOR_KEY, cursor.encode()));
    }
    records.add(
        topic.createRecord(
            END_OFFSETS_KEY,
            progress.endOffsets().stream().map(String::valueOf).collect(joining(" "))));
    return records;
  }

  /** Fence the earlier producer first. */
  Progress readProgress() {
    Map<String, String> values = topic.readValues();
    String cursor = values.get(CURSOR_KEY);
    String lastRecords = values.get(LAST_RECORDS_KEY);
    String endOffsetsText = values.get(END_OFFSETS_KEY);
    List<Long> endOffsets =
        endOffsetsText == null
            ? List.of()
            : Arrays.stream(endOffsetsText.split(" ", -1)).map(Long::valueOf).toList();
    // Release 0.2.0 used every partition of which it stored an end.
    String partitionCount = values.get(PARTITION_COUNT_KEY);
    return new Progress(
        cursor == null ? null : Cursor.parse(cursor),
        lastRecords == null
            ? LastRecords.NONE
            : LastRecords.parse(lastRecords, values.getOrDefault(LAST_EPOCHS_KEY, "")),
        endOffsets,
        partitionCount == null ? endOffsets.size() : Integer.parseInt(partitionCount));
  }
}
