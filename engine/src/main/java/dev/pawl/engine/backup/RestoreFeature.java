package dev.pawl.engine.backup;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.state.RestoredItems;
import dev.pawl.engine.state.sources.SequenceRows;
import dev.pawl.protocol.PartitionRequest.RestoreItems;
import dev.pawl.protocol.PartitionRequest.SkipCounters;

/** Adds a backup's items to the streams that are being restored. */
public final class RestoreFeature implements Feature {
  public RestoreFeature(ReplicaScope scope) {
    PartitionState state = scope.state();
    RecordApplier applier = scope.applier();
    SequenceRows rows = new SequenceRows(state.getStreams(), state.getInstances());
    applier.setHandler(
        (record, entry) ->
            RestoredItems.apply(state, applier.editStream(record), rows, record.copyEffects(entry)),
        RecordType.RESTORE_ITEM);
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    RestoreRequests restores =
        new RestoreRequests(
            term.partitionId(),
            term.replica(),
            term.state(),
            term.log(),
            term.readiness(),
            loop.directory(),
            loop.clock());
    term.hooks().turnStart.add(restores::runReadyRequests);
    term.hooks()
        .deadlines
        .add(() -> restores.hasReadyRequest() ? loop.scheduler().getNowNanos() : Long.MAX_VALUE);
    RequestRouter requests = term.requests();
    requests.add(
        SkipCounters.class,
        (call, request) ->
            restores.skipCounters(call, request.minEpoch(), request.minTimeMillis()));
    requests.add(
        RestoreItems.class, (call, request) -> restores.restoreItems(call, request.items()));
  }
}
