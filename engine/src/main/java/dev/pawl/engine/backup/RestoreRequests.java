package dev.pawl.engine.backup;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.intake.SourceFloors;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RestoredItems;
import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.sources.KeySequences;
import dev.pawl.engine.state.sources.OutboxIds;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.engine.state.sources.SequenceRows;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedBody;
import dev.pawl.protocol.BackupItem.SavedForward;
import dev.pawl.protocol.BackupItem.SavedForwardMark;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.BackupItem.SavedMark;
import dev.pawl.protocol.BackupItem.SavedPipeline;
import dev.pawl.protocol.BackupItem.SavedSequences;
import dev.pawl.protocol.BackupItem.SavedTotals;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.RestoreItems;
import dev.pawl.protocol.PartitionRequest.UnusedSequences;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.values.SliceMap;
import dev.pawl.replication.Replica;
import dev.pawl.replication.quorum.HistoryEpochs;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Adds a backup's items to streams that are being restored, all of a request in one entry. Such
 * streams are held, so these requests wait here, and not in their tenants' queues.
 */
final class RestoreRequests {
  private record Pending(Call call, List<BackupItem> items) {}

  private static final Pattern OUTPUT_ID = Pattern.compile("[0-9]{1,10}-[0-9]{1,19}");

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;
  private final Clock clock;
  private final InstanceCache instances;

  /** Its calls are charged to their session until they are answered. */
  private final Deque<Pending> queue = new ArrayDeque<>();

  RestoreRequests(
      int partitionId,
      Replica replica,
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      StreamDirectory directory,
      Clock clock) {
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.readiness = readiness;
    this.directory = directory;
    this.clock = clock;
    instances = state.getInstances();
  }

