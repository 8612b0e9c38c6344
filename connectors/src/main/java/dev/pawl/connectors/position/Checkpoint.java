package dev.pawl.connectors.position;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.source.RecordRouter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The claim that every record of a Kafka partition from {@code firstOffset} up to {@code position}
 * is acknowledged or is a dead letter, with what it takes to check that the claim still holds. It
 * is stored as a consumer group's offset, whose metadata has one of these forms:
 *
 * <pre>
 * version 1: TOPIC_ID
 * version 2: 2 TOPIC_ID FIRST_OFFSET IS_FIRST_OFFSET_ASSUMED HISTORY_ID EPOCH_END...
 * version 3: 3 TOPIC_ID FIRST_OFFSET IS_FIRST_OFFSET_ASSUMED HISTORY_ID
 *            ROUTING SETTLED_END BOUND VERIFIED_END LEADER_EPOCH SAMPLES GAP EPOCH_END...
 * </pre>
 *
 * @param position a {@link LogPosition}, whose leader epoch identifies the log. It has no epoch
 *     only if it was the log's start
 * @param firstOffset where the source first started, or where an operator last moved it forward to
 * @param isFirstOffsetAssumed whether {@code firstOffset} rests on the assumption that the source's
 *     name was new, which a mark in Pawl can refute
 * @param historyId the {@link HistoryMonitor history} of Pawl in which the records were
 *     acknowledged
 * @param epochEnds the positions at which the last leader epochs before {@code position}, or before
 *     the end of {@code samples}, ended, latest first. They show where a log diverges
 * @param leaderEpoch the latest in which a source has verified the log, or {@link
 *     LogPosition#NO_EPOCH}
 */
public record Checkpoint(
    String topicId,
    long position,
    long firstOffset,
    boolean isFirstOffsetAssumed,
    long historyId,
    List<Long> epochEnds,
    Delivery delivery,
    int leaderEpoch,
    RecordSamples samples) {
  /**
   * How far records were ever delivered, whatever the current position.
   *
   * @param routing see {@link RecordRouter#describeOption}; empty if an earlier release stored none
   * @param settledEnd the highest position of any checkpoint since Kafka last lost records
   * @param bound see {@link DeliveryBound}
   * @param verifiedEnd the position from which on the samples do not show that the marks are of the
   *     same log, or {@link LogPosition#NONE}. A mark that skips a later record is verified
   */
  public record Delivery(
      String routing, long settledEnd, long bound, long verifiedEnd, DeliveryGap gap) {
    Delivery withSettledEnd(long position) {
      return new Delivery(routing, position, bound, verifiedEnd, gap);
    }

    Delivery withBound(long newBound) {
      return new Delivery(routing, settledEnd, newBound, verifiedEnd, gap);
    }

    Delivery withVerifiedEnd(long position) {
      return new Delivery(routing, settledEnd, bound, position, gap);
    }

    Delivery withRouting(String newRouting) {
      return new Delivery(newRouting, settledEnd, bound, verifiedEnd, gap);
    }
  }

  /**
   * The {@code historyId} of a partition of which no record has been sent, so that no history can
   * have lost one. No history has this id.
   */
  static final long ANY_HISTORY_ID = 999_999_999_999_999_999L;

  private static final int MAX_EPOCH_END_COUNT = 32;
  private static final Pattern VERSION_1 = Pattern.compile("[\\w-]{22}");
  private static final Pattern VERSIONS_2_AND_3 =
      Pattern.compile(
          "(2|3) [\\w-]{22} \\d{1,18} (true|false) \\d{1,18}"
              + "( \\S+( \\d{1,19}){3} -?\\d{1,9} \\d{1,19},\\d+:[-\\d:,]+"
              + " -?\\d{1,19}(:\\d{1,18}){2})?( \\d{1,19})*");

  public Checkpoint {
    long readEnd = Math.max(position, samples.getEndPosition());
    epochEnds = listEndsBefore(epochEnds, readEnd).stream().limit(MAX_EPOCH_END_COUNT).toList();
  }

  static List<Long> listEndsBefore(List<Long> epochEnds, long position) {
    return epochEnds.stream()
        .filter(end -> LogPosition.getEpoch(end) < LogPosition.getEpoch(position))
        .filter(end -> LogPosition.getOffset(end) <= LogPosition.getOffset(position))
        .toList();
  }

  /** Returns the checkpoint of a partition that no source has read. */
  public static Checkpoint createFirst(String topicId, long offset) {
    long position = LogPosition.of(LogPosition.NO_EPOCH, offset);
    return createUnsampled(topicId, position, offset, offset > 0, ANY_HISTORY_ID, List.of())
        .withBound(0);
  }

  private static Checkpoint createUnsampled(
      String topicId,
      long position,
      long firstOffset,
      boolean isFirstOffsetAssumed,
      long historyId,
      List<Long> epochEnds) {
    return new Checkpoint(
        topicId,
        position,
        firstOffset,
        isFirstOffsetAssumed,
        historyId,
        epochEnds,
        new Delivery("", position, LogPosition.NONE, LogPosition.NONE, DeliveryGap.NONE),
        LogPosition.NO_EPOCH,
        RecordSamples.startAt(position));
  }

  /** Returns whether a source wrote {@code offset}. An operator's reset leaves no metadata. */
  public static boolean isCheckpoint(@Nullable OffsetAndMetadata offset) {
    return offset != null && !offset.metadata().isEmpty();
  }

  public static boolean isVersion1(OffsetAndMetadata offset) {
    return VERSION_1.matcher(offset.metadata()).matches();
  }

  public static Checkpoint parse(OffsetAndMetadata offset) {
    long position = LogPosition.of(offset);
    if (isVersion1(offset)) {
      return createUnsampled(offset.metadata(), position, 0, false, 0, List.of());
    }
    if (!VERSIONS_2_AND_3.matcher(offset.metadata()).matches()) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          "the group's offset has the metadata '%s', which this version of Pawl did not write; use a --name that no other consumer uses"
              .formatted(offset.metadata()));
    }
    String[] fields = offset.metadata().split(" ", -1);
    boolean isVersion2 = fields[0].equals("2");
    List<Long> epochEnds =
        Arrays.stream(fields).skip(isVersion2 ? 5 : 12).map(Long::valueOf).toList();
    Checkpoint checkpoint =
        createUnsampled(
            fields[1],
            position,
            Long.parseLong(fields[2]),
            Boolean.parseBoolean(fields[3]),
            Long.parseLong(fields[4]),
            epochEnds);
    return isVersion2
        ? checkpoint
        : checkpoint
            .withSamples(Integer.parseInt(fields[9]), RecordSamples.parse(fields[10]))
            .withPosition(position, epochEnds)
            .withDelivery(
                new Delivery(
                    URLDecoder.decode(fields[5], UTF_8),
                    Long.parseLong(fields[6]),
                    Long.parseLong(fields[7]),
                    Long.parseLong(fields[8]),
                    DeliveryGap.parse(fields[11])));
  }

  public OffsetAndMetadata toKafkaOffset() {
    String prefix =
        "3 %s %s %s %s %s %s %s %s %s %s %s"
            .formatted(
                topicId,
                firstOffset,
                isFirstOffsetAssumed,
                historyId,
                URLEncoder.encode(delivery.routing(), UTF_8),
                delivery.settledEnd(),
                delivery.bound(),
                delivery.verifiedEnd(),
                leaderEpoch,
                samples.encode(),
                delivery.gap().encode());
    return LogPosition.toKafkaOffset(
        position, epochEnds.stream().map(end -> " " + end).collect(joining("", prefix, "")));
  }

  public long getOffset() {
    return LogPosition.getOffset(position);
  }

  public Checkpoint withPosition(long newPosition) {
    return withPosition(newPosition, epochEnds);
  }

  /** After a truncation, {@code newPosition} may precede the first offset. */
  Checkpoint withPosition(long newPosition, List<Long> newEpochEnds) {
    long newFirstOffset = Math.min(firstOffset, LogPosition.getOffset(newPosition));
    return moveTo(newPosition, newFirstOffset, isFirstOffsetAssumed, newEpochEnds);
  }

  private Checkpoint moveTo(
      long newPosition, long newFirstOffset, boolean isAssumed, List<Long> newEpochEnds) {
    long settledEnd = Math.max(delivery.settledEnd(), newPosition);
    return new Checkpoint(
        topicId,
        newPosition,
        newFirstOffset,
        isAssumed,
        historyId,
        newEpochEnds,
        delivery.withSettledEnd(settledEnd),
        leaderEpoch,
        samples);
  }

  /** Returns this checkpoint at {@code offset} of {@code log}, which must not be after it. */
  public Checkpoint rewindTo(long offset, PartitionLog log) {
    return offset == getOffset() ? this : withPosition(log.fetchPosition(offset));
  }

  public Checkpoint withHistoryId(long newHistoryId) {
    return with(newHistoryId, delivery, leaderEpoch, samples);
  }

  Checkpoint withDelivery(Delivery newDelivery) {
    return with(historyId, newDelivery, leaderEpoch, samples);
  }

  public Checkpoint withBound(long bound) {
    return withDelivery(delivery.withBound(bound));
  }

  Checkpoint withVerifiedEnd(long verifiedEnd) {
    return withDelivery(delivery.withVerifiedEnd(verifiedEnd));
  }

  /**
   * Returns what this checkpoint proves without a fenced commit. A later owner may have read
   * another log, so it has no {@link DeliveryBound}, and verifies no mark after its settled end.
   */
  public Checkpoint toUnfenced() {
    long verifiedEnd = delivery.verifiedEnd();
    return withBound(LogPosition.NONE)
        .withVerifiedEnd(
            verifiedEnd == LogPosition.NONE
                ? verifiedEnd
                : Math.min(verifiedEnd, delivery.settledEnd()));
  }

  Checkpoint withGap(DeliveryGap gap) {
    return withDelivery(
        new Delivery(
            delivery.routing(),
            delivery.settledEnd(),
            delivery.bound(),
            delivery.verifiedEnd(),
            gap));
  }

  /** Returns the checkpoint for a source that feeds the cluster with {@code clusterId}. */
  public Checkpoint withCluster(long clusterId) {
    return withGap(delivery.gap().withCluster(clusterId, getSettledOffset()));
  }

  long getSettledOffset() {
    return LogPosition.getOffset(delivery.settledEnd());
  }

  /** Fails if the records before this checkpoint had another {@code routing}. */
  public Checkpoint withRouting(String routing) {
    if (!delivery.routing().isEmpty() && !delivery.routing().equals(routing)) {
      throw new PawlException(
          ErrorCode.SOURCE_MISMATCH,
          ("this source has run with %s, so it would omit earlier records with %s; restore that"
                  + " option, or use another --name, which reads the topic from its start")
              .formatted(delivery.routing(), routing));
    }
    return withDelivery(delivery.withRouting(routing));
  }

  public Checkpoint withSamples(int newLeaderEpoch, RecordSamples newSamples) {
    return with(historyId, delivery, newLeaderEpoch, newSamples);
  }

  private Checkpoint with(
      long newHistoryId, Delivery newDelivery, int newLeaderEpoch, RecordSamples newSamples) {
    return new Checkpoint(
        topicId,
        position,
        firstOffset,
        isFirstOffsetAssumed,
        newHistoryId,
        epochEnds,
        newDelivery,
        newLeaderEpoch,
        newSamples);
  }

  /**
   * Returns the checkpoint after an operator's reset to {@code offset}, which skips records if it
   * moves forward. It also accepts that {@code log} has replaced the records from there on.
   *
   * @param isFirstStart whether no source is known to have run, which a mark can still refute
   */
  public Checkpoint resetTo(
      long offset, PartitionLog log, ChecksumIndex index, boolean isFirstStart) {
    long newPosition = log.fetchPosition(offset);
    long newFirstOffset = offset > getOffset() ? offset : Math.min(firstOffset, offset);
    Checkpoint reset =
        moveTo(newPosition, newFirstOffset, isFirstStart && offset > 0, epochEnds)
            .withGap(delivery.gap().withRange(getSettledOffset(), offset));
    if (samples.compareWith(log, index, epochEnds) instanceof RecordSamples.Matching(int count)) {
      return reset.withSamples(LogPosition.NO_EPOCH, samples.keepFirst(count, newPosition));
    }
    int matchingCount = samples.countMatchingSamples(log, index, epochEnds);
    return reset
        .withUnsettledRest()
        .withSamples(LogPosition.NO_EPOCH, samples.keepFirst(matchingCount, newPosition));
  }

  /**
   * Returns the checkpoint from which to read a log that has lost all but {@code validCount}
   * samples. It goes back to the last of them, since only content shows where a loss began that did
   * not raise the leader epoch.
   */
  Checkpoint rewindToSample(int validCount, long startOffset, PartitionLog log) {
    long sampleOffset =
        validCount == 0 ? getOffset() : samples.samples().get(validCount - 1).getEndOffset();
    Checkpoint rewound =
        rewindTo(Math.clamp(sampleOffset, startOffset, getOffset()), log).withUnsettledRest();
    return rewound.withSamples(leaderEpoch, samples.keepFirst(validCount, rewound.position()));
  }

  private Checkpoint withUnsettledRest() {
    return withDelivery(delivery.withSettledEnd(position));
  }
}
