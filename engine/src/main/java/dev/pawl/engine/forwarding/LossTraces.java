package dev.pawl.engine.forwarding;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.sources.OutboxIds;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.LossReport;
import dev.pawl.protocol.PartitionRequest.Pipeline;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.CatalogLoss;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.protocol.values.Removal;
import dev.pawl.replication.Replica;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Keeps and finds the traces that another partition's lost entries leave in this one.
 *
 * <p>A destination's mark holds the position at which the sender logged its last message, and the
 * sender's receipt holds the position at which the destination applied it. So if only one of the
 * two loses a message, the other has a position that the first has skipped. A partition exchanges
 * no messages until the catalog has had all others searched, since that would overwrite the traces.
 */
public final class LossTraces {
  private static final int PIPELINE_BYTES = 32;

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;
  private final StorageQuotas quotas;
  private final ProducerSequences marks;

  public LossTraces(
      int partitionId,
      Replica replica,
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      StreamDirectory directory,
      StorageQuotas quotas) {
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.readiness = readiness;
    this.directory = directory;
    this.quotas = quotas;
    marks = state.getMarks();
  }

  /** Returns whether this partition may exchange forwarded messages. */
  boolean isChecked() {
    return readiness.getLossStage() == PartitionLoss.Stage.CHECKED;
  }

  /** Throws {@link ErrorCode#UNAVAILABLE} unless {@link #isChecked}. */
  public void requireChecked() {
    if (!isChecked()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "partition %d may have lost data, and its pipelines are not checked yet; see 'pawl cluster status'"
              .formatted(partitionId));
    }
  }

  /** Logs that the destination of {@code queue} has applied its messages by {@code position}. */
  void logReceipt(OutboxQueue queue, long position) {
    int streamId = queue.getId().streamId();
    ActiveStream stream = directory.find(streamId);
    if (stream == null || !directory.getDefinitions().isEnabled(ClusterFeature.INCARNATIONS)) {
      return;
    }
    long receiptId =
        OutboxIds.getReceiptId(
            queue.getId().destinationStreamId(), queue.getId().destinationPartition());
    if (marks.getForwardedSequence(streamId, receiptId) == Sources.NO_SEQUENCE
        && quotas.checkNewForwardMark(stream) != null) {
      // The messages are applied, so they cannot be refused. Any loss now holds their stream.
      receiptId = OutboxIds.getReceiptId(streamId, OutboxIds.ANY_PARTITION);
    }
    if (marks.getForwardedSequence(streamId, receiptId) < position) {
      log.append(RecordType.FORWARD_MARK, queue.getTenantId(), streamId, receiptId, position);
    }
  }

  public void checkLosses(Call call, long revision) {
    directory.requireRevision(revision);
    if (state.getRevision() < revision) {
      log.append(RecordType.NOTE_REVISION, 0, 0, 0, 0);
    }
    List<PartitionLoss> losses = directory.getDefinitions().getLosses();
    List<Pipeline> pipelines = List.of();
    List<Pipeline> brokenPipelines = List.of();
    CatalogLoss catalogLoss = directory.getDefinitions().findCatalogLoss();
    if (!directory.getDefinitions().areLossesChecked()) {
      pipelines = marks.listPipelines((_, _) -> true);
      brokenPipelines = listBrokenPipelines(losses);
    }
    List<Removal> removals = List.of();
    if (catalogLoss != null) {
      brokenPipelines =
          Stream.concat(brokenPipelines.stream(), streamPipelinesOfLostStreams(pipelines)).toList();
      removals = state.getLossNotes().listRemovals(catalogLoss.survivingEpoch());
    }
    call.reserveReply(
        (long) PIPELINE_BYTES * (pipelines.size() + brokenPipelines.size() + removals.size()));
    long knownEpoch = losses.isEmpty() ? 0 : losses.get(partitionId - 1).historyEpoch();
    call.replyAfterConfirmation(
        new LossReport(
            replica.getHistoryEpoch(),
            state.listPositionsLostAfter(knownEpoch),
            pipelines,
            brokenPipelines,
            removals));
  }

  /** Messages that only wait for a lost stream have no mark or receipt yet. */
  private Stream<Pipeline> streamPipelinesOfLostStreams(List<Pipeline> marked) {
    Stream<Pipeline> waiting =
        state.getOutboxes().getQueues().stream()
            .filter(queue -> queue.getCount() > 0)
            .map(
                queue ->
                    new Pipeline(queue.getId().streamId(), queue.getId().destinationStreamId()));
    // A lost sender's waiting messages go with it, and have no effect that could be repeated.
    return Stream.concat(
            marked.stream().filter(it -> isLost(it.sendingStreamId())),
            Stream.concat(marked.stream(), waiting).filter(it -> isLost(it.destinationStreamId())))
        .distinct();
  }

  /** Returns whether an unchecked loss of the catalog has undone the stream's creation. */
  private boolean isLost(int streamId) {
    CatalogLoss loss = directory.getDefinitions().findCatalogLoss();
    return loss != null
        && loss.lostStreamIds().contains(streamId)
        && directory.findDefinition(streamId) == null;
  }

  private List<Pipeline> listBrokenPipelines(List<PartitionLoss> losses) {
    List<Pipeline> traced =
        marks.listPipelines(
            (partition, position) ->
                partition == OutboxIds.ANY_PARTITION
                    ? position != OutboxIds.RESTORED_POSITION
                    : directory.getDefinitions().isPositionLost(partition, position)
                        && !losses.get(partition - 1).isChecked());
    // No trace says where a restore has put a pipeline's messages, so any other slice may have
    // some.
    Stream<Pipeline> restored =
        marks.listPipelines((partition, _) -> partition == OutboxIds.ANY_PARTITION).stream()
            .filter(
                pipeline ->
                    hasUncheckedSlice(pipeline.sendingStreamId(), losses)
                        || hasUncheckedSlice(pipeline.destinationStreamId(), losses));
    return Stream.concat(traced.stream(), restored).distinct().toList();
  }

  private boolean hasUncheckedSlice(int streamId, List<PartitionLoss> losses) {
    return directory.findDefinition(streamId) != null
        && directory.getDefinitions().getStreamRouting(streamId).slices().listPartitions().stream()
            .filter(partition -> partition != partitionId && partition <= losses.size())
            .anyMatch(partition -> !losses.get(partition - 1).isChecked());
  }

  /** Intake refuses a removed stream's messages that have no mark, so none can apply again. */
  void dropMarksOfRemovedStreams() {
    if (state.getStreams().getTotal().get(Resource.FORWARD_MARKS) == 0) {
      return;
    }
    IntPredicate isDefined = streamId -> directory.findDefinition(streamId) != null;
    for (int streamId : marks.listSendingStreamIds(isDefined)) {
      if (!isDefined.test(streamId) && !isLost(streamId)) {
        log.append(RecordType.DROP_FORWARD_MARKS, 0, 0, streamId, 0);
      }
    }
  }
}
