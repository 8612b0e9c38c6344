package dev.pawl.engine.forwarding;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.log.LogRecord;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.LossNotes;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.protocol.PartitionRequest.CheckLosses;
import dev.pawl.protocol.values.Removal;

/** Empties the outboxes. It provides the {@link Forwarder} and the {@link LossTraces}. */
public final class ForwardingFeature implements Feature {
  private final Streams streams;
  private final ProducerSequences marks;

  public ForwardingFeature(ReplicaScope scope) {
    PartitionState state = scope.state();
    RecordApplier applier = scope.applier();
    streams = state.getStreams();
    marks = state.getMarks();
    applier.setHandler((record, _) -> addRemoval(state, record), RecordType.NOTE_REMOVAL);
    applier.setHandler((record, _) -> moveForwardMark(record), RecordType.FORWARD_MARK);
    applier.setHandler(
        (record, _) -> dropForwardMarks((int) record.getId()), RecordType.DROP_FORWARD_MARKS);
    applier.setHandler(
        (record, _) ->
            state
                .getOutboxes()
                .trim(
                    applier.editStream(record),
                    record.getId(),
                    record.getValue(),
                    state.getTimeMillis()),
        RecordType.TRIM_OUTBOX);
  }

  private static void addRemoval(PartitionState state, LogRecord record) {
    Removal.Kind kind = Removal.Kind.values()[(int) record.getValue()];
    state
        .getLossNotes()
        .addRemoval(
            LossNotes.getCatalogEpoch(state.getRevision()),
            new Removal(kind, record.getStreamId(), record.getId()));
  }

  private void moveForwardMark(LogRecord record) {
    if (marks.setForwardedSequence(record.getStreamId(), record.getId(), record.getValue())) {
      streams
          .edit(record.getTenantId(), record.getStreamId())
          .getUsage()
          .add(Resource.FORWARD_MARKS, 1);
    }
  }

  private void dropForwardMarks(int sendingStreamId) {
    marks.retain(
        slot -> {
          if (marks.getSendingStreamId(slot) != sendingStreamId) {
            return true;
          }
          StreamState stream = requireNonNull(streams.find(-marks.getStreamId(slot)));
          streams.edit(stream).getUsage().add(Resource.FORWARD_MARKS, -1);
          return false;
        });
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    StorageQuotas quotas = term.services().get(StorageQuotas.class);
    LossTraces traces =
        term.services()
            .provide(
                new LossTraces(
                    term.partitionId(),
                    term.replica(),
                    term.state(),
                    term.log(),
                    term.readiness(),
                    loop.directory(),
                    quotas));
    Forwarder forwarder =
        term.services()
            .provide(
                new Forwarder(
                    term.partitionId(),
                    term.replica(),
                    term.state(),
                    term.log(),
                    term.readiness(),
                    loop.directory(),
                    loop.scheduler(),
                    loop.forwardBudget(),
                    loop.transport(),
                    traces));
    LeaderHooks hooks = term.hooks();
    hooks.frameHandlers.add(forwarder::tryHandleAnswer);
    hooks.turnEnd.add(forwarder::endTurn);
    hooks.beforeProposal.add(forwarder::gateNewMessages);
    hooks.deadlines.add(forwarder::getNextDeadlineNanos);
    hooks.sweepStart.add(traces::dropMarksOfRemovedStreams);
    hooks.closing.add(forwarder::close);
    term.requests()
        .add(CheckLosses.class, (call, request) -> traces.checkLosses(call, request.revision()));
  }
}
