package dev.pawl.engine.timers;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.runtime.RefusalNotices;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest.Pipeline;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.Limits;
import dev.pawl.replication.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Has the timers of a pipeline's later stages held while this partition delays their input, which
 * they could not tell from silence. It measures delays, so it needs to know none of their causes.
 *
 * <p>A partition that gets a notice for a stream passes it on to the streams that it forwards to.
 * The hop count ends that in a cycle. Every replica has one, since a partition without a leader
 * forwards nothing either.
 */
final class PipelineHolds {
  /** What lasts from one check to the next is a delay. */
  static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Each report scans the partition's marks. */
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record QueueEnd(OutboxQueue queue, long endIndex) {}

  private final Replica replica;
  private final PartitionState state;
  private final StreamDirectory directory;
  private final RefusalNotices notices;

  /** The delayed streams whose destinations have not been reported yet. */
  private final Map<Integer, Integer> hopCountsByStreamId = new TreeMap<>();

  private List<QueueEnd> checkedQueueEnds = List.of();
  private boolean wasUnavailable;
  private long nextCheckNanos = Long.MIN_VALUE;
  private long nextReportNanos = Long.MIN_VALUE;

  PipelineHolds(
      Replica replica, PartitionState state, StreamDirectory directory, RefusalNotices notices) {
    this.replica = replica;
    this.state = state;
    this.directory = directory;
    this.notices = notices;
  }

  /** Reports that messages of a stream are delayed, by the stage {@code hopCount} before it. */
  void onStreamDelayed(int streamId, int hopCount) {
    if (hopCount < Limits.MAX_HOP_COUNT && hasPipelines()) {
      hopCountsByStreamId.merge(streamId, hopCount, Math::min);
    }
  }

  boolean hasPipelines() {
    return state.getStreams().getTotal().get(Resource.FORWARD_MARKS) > 0
        || !state.getOutboxes().getQueues().isEmpty();
  }

  void reportDelays(boolean isLeader, long nowNanos) {
    if (directory.getRevision() < 0 || !state.isLoaded()) {
      return;
    }
    if (nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      checkAvailability(isLeader);
      checkQueues(isLeader);
    }
    if (!hopCountsByStreamId.isEmpty() && nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
      listPipelines().forEach(this::reportIfDelayed);
      hopCountsByStreamId.clear();
    }
  }

  private void checkAvailability(boolean isLeader) {
    boolean isUnavailable =
        isLeader ? replica.isStalled() : replica.getLeaderId() == Replica.NO_NODE;
    if (isUnavailable && wasUnavailable && hasPipelines()) {
      listPipelines().forEach(pipeline -> reportStream(pipeline.destinationStreamId(), 1));
    }
    wasUnavailable = isUnavailable;
  }

  /** A follower's queues may only be behind its leader's. */
  private void checkQueues(boolean isLeader) {
    if (!isLeader) {
      checkedQueueEnds = List.of();
      return;
    }
    checkedQueueEnds.stream()
        .filter(end -> end.queue().getFirstIndex() < end.endIndex())
        .map(end -> end.queue().getId().destinationStreamId())
        .distinct()
        .forEach(streamId -> reportStream(streamId, 1));
    checkedQueueEnds =
        state.getOutboxes().getQueues().stream()
            .map(queue -> new QueueEnd(queue, queue.getFirstIndex() + queue.getCount()))
            .toList();
  }

  private Stream<Pipeline> listPipelines() {
    return Stream.concat(
            state.getMarks().listPipelines((_, _) -> true).stream(),
            state.getOutboxes().getQueues().stream()
                .map(OutboxQueue::getId)
                .map(id -> new Pipeline(id.streamId(), id.destinationStreamId())))
        .distinct();
  }

  private void reportIfDelayed(Pipeline pipeline) {
    Integer hopCount = hopCountsByStreamId.get(pipeline.sendingStreamId());
    // A positive count came in a notice, which has already held the stream in every partition.
    if (hopCount != null
        && (hopCount == 0 || pipeline.destinationStreamId() != pipeline.sendingStreamId())) {
      reportStream(pipeline.destinationStreamId(), hopCount + 1);
    }
  }

  private void reportStream(int streamId, int hopCount) {
    StreamDefinition stream = directory.findDefinition(streamId);
    if (stream != null) {
      notices.reportScope(
          new RefusalScope(stream.tenantId(), streamId, hopCount, /* isOverdraft= */ false));
    }
  }
}
