package dev.pawl.connectors;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.connectors.position.LogRead;
import dev.pawl.connectors.position.PartitionProgress;
import dev.pawl.connectors.position.PartitionProgress.Resumption;
import dev.pawl.connectors.position.RestartRequiredException;
import dev.pawl.connectors.source.KafkaSource;
import dev.pawl.connectors.source.PendingRecord;
import dev.pawl.connectors.source.RecordFilter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.SourceFilter;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * One owner of a {@link ModelLog}, which drives the source's real {@link PartitionProgress} and
 * {@link RecordFilter} as {@link KafkaSource} and {@link dev.pawl.connectors.source.StreamSender}
 * do, for one stream name.
 */
final class ModelMember {
  private static final Route ROUTE = new Route("acme", "gps");
  private static final int PAWL_PARTITION_COUNT = 3;

  /** A consumer group, which takes commits only from its latest member. */
  static final class Group {
    OffsetAndMetadata offset =
        Checkpoint.createFirst("a".repeat(22), 0)
            .withRouting("--model")
            .withHistoryId(0)
            .toKafkaOffset();
    final ModelChecksumIndex checksums = new ModelChecksumIndex();
    ModelMember owner;

    /** The last checkpoint that any member has tried to commit, or null. */
    Checkpoint copy;

    /** That of the Pawl cluster which the next member feeds. */
    long clusterId = 1;

    int resetEpoch = LogPosition.NO_EPOCH;
  }

  /** A stream of Pawl. */
  static final class Stream {
    record Applied(long position, int id, int checksum) {}

    final boolean isNamesake;

    /** The messages that the marks cover. */
    final List<Applied> applied = new ArrayList<>();

    /** Those below this count were restored from a cluster with another partition count. */
    int restoredCount;

    final List<Integer> appliedIds = new ArrayList<>();
    int id;
    SourceStart start;
    long historyId;
    boolean isRemoved;

    Stream(boolean isNamesake) {
      this.isNamesake = isNamesake;
    }

    List<SourceMark> getMarks() {
      return IntStream.range(0, PAWL_PARTITION_COUNT).mapToObj(this::getMark).toList();
    }

    private SourceMark getMark(int partition) {
      long historyEpoch = partition == 0 ? historyId : 0;
      List<SourceFilter> filters =
          findLast(applied.subList(0, restoredCount), partition).stream()
              .map(it -> new SourceFilter(1, 1, it.position(), it.checksum()))
              .toList();
      return findLast(applied.subList(restoredCount, applied.size()), partition)
          .map(it -> new SourceMark(0, it.position(), it.checksum(), historyEpoch, filters))
          .orElse(new SourceMark(0, Sources.NO_SEQUENCE, 0, historyEpoch, filters));
    }

    private static Optional<Applied> findLast(List<Applied> messages, int partition) {
      return messages.reversed().stream()
          .filter(it -> it.id() % PAWL_PARTITION_COUNT == partition)
          .findFirst();
    }
  }

  private final ModelLog log;
  private final Group group;
  private final Deque<PendingRecord> queue = new ArrayDeque<>();
  private PartitionProgress progress;
  private Stream stream;
  private List<SourceMark> marks;
  private RecordFilter filter;
  private PendingRecord lastDelivered;

  /** The history id whose loss an error has reported, or null. */
  Long reportedHistoryId;

  ModelMember(ModelLog log, Group group) {
    this.log = log;
    this.group = group;
    group.owner = this;
    start(
        Resumption.ofNewOwner(
            Checkpoint.parse(group.offset).withCluster(group.clusterId), group.resetEpoch));
  }

  PartitionProgress getProgress() {
    return progress;
  }

  void read(int maxOffsetCount) {
    long offset = LogPosition.getOffset(progress.getReadPosition());
    // The consumer itself notices these.
    if (offset < log.startOffset
        || offset > log.endOffset
        || !log.open().hasPosition(progress.getReadPosition())) {
      throw new RestartRequiredException("the offset is out of range");
    }
    ConsumerRecords<byte[], byte[]> polled = log.poll(offset, maxOffsetCount);
    LogRead read = progress.verifyIfDue(polled) ? null : progress.advance(polled);
    if (read != null) {
      read.records().forEach(record -> queue.add(new PendingRecord(record, "key")));
    }
  }

  /** Keeps sending to the stream that it has opened, until that is removed. */
  void deliver(Stream current, int maxCount, IntConsumer writeDeadLetter) {
    if ((filter == null || stream.isRemoved) && (queue.isEmpty() || !tryOpen(current))) {
      return;
    }
    try {
      deliverQueued(maxCount, writeDeadLetter);
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      rereadFrom(filter.getUnverifiedPosition());
    }
  }

