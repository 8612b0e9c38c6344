package dev.pawl.connectors.position;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.RecordChecksums;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The checksum of the last record of each key that a source has read from a compacted topic. Any of
 * those records can be the last one that compaction leaves, so no bounded sample can replace it.
 * Only a matching entry is evidence: a lost one can stop a source, but hides no loss.
 */
public interface ChecksumIndex {
  /** {@code checksum} is from {@link RecordChecksums#computeChecksum}. */
  record Entry(long position, long checksum) {
    public static Entry of(ConsumerRecord<byte[], byte[]> record) {
      return new Entry(LogPosition.of(record), RecordChecksums.computeChecksum(record));
    }
  }

  /** Call it for each record that the samples count, in log order. */
  void addRecord(ConsumerRecord<byte[], byte[]> record);

  /**
   * Returns the last entry for the partition and key of {@code record}, and perhaps earlier ones.
   */
  List<Entry> findEntries(ConsumerRecord<byte[], byte[]> record);

  /**
   * Returns whether {@code log} is known to be the one that was read, up to {@code record}. The
   * entry can be of a later record, which a source has read after its last commit.
   */
  default boolean wasRead(ConsumerRecord<byte[], byte[]> record, PartitionLog log) {
    Entry expected = Entry.of(record);
    List<Entry> entries = findEntries(record);
    return entries.contains(expected)
        || entries.reversed().stream()
            .filter(entry -> entry.position() > expected.position())
            .filter(entry -> LogPosition.getOffset(entry.position()) > record.offset())
            .limit(1)
            .anyMatch(
                entry ->
                    log.hasPosition(entry.position() + 1)
                        && log.fetchChecksum(entry.position()).orElse(-1) == entry.checksum());
  }
}
