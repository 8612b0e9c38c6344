package dev.pawl.connectors.position;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.PartitionLog;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.source.RecordFilter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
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
public final class PartitionProgress {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionProgress.class);

  private final String group;
  private final PartitionLog log;
  private final ChecksumIndex checksums;
  private final long writerId;
  private final Consumer<Checkpoint> firstHistoryListener;
  private Checkpoint start;
  private ReadPosition readPosition;

  /** Where each earlier leader epoch ended, latest first. */
  private final List<Long> epochEnds;

  /** The end of each stream's marks that Kafka has lost. The log's growth would hide that loss. */
  private final Map<Route, Long> lostMarkEndsByRoute = new HashMap<>();

  /** The positions of the unverified marks whose records compaction has removed. */
  private final Set<Long> unverifiableMarks = new HashSet<>();

  private final LostMarks lostMarks;
  private final DeliveryBound deliveryBound;
  private final MarkChecksums markChecksums;
  private long latestHistoryId;
  private long lastCheckpointOffset;
  private int leaderEpoch;
  private RecordSamples samples;
  private long unsampledCount;
  private @Nullable ConsumerRecord<byte[], byte[]> lastUnsampledRecord;
  private final @Nullable Recount recount;
  private boolean hasVerifiedLog;

  /** The records that this member's token did not reach. */
  private DeliveryGap ownGap = DeliveryGap.NONE;

  /** See {@link Checkpoint.Delivery}. */
  private long verifiedEnd;

  /** Whether the consumer's next records may be from another log than the last ones. */
  private boolean mayHaveOtherLog = true;

  /** Whether the log was verified since the consumer's last new connection. */
  private boolean isVerificationCurrent;

  /**
   * Where a partition starts, and the check of its second read if it needs one.
   *
   * @param writerId see {@link ChecksumIndex}. A restart keeps it, because its samples may be
   *     uncommitted
   */
  public record Resumption(
      Checkpoint checkpoint, @Nullable Recount recount, long writerId, LostMarks lostMarks) {
    private static final SecureRandom RANDOM = new SecureRandom();

    /**
     * Returns the start of a new owner, which has loaded {@code stored} from Kafka.
     *
     * @param resetEpoch see {@link LostMarks}
     */
    public static Resumption ofNewOwner(Checkpoint stored, int resetEpoch) {
      long writerId = RANDOM.nextLong(RecordSamples.NO_WRITER_ID + 1, Long.MAX_VALUE);
      return new Resumption(stored, null, writerId, new LostMarks(resetEpoch));
    }
  }

  /** {@code firstHistoryListener} must store its checkpoint, which precedes the first send. */
  public PartitionProgress(
      String group,
      PartitionLog log,
      ChecksumIndex checksums,
      Resumption resumption,
      Consumer<Checkpoint> firstHistoryListener) {
    this.firstHistoryListener = firstHistoryListener;
    this.group = group;
    this.log = log;
    this.checksums = checksums;
    start = resumption.checkpoint();
    recount = resumption.recount();
    writerId = resumption.writerId();
    lostMarks = resumption.lostMarks();
    lastCheckpointOffset = start.getOffset();
    epochEnds = new ArrayList<>(start.epochEnds());
    deliveryBound = new DeliveryBound(start);
    markChecksums = new MarkChecksums(start.topicId().hashCode());
    leaderEpoch = start.leaderEpoch();
    samples = start.samples();
    verifiedEnd = start.delivery().verifiedEnd();
    readPosition = new ReadPosition(log, start.position());
    latestHistoryId = start.historyId();
  }

  public PartitionLog getLog() {
    return log;
  }

  /** Returns the name of the named sources that send this partition. */
  public String getSourceName() {
    return getSourceName(group, log.getPartition());
  }

  /** Returns what the names of all partitions' sources begin with. */
  public String getSourcePrefix() {
    return getSourcePrefix(group, log.getPartition());
  }

  private static String getSourceName(String group, TopicPartition partition) {
    return getSourcePrefix(group, partition) + partition.partition();
  }

  private static String getSourcePrefix(String group, TopicPartition partition) {
    return "kafka/%s/%s/".formatted(group, partition.topic());
  }

  public MarkChecksums getMarkChecksums() {
    return markChecksums;
  }

  public LostMarks getLostMarks() {
    return lostMarks;
  }

  public DeliveryBound getDeliveryBound() {
    return deliveryBound;
  }

  /** Returns a position before which every record was acknowledged or became a dead letter. */
  public long getSettledEnd() {
    return start.delivery().settledEnd();
  }

  /**
   * Returns whether an earlier read gave the record at {@code position} to the stream that had its
   * name in this cluster, or else made it a dead letter, unless Kafka has replaced it since.
   *
   * @param deliveredOffset see {@link SourceStart#deliveredOffset}, or 0
   */
  public boolean wasDelivered(long position, long deliveredOffset) {
    long offset = LogPosition.getOffset(position);
    return position < getSettledEnd()
        && (offset < deliveredOffset || !start.delivery().gap().containsOffset(offset));
  }

  /** Notes that the record at {@code position} is a dead letter, although its stream may exist. */
  public void onOutOfReach(long position) {
    long offset = LogPosition.getOffset(position);
    ownGap = ownGap.withRange(offset, offset + 1);
  }

  private DeliveryGap addOwnGap(DeliveryGap gap) {
    return gap.withRange(ownGap.firstOffset(), ownGap.endOffset());
  }

  /**
   * Returns whether the record at {@code position} was in the log that had {@code laterPosition}.
   * Compaction can remove an epoch from a log, so the samples count as proof too.
   */
  public boolean isInLogOf(long position, long laterPosition) {
    return LogPosition.isSameEpoch(position, laterPosition)
        || (position < verifiedEnd
            && LogPosition.getOffset(position) < LogPosition.getOffset(laterPosition))
        || log.hasEpoch(LogPosition.getEpoch(laterPosition));
  }

  /**
   * Returns a position before which the samples show that the log is the one that was delivered.
   */
  public long getVerifiedEnd() {
    return Math.max(getSettledEnd(), verifiedEnd);
  }

  /** Returns whether a mark at {@code markPosition} shows that {@code position} was delivered. */
  public boolean isCoveredByMark(long position, long markPosition) {
    boolean mayLackMark =
        position >= getVerifiedEnd() && LogPosition.getEpoch(markPosition) < leaderEpoch;
    return mayLackMark
        ? log.hasRecordOfEndedEpoch(markPosition)
        : isInLogOf(position, markPosition);
  }

  public void addUnverifiableMark(long markPosition) {
    unverifiableMarks.add(markPosition);
  }

  public boolean isUnverifiableMark(long markPosition) {
    return unverifiableMarks.contains(markPosition);
  }

  /**
   * Returns the start of a new stream, from which on no member has delivered a record under its
   * name. Call it after a commit that followed the stream's lookup.
   *
   * @param ownEnd the end of this member's deliveries under that name
   * @param wasReleased whether an operator has deleted the source, as after a loss of the records
   *     that earlier owners have delivered, and has chosen where to go on
   */
  public SourceStart createStreamStart(
      int streamId, long ownEnd, boolean isAfterRemoval, boolean isRestored, boolean wasReleased) {
    long knownEnd = Math.max(getSettledEnd(), ownEnd);
    long earlierEnd =
        isRestored ? deliveryBound.getEarlierEnd() : deliveryBound.findEarlierEnd(streamId);
    return new SourceStart(
        streamId,
        getSourceName(),
        wasReleased ? knownEnd : findStreamStart(knownEnd, earlierEnd),
        isAfterRemoval,
        addOwnGap(start.delivery().gap()).findDeliveredEnd(LogPosition.getOffset(knownEnd)),
        /* isReleased= */ false);
  }

  private long findStreamStart(long start, long earlierEnd) {
    if (earlierEnd <= start) {
      return start;
    }
    // The previous stream is gone, so it has no record that the log gains from now on.
    long logEnd = log.tryFetchHighWatermark().orElse(LogPosition.NONE);
    long end = isCurrentEnd(logEnd) ? Math.min(earlierEnd, logEnd) : earlierEnd;
    if (end == LogPosition.NONE) {
      throw log.createStaleLeaderError(leaderEpoch);
    }
    return Math.max(start, end);
  }

  private boolean isCurrentEnd(long logEnd) {
    return logEnd >= getReadPosition() && LogPosition.getEpoch(logEnd) >= leaderEpoch;
  }

  /** Returns whether an earlier owner may deliver records that this member has not read. */
  public boolean isBeforeEarlierEnd() {
    return getReadPosition() < deliveryBound.getEarlierEnd();
  }

  /** {@code logEnd} must have been fetched after the catalog gave {@code lastStreamId}. */
  public void onLogEnd(int lastStreamId, long logEnd) {
    if (isCurrentEnd(logEnd)) {
      deliveryBound.addLogEnd(lastStreamId, logEnd);
    }
  }

  public long getReadPosition() {
    return readPosition.getPosition();
  }

  /** Notes that the consumer has made a new connection, perhaps to a broker that has restarted. */
  public void onReconnection() {
    mayHaveOtherLog = true;
    isVerificationCurrent = false;
  }

  /**
   * Verifies the log, if that is due and {@code polled} shows that it has a leader. If it returns
   * true, discard {@code polled} and seek to {@link #getReadPosition}, because the consumer may
   * have fetched from the log as it was before.
   */
  public boolean verifyIfDue(ConsumerRecords<byte[], byte[]> polled) {
    OffsetAndMetadata next = polled.nextOffsets().get(log.getPartition());
    boolean hasAdvanced =
        !polled.records(log.getPartition()).isEmpty()
            || (next != null && next.offset() > LogPosition.getOffset(getReadPosition()));
    if (!mayHaveOtherLog || !hasAdvanced) {
      return false;
    }
    verifyLog();
    mayHaveOtherLog = false;
    rewindToLastSample();
    return true;
  }

  /** Returns the position of the last record that was read, or {@link LogPosition#NONE}. */
  public long findLastSampledPosition() {
    addSample();
    RecordSamples.Sample last = samples.samples().getLast();
    return last.hasChecksum() ? last.endPosition() - 1 : LogPosition.NONE;
  }

  /**
   * Like {@link #verifyIfDue}, with the {@code checksum} of the record that a new consumer has just
   * read at {@link #findLastSampledPosition}. That record proves all earlier ones.
   */
  public boolean tryVerifyByLastSample(long checksum) {
    if (checksum != samples.samples().getLast().checksum()) {
      return false;
    }
    onLogVerified();
    mayHaveOtherLog = false;
    if (samples.getEndOffset() < LogPosition.getOffset(getReadPosition())) {
      rewindRead(samples.getEndPosition());
    }
    return true;
  }

  /**
   * No sample covers the markers and aborted records after the last one, so records may be there.
   */
  private void rewindToLastSample() {
    long readOffset = LogPosition.getOffset(getReadPosition());
    long startOffset = samples.getEndOffset() < readOffset ? log.fetchStartOffset() : readOffset;
    if (startOffset < readOffset) {
      rewindRead(
          startOffset <= samples.getEndOffset()
              ? samples.getEndPosition()
              : log.fetchPosition(startOffset));
    }
  }

  private void rewindRead(long position) {
    long readPositionBefore = getReadPosition();
    readPosition = new ReadPosition(log, position);
    if (position < getSettledEnd() && getSettledEnd() <= readPositionBefore) {
      start = start.withDelivery(start.delivery().withSettledEnd(position));
    }
  }

  /** Verifies an idle partition too, before retention can remove the evidence of a loss. */
  public void checkLeaderEpoch(int epoch) {
    if (!isVerificationCurrent || epoch != leaderEpoch) {
      verifyLog();
      leaderEpoch = Math.max(leaderEpoch, epoch);
    }
  }

  /** Fails if the log has other records than were read, unless its leader epochs explain that. */
  private void verifyLog() {
    if (!hasVerifiedLog) {
      checkExpiredLog();
    }
    addSample();
    int validCount =
        countValidSamples(group, log, checksums, samples, epochEnds, lastCheckpointOffset);
    if (validCount < samples.samples().size()) {
      throw new RestartRequiredException("Kafka has truncated the partition");
    }
    onLogVerified();
  }

  private void onLogVerified() {
    if (!hasVerifiedLog) {
      verifiedEnd = Math.min(verifiedEnd, samples.getEndPosition());
      // After a rewind, the settled end may follow markers whose offsets now have records.
      long settledEnd = Math.max(samples.getEndPosition(), getReadPosition());
      if (settledEnd < getSettledEnd()) {
        start = start.withDelivery(start.delivery().withSettledEnd(settledEnd));
      }
    }
    deliveryBound.resolveEarlierEnd(log);
    hasVerifiedLog = true;
    isVerificationCurrent = true;
  }

  /** Kafka forgets a leader epoch with its last record, and with it any truncation. */
  private void checkExpiredLog() {
    long startOffset = leaderEpoch == LogPosition.NO_EPOCH ? 0 : log.fetchStartOffset();
    if (startOffset == 0
        || startOffset > start.getOffset()
        || LogPosition.getOffset(log.fetchEpochEnd(leaderEpoch)) > startOffset) {
      return;
    }
    long logEnd =
        log.tryFetchHighWatermark().orElseThrow(() -> log.createStaleLeaderError(leaderEpoch));
    if (LogPosition.getEpoch(logEnd) > leaderEpoch) {
      throw log.createDivergenceError(
          "had an election while no source ran, and retains no record that would show a truncation",
          startOffset);
    }
  }

  private void addSample() {
    if (lastUnsampledRecord != null) {
      samples = samples.withRecords(writerId, unsampledCount, lastUnsampledRecord);
      unsampledCount = 0;
      lastUnsampledRecord = null;
    }
  }

  private void countRecords(LogRead read) {
    if (recount != null) {
      recount.advance(read, samples);
    }
    long sampledEndOffset = samples.getEndOffset();
    for (ConsumerRecord<byte[], byte[]> record : read.records()) {
      if (record.offset() >= sampledEndOffset) {
        if (unsampledCount == 0 && samples.writerId() != writerId) {
          addAgreedEnds();
        }
        unsampledCount++;
        lastUnsampledRecord = record;
        checksums.addRecord(writerId, record);
      }
    }
    leaderEpoch = Math.max(leaderEpoch, LogPosition.getEpoch(read.endPosition()));
  }

  /** The loaded samples describe the log of their writer, and the one that this has verified. */
  private void addAgreedEnds() {
    int partition = log.getPartition().partition();
    if (samples.writerId() != RecordSamples.NO_WRITER_ID) {
      checksums.addAgreedEnd(samples.writerId(), partition, samples.getEndPosition());
      checksums.addAgreedEnd(writerId, partition, samples.getEndPosition());
    }
  }

  /** See {@link ReadPosition#advance}. Call {@link #verifyIfDue} first. */
  public @Nullable LogRead advance(ConsumerRecords<byte[], byte[]> polled) {
    long position = getReadPosition();
    LogRead read = readPosition.advance(polled);
    if (read != null) {
      countRecords(read);
    }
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
      // A second read meets ends that are known already.
      epochEnds.removeIf(end -> LogPosition.isSameEpoch(end, position));
      epochEnds.add(position);
      epochEnds.sort(Comparator.reverseOrder());
    }
  }

  /**
   * Returns the checkpoint to store.
   *
   * @param pendingPosition the first unacknowledged one, or {@link LogPosition#NONE}
   * @param unverifiedPosition the first one of a stream that has not {@link
   *     RecordFilter#hasPassedMarks passed its marks}, or {@link LogPosition#NONE}
   * @param isClosing whether nothing more is delivered until a later checkpoint is committed
   */
  public Checkpoint createCheckpoint(
      long pendingPosition, long unverifiedPosition, boolean isClosing) {
    addSample();
    long position = pendingPosition == LogPosition.NONE ? getReadPosition() : pendingPosition;
    // A restored Kafka has an earlier bound too, so marks of a lost log can lie beyond that.
    long comparedEnd =
        position < deliveryBound.getEarlierEnd()
            ? position
            : Math.min(unverifiedPosition, getReadPosition());
    DeliveryGap gap =
        start.delivery().gap().withoutRange(start.getOffset(), LogPosition.getOffset(position));
    Checkpoint checkpoint =
        start
            .withSamples(leaderEpoch, samples)
            .withPosition(position, epochEnds)
            .withGap(addOwnGap(gap))
            .withVerifiedEnd(Math.max(verifiedEnd, comparedEnd))
            .withBound(deliveryBound.proposeBound(getReadPosition(), isClosing));
    checkpoint = recount == null ? checkpoint : recount.restrict(checkpoint);
    lastCheckpointOffset = checkpoint.getOffset();
    return checkpoint;
  }

  public long getLatestHistoryId() {
    return latestHistoryId;
  }

  public boolean hasHistoryId() {
    return start.historyId() != Checkpoint.ANY_HISTORY_ID;
  }

  /** Throws {@link RestartRequiredException} if Pawl may have lost acknowledged records. */
  public void checkHistory(long historyId) {
    latestHistoryId = historyId;
    if (!hasHistoryId()) {
      start = start.withHistoryId(historyId);
      firstHistoryListener.accept(start);
    } else if (historyId != start.historyId()) {
      throw new RestartRequiredException("a partition of Pawl has a new history epoch");
    }
  }

  /** Throws unless the {@code marks} of {@code route} agree with this partition's checkpoint. */
  public void checkMarks(Route route, List<SourceMark> marks, long historyId) {
    long highestOffset = -1;
    long lowestOffset = Long.MAX_VALUE;
    long markEnd = 0;
    List<MarkedMessage> messages =
        marks.stream().flatMap(it -> it.listMessages().stream()).toList();
    for (MarkedMessage mark : messages) {
      long offset = LogPosition.getOffset(mark.sequence());
      highestOffset = Math.max(highestOffset, offset);
      lowestOffset = Math.min(lowestOffset, offset);
      markEnd = Math.max(markEnd, mark.sequence() + 1);
      if (!markChecksums.isOfTopic(mark.checksum())) {
        throw new PawlException(
            ErrorCode.SOURCE_MISMATCH,
            ("stream %s has offset %d of source %s from other input: either the topic was recreated,"
                    + " so use another --name to read it, or another sender used that source, so"
                    + " remove it with 'pawl source delete'")
                .formatted(route, offset, getSourceName()));
      }
    }

    if (start.isFirstOffsetAssumed() && lowestOffset < start.firstOffset()) {
      // The name has run before, and Kafka has lost its checkpoint.
      if (highestOffset + 1 < start.firstOffset()) {
        throw createExpiryError(group, log.getPartition(), highestOffset + 1, start.firstOffset());
      } else if (historyId != 0) {
        throw createLossError(0, start.firstOffset(), start.firstOffset());
      }
    }
    if (lostMarkEndsByRoute.getOrDefault(route, -1L) == markEnd
        || (markEnd > Math.max(getReadPosition(), log.getKnownEnd())
            && log.hasLostInCurrentEpoch(markEnd)
            && !messages.stream()
                .filter(mark -> mark.sequence() >= log.getKnownEnd())
                .allMatch(lostMarks::tryAdd))) {
      lostMarkEndsByRoute.put(route, markEnd);
      throw createReusedOffsetsError(markEnd);
    }
    lostMarkEndsByRoute.remove(route);
    // Before any send, which would move a mark past the records that Pawl has lost.
    checkHistory(historyId);
  }

  /**
   * Returns the point from which a read omits no record that Kafka has and Pawl lacks.
   *
   * @param latest from {@link #createCheckpoint}
   * @param lowestMark fetches a position up to which Pawl has every record, in a new history. It is
   *     {@link LogPosition#NONE} if the stream has lost nothing. It is empty if Pawl cannot say
   *     yet, and the result then keeps its history id
   * @param lossListener gets the checkpoint and the new history id before the error that names the
   *     offsets which that history may lack
   */
  public Resumption findResumption(
      Checkpoint latest,
      Supplier<OptionalLong> lowestMark,
      ObjLongConsumer<Checkpoint> lossListener) {
    long startOffset = log.fetchStartOffset();
    long historyId = latestHistoryId;
    // A history id falls only if the source has fed a copy of this cluster's disks.
    long foreignEnd = historyId < latest.historyId() ? latest.getSettledOffset() : 0;
    Checkpoint checkpoint =
        validateCheckpoint(group, log, checksums, latest, startOffset)
            .withGap(latest.delivery().gap().withRange(0, foreignEnd));
    OptionalLong mark =
        historyId == checkpoint.historyId() ? OptionalLong.empty() : lowestMark.get();
    if (mark.isEmpty()) {
      return new Resumption(checkpoint, null, writerId, lostMarks);
    }
    long markPosition = mark.getAsLong();
    if (markPosition == LogPosition.NONE) {
      return new Resumption(checkpoint.withHistoryId(historyId), null, writerId, lostMarks);
    }
    long markEnd = markPosition < 0 ? 0 : LogPosition.getOffset(markPosition) + 1;
    long minOffset = Math.min(Math.max(startOffset, start.firstOffset()), checkpoint.getOffset());
    // A reset raises the first offset past records that were applied.
    long firstAppliedOffset = start.isFirstOffsetAssumed() ? start.firstOffset() : 0;
    long offset = minOffset;
    if (markPosition >= 0 && markEnd >= minOffset && log.hasPosition(markPosition + 1)) {
      offset = Math.min(markEnd, checkpoint.getOffset());
    } else if (minOffset > firstAppliedOffset) {
      lossListener.accept(checkpoint, historyId);
      throw createLossError(
          Math.max(firstAppliedOffset, markEnd < minOffset ? markEnd : 0), minOffset, minOffset);
    }
    Checkpoint rewound =
        checkpoint.rewindTo(Recount.findStartOffset(checkpoint.samples(), offset, minOffset), log);
    Recount secondRead =
        new Recount(
            log,
            rewound.position(),
            checkpoint.historyId(),
            firstMissingOffset -> {
              lossListener.accept(rewound, historyId);
              return createLossError(
                  firstMissingOffset, checkpoint.samples().getEndOffset(), minOffset);
            });
    return new Resumption(
        rewound.withHistoryId(historyId),
        rewound.getOffset() < checkpoint.samples().getEndOffset() ? secondRead : null,
        writerId,
        lostMarks);
  }

  /** Reports that Pawl may lack the offsets from {@code offset} up to {@code endOffset}. */
  private PawlException createLossError(long offset, long endOffset, long resetOffset) {
    return new PawlException(
        ErrorCode.CURSOR_EXPIRED,
        ("after a restore or a loss, Pawl may lack the offsets {%s=%d} to %d, which Kafka may not"
                + " retain or a reset has skipped; reset that partition's offset of group '%s' to %d"
                + " to go on without them, as docs/kafka.md describes")
            .formatted(log.getPartition(), offset, endOffset - 1, group, resetOffset));
  }

  /**
   * Returns {@code checkpoint}, or the position at which the log diverges from it. Fails if
   * retention may have dropped records after that, or if the checkpoint does not show where it is.
   */
  public static Checkpoint validateCheckpoint(
      String group,
      PartitionLog log,
      ChecksumIndex checksums,
      Checkpoint checkpoint,
      long startOffset) {
    if (checkpoint.getOffset() < startOffset) {
      throw createExpiryError(group, log.getPartition(), checkpoint.getOffset(), startOffset);
    }
    RecordSamples samples = checkpoint.samples();
    int validCount =
        countValidSamples(
            group, log, checksums, samples, checkpoint.epochEnds(), checkpoint.getOffset());
    int epoch = LogPosition.getEpoch(checkpoint.position());
    if (validCount == samples.samples().size()
        && epoch != LogPosition.NO_EPOCH
        && epoch <= LogPosition.getEpoch(samples.getEndPosition())
        && LogPosition.getEpoch(log.fetchEpochEnd(epoch)) < epoch) {
      // Compaction has emptied the epoch, so the same offset needs one that the log has.
      long offset = Math.min(checkpoint.getOffset(), samples.getEndOffset());
      return checkpoint.withPosition(log.fetchPosition(offset));
    }
    long position = findSharedPosition(log, checkpoint, startOffset);
    if (position != checkpoint.position()) {
      if (log.hasLostInCurrentEpoch(checkpoint.position())) {
        throw createReusedOffsetsError(
            group,
            log,
            checkpoint.position(),
            Math.min(checkpoint.getOffset(), samples.getEndOffset()));
      }
      LOG.warn(
          "Kafka has replaced {} from offset {} on; Pawl keeps the effects of the lost records",
          log.getPartition(),
          LogPosition.getOffset(position));
    }
    Checkpoint shared = checkpoint.withPosition(position);
    return validCount == samples.samples().size()
        ? shared
        : shared.rewindToSample(validCount, startOffset, log);
  }

  private static int countValidSamples(
      String group,
      PartitionLog log,
      ChecksumIndex checksums,
      RecordSamples samples,
      List<Long> epochEnds,
      long checkpointOffset) {
    return switch (samples.compareWith(log, checksums, epochEnds)) {
      case RecordSamples.Matching(int validCount) -> validCount;
      case RecordSamples.Different() ->
          throw createReusedOffsetsError(
              group,
              log,
              samples.getEndPosition(),
              Math.min(checkpointOffset, samples.findMatchingOffset(log, checksums, epochEnds)));
      case RecordSamples.Unverifiable(long offset) ->
          throw new PawlException(
              ErrorCode.SOURCE_MISMATCH,
              ("Kafka partition %s may have lost records without a new leader epoch: the source has"
                      + " no matching checksum of the record at offset %d, and compaction has removed"
                      + " the later ones that it read. If Kafka was restored or has lost data, reset"
                      + " that partition's offset of group '%s' to %d, as \"Reused offsets\" in"
                      + " docs/kafka.md describes; if not, declare that by resetting it to its"
                      + " current value")
                  .formatted(
                      log.getPartition(),
                      offset,
                      group,
                      Math.min(
                          checkpointOffset,
                          samples.findMatchingOffset(log, checksums, epochEnds))));
    };
  }

  /** Finds the latest epoch that both logs have, as a Kafka follower does before it truncates. */
  private static long findSharedPosition(
      PartitionLog log, Checkpoint checkpoint, long startOffset) {
    List<Long> readEnds =
        new ArrayList<>(Checkpoint.listEndsBefore(checkpoint.epochEnds(), checkpoint.position()));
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
  public PawlException createReusedOffsetsError(long endPosition) {
    return createReusedOffsetsError(group, log, endPosition, lastCheckpointOffset);
  }

  /** Every record before {@code safeOffset} is known to be delivered. */
  private static PawlException createReusedOffsetsError(
      String group, PartitionLog log, long endPosition, long safeOffset) {
    return new PawlException(
        ErrorCode.SOURCE_MISMATCH,
        ("Kafka partition %s has lost records before offset %d without a new leader epoch, so new"
                + " records at their offsets would be skipped; reset that partition's offset of"
                + " group '%s' to %d, after which the records in doubt become dead letters, or, if"
                + " you know the first new record, to that one, and remove the source %s with 'pawl"
                + " source delete', as \"Reused offsets\" in docs/kafka.md describes")
            .formatted(
                log.getPartition(),
                LogPosition.getOffset(endPosition),
                group,
                safeOffset,
                getSourceName(group, log.getPartition())));
  }

  /** Reports that the offsets from {@code offset} up to {@code startOffset} may be unapplied. */
  public static PawlException createExpiryError(
      String group, TopicPartition partition, long offset, long startOffset) {
    return new PawlException(
        ErrorCode.CURSOR_EXPIRED,
        ("Kafka does not retain the unacknowledged offsets {%s=%d} to %d; reset that partition's"
                + " offset of group '%s' to %d to accept the loss, as docs/kafka.md describes")
            .formatted(partition, offset, startOffset - 1, group, startOffset));
  }
}
