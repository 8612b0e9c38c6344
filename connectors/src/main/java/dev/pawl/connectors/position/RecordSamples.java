package dev.pawl.connectors.position;

import static java.util.stream.Collectors.joining;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.RecordChecksums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What a source has read from one Kafka partition, by content: the checksums of some records, and
 * the number of records between them. The last sample is the last record that was read. Its text is
 * {@code WRITER_ID,END_POSITION:RECORD_COUNT:CHECKSUM,...}.
 *
 * @param writerId the {@link ChecksumIndex writer} that added the last sample, or {@link
 *     #NO_WRITER_ID}
 * @param samples oldest first, and never empty
 */
public record RecordSamples(long writerId, List<Sample> samples) {
  static final long NO_WRITER_ID = 0;

  /** Keeps a checkpoint below Kafka's default limit of 4 KiB on an offset's metadata. */
  private static final int MAX_SAMPLE_COUNT = 32;

  private static final long UNKNOWN = -1;

  /**
   * The end of one range of the log, which starts at the previous sample.
   *
   * @param recordCount the records that were read from the range, or -1
   * @param checksum that of the record before {@code endPosition}, or -1
   */
  public record Sample(long endPosition, long recordCount, long checksum) {
    public long getEndOffset() {
      return LogPosition.getOffset(endPosition);
    }

    boolean hasRecordCount() {
      return recordCount != UNKNOWN;
    }

    boolean hasChecksum() {
      return checksum != UNKNOWN;
    }

    private Comparison compareChecksum(long actualChecksum, int validCount) {
      return actualChecksum == checksum ? new Matching(validCount) : new Different();
    }
  }

  /** The result of {@link #compareWith}. */
  sealed interface Comparison {}

  /** The first {@code validCount} samples describe the log, whose epochs have lost the others. */
  record Matching(int validCount) implements Comparison {}

  /** The log has other records than were read, in the same leader epoch. */
  record Different() implements Comparison {}

  /**
   * Compaction has removed the samples after {@code offset}, whose record has no known checksum.
   */
  record Unverifiable(long offset) implements Comparison {}

  /** Returns the samples of a log of which nothing before {@code position} is known. */
  public static RecordSamples startAt(long position) {
    return new RecordSamples(NO_WRITER_ID, List.of(new Sample(position, UNKNOWN, UNKNOWN)));
  }

  static RecordSamples parse(String text) {
    String[] fields = text.split(",", -1);
    return new RecordSamples(
        Long.parseLong(fields[0]),
        Arrays.stream(fields)
            .skip(1)
            .map(field -> Arrays.stream(field.split(":", 3)).mapToLong(Long::parseLong).toArray())
            .map(values -> new Sample(values[0], values[1], values[2]))
            .toList());
  }

  String encode() {
    return samples.stream()
        .map(sample -> sample.endPosition() + ":" + sample.recordCount() + ":" + sample.checksum())
        .collect(joining(",", writerId + ",", ""));
  }

  long getEndPosition() {
    return samples.getLast().endPosition();
  }

  public long getEndOffset() {
    return samples.getLast().getEndOffset();
  }

  /** Adds the {@code recordCount} records since the last sample, up to {@code lastRecord}. */
  RecordSamples withRecords(
      long newWriterId, long recordCount, ConsumerRecord<byte[], byte[]> lastRecord) {
    return withSample(
        newWriterId,
        new Sample(
            LogPosition.of(lastRecord) + 1,
            recordCount,
            RecordChecksums.computeChecksum(lastRecord)));
  }

  /** Adds the unknown range up to {@code position}, if that follows the last sample. */
  private RecordSamples skipTo(long position) {
    return LogPosition.getOffset(position) > getEndOffset()
        ? withSample(writerId, new Sample(position, UNKNOWN, UNKNOWN))
        : this;
  }

  /**
   * Compares the last record that was read, that {@code log} retains, and that its leader epochs
   * still cover. A log loses only its end, so that record proves all earlier ones, and no earlier
   * one proves it.
   *
   * @param epochEnds see {@link Checkpoint#epochEnds}
   */
  Comparison compareWith(PartitionLog log, ChecksumIndex checksums, List<Long> epochEnds) {
    int validCount = samples.size();
    for (int index = samples.size() - 1; index >= 0; index--) {
      Sample sample = samples.get(index);
      long end = sample.endPosition();
      int epoch = LogPosition.getEpoch(end);
      if (epoch == LogPosition.NO_EPOCH) {
        validCount = log.hasPosition(end) ? validCount : index;
      } else if (log.fetchEpochEnd(epoch) < end) {
        if (log.hasLostInCurrentEpoch(end)) {
          return new Different();
        } else if (sample.checksum() != UNKNOWN
            && isEpochCompacted(sample, log, checksums, epochEnds)) {
          return new Matching(validCount);
        }
        validCount = index;
      } else if (sample.checksum() != UNKNOWN) {
        OptionalLong checksum = log.fetchChecksum(end - 1);
        if (checksum.isPresent()) {
          return sample.compareChecksum(checksum.getAsLong(), validCount);
        }
        int firstIndex = findUncountedIndex(index);
        Optional<ConsumerRecord<byte[], byte[]>> last =
            log.fetchLastRecord(samples.get(firstIndex).getEndOffset(), end);
        if (last.isPresent()) {
          return compareRecord(last.get(), log, checksums, validCount);
        }
        index = Math.min(index, firstIndex + 1);
      }
    }
    return new Matching(validCount);
  }

  /**
   * A new replica learns leader epochs from the batches that it copies, so it lacks one that
   * compaction has emptied. Its log is then the one that was read if the next epoch starts after
   * {@code sample}, and the last record before that was read.
   */
  private boolean isEpochCompacted(
      Sample sample, PartitionLog log, ChecksumIndex checksums, List<Long> epochEnds) {
    long earlierEnd = log.fetchEpochEnd(LogPosition.getEpoch(sample.endPosition()));
    if (LogPosition.getOffset(earlierEnd) < sample.getEndOffset()) {
      return false;
    }
    ConsumerRecord<byte[], byte[]> last = log.fetchLastRecord(0, earlierEnd).orElse(null);
    if (last == null) {
      return log.fetchStartOffset() == 0;
    }
    long position = LogPosition.of(last);
    // The index can also have records that a source has read after a truncation.
    return Stream.concat(epochEnds.stream(), samples.stream().map(Sample::endPosition))
            .anyMatch(end -> LogPosition.isSameEpoch(end, position) && end > position)
        && compareRecord(last, log, checksums, samples.size()) instanceof Matching;
  }

  /** Returns how many of the first samples a record proves, in a log that differs from the last. */
  int countMatchingSamples(PartitionLog log, ChecksumIndex checksums, List<Long> epochEnds) {
    for (int count = samples.size() - 1; count > 0; count--) {
      if (samples.get(count - 1).checksum() != UNKNOWN
          && new RecordSamples(writerId, samples.subList(0, count))
              .compareWith(log, checksums, epochEnds)
              .equals(new Matching(count))) {
        return count;
      }
    }
    return 0;
  }

  /** Returns the end of those samples, or the start of {@code log} if that is higher. */
  long findMatchingOffset(PartitionLog log, ChecksumIndex checksums, List<Long> epochEnds) {
    int count = countMatchingSamples(log, checksums, epochEnds);
    return Math.max(log.fetchStartOffset(), count == 0 ? 0 : samples.get(count - 1).getEndOffset());
  }

  /** Returns the last sample up to {@code index} whose range no source of this release has read. */
  private int findUncountedIndex(int index) {
    int result = index;
    while (result > 0 && samples.get(result).hasRecordCount()) {
      result--;
    }
    return result;
  }

  private Comparison compareRecord(
      ConsumerRecord<byte[], byte[]> record,
      PartitionLog log,
      ChecksumIndex checksums,
      int validCount) {
    for (Sample sample : samples) {
      if (sample.endPosition() == LogPosition.of(record) + 1 && sample.checksum() != UNKNOWN) {
        return sample.compareChecksum(RecordChecksums.computeChecksum(record), validCount);
      }
    }
    return checksums.wasRead(record, log, this)
        ? new Matching(validCount)
        : new Unverifiable(record.offset());
  }

  /** Returns the first {@code count} samples, for a read from {@code position}. */
  RecordSamples keepFirst(int count, long position) {
    return count == 0
        ? startAt(position)
        : new RecordSamples(writerId, samples.subList(0, count)).skipTo(position);
  }

  /** Beyond the limit, it joins the two ranges that are shortest for their distance to the end. */
  private RecordSamples withSample(long newWriterId, Sample last) {
    List<Sample> result = new ArrayList<>(samples);
    result.add(last);
    if (result.size() > MAX_SAMPLE_COUNT) {
      int bestIndex = 1;
      for (int index = 2; index < result.size() - 1; index++) {
        if (computeJoinCost(result, index) < computeJoinCost(result, bestIndex)) {
          bestIndex = index;
        }
      }
      Sample removed = result.remove(bestIndex);
      Sample next = result.get(bestIndex);
      long recordCount =
          removed.hasRecordCount() && next.hasRecordCount()
              ? removed.recordCount() + next.recordCount()
              : UNKNOWN;
      result.set(bestIndex, new Sample(next.endPosition(), recordCount, next.checksum()));
    }
    return new RecordSamples(newWriterId, List.copyOf(result));
  }

  private static double computeJoinCost(List<Sample> samples, int index) {
    Sample next = samples.get(index + 1);
    if (samples.get(index).hasRecordCount() != next.hasRecordCount()) {
      return Double.POSITIVE_INFINITY; // The known count would be lost.
    }
    double length = (double) (next.getEndOffset() - samples.get(index - 1).getEndOffset());
    return length / (samples.getLast().getEndOffset() - samples.get(index).getEndOffset());
  }
}