  void skipCounters(Call call, long minEpoch, long minTimeMillis) {
    if (minEpoch > HistoryEpochs.MAX_EPOCH) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "epoch " + minEpoch + " is too high");
    } else if (!replica.isClockTrusted()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "the clock of the partition's leader disagrees with its peers");
    }
    long epoch = HistoryEpochs.getEpochOfTime(clock.getEpochMillis());
    log.advanceTime(minTimeMillis);
    log.append(RecordType.START_TERM, 0, 0, 0, Math.max(minEpoch, epoch));
    // After an accepted loss, lost outputs may have had the skipped sequences.
    call.replyAfterCommit(
        new UnusedSequences(
            replica.getHistoryEpoch() == 0 ? state.getLostSequences().listAbove(0) : List.of()));
  }

  void restoreItems(Call call, List<BackupItem> items) {
    if (items.size() > RestoreItems.MAX_COUNT) {
      throw new PawlException(
          ErrorCode.TOO_LARGE,
          "the request has %d items, but the limit is %d"
              .formatted(items.size(), RestoreItems.MAX_COUNT));
    }
    items.forEach(this::checkItem);
    queue.add(new Pending(call, items));
  }

  boolean hasReadyRequest() {
    return !queue.isEmpty() && readiness.canRunCallbacks() && requestRows(queue.element().items());
  }

  /** Runs the waiting requests whose rows are in memory, while the partition has capacity. */
  void runReadyRequests() {
    while (hasReadyRequest()) {
      Pending next = queue.remove();
      next.call()
          .runOrFail(
              () -> {
                next.items().forEach(this::requireRestoring);
                log.proposeIfFull();
                next.items().forEach(this::appendItem);
                next.call().replyAfterCommit(new Done());
              });
    }
  }

  private boolean requestRows(List<BackupItem> items) {
    boolean areAllLoaded = true;
    for (BackupItem item : items) {
      if (item instanceof SavedInstance instance) {
        areAllLoaded &= instances.find(instance.moduleId(), Slice.of(instance.key())) != null;
      } else if (item instanceof SavedSequences sequences) {
        areAllLoaded &= findSequenceRow(sequences) != null;
      }
    }
    return areAllLoaded;
  }

  private byte @Nullable [] findSequenceRow(SavedSequences item) {
    return instances.find(SequenceRows.getOwnerId(item.streamId()), Slice.of(item.digest()));
  }

  /** Totals may be those of a removed stream. */
  private void requireRestoring(BackupItem item) {
    if (!(item instanceof SavedTotals)
        && !(directory.find(item.streamId()) != null
            && directory.getDefinitions().isRestoring(item.streamId()))) {
      throw new PawlException(
          ErrorCode.NOT_FOUND, "stream " + item.streamId() + " is not being restored");
    }
  }

  private void checkItem(BackupItem anyItem) {
    requireRestoring(anyItem);
    SliceMap slices = getRouting(anyItem.streamId()).slices();
    boolean hasEpochs = directory.getDefinitions().isEnabled(ClusterFeature.SEQUENCE_EPOCHS);
    boolean isValid =
        switch (anyItem) {
          case SavedMark item ->
              Sources.isNamed(item.sourceId())
                  && slices.hasPartition(partitionId)
                  && item.gaps().size() <= (hasEpochs ? Limits.MAX_GAPS_PER_SOURCE : 0);
          case SavedForwardMark _ -> false;
          case SavedPipeline item ->
              slices.hasPartition(partitionId)
                  && item.otherStreamId() > 0
                  && directory.getDefinitions().isRestoring(item.otherStreamId())
                  && directory.getDefinitions().isEnabled(ClusterFeature.COMPLETE_RESTORES);
          case SavedTotals item -> item.streamId() > 0 && item.tenantId() > 0;
          case SavedInstance item -> isOwnKey(item, item.key()) && isValidInstance(item);
          case SavedSequences item ->
              item.digest().length == SequenceRows.DIGEST_BYTES
                  && item.ranges().length <= KeySequences.MAX_BYTES
                  && (hasEpochs
                      || KeySequences.isRangesOnly(item.ranges(), 0, item.ranges().length))
                  && slices.getPartition(item.getKeyHash()) == partitionId;
          case SavedBody item -> {
            RestoredItems.checkBody(item);
            yield isOwnKey(item, item.key()) && item.moduleId() >= 0 && isValidOutputId(item);
          }
          case SavedForward item -> isOwnKey(item, item.senderKey()) && isValidDestination(item);
        };
    if (!isValid) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a %s of stream %d is not valid for partition %d"
              .formatted(anyItem.getClass().getSimpleName(), anyItem.streamId(), partitionId));
    }
  }

  private boolean isOwnKey(BackupItem item, byte[] key) {
    return key.length <= Limits.MAX_KEY_BYTES
        && getRouting(item.streamId()).getPartition(key) == partitionId;
  }

  private boolean isValidDestination(SavedForward item) {
    int partition = item.destinationPartition();
    return directory.findDefinition(item.destinationStreamId()) == null
        ? partition >= 1 && partition <= directory.getDefinitions().getPartitionCount()
        : partition == getRouting(item.destinationStreamId()).getPartition(item.key());
  }

  private StreamRouting getRouting(int streamId) {
    return directory.getDefinitions().getStreamRouting(streamId);
  }

  private boolean isValidOutputId(SavedBody item) {
    return item.outputId().isEmpty()
        || (!item.isDeadLetter()
            && OUTPUT_ID.matcher(item.outputId()).matches()
            && directory.getDefinitions().isEnabled(ClusterFeature.RESTORED_OUTPUT_IDS));
  }

  private boolean isValidInstance(SavedInstance item) {
    return directory.get(item.streamId()).findModule(item.moduleId()) != null
        && item.version() > 0
        && item.attemptedVersion() > 0
        && item.state().length <= Limits.MAX_STATE_BYTES
        && item.timers().length % Timers.TIMER_BYTES == 0
        && item.timers().length <= Limits.MAX_TIMERS_PER_INSTANCE * Timers.TIMER_BYTES;
  }

  private void appendItem(BackupItem anyItem) {
    if (anyItem instanceof SavedTotals item) {
      log.appendToOpenEntry(
          RecordType.ADD_TOTALS,
          item.tenantId(),
          item.streamId(),
          item.messageCount(),
          item.fuel());
      return;
    }
    ActiveStream stream = directory.get(anyItem.streamId());
    switch (anyItem) {
      case SavedMark item -> mergeMark(stream, item);
      case SavedPipeline item -> appendPipeline(stream, item);
      case SavedInstance item -> appendInstance(stream, item);
      case SavedSequences item when Instances.exists(getLoadedRow(findSequenceRow(item))) -> {}
      case SavedSequences(int streamId, byte[] digest, byte[] ranges, boolean isErased)
          when isErased ->
          log.appendRestoredItem(
              stream,
              new SavedSequences(streamId, digest, SequenceRows.erasePayloadHashes(ranges), true));
      default -> log.appendRestoredItem(stream, anyItem);
    }
  }

  /**
   * Several partitions of a backup may have copies of one filter, and a partition count that a
   * stream has had twice gives two filters the same id. The result covers what any of them does.
   */
  private void mergeMark(ActiveStream stream, SavedMark item) {
    ProducerSequences marks = state.getMarks();
    int slot = marks.find(stream.id(), item.sourceId());
    if (slot == ProducerSequences.NO_SLOT) {
      appendMark(stream, item);
      return;
    }
    SavedMark existing =
        new SavedMark(
            stream.id(),
            item.sourceId(),
            marks.getSequence(slot),
            marks.getChecksum(slot),
            item.isFilter(),
            state.getSourceGaps().listGaps(stream.id(), item.sourceId()));
    SavedMark merged = existing.merge(item);
    if (!merged.equals(existing)) {
      log.appendToOpenEntry(
          RecordType.OPEN_SOURCE, stream.tenant().getId(), stream.id(), item.sourceId(), 0);
      appendMark(stream, merged);
    }
  }

  private void appendMark(ActiveStream stream, SavedMark item) {
    for (SequenceGap gap : item.gaps()) {
      log.appendMark(stream, item.sourceId(), gap.previousSequence(), 0);
      new SourceFloors(state, log, directory)
          .appendGap(stream, item.sourceId(), gap.nextSequence());
    }
    log.appendMark(stream, item.sourceId(), item.sequence(), item.checksum());
    if (item.isFilter()) {
      log.appendToOpenEntry(
          RecordType.OPEN_SOURCE,
          stream.tenant().getId(),
          stream.id(),
          item.sourceId(),
          ProducerSequences.FILTER_EPOCH);
    }
  }

  private void appendPipeline(ActiveStream stream, SavedPipeline item) {
    log.appendToOpenEntry(
        RecordType.FORWARD_MARK,
        stream.tenant().getId(),
        stream.id(),
        item.isSender()
            ? OutboxIds.getReceiptId(item.otherStreamId(), OutboxIds.ANY_PARTITION)
            : OutboxIds.getOutboxId(item.otherStreamId(), OutboxIds.ANY_PARTITION),
        OutboxIds.RESTORED_POSITION);
  }

  private void appendInstance(ActiveStream stream, SavedInstance item) {
    Slice key = Slice.of(item.key());
    // Only an earlier attempt of this request can have created it.
    if (!Instances.exists(getLoadedRow(instances.find(item.moduleId(), key)))) {
      log.appendRestoredInstance(stream, key, item);
    }
  }

  /**
   * A row is still not loaded only if this request has added its module's first, so it is absent.
   */
  private static byte[] getLoadedRow(byte @Nullable [] row) {
    return row == null ? Instances.ABSENT : row;
  }
}
