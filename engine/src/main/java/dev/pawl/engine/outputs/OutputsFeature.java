package dev.pawl.engine.outputs;

import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.history.SupersededTimers;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.state.RetainedLog;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.GetSoleBacklog;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.MeasureLag;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;

/** Outputs with their subscriptions, and dead letters. */
public final class OutputsFeature implements Feature {
  public OutputsFeature(ReplicaScope scope) {
    PartitionState state = scope.state();
    RecordApplier applier = scope.applier();
    RetainedLog retained = state.getRetained();
    applier.setHandler(
        (record, _) ->
            applier.editStream(record).setCursor((int) record.getId(), record.getValue()),
        RecordType.COMMIT_CURSOR);
    applier.setHandler(
        (record, _) ->
            retained.trimOutputs(
                applier.editStream(record), record.getValue(), state.getPosition()),
        RecordType.TRIM_OUTPUTS);
    applier.setHandler(
        (record, _) ->
            retained.removeEntry(
                applier.editStream(record),
                record.getType() == RecordType.REMOVE_DEAD_LETTER,
                record.getId(),
                record.getValue()),
        RecordType.REMOVE_OUTPUT,
        RecordType.REMOVE_DEAD_LETTER);
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    Subscriptions subscriptions =
        new Subscriptions(
            term.partitionId(),
            term.replica(),
            term.state(),
            term.log(),
            loop.directory(),
            loop.clock());
    OutputReads outputs =
        new OutputReads(
            term.partitionId(), term.state(), loop.directory(), loop.scheduler(), subscriptions);
    DeadLetterRequests deadLetters =
        new DeadLetterRequests(
            term.partitionId(),
            term.state(),
            term.log(),
            term.readiness(),
            term.requestQueue(),
            loop.directory(),
            term.services().get(Callbacks.class),
            term.services().get(StorageQuotas.class),
            new SupersededTimers(
                term.partitionId(), term.replica(), term.state(), term.log(), term.waiting()));
    LeaderHooks hooks = term.hooks();
    hooks.turnEnd.add(outputs::answerReadyPolls);
    hooks.turnEnd.add(outputs::expirePolls);
    hooks.turnEnd.add(subscriptions::continueTrims);
    hooks.deadlines.add(outputs::getNextExpiryNanos);
    hooks.streamSweep.add(subscriptions::trim);
    hooks.keyErased.add((streamId, _) -> deadLetters.releaseDeadLetters(streamId));
    RequestRouter requests = term.requests();
    requests.addForScope(ReadOutputs.class, ReadOutputs::streamId, outputs::readOutputs);
    requests.add(WatchOutputs.class, outputs::watchOutputs);
    requests.addForScope(CommitCursor.class, CommitCursor::streamId, subscriptions::commitCursor);
    requests.addForScope(MeasureLag.class, MeasureLag::streamId, subscriptions::measureLag);
    requests.addForScope(
        GetSoleBacklog.class, GetSoleBacklog::streamId, subscriptions::getSoleBacklog);
    requests.addForStream(
        ListDeadLetters.class,
        ListDeadLetters::streamId,
        (call, stream, request) -> deadLetters.listDeadLetters(call, stream, request.cursor()));
    requests.addForStream(
        ResubmitDeadLetter.class, ResubmitDeadLetter::streamId, deadLetters::resubmitDeadLetter);
  }
}
