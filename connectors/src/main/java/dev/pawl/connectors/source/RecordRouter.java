package dev.pawl.connectors.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.connectors.kafka.Route;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** Chooses the stream and key of a Kafka record, from the record alone. */
public sealed interface RecordRouter {
  /** {@code streamName} is not validated: {@link Route#parse} does that once per stream. */
  record Destination(String streamName, String key) {}

  /** Throws {@link IllegalArgumentException}, with the reason, if the record has no destination. */
  Destination findDestination(ConsumerRecord<byte[], byte[]> record);

  /** Returns the command-line option that selects this routing. */
  default String describeOption() {
    return switch (this) {
      case Fixed(String streamName) -> "--stream=" + streamName;
      case ByHeader(String headerName) -> "--route-by-header=" + headerName;
      case ByKeyPrefix() -> "--route-by-key-prefix";
    };
  }

  /** Sends every record to one stream. */
  record Fixed(String streamName) implements RecordRouter {
    @Override
    public Destination findDestination(ConsumerRecord<byte[], byte[]> record) {
      return new Destination(streamName, decodeKey(record));
    }
  }

  /** Reads {@code TENANT/STREAM} from the last header with the name {@code headerName}. */
  record ByHeader(String headerName) implements RecordRouter {
    @Override
    public Destination findDestination(ConsumerRecord<byte[], byte[]> record) {
      Header header = record.headers().lastHeader(headerName);
      if (header == null || header.value() == null) {
        throw new IllegalArgumentException("header '" + headerName + "' is missing");
      }
      return new Destination(new String(header.value(), UTF_8), decodeKey(record));
    }
  }

  /** Splits a key of the form {@code TENANT/STREAM/KEY}. */
  record ByKeyPrefix() implements RecordRouter {
    @Override
    public Destination findDestination(ConsumerRecord<byte[], byte[]> record) {
      String key = decodeKey(record);
      int prefixLength = key.indexOf('/', key.indexOf('/') + 1);
      if (prefixLength < 0) {
        throw new IllegalArgumentException("the key is not of the form TENANT/STREAM/KEY");
      }
      return new Destination(key.substring(0, prefixLength), key.substring(prefixLength + 1));
    }
  }

  private static String decodeKey(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null) {
      throw new IllegalArgumentException("the key is null");
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(record.key())).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("the key is not UTF-8", e);
    }
  }
}
