package dev.pawl.engine.changes;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.replication.Replica;

/** The ids and the results of administrative changes. */
public final class ChangesFeature implements Feature {
  private final ChangeResults results = new ChangeResults();
  private final Replica replica;

  public ChangesFeature(ReplicaScope scope) {
    replica = scope.replica();
    scope.state().addRowKind(results);
    scope
        .applier()
        .setHandler(
            (record, entry) -> results.add(record.getId(), record.copyEffects(entry)),
            RecordType.DECIDE_CHANGE);
    scope
        .applier()
        .setHandler((record, _) -> results.releaseNonce(record.getId()), RecordType.RELEASE_NONCE);
    scope.hooks().changeOrder = this::getChangeOrder;
  }

  /** An accepted loss may lower the count of decided changes, but not the position. */
  private long getChangeOrder(long nonce) {
    long position = results.getSuccessPosition(nonce);
    if (position != 0) {
      return Ledger.getOrderOfPosition(position);
    }
    long number = results.getDecisionNumber(nonce);
    return number == 0 ? 0 : (replica.getHistoryEpoch() << Integer.SIZE) + number;
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    Changes changes =
        new Changes(
            term.log(),
            loop.random(),
            results,
            () ->
                loop.directory().getDefinitions().isEnabled(ClusterFeature.ERASURE_POSITIONS)
                    ? ChangeResults.encodeSuccess(term.state().getPosition())
                    : Bytes.EMPTY);
    RequestRouter requests = term.requests();
    requests.setChangeFilter(changes::tryStart);
    requests.add(
        BeginPartitionChange.class, (call, _) -> call.replyAfterCommit(changes.issueChangeId()));
  }
}
