package dev.pawl.connectors;

import static java.util.stream.Collectors.joining;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The claim that every record of a Kafka partition from {@code firstOffset} up to {@code position}
 * is acknowledged or is a dead letter, with what it takes to check that the claim still holds. It
 * is stored as a consumer group's offset, whose metadata has one of these forms:
 *
 * <pre>
 * version 1: TOPIC_ID
 * version 2: 2 TOPIC_ID FIRST_OFFSET IS_FIRST_OFFSET_ASSUMED HISTORY_ID EPOCH_END...
 * </pre>
 *
 * @param position a {@link LogPosition}, whose leader epoch identifies the log. It has no epoch
 *     only if it was the log's start
 * @param firstOffset where the source first started, or where an operator last moved it forward to
 * @param isFirstOffsetAssumed whether {@code firstOffset} rests on the assumption that the source's
 *     name was new, which a mark in Pawl can refute
 * @param historyId the {@link HistoryMonitor history} of Pawl in which the records were
 *     acknowledged
 * @param epochEnds the positions at which the last leader epochs before {@code position} ended,
 *     latest first. They show where a log diverges that has lost the epoch of {@code position}
 */
record Checkpoint(
    String topicId,
    long position,
    long firstOffset,
    boolean isFirstOffsetAssumed,
    long historyId,
    List<Long> epochEnds) {
  /**
   * The {@code historyId} of a partition of which no record has been sent, so that no history can
   * have lost one. No history has this id.
   */
  static final long ANY_HISTORY_ID = 999_999_999_999_999_999L;

  private static final int MAX_EPOCH_END_COUNT = 32;
  private static final Pattern VERSION_1 = Pattern.compile("[\\w-]{22}");
  private static final Pattern VERSION_2 =
      Pattern.compile("2 [\\w-]{22} \\d{1,18} (true|false) \\d{1,18}( \\d{1,19})*");

  Checkpoint {
    epochEnds =
        epochEnds.stream()
            .filter(end -> LogPosition.getEpoch(end) < LogPosition.getEpoch(position))
            .filter(end -> LogPosition.getOffset(end) <= LogPosition.getOffset(position))
            .limit(MAX_EPOCH_END_COUNT)
            .toList();
  }

  /** Returns whether a source wrote {@code offset}. An operator's reset leaves no metadata. */
  static boolean isCheckpoint(OffsetAndMetadata offset) {
    return !offset.metadata().isEmpty();
  }

  static boolean isVersion1(OffsetAndMetadata offset) {
    return VERSION_1.matcher(offset.metadata()).matches();
  }

  static Checkpoint parse(OffsetAndMetadata offset) {
    long position = LogPosition.of(offset);
    if (isVersion1(offset)) {
      return new Checkpoint(offset.metadata(), position, 0, false, 0, List.of());
    }
    if (!VERSION_2.matcher(offset.metadata()).matches()) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          "the group's offset has the metadata '%s', which this version of Pawl did not write; use a --name that no other consumer uses"
              .formatted(offset.metadata()));
    }
    String[] fields = offset.metadata().split(" ", -1);
    return new Checkpoint(
        fields[1],
        position,
        Long.parseLong(fields[2]),
        Boolean.parseBoolean(fields[3]),
        Long.parseLong(fields[4]),
        Arrays.stream(fields).skip(5).map(Long::valueOf).toList());
  }

  OffsetAndMetadata toKafkaOffset() {
    String prefix =
        "2 %s %s %s %s".formatted(topicId, firstOffset, isFirstOffsetAssumed, historyId);
    return LogPosition.toKafkaOffset(
        position, epochEnds.stream().map(end -> " " + end).collect(joining("", prefix, "")));
  }

  long getOffset() {
    return LogPosition.getOffset(position);
  }

  Checkpoint withPosition(long newPosition) {
    return withPosition(newPosition, epochEnds);
  }

  /** After a truncation, {@code newPosition} may precede the first offset. */
  Checkpoint withPosition(long newPosition, List<Long> newEpochEnds) {
    long newFirstOffset = Math.min(firstOffset, LogPosition.getOffset(newPosition));
    return new Checkpoint(
        topicId, newPosition, newFirstOffset, isFirstOffsetAssumed, historyId, newEpochEnds);
  }

  /** Returns this checkpoint at {@code offset} of {@code log}, which must not be after it. */
  Checkpoint rewindTo(long offset, PartitionLog log) {
    return offset == getOffset() ? this : withPosition(log.fetchPosition(offset));
  }

  Checkpoint withHistoryId(long newHistoryId) {
    return new Checkpoint(
        topicId, position, firstOffset, isFirstOffsetAssumed, newHistoryId, epochEnds);
  }

  /** Returns the checkpoint after an operator's reset, which skips records if it moves forward. */
  Checkpoint resetTo(long newPosition) {
    long offset = LogPosition.getOffset(newPosition);
    long newFirstOffset = offset > getOffset() ? offset : Math.min(firstOffset, offset);
    return new Checkpoint(topicId, newPosition, newFirstOffset, false, historyId, epochEnds);
  }
}