  /**
   * Opens the stream again, as a {@link dev.pawl.connectors.source.StreamSender} does after a
   * failure.
   */
  private void rereadFrom(long position) {
    long offset = LogPosition.getOffset(position);
    if (offset < log.startOffset || !log.open().hasPosition(progress.getReadPosition())) {
      throw new RestartRequiredException("the offset is out of range");
    }
    queue.clear();
    log.recordsByOffset
        .subMap(offset, LogPosition.getOffset(progress.getReadPosition()))
        .values()
        .forEach(record -> queue.add(new PendingRecord(record, "key")));
    lastDelivered = null;
    filter = null;
  }

  private void deliverQueued(int maxCount, IntConsumer writeDeadLetter) {
    for (int count = 0; count < maxCount && !queue.isEmpty(); count++) {
      PendingRecord pending = queue.getFirst();
      int partition = ModelLog.getId(pending.record) % PAWL_PARTITION_COUNT;
      switch (filter.decide(
          pending, RecordFilter.findCoveringMarks(marks.get(partition), 0, pending.position))) {
        case RecordFilter.Skip() -> {}
        case RecordFilter.Reject _ -> writeDeadLetter.accept(ModelLog.getId(pending.record));
        case RecordFilter.Send() -> {
          if (!progress.getDeliveryBound().tryDeliver(pending.position)) {
            return;
          }
          if (RecordFilter.findCoveringMarks(stream.getMark(partition), 0, pending.position)
              .isEmpty()) {
            apply(pending.record, filter.computeChecksum(pending));
          }
        }
      }
      lastDelivered = queue.removeFirst();
    }
    if (queue.isEmpty()) {
      filter.verifyMarksBefore(progress.getReadPosition());
    }
  }

  /** Drops the queued records, as a token does that does not reach their stream. */
  void rejectAll() {
    queue.forEach(pending -> progress.onOutOfReach(pending.position));
    queue.clear();
  }

  /** The answer to the last record is lost, so the source opens again and repeats it. */
  void loseAnswer() {
    if (lastDelivered != null && filter.getUnverifiedPosition() == LogPosition.NONE) {
      queue.addFirst(lastDelivered);
      lastDelivered = null;
      filter = null;
    }
  }

  boolean tryCommit(boolean isClosing) {
    Checkpoint checkpoint = createCheckpoint(isClosing);
    group.copy = checkpoint;
    if (group.owner == this) {
      group.checksums.flush();
      group.offset = checkpoint.toKafkaOffset();
      progress.getDeliveryBound().onCommitted(checkpoint.delivery().bound());
    }
    return group.owner == this;
  }

  void restart(Stream current) {
    start(
        progress.findResumption(
            createCheckpoint(/* isClosing= */ true),
            () ->
                OptionalLong.of(
                    current.getMarks().stream()
                        .mapToLong(SourceMark::sequence)
                        .min()
                        .orElseThrow()),
            (_, historyId) -> reportedHistoryId = historyId));
  }

  private void apply(ConsumerRecord<byte[], byte[]> record, int checksum) {
    int id = ModelLog.getId(record);
    stream.applied.add(new Stream.Applied(LogPosition.of(record), id, checksum));
    stream.appliedIds.add(id);
  }

  private boolean tryOpen(Stream current) {
    List<SourceMark> openedMarks = current.getMarks();
    progress.checkMarks(
        ROUTE, openedMarks, openedMarks.stream().mapToLong(SourceMark::historyEpoch).sum());
    if (current.isNamesake && current.start == null) {
      if (!tryCommit(/* isClosing= */ false)) {
        return false;
      }
      current.start =
          progress.createStreamStart(current.id, queue.getFirst().position, true, false, false);
    }
    stream = current;
    marks = openedMarks;
    filter = new RecordFilter(ROUTE, progress, marks, current.start);
    return true;
  }

  private Checkpoint createCheckpoint(boolean isClosing) {
    long firstPosition = queue.isEmpty() ? LogPosition.NONE : queue.getFirst().position;
    if (filter != null) {
      firstPosition = Math.min(firstPosition, filter.getUnverifiedPosition());
    }
    boolean hasPassedMarks = filter != null && filter.hasPassedMarks();
    return progress.createCheckpoint(
        firstPosition, hasPassedMarks ? LogPosition.NONE : firstPosition, isClosing);
  }

  private void start(Resumption resumption) {
    progress = new PartitionProgress("model", log.open(), group.checksums, resumption, _ -> {});
    queue.clear();
    lastDelivered = null;
    filter = null;
  }
}
