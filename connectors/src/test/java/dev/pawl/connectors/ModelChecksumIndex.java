package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.connectors.position.ChecksumIndex;
import dev.pawl.connectors.position.ChecksumTopic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** A {@link ChecksumTopic} that Kafka compacts at once. */
final class ModelChecksumIndex implements ChecksumIndex {
  final Map<String, Entry> storedByKey = new HashMap<>();

  /** A crash may lose these. */
  final Map<String, Entry> unflushedByKey = new HashMap<>();

  @Override
  public void addRecord(long writerId, ConsumerRecord<byte[], byte[]> record) {
    unflushedByKey.put(new String(record.key(), UTF_8), Entry.of(writerId, record));
  }

  @Override
  public void addAgreedEnd(long writerId, int partition, long position) {
    unflushedByKey.put("writer-" + writerId, new Entry(writerId, position, 0));
  }

  @Override
  public long findAgreedEnd(long writerId, int partition) {
    flush();
    Entry entry = storedByKey.get("writer-" + writerId);
    return entry == null ? 0 : entry.position();
  }

  @Override
  public List<Entry> findEntries(ConsumerRecord<byte[], byte[]> record) {
    flush();
    return Stream.ofNullable(storedByKey.get(new String(record.key(), UTF_8))).toList();
  }

  void flush() {
    storedByKey.putAll(unflushedByKey);
    unflushedByKey.clear();
  }
}
