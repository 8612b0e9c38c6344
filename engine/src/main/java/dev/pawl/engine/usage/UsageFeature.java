package dev.pawl.engine.usage;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.reconciler.CatalogReconciler;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.state.RolloutTotals;
import dev.pawl.engine.state.UsageTotals;
import dev.pawl.protocol.PartitionRequest.FindUndelivered;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.GetTotals;
import dev.pawl.protocol.PartitionRequest.GetUsage;

/** The totals of streams and rollouts, and the reports of usage. */
public final class UsageFeature implements Feature {
  public UsageFeature(ReplicaScope scope) {
    RecordApplier applier = scope.applier();
    UsageTotals totals = scope.state().getTotals();
    RolloutTotals rollouts = scope.state().getRolloutTotals();
    applier.setHandler(
        (record, _) ->
            totals.add(
                record.getTenantId(), record.getStreamId(), record.getId(), record.getValue()),
        RecordType.ADD_TOTALS);
    applier.setHandler(
        (record, _) -> totals.dropTenant(record.getTenantId()), RecordType.DROP_TOTALS);
    applier.setHandler(
        (record, entry) -> rollouts.add((int) record.getId(), record.copyEffects(entry)),
        RecordType.ADD_ROLLOUT_COUNTS);
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    UsageRequests usage =
        new UsageRequests(
            term.replica(),
            term.state(),
            term.log(),
            loop.directory(),
            term.services().get(CatalogReconciler.class),
            term.services().get(StorageQuotas.class));
    term.hooks().sweepStart.add(usage::dropTotalsOfRemovedTenants);
    RequestRouter requests = term.requests();
    requests.addForScope(
        GetUsage.class,
        GetUsage::streamId,
        (call, request) -> usage.getUsage(call, request.streamId()));
    requests.add(
        GetModuleUsage.class, (call, request) -> usage.getModuleUsage(call, request.modules()));
    requests.add(GetTotals.class, usage::getTotals);
    requests.add(
        FindUndelivered.class,
        new UndeliveredSearch(term.state(), term.loop().directory())::findUndelivered);
  }
}
