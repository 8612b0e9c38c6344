package dev.pawl.connectors;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the position of one assigned Kafka partition, and the proof that no record before it was
 * omitted. It starts at a {@link Checkpoint}, advances by continuous reads only, and creates every
 * later checkpoint. Where the proof fails, it finds an earlier checkpoint that holds, or throws an
 * error that names the offsets. The source's thread calls it.
 */
final class PartitionProgress {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionProgress.class);

  private final String group;
  private final PartitionLog log;
  private final Checkpoint start;
  private final ReadPosition readPosition;
  private long latestHistoryId;

  PartitionProgress(String group, PartitionLog log, Checkpoint checkpoint) {
    this.group = group;
    this.log = log;
    // Without an epoch, a later truncation could not be detected.
    boolean needsEpoch =
        LogPosition.getEpoch(checkpoint.position()) == LogPosition.NO_EPOCH
            && checkpoint.getOffset() > 0;
    start =
        needsEpoch
            ? checkpoint.withPosition(log.fetchPosition(checkpoint.getOffset()))
            : checkpoint;
    readPosition = new ReadPosition(log, start.position());
    latestHistoryId = start.historyId();
  }

  PartitionLog getLog() {
    return log;
  }

  /** Returns the name of the named sources that send this partition. */
  String getSourceName() {
    TopicPartition partition = log.getPartition();
    return "kafka/%s/%s/%s".formatted(group, partition.topic(), partition.partition());
  }

  /** Returns the checksum of every message, by which a mark names its incarnation of the topic. */
  int getTopicChecksum() {
    return start.topicId().hashCode();
  }

  long getReadPosition() {
    return readPosition.getPosition();
  }

  /** See {@link ReadPosition#advance}. */
  @Nullable LogRead advance(ConsumerRecords<byte[], byte[]> polled) {
    return readPosition.advance(polled);
  }

  /** {@code pendingPosition} is the first unacknowledged one, or {@link LogPosition#NONE}. */
  Checkpoint createCheckpoint(long pendingPosition) {
    return start.withPosition(
        pendingPosition == LogPosition.NONE ? getReadPosition() : pendingPosition);
  }

  /** Throws {@link RestartRequiredException} if Pawl may have lost acknowledged records. */
  void checkHistory(long historyId) {
    latestHistoryId = historyId;
    if (historyId != start.historyId()) {
      throw new RestartRequiredException("a partition of Pawl has a new history epoch");
    }
  }

  /** Throws unless the {@code marks} of {@code route} agree with this partition's checkpoint. */
  void checkMarks(Route route, List<SourceMark> marks) {
    long highestOffset = -1;
    for (SourceMark mark : marks) {
      if (mark.sequence() == Sources.NO_SEQUENCE) {
        continue;
      }
      long offset = LogPosition.getOffset(mark.sequence());
      highestOffset = Math.max(highestOffset, offset);
      if (mark.checksum() != getTopicChecksum()) {
        throw new PawlException(
            ErrorCode.SOURCE_MISMATCH,
            ("the topic was recreated: stream %s has offset %d of source %s from an earlier topic"
                    + " of that name; use another --name to read the new topic")
                .formatted(route, offset, getSourceName()));
      }
    }
    if (start.isFirstOffsetAssumed()
        && highestOffset >= 0
        && highestOffset + 1 < start.firstOffset()) {
      throw createExpiryError(group, log.getPartition(), highestOffset + 1, start.firstOffset());
    }
    // Before any send, which would move a mark past the records that Pawl has lost.
    checkHistory(HistoryMonitor.computeHistoryId(marks));
  }

  /**
   * Returns the checkpoint from which a read omits no record that Kafka has and Pawl lacks.
   *
   * @param latest from {@link #createCheckpoint}
   * @param lowestMark fetches a position up to which Pawl has every record, in a new history
   */
  Checkpoint findResumeCheckpoint(Checkpoint latest, LongSupplier lowestMark) {
    long startOffset = log.fetchStartOffset();
    Checkpoint checkpoint = validateCheckpoint(latest, startOffset);
    if (latestHistoryId == checkpoint.historyId()) {
      return checkpoint;
    }
    long markPosition = lowestMark.getAsLong();
    long minOffset = Math.min(Math.max(startOffset, start.firstOffset()), checkpoint.getOffset());
    if (markPosition >= 0
        && LogPosition.getOffset(markPosition) >= minOffset
        && log.hasPosition(markPosition)) {
      return checkpoint
          .withPosition(Math.min(markPosition, checkpoint.position()))
          .withHistoryId(latestHistoryId);
    }
    if (startOffset > start.firstOffset()) {
      LOG.error(
          "Pawl may have lost the effects of {} before offset {}, which Kafka no longer retains",
          log.getPartition(),
          startOffset);
    }
    return checkpoint.rewindTo(minOffset).withHistoryId(latestHistoryId);
  }

  /**
   * Returns {@code checkpoint}, or the offset at which the log diverges from it. Fails if retention
   * has dropped records after it, or if the log has lost its entire epoch, because Kafka then
   * reports only an upper bound of the divergence.
   */
  private Checkpoint validateCheckpoint(Checkpoint checkpoint, long startOffset) {
    if (checkpoint.getOffset() < startOffset) {
      throw createExpiryError(group, log.getPartition(), checkpoint.getOffset(), startOffset);
    }
    int epoch = LogPosition.getEpoch(checkpoint.position());
    if (epoch == LogPosition.NO_EPOCH) {
      long endOffset = log.fetchEndOffset();
      if (checkpoint.getOffset() > endOffset) {
        throw createDivergenceError("ends before offset " + checkpoint.getOffset(), endOffset);
      }
      return checkpoint;
    }
    long epochEnd = log.fetchEpochEnd(epoch);
    if (epochEnd >= checkpoint.position()) {
      return checkpoint;
    }
    long epochEndOffset = LogPosition.getOffset(epochEnd);
    // For an epoch that retention has dropped, Kafka answers with the start of the log.
    if (LogPosition.getEpoch(epochEnd) != epoch
        || (startOffset > 0 && epochEndOffset <= startOffset)) {
      throw createDivergenceError(
          "was truncated and has lost leader epoch " + epoch,
          Math.min(epochEndOffset, checkpoint.getOffset()));
    }
    LOG.warn(
        "Kafka has lost offsets {} to {} of {}, whose effects Pawl keeps",
        epochEndOffset,
        checkpoint.getOffset() - 1,
        log.getPartition());
    return checkpoint.withPosition(epochEnd);
  }

  /** Reports that the offsets from {@code offset} up to {@code startOffset} may be unapplied. */
  static PawlException createExpiryError(
      String group, TopicPartition partition, long offset, long startOffset) {
    return new PawlException(
        ErrorCode.CURSOR_EXPIRED,
        ("Kafka does not retain the unacknowledged offsets {%s=%d} to %d; reset that partition's"
                + " offset of group '%s' to %d to accept the loss, as docs/kafka.md describes")
            .formatted(partition, offset, startOffset - 1, group, startOffset));
  }

  private PawlException createDivergenceError(String cause, long upperBoundOffset) {
    return new PawlException(
        ErrorCode.SOURCE_MISMATCH,
        ("Kafka partition %s %s, so records before offset %d may be unread; reset the group's"
                + " offset to at most %3$d, as docs/kafka.md describes")
            .formatted(log.getPartition(), cause, upperBoundOffset));
  }
}
