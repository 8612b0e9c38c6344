package dev.pawl.connectors.source;

import static java.util.Comparator.comparingLong;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.RecordChecksums;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.LostMarks;
import dev.pawl.connectors.position.MarkChecksums;
import dev.pawl.connectors.position.PartitionProgress;
import dev.pawl.connectors.position.RestartRequiredException;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.SourceFilter;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records of one Kafka partition a stream gets, from its marks at one open and from
 * its {@link SourceStart}. The records must come in log order.
 *
 * <p>A mark proves that an earlier record was applied only if the log still has the mark's record.
 * One mark says nothing about another, which may be from a log that Kafka has lost. So until each
 * mark that has skipped a record is verified by its checksum, the checkpoint must stay at {@link
 * #getUnverifiedPosition}. If compaction has removed the mark's record, the records that it has
 * skipped are read again, and become dead letters, as do those of {@link LostMarks}.
 */
public final class RecordFilter {
  public sealed interface Decision {}

  public record Send() implements Decision {}

  public record Skip() implements Decision {}

  public record Reject(String reason) implements Decision {}

  private final Route route;
  private final PartitionProgress progress;
  private final @Nullable SourceStart start;

  /** The highest of the marks, until a record has passed it. */
  private long highestMarkPosition;

  /**
   * The first record that each unverified mark has skipped. After a reuse of offsets, marks of
   * different records can have the same position.
   */
  private final NavigableMap<MarkedMessage, Long> firstSkippedByMark =
      new TreeMap<>(
          comparingLong(MarkedMessage::sequence).thenComparingInt(MarkedMessage::checksum));

  public RecordFilter(
      Route route,
      PartitionProgress progress,
      List<SourceMark> marks,
      @Nullable SourceStart start) {
    this.route = route;
    this.progress = progress;
    this.start = start;
    highestMarkPosition = findHighestPosition(marks);
  }

  /** Returns {@link Sources#NO_SEQUENCE} if {@code marks} cover no record. */
  static long findHighestPosition(List<SourceMark> marks) {
    return marks.stream()
        .flatMap(mark -> mark.listMessages().stream())
        .mapToLong(MarkedMessage::sequence)
        .reduce(Sources.NO_SEQUENCE, Math::max);
  }

  /** Returns those of a partition's {@code mark} and its filters that make a record a duplicate. */
  public static List<MarkedMessage> findCoveringMarks(
      SourceMark mark, long keyHash, long position) {
    List<MarkedMessage> result = new ArrayList<>();
    if (position <= mark.sequence()) {
      result.add(new MarkedMessage(mark.sequence(), mark.checksum()));
    }
    for (SourceFilter filter : mark.filters()) {
      if (filter.coversMessage(keyHash, position)) {
        result.add(new MarkedMessage(filter.sequence(), filter.checksum()));
      }
    }
    return result;
  }

  /** Returns the first record that an unverified mark has skipped, or {@link LogPosition#NONE}. */
  public long getUnverifiedPosition() {
    return firstSkippedByMark.isEmpty()
        ? LogPosition.NONE
        : Collections.min(firstSkippedByMark.values());
  }

  /** Returns whether no mark can skip a later record, and each that has skipped one is verified. */
  public boolean hasPassedMarks() {
    return highestMarkPosition == Sources.NO_SEQUENCE;
  }

  public int computeChecksum(PendingRecord pending) {
    return progress
        .getMarkChecksums()
        .toMarkChecksum(RecordChecksums.computeChecksum(pending.record));
  }

  /** {@code coveringMarks} are from {@link #findCoveringMarks}. */
  public Decision decide(PendingRecord pending, List<MarkedMessage> coveringMarks) {
    verifyMarksBefore(pending.position);
    long settledEnd = progress.getSettledEnd();
    if (!coveringMarks.isEmpty()) {
      return decideDuplicate(pending, coveringMarks);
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

  private Decision decideDuplicate(PendingRecord pending, List<MarkedMessage> coveringMarks) {
    for (MarkedMessage mark : coveringMarks) {
      long markPosition = mark.sequence();
      if (pending.position != markPosition
          && !progress.isCoveredByMark(pending.position, markPosition)) {
        return rejectAfterTruncation(markPosition);
      } else if (pending.position < progress.getVerifiedEnd()) {
        continue;
      } else if (progress.getLostMarks().contains(mark)) {
        return new Reject(
            "OUTCOME_UNKNOWN: Kafka has reused offsets up to %d, and Pawl has applied this record only if it is from before that loss"
                .formatted(LogPosition.getOffset(markPosition)));
      } else if (pending.position < markPosition && progress.isUnverifiableMark(markPosition)) {
        return new Reject(
            "OUTCOME_UNKNOWN: Pawl has applied this record unless Kafka has reused its offset, and compaction has removed the record at offset %d, which would show that"
                .formatted(LogPosition.getOffset(markPosition)));
      }
      firstSkippedByMark.putIfAbsent(mark, pending.position);
      if (pending.position == markPosition) {
        verifyMark(mark, () -> OptionalLong.of(RecordChecksums.computeChecksum(pending.record)));
      }
    }
    return new Skip();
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
    var passed = firstSkippedByMark.headMap(new MarkedMessage(position, Integer.MIN_VALUE));
    PartitionLog log = progress.getLog();
    for (MarkedMessage mark : List.copyOf(passed.keySet())) {
      if (log.fetchEpochEnd(LogPosition.getEpoch(mark.sequence())) <= mark.sequence()) {
        throw new RestartRequiredException("Kafka has truncated the partition");
      }
      verifyMark(mark, () -> log.fetchChecksum(mark.sequence()));
    }
    if (!passed.isEmpty()) {
      if (passed.keySet().stream().anyMatch(progress.getLostMarks()::contains)) {
        verifyLaterMarks(position);
      }
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "Kafka no longer has the record of a mark, so the records from offset %d on are read again"
              .formatted(LogPosition.getOffset(getUnverifiedPosition())));
    }
    if (position > highestMarkPosition) {
      highestMarkPosition = Sources.NO_SEQUENCE;
    }
  }

  /** After a loss, each of these would otherwise cause a second read of its own. */
  private void verifyLaterMarks(long position) {
    var later = firstSkippedByMark.tailMap(new MarkedMessage(position, Integer.MIN_VALUE));
    PartitionLog log = progress.getLog();
    for (MarkedMessage mark : List.copyOf(later.keySet())) {
      if (log.hasPosition(mark.sequence() + 1)) {
        verifyMark(mark, () -> log.fetchChecksum(mark.sequence()));
      }
    }
  }

  private void verifyMark(MarkedMessage mark, Supplier<OptionalLong> recordChecksum) {
    MarkChecksums checksums = progress.getMarkChecksums();
    if (checksums.hasContent(mark.checksum())) {
      OptionalLong actual = recordChecksum.get();
      if (actual.isEmpty()) {
        progress.addUnverifiableMark(mark.sequence());
        return;
      } else if (checksums.toMarkChecksum(actual.getAsLong()) != mark.checksum()) {
        if (!progress.getLostMarks().tryAdd(mark)) {
          throw progress.createReusedOffsetsError(mark.sequence() + 1);
        }
        return;
      }
    }
    firstSkippedByMark.remove(mark);
  }

  private static Reject rejectAfterTruncation(long lostPosition) {
    return new Reject(
        "OUTCOME_UNKNOWN: Pawl has applied records of leader epoch %d, which Kafka has lost, and may or may not have applied this one"
            .formatted(LogPosition.getEpoch(lostPosition)));
  }
}
