package dev.pawl.connectors.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.client.Message;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.wire.Bytes;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** A Kafka record from its poll to its acknowledgement, which the producer's thread sets. */
public final class PendingRecord {
  /** An estimate of the heap that the objects of a record take, besides its bytes. */
  private static final int OVERHEAD_BYTES = 320;

  public final ConsumerRecord<byte[], byte[]> record;
  public final long position;
  final byte[] key;
  public final Message message;
  final long sizeBytes;
  final long readAtNanos = System.nanoTime();
  volatile boolean isAcknowledged;

  /** Throws {@link IllegalArgumentException} if Pawl would refuse the message for its size. */
  public PendingRecord(ConsumerRecord<byte[], byte[]> record, String key) {
    this.record = record;
    position = LogPosition.of(record);
    this.key = key.getBytes(UTF_8);
    byte[] payload = requireNonNullElse(record.value(), Bytes.EMPTY);
    message = Message.of(this.key, payload);
    Failure tooLarge = message.checkLimits();
    if (tooLarge != null) {
      throw new IllegalArgumentException(tooLarge.message());
    }
    sizeBytes = estimateBytes(record) + this.key.length;
  }

  static long estimateBytes(ConsumerRecord<byte[], byte[]> record) {
    long headerBytes = 0;
    for (Header header : record.headers()) {
      headerBytes += header.key().length() + requireNonNullElse(header.value(), Bytes.EMPTY).length;
    }
    return headerBytes
        + OVERHEAD_BYTES
        + Math.max(0, record.serializedKeySize())
        + Math.max(0, record.serializedValueSize());
  }
}
