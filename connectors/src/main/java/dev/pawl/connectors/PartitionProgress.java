package dev.pawl.connectors;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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
  private final Consumer<Checkpoint> firstHistoryListener;
  private Checkpoint start;
  private final ReadPosition readPosition;

  /** Where each earlier leader epoch ended, latest first. */
  private final List<Long> epochEnds;

  /** The end of each stream's marks that Kafka has lost. The log's growth would hide that loss. */
  private final Map<Route, Long> lostMarkEndsByRoute = new HashMap<>();

  private long latestHistoryId;

  /** {@code firstHistoryListener} must store its checkpoint, which precedes the first send. */
  PartitionProgress(
      String group,
      PartitionLog log,
      Checkpoint checkpoint,
      Consumer<Checkpoint> firstHistoryListener) {
    this.firstHistoryListener = firstHistoryListener;
    this.group = group;
    this.log = log;
    start = checkpoint;
    epochEnds = new ArrayList<>(checkpoint.epochEnds());
    readPosition = new ReadPosition(log, start.position());
    latestHistoryId = start.historyId();
  }

  PartitionLog getLog() {
    return log;
  }

  /** Returns the name of the named sources that send this partition. */
  String getSourceName() {
    return getSourceName(group, log.getPartition());
  }

  private static String getSourceName(String group, TopicPartition partition) {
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
    long position = getReadPosition();
    LogRead read = readPosition.advance(polled);
    if (read != null && !LogPosition.isSameEpoch(position, read.endPosition())) {
      for (ConsumerRecord<byte[], byte[]> record : read.records()) {
        addIfEpochEnd(position, LogPosition.of(record));
        position = LogPosition.of(record) + 1;
      }
      addIfEpochEnd(position, read.endPosition());
    }
    return read;
  }

  private void addIfEpochEnd(long position, long nextPosition) {
    if (!LogPosition.isSameEpoch(position, nextPosition)) {
      epochEnds.addFirst(position);
    }
  }

  /** {@code pendingPosition} is the first unacknowledged one, or {@link LogPosition#NONE}. */
  Checkpoint createCheckpoint(long pendingPosition) {
    return start.withPosition(
        pendingPosition == LogPosition.NONE ? getReadPosition() : pendingPosition, epochEnds);
  }

  boolean hasHistoryId() {
    return start.historyId() != Checkpoint.ANY_HISTORY_ID;
  }

  /** Throws {@link RestartRequiredException} if Pawl may have lost acknowledged records. */
  void checkHistory(long historyId) {
    latestHistoryId = historyId;
    if (!hasHistoryId()) {
      start = start.withHistoryId(historyId);
      firstHistoryListener.accept(start);
    } else if (historyId != start.historyId()) {
      throw new RestartRequiredException("a partition of Pawl has a new history epoch");
    }
  }

  /** Throws unless the {@code marks} of {@code route} agree with this partition's checkpoint. */
  void checkMarks(Route route, List<SourceMark> marks) {
    long highestOffset = -1;
    long markEnd = 0;
    for (MarkedMessage mark : marks.stream().flatMap(it -> it.listMessages().stream()).toList()) {
      long offset = LogPosition.getOffset(mark.sequence());
      highestOffset = Math.max(highestOffset, offset);
      markEnd = Math.max(markEnd, mark.sequence() + 1);
      if (mark.checksum() != getTopicChecksum()) {
        throw new PawlException(
            ErrorCode.SOURCE_MISMATCH,
            ("stream %s has offset %d of source %s from other input: either the topic was recreated,"
                    + " so use another --name to read it, or another sender used that source, so"
                    + " remove it with 'pawl source delete'")
                .formatted(route, offset, getSourceName()));
      }
    }
    if (start.isFirstOffsetAssumed()
        && highestOffset >= 0
        && highestOffset + 1 < start.firstOffset()) {
      throw createExpiryError(group, log.getPartition(), highestOffset + 1, start.firstOffset());
    }
    if (lostMarkEndsByRoute.getOrDefault(route, -1L) == markEnd
        || (markEnd > Math.max(getReadPosition(), log.getKnownEnd())
            && log.hasLostInCurrentEpoch(markEnd))) {
      lostMarkEndsByRoute.put(route, markEnd);
      throw createReusedOffsetsError(group, log.getPartition(), markEnd);
    }
    lostMarkEndsByRoute.remove(route);
    // Before any send, which would move a mark past the records that Pawl has lost.
    checkHistory(HistoryMonitor.computeHistoryId(marks));
  }

  /**
   * Returns the checkpoint from which a read omits no record that Kafka has and Pawl lacks.
   *
   * @param latest from {@link #createCheckpoint}
   * @param lowestMark fetches a position up to which Pawl has every record, in a new history. It is
   *     empty if Pawl cannot say yet, and the result then keeps its history id
   * @param deliveredEnd fetches a position from which on no record was ever delivered. A checkpoint
   *     can be far before it, or after it if compaction has dropped the first records
   * @param lossListener gets the checkpoint and the new history id before the error that names the
   *     offsets which that history may lack
   */
  Checkpoint findResumeCheckpoint(
      Checkpoint latest,
      Supplier<OptionalLong> lowestMark,
      LongSupplier deliveredEnd,
      ObjLongConsumer<Checkpoint> lossListener) {
    long startOffset = log.fetchStartOffset();
    Checkpoint checkpoint = validateCheckpoint(group, log, latest, startOffset);
    if (latestHistoryId == checkpoint.historyId()) {
      return checkpoint;
    }
    OptionalLong mark = lowestMark.get();
    if (mark.isEmpty()) {
      return checkpoint;
    }
    long markPosition = mark.getAsLong();
    long minOffset = Math.min(Math.max(startOffset, start.firstOffset()), checkpoint.getOffset());
    long compactedEnd = log.mayBeCompacted() ? deliveredEnd.getAsLong() : 0;
    boolean mayBeCompacted =
        minOffset < LogPosition.getOffset(compactedEnd) && markPosition + 1 < compactedEnd;
    if (markPosition >= 0
        && !mayBeCompacted
        && LogPosition.getOffset(markPosition) + 1 >= minOffset
        && log.hasPosition(markPosition + 1)) {
      return checkpoint
          .withPosition(Math.min(markPosition + 1, checkpoint.position()))
          .withHistoryId(latestHistoryId);
    }
    // A reset raises the first offset past records that were applied.
    long firstAppliedOffset = start.isFirstOffsetAssumed() ? start.firstOffset() : 0;
    long lossEndOffset = mayBeCompacted ? LogPosition.getOffset(compactedEnd) : minOffset;
    if (lossEndOffset > firstAppliedOffset) {
      lossListener.accept(checkpoint, latestHistoryId);
      long markEnd = markPosition < 0 ? 0 : LogPosition.getOffset(markPosition) + 1;
      throw new PawlException(
          ErrorCode.CURSOR_EXPIRED,
          ("after a restore or a loss, Pawl may lack the offsets {%s=%d} to %d, which Kafka may not"
                  + " retain or a reset has skipped; reset that partition's offset of group '%s' to %d"
                  + " to go on without them, as docs/kafka.md describes")
              .formatted(
                  log.getPartition(),
                  Math.max(firstAppliedOffset, markEnd < lossEndOffset ? markEnd : 0),
                  lossEndOffset - 1,
                  group,
                  minOffset));
    }
    return checkpoint.rewindTo(minOffset, log).withHistoryId(latestHistoryId);
  }

  /**
   * Returns {@code checkpoint}, or the position at which the log diverges from it. Fails if
   * retention may have dropped records after that, or if the checkpoint does not show where it is.
   */
  static Checkpoint validateCheckpoint(
      String group, PartitionLog log, Checkpoint checkpoint, long startOffset) {
    if (checkpoint.getOffset() < startOffset) {
      throw createExpiryError(group, log.getPartition(), checkpoint.getOffset(), startOffset);
    }
    long position = findSharedPosition(log, checkpoint, startOffset);
    if (position != checkpoint.position()) {
      if (log.hasLostInCurrentEpoch(checkpoint.position())) {
        throw createReusedOffsetsError(group, log.getPartition(), checkpoint.position());
      }
      LOG.warn(
          "Kafka has replaced {} from offset {} on; Pawl keeps the effects of the lost records",
          log.getPartition(),
          LogPosition.getOffset(position));
    }
    return checkpoint.withPosition(position);
  }

  /** Finds the latest epoch that both logs have, as a Kafka follower does before it truncates. */
  private static long findSharedPosition(
      PartitionLog log, Checkpoint checkpoint, long startOffset) {
    List<Long> readEnds = new ArrayList<>(checkpoint.epochEnds());
    readEnds.addFirst(checkpoint.position());
    long upperBoundOffset = checkpoint.getOffset();
    for (long readEnd : readEnds) {
      upperBoundOffset = Math.min(upperBoundOffset, LogPosition.getOffset(readEnd));
      int epoch = LogPosition.getEpoch(readEnd);
      if (epoch == LogPosition.NO_EPOCH) {
        if (startOffset <= LogPosition.getOffset(readEnd)) {
          return LogPosition.of(LogPosition.NO_EPOCH, startOffset);
        }
        break;
      }
      long logEnd = log.fetchEpochEnd(epoch);
      upperBoundOffset = Math.min(upperBoundOffset, LogPosition.getOffset(logEnd));
      if (LogPosition.isSameEpoch(logEnd, readEnd)) {
        long position = Math.min(readEnd, logEnd);
        // For an epoch that retention has dropped, Kafka answers with the start of the log.
        if (position == checkpoint.position()
            || startOffset == 0
            || LogPosition.getOffset(position) > startOffset) {
          return position;
        }
        break;
      }
    }
    throw log.createDivergenceError(
        "was truncated at an unknown offset", Math.max(startOffset, upperBoundOffset));
  }

  /** Reports that the marks may take new records before {@code endPosition} for duplicates. */
  private static PawlException createReusedOffsetsError(
      String group, TopicPartition partition, long endPosition) {
    return new PawlException(
        ErrorCode.SOURCE_MISMATCH,
        ("Kafka partition %s has lost records before offset %d without a new leader epoch, so new"
                + " records at their offsets would be skipped; before a restart, reset that"
                + " partition's offset of group '%s' to the first new record and remove the source %s"
                + " with 'pawl source delete', as \"Reused offsets\" in docs/kafka.md describes")
            .formatted(
                partition,
                LogPosition.getOffset(endPosition),
                group,
                getSourceName(group, partition)));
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
}
