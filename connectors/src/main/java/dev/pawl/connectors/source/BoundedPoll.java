package dev.pawl.connectors.source;

import java.time.Duration;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/**
 * Repeats small polls up to a limit in bytes. Kafka's own limits count compressed bytes, so only
 * {@code max.poll.records} bounds the memory of one poll.
 */
final class BoundedPoll {
  private static final long MAX_BYTES = 4 << 20;
  private static final int MAX_RECORD_COUNT = 5000;

  private BoundedPoll() {}

  /** Calls {@code poll} with {@code timeout}, and then without waiting while it has records. */
  static void repeatPoll(
      Duration timeout, Function<Duration, ConsumerRecords<byte[], byte[]>> poll) {
    long sizeBytes = 0;
    int recordCount = 0;
    while (sizeBytes < MAX_BYTES && recordCount < MAX_RECORD_COUNT) {
      ConsumerRecords<byte[], byte[]> records =
          poll.apply(recordCount == 0 ? timeout : Duration.ZERO);
      if (records.isEmpty()) {
        return;
      }
      for (ConsumerRecord<byte[], byte[]> record : records) {
        sizeBytes += PendingRecord.estimateBytes(record);
        recordCount++;
      }
    }
  }
}
