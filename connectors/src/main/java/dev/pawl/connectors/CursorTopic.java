package dev.pawl.connectors;

import dev.pawl.client.Cursor;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/** The compacted topic that holds one sink's progress. */
final class CursorTopic {
  private static final String CURSOR_KEY = "cursor";
  private static final String LAST_RECORDS_KEY = "last-records";

  /** A sink's committed progress. It has no {@code cursor} before its first transaction. */
  record Progress(@Nullable Cursor cursor, LastRecords lastRecords) {}

  private final CompactedTopic topic;

  CursorTopic(KafkaCluster kafka, String sinkName) {
    topic = new CompactedTopic(kafka, "pawl-cursor-" + sinkName);
  }

  /** The cursor has as many replicas as {@code outputTopic}, because its loss repeats outputs. */
  void createIfMissing(Admin admin, String outputTopic) {
    int replicaCount =
        KafkaCluster.describeTopic(admin, outputTopic).partitions().getFirst().replicas().size();
    topic.createIfMissing(admin, replicaCount, /* minInSyncReplicaCount= */ replicaCount / 2 + 1);
  }

  /** Returns the records to write in the transaction of the outputs before {@code cursor}. */
  List<ProducerRecord<byte[], byte[]>> createRecords(Cursor cursor, LastRecords lastRecords) {
    return List.of(
        topic.createRecord(LAST_RECORDS_KEY, lastRecords.encode()),
        topic.createRecord(CURSOR_KEY, cursor.encode()));
  }

  /** Fence the earlier producer first. */
  Progress readProgress() {
    Map<String, String> values = topic.readValues();
    String cursor = values.get(CURSOR_KEY);
    String lastRecords = values.get(LAST_RECORDS_KEY);
    return new Progress(
        cursor == null ? null : Cursor.parse(cursor),
        lastRecords == null ? LastRecords.NONE : LastRecords.parse(lastRecords));
  }
}
