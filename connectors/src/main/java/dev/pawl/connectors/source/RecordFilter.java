package dev.pawl.connectors.source;

import static java.util.Objects.requireNonNull;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.RecordChecksums;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.MarkChecksums;
import dev.pawl.connectors.position.PartitionProgress;
import dev.pawl.connectors.position.RestartRequiredException;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records of one Kafka partition a stream gets, from its marks at one open and from
 * its {@link SourceStart}. The records must come in log order.
 *
 * <p>A mark proves that an earlier record was applied only if the log still has the mark's record.
 * One mark says nothing about another, which may be from a log that Kafka has lost. So until each
 * mark that has skipped a record is verified by its checksum, the checkpoint must stay at {@link
 * #getUnverifiedPosition}. If compaction has removed the mark's record, the records that it has
 * skipped are read again, and become dead letters.
 */
public final class RecordFilter {
  sealed interface Decision {}

  public record Send() implements Decision {}

  public record Skip() implements Decision {}

  public record Reject(String reason) implements Decision {}

  private final Route route;
  private final PartitionProgress progress;
  private final @Nullable SourceStart start;

  /** Those of the marks that no record has passed yet. */
  private final NavigableMap<Long, Integer> checksumsByPosition = new TreeMap<>();

  /** The first record that each unverified mark has skipped. */
  private final NavigableMap<Long, Long> firstSkippedByMark = new TreeMap<>();

  public RecordFilter(
      Route route,
      PartitionProgress progress,
      List<SourceMark> marks,
      @Nullable SourceStart start) {
    this.route = route;
    this.progress = progress;
    this.start = start;
    for (MarkedMessage mark : marks.stream().flatMap(it -> it.listMessages().stream()).toList()) {
      checksumsByPosition.put(mark.sequence(), mark.checksum());
    }
  }

  /** Returns the first record that an unverified mark has skipped, or {@link LogPosition#NONE}. */
  public long getUnverifiedPosition() {
    return firstSkippedByMark.isEmpty()
        ? LogPosition.NONE
        : Collections.min(firstSkippedByMark.values());
  }

  /** Returns whether no mark can skip a later record, and each that has skipped one is verified. */
  public boolean hasPassedMarks() {
    return checksumsByPosition.isEmpty();
  }

  /** Returns the checksum to send, which must equal that of a restored mark of release 0.2.0. */
  public int computeChecksum(PendingRecord pending) {
    Integer marked =
        checksumsByPosition.isEmpty() ? null : checksumsByPosition.get(pending.position);
    return marked != null && !progress.getMarkChecksums().hasContent(marked)
        ? marked
        : computeMarkChecksum(pending.record);
  }

  /** {@code markPosition} is the mark of the record's Pawl partition. */
  public Decision decide(PendingRecord pending, long markPosition) {
    verifyMarksBefore(pending.position);
    long settledEnd = progress.getSettledEnd();
    if (pending.position <= markPosition) {
      if (!progress.isCoveredByMark(pending.position, markPosition)) {
        return rejectAfterTruncation(markPosition);
      } else if (pending.position >= progress.getVerifiedEnd()) {
        if (pending.position < markPosition && progress.isUnverifiableMark(markPosition)) {
          return new Reject(
              "OUTCOME_UNKNOWN: Pawl has applied this record unless Kafka has reused its offset, and compaction has removed the record at offset %d, which would show that"
                  .formatted(LogPosition.getOffset(markPosition)));
        }
        firstSkippedByMark.putIfAbsent(markPosition, pending.position);
        if (pending.position == markPosition) {
          verifyMark(
              markPosition, () -> OptionalLong.of(RecordChecksums.computeChecksum(pending.record)));
        }
      }
      return new Skip();
    } else if (start == null || pending.position >= start.sequence()) {
      return new Send();
    } else if (start.isAfterRemoval()
        && progress.wasDelivered(pending.position, start.deliveredOffset())) {
      return progress.isInLogOf(pending.position, settledEnd)
          ? new Skip()
          : rejectAfterTruncation(settledEnd);
    }
    return new Reject(
        "OUTCOME_UNKNOWN: stream %s is new, and this record may have been applied to an earlier stream of that name, or be a dead letter already"
            .formatted(route));
  }

  /**
   * Call it once the stream has got all its records before {@code position}. After a failure, a new
   * filter must get the records from {@link #getUnverifiedPosition} on.
   */
  public void verifyMarksBefore(long position) {
    if (hasPassedMarks()) {
      return;
    }
    // These marks' records have not come by, so they are gone or their offsets have other records.
    PartitionLog log = progress.getLog();
    for (long markPosition : List.copyOf(firstSkippedByMark.headMap(position).keySet())) {
      if (log.fetchEpochEnd(LogPosition.getEpoch(markPosition)) <= markPosition) {
        throw new RestartRequiredException("Kafka has truncated the partition");
      }
      verifyMark(markPosition, () -> log.fetchChecksum(markPosition));
    }
    if (!firstSkippedByMark.headMap(position).isEmpty()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "compaction has removed the record of a mark, so the records from offset %d on are read again"
              .formatted(LogPosition.getOffset(getUnverifiedPosition())));
    }
    checksumsByPosition.headMap(position).clear();
  }

  private void verifyMark(long markPosition, Supplier<OptionalLong> recordChecksum) {
    MarkChecksums checksums = progress.getMarkChecksums();
    int marked = requireNonNull(checksumsByPosition.get(markPosition));
    if (checksums.hasContent(marked)) {
      OptionalLong actual = recordChecksum.get();
      if (actual.isEmpty()) {
        progress.addUnverifiableMark(markPosition);
        return;
      } else if (checksums.toMarkChecksum(actual.getAsLong()) != marked) {
        throw progress.createReusedOffsetsError(markPosition + 1);
      }
    }
    firstSkippedByMark.remove(markPosition);
  }

  private int computeMarkChecksum(ConsumerRecord<byte[], byte[]> record) {
    return progress.getMarkChecksums().toMarkChecksum(RecordChecksums.computeChecksum(record));
  }

  private static Reject rejectAfterTruncation(long lostPosition) {
    return new Reject(
        "OUTCOME_UNKNOWN: Pawl has applied records of leader epoch %d, which Kafka has lost, and may or may not have applied this one"
            .formatted(LogPosition.getEpoch(lostPosition)));
  }
}
