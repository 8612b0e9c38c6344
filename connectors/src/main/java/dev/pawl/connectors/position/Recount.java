package dev.pawl.connectors.position;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.position.RecordSamples.Sample;
import dev.pawl.protocol.PawlException;
import java.util.function.LongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Compares a second read with the {@link RecordSamples} of the first, after Pawl may have lost
 * records. Compaction removes records without moving the log's start, so only their number shows
 * it. A range whose count is unknown must have a record or a transaction marker at every offset.
 */
final class Recount {
  private final PartitionLog log;
  private final long previousHistoryId;
  private final LongFunction<PawlException> reportShortfall;
  private long verifiedPosition;
  private long recordCount;

  /** The offset after the last record or gap that was checked. */
  private long nextOffset;

  private boolean isComplete;

  /**
   * Starts at {@code position}.
   *
   * @param reportShortfall gets the first offset that may lack a record
   */
  Recount(
      PartitionLog log,
      long position,
      long previousHistoryId,
      LongFunction<PawlException> reportShortfall) {
    this.log = log;
    verifiedPosition = position;
    nextOffset = LogPosition.getOffset(position);
    this.previousHistoryId = previousHistoryId;
    this.reportShortfall = reportShortfall;
  }

  /**
   * Returns where to start in order to verify the records from {@code offset} on. That is the
   * previous sample, down to {@code minOffset}, if the range has gaps such as transaction markers.
   */
  static long findStartOffset(RecordSamples samples, long offset, long minOffset) {
    Sample previous = null;
    for (Sample sample : samples.samples()) {
      if (sample.getEndOffset() > offset) {
        return previous != null
                && previous.getEndOffset() >= minOffset
                && sample.hasRecordCount()
                && sample.recordCount() < sample.getEndOffset() - previous.getEndOffset()
            ? previous.getEndOffset()
            : offset;
      }
      previous = sample;
    }
    return offset;
  }

  /**
   * Returns {@code checkpoint} as it must be stored: a restart counts what is not applied again.
   */
  Checkpoint restrict(Checkpoint checkpoint) {
    return isComplete && checkpoint.getOffset() >= LogPosition.getOffset(verifiedPosition)
        ? checkpoint
        : checkpoint
            .withPosition(Math.min(checkpoint.position(), verifiedPosition))
            .withHistoryId(previousHistoryId);
  }

  /** Counts {@code read}, until a read has passed the last of {@code samples}. */
  void advance(LogRead read, RecordSamples samples) {
    for (ConsumerRecord<byte[], byte[]> record : read.records()) {
      isComplete = isComplete || verifyUpTo(record.offset(), samples);
      recordCount++;
      nextOffset = record.offset() + 1;
    }
    isComplete = isComplete || verifyUpTo(LogPosition.getOffset(read.endPosition()), samples);
  }

  /** Verifies the ranges that end at or before {@code offset}, and returns whether none is left. */
  private boolean verifyUpTo(long offset, RecordSamples samples) {
    @Nullable Sample previous = null;
    for (Sample sample : samples.samples()) {
      long verifiedOffset = LogPosition.getOffset(verifiedPosition);
      if (sample.getEndOffset() > verifiedOffset) {
        boolean isCounted =
            sample.hasRecordCount()
                && previous != null
                && previous.getEndOffset() == verifiedOffset;
        long gapEndOffset = Math.min(offset, sample.getEndOffset());
        if (!isCounted && !log.hasEveryOffset(nextOffset, gapEndOffset)) {
          throw reportShortfall.apply(verifiedOffset);
        }
        nextOffset = Math.max(nextOffset, gapEndOffset);
        if (sample.getEndOffset() > offset) {
          return false;
        } else if (isCounted && recordCount < sample.recordCount()) {
          throw reportShortfall.apply(verifiedOffset);
        }
        verifiedPosition = sample.endPosition();
        recordCount = 0;
      }
      previous = sample;
    }
    return true;
  }
}
