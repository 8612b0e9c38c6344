package dev.pawl.engine.backup;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaHooks;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.forwarding.Forwarder;
import dev.pawl.engine.forwarding.LossTraces;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.protocol.PartitionRequest.HoldCut;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.TakeCut;

/** Takes a partition's snapshot for a backup, and serves its pages. */
public final class BackupFeature implements Feature {
  private final BackupSnapshot snapshot;

  public BackupFeature(ReplicaScope scope) {
    LoopServices loop = scope.loop();
    snapshot =
        new BackupSnapshot(
            scope.partitionId(),
            scope.replica(),
            scope.state(),
            loop.directory(),
            loop.scheduler(),
            loop.guards().getErrors());
    ReplicaHooks hooks = scope.hooks();
    hooks.turnStart.add((_, _) -> snapshot.closeIfExpired());
    hooks.frameHandlers.add(snapshot::tryServe);
    hooks.changesCollected.add(snapshot::onCollecting);
    hooks.changesStored.add(snapshot::onChangesStored);
    hooks.closing.add(snapshot::close);
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    LossTraces traces = term.services().get(LossTraces.class);
    BackupRequests backups =
        new BackupRequests(
            term.replica(),
            term.state(),
            term.log(),
            loop.scheduler(),
            term.services().get(Forwarder.class),
            snapshot);
    term.hooks().turnEnd.add(backups::endPauseIfDue);
    RequestRouter requests = term.requests();
    requests.add(
        PauseForwarding.class,
        (call, request) -> {
          traces.requireChecked(); // The backup would lack the holds that the check finds.
          backups.pauseForwarding(call, request.backupId());
        });
    requests.add(
        TakeCut.class,
        (call, request) -> backups.takeCut(call, request.backupId(), request.pause()));
    requests.add(
        ResumeForwarding.class,
        (call, request) -> backups.resumeForwarding(call, request.backupId()));
    // These two reach the leader only if the replica holds no such snapshot.
    requests.add(ReadCut.class, (call, _) -> call.fail(BackupRequests.INTERRUPTED));
    requests.add(HoldCut.class, (call, _) -> call.fail(BackupRequests.INTERRUPTED));
  }
}
