package dev.pawl.connectors;

import dev.pawl.protocol.ConnectorBinding.SourceStart;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records of one Kafka partition a stream gets, from its marks at one open and from
 * its {@link SourceStart}. The records must come in log order.
 *
 * <p>A mark proves that an earlier record was applied only if the log still has the mark's record.
 * So until one of them is verified by its checksum, the checkpoint must stay at {@link
 * #getUnverifiedPosition}.
 */
final class RecordFilter {
  sealed interface Decision {}

  record Send() implements Decision {}

  record Skip() implements Decision {}

  record Reject(String reason) implements Decision {}

  private final Route route;
  private final PartitionProgress progress;
  private final @Nullable SourceStart start;

  /** Those of the marks that no record has passed yet. */
  private final NavigableMap<Long, Integer> checksumsByPosition = new TreeMap<>();

  private long unverifiedPosition = LogPosition.NONE;
  private long highestUsedMark;

  RecordFilter(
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
  long getUnverifiedPosition() {
    return unverifiedPosition;
  }

  /** Returns the checksum to send, which must equal that of a restored mark of release 0.2.0. */
  int computeChecksum(PendingRecord pending) {
    Integer marked =
        checksumsByPosition.isEmpty() ? null : checksumsByPosition.get(pending.position);
    return marked != null && !progress.getMarkChecksums().hasContent(marked)
        ? marked
        : computeMarkChecksum(pending.record);
  }

  /** {@code markPosition} is the mark of the record's Pawl partition. */
  Decision decide(PendingRecord pending, long markPosition) {
    verifyMarksBefore(pending.position);
    long settledEnd = progress.getSettledEnd();
    if (pending.position <= markPosition) {
      if (!progress.isCoveredByMark(pending.position, markPosition)) {
        return rejectAfterTruncation(markPosition);
      } else if (pending.position >= progress.getVerifiedEnd()) {
        highestUsedMark = Math.max(highestUsedMark, markPosition);
        unverifiedPosition = Math.min(unverifiedPosition, pending.position);
        compareWithMark(pending);
      }
      return new Skip();
    } else if (start == null || pending.position >= start.sequence()) {
      return new Send();
    } else if (start.isAfterRemoval() && pending.position < settledEnd) {
      return progress.isInLogOf(pending.position, settledEnd)
          ? new Skip()
          : rejectAfterTruncation(settledEnd);
    }
    return new Reject(
        "OUTCOME_UNKNOWN: stream %s is new, and this record may have been applied to an earlier stream of that name, or be a dead letter already"
            .formatted(route));
  }

  /** Call it once the stream has got all its records before {@code position}. */
  void verifyMarksBefore(long position) {
    if (checksumsByPosition.isEmpty() || checksumsByPosition.lastKey() >= position) {
      return;
    }
    // The marks' records have not come by, so they are gone or their offsets have other records.
    PartitionLog log = progress.getLog();
    if (unverifiedPosition != LogPosition.NONE && !isInLog(highestUsedMark)) {
      throw new RestartRequiredException("Kafka has truncated the partition");
    }
    for (Map.Entry<Long, Integer> mark :
        checksumsByPosition.tailMap(unverifiedPosition, true).descendingMap().entrySet().stream()
            .filter(entry -> progress.getMarkChecksums().hasContent(entry.getValue()))
            .limit(RecordSamples.MAX_READ_COUNT)
            .toList()) {
      long markPosition = mark.getKey();
      OptionalLong checksum =
          isInLog(markPosition) ? log.fetchChecksum(markPosition) : OptionalLong.empty();
      if (checksum.isPresent()) {
        requireEqual(markPosition, mark.getValue(), checksum.getAsLong());
        break;
      }
    }
    checksumsByPosition.clear();
    unverifiedPosition = LogPosition.NONE;
  }

  private boolean isInLog(long position) {
    return progress.getLog().fetchEpochEnd(LogPosition.getEpoch(position)) > position;
  }

  private void compareWithMark(PendingRecord pending) {
    Integer marked = checksumsByPosition.get(pending.position);
    if (marked != null) {
      if (progress.getMarkChecksums().hasContent(marked)) {
        requireEqual(pending.position, marked, RecordSamples.computeChecksum(pending.record));
      }
      unverifiedPosition = LogPosition.NONE;
    }
  }

  private void requireEqual(long markPosition, int markChecksum, long recordChecksum) {
    if (markChecksum != progress.getMarkChecksums().toMarkChecksum(recordChecksum)) {
      throw progress.createReusedOffsetsError(markPosition + 1);
    }
  }

  private int computeMarkChecksum(ConsumerRecord<byte[], byte[]> record) {
    return progress.getMarkChecksums().toMarkChecksum(RecordSamples.computeChecksum(record));
  }

  private static Reject rejectAfterTruncation(long lostPosition) {
    return new Reject(
        "OUTCOME_UNKNOWN: Pawl has applied records of leader epoch %d, which Kafka has lost, and may or may not have applied this one"
            .formatted(LogPosition.getEpoch(lostPosition)));
  }
}
