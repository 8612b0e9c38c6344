package dev.pawl.connectors.position;

import static java.util.stream.Collectors.groupingBy;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.RecordChecksums;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The checksum of the last record of each key that a source has read from a compacted topic. Any of
 * those records can be the last one that compaction leaves, so no bounded sample can replace it.
 * Only a matching entry is evidence: a lost one can stop a source, but hides no loss.
 *
 * <p>Kafka does not fence these writes, so an expelled member can add the entries of another log.
 * Each ownership of a partition therefore has a random <em>writer id</em>, and its entries count
 * only below its <em>agreed end</em>: the position up to which a checkpoint shows that its log is
 * the one that the group has read.
 */
public interface ChecksumIndex {
  /** {@code checksum} is from {@link RecordChecksums#computeChecksum}. */
  record Entry(long writerId, long position, long checksum) {
    public static Entry of(long writerId, ConsumerRecord<byte[], byte[]> record) {
      return new Entry(writerId, LogPosition.of(record), RecordChecksums.computeChecksum(record));
    }
  }

  /** Call it for each record that the samples count, in log order. */
  void addRecord(long writerId, ConsumerRecord<byte[], byte[]> record);

  /** {@code position} must be the end of stored samples, and never of the caller's own reads. */
  void addAgreedEnd(long writerId, int partition, long position);

  /**
   * Returns the last entry for the partition and key of {@code record}, and perhaps earlier ones.
   */
  List<Entry> findEntries(ConsumerRecord<byte[], byte[]> record);

  /** Returns a position that {@link #addAgreedEnd} got for {@code writerId}, or 0. */
  long findAgreedEnd(long writerId, int partition);

  /**
   * Returns whether {@code log} is known to be the one of {@code samples}, up to {@code record}.
   * The entry can be of a later record, which a source has read after its last commit.
   */
  default boolean wasRead(
      ConsumerRecord<byte[], byte[]> record, PartitionLog log, RecordSamples samples) {
    long position = LogPosition.of(record);
    Map<Long, List<Entry>> entriesByWriterId =
        findEntries(record).reversed().stream()
            .filter(entry -> entry.position() >= position)
            .filter(entry -> LogPosition.getOffset(entry.position()) >= record.offset())
            .collect(groupingBy(Entry::writerId));
    return entriesByWriterId.entrySet().stream()
        .filter(
            writer ->
                writer.getValue().contains(Entry.of(writer.getKey(), record))
                    || isInLog(writer.getValue().getFirst(), log))
        .map(Map.Entry::getKey)
        .anyMatch(
            writerId ->
                writerId == samples.writerId()
                    || position < findAgreedEnd(writerId, record.partition()));
  }

  private static boolean isInLog(Entry entry, PartitionLog log) {
    return log.hasPosition(entry.position() + 1)
        && log.fetchChecksum(entry.position()).orElse(-1) == entry.checksum();
  }
}
