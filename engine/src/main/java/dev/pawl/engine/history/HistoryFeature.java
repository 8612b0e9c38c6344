package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.instances.InstanceRequests;
import dev.pawl.engine.instances.InstanceScan;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;

/** Replays and rebuilds of instances from the log's history. */
public final class HistoryFeature implements Feature {
  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    InstanceRequests instances = term.services().get(InstanceRequests.class);
    ReplayRequests replays =
        new ReplayRequests(
            term.requestQueue(),
            loop.scheduler(),
            instances,
            (request, tenantId) ->
                new ReplayRun(
                    term.partitionId(),
                    term.replica(),
                    term.state(),
                    term.log(),
                    term.waiting(),
                    loop.scheduler(),
                    loop.memory(),
                    loop.executions(),
                    request,
                    tenantId));
    RebuildRequests rebuilds =
        new RebuildRequests(
            term.state(),
            term.requestQueue(),
            loop.directory(),
            loop.scheduler(),
            loop.random(),
            loop.memory(),
            instances,
            (request, token) -> createRebuild(term, request, token));
    term.log().setProposalListener(rebuilds::onProposed);
    LeaderHooks hooks = term.hooks();
    hooks.turnEnd.add(rebuilds::dropIdleRebuilds);
    hooks.turnEnd.add(replays::dropIdleReplays);
    hooks.keyErased.add(replays::eraseKey);
    hooks.closing.add(rebuilds::close);
    hooks.closing.add(replays::close);
    RequestRouter requests = term.requests();
    requests.addForStream(ReplayInstance.class, ReplayInstance::streamId, replays::replayInstance);
    requests.addForStream(
        RebuildInstances.class, RebuildInstances::streamId, rebuilds::rebuildInstances);
  }

  private static Rebuild createRebuild(
      LeaderScope term, RebuildInstances request, RebuildToken token) {
    LoopServices loop = term.loop();
    return new Rebuild(
        term.state(),
        term.log(),
        term.readiness(),
        loop.scheduler(),
        term.services().get(StorageQuotas.class),
        term.services().get(InstanceRequests.class),
        () ->
            new RebuildBatch(
                term.partitionId(),
                term.replica(),
                term.log(),
                term.waiting(),
                loop.scheduler(),
                loop.executions(),
                request.config()),
        nextToken -> resumeScan(term, nextToken),
        request,
        token);
  }

  private static InstanceScan resumeScan(LeaderScope term, RebuildToken token) {
    String lastKey = token.lastKey();
    return new InstanceScan(
        term.replica(),
        term.state(),
        term.waiting(),
        token.startPosition(),
        lastKey == null ? null : lastKey.getBytes(UTF_8));
  }
}
