package dev.pawl.engine.erasure;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.forwarding.Forwarder;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.Erasures;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.protocol.PartitionRequest.CountForwarded;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.RecordCompletion;
import dev.pawl.protocol.Request.Done;

/** Erases keys, and tells every feature of each. */
public final class ErasureFeature implements Feature {
  public ErasureFeature(ReplicaScope scope) {
    PartitionState state = scope.state();
    RecordApplier applier = scope.applier();
    Erasures erasures = state.getErasures();
    applier.setHandler(
        (record, entry) ->
            erasures.add(
                record, record.viewKey(entry, new Slice()).decodeText(), state.getPosition()),
        RecordType.ERASE_KEY);
    applier.setHandler(
        (record, _) ->
            state
                .getOutboxes()
                .eraseMessage(applier.editStream(record), record.getId(), record.getValue()),
        RecordType.ERASE_OUTBOX_MESSAGE);
    applier.setHandler(
        (record, _) -> erasures.finish(record.getStreamId(), record.getValue()),
        RecordType.FINISH_ERASURES);
    applier.setHandler(
        (record, _) -> state.getLossNotes().setRepeatedPosition(record.getValue()),
        RecordType.NOTE_REPEATED_ERASURES);
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    LeaderHooks hooks = term.hooks();
    ErasureRequests erasures =
        new ErasureRequests(
            term.partitionId(),
            term.state(),
            term.log(),
            term.waiting(),
            term.requestQueue(),
            loop.directory(),
            loop.scheduler(),
            () -> term.services().get(Forwarder.class).isPaused(),
            (streamId, key) -> hooks.keyErased.forEach(hook -> hook.onKeyErased(streamId, key)));
    ErasureSweeper sweeper = new ErasureSweeper(term.replica(), term.state(), term.log());
    LostErasures lostErasures =
        new LostErasures(
            term.partitionId(),
            term.replica(),
            term.state(),
            term.log(),
            term.readiness(),
            term.waiting(),
            loop.directory(),
            loop.scheduler(),
            erasures);
    hooks.turnStart.add(lostErasures::runStep);
    hooks.deadlines.add(lostErasures::getNextDeadlineNanos);
    hooks.turnEnd.add(sweeper::endTurn);
    hooks.deadlines.add(
        () -> sweeper.canRunStep() ? loop.scheduler().getNowNanos() : Long.MAX_VALUE);
    RequestRouter requests = term.requests();
    requests.addForDestination(EraseKey.class, EraseKey::streamId, erasures::eraseKey);
    requests.addForDestination(
        CountForwarded.class, CountForwarded::streamId, erasures::countForwarded);
    requests.addForStream(
        RecordCompletion.class,
        RecordCompletion::streamId,
        (call, _, _) -> call.replyAfterCommit(new Done()));
  }
}
