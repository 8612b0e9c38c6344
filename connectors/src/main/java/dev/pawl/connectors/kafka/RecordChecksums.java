package dev.pawl.connectors.kafka;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Identifies a Kafka record by its content. Checkpoints and marks store the result. */
public final class RecordChecksums {
  private RecordChecksums() {}

  /** Returns the CRC-32C of the record's timestamp, key and value. */
  public static long computeChecksum(ConsumerRecord<byte[], byte[]> record) {
    CRC32C crc = new CRC32C();
    crc.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(record.timestamp())
            .putInt(record.key() == null ? -1 : record.key().length)
            .array());
    if (record.key() != null) {
      crc.update(record.key());
    }
    if (record.value() != null) {
      crc.update(record.value());
    }
    return crc.getValue();
  }
}
