package dev.pawl.engine.history;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.instances.InstanceRequests;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;

/** Replays, rebuilds and backtests of instances from the log's history. */
public final class HistoryFeature implements Feature {
  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    InstanceRequests instances = term.services().get(InstanceRequests.class);
    HistoryServices services =
        new HistoryServices(
            term.partitionId(),
            term.replica(),
            term.state(),
            term.log(),
            term.waiting(),
            loop.scheduler(),
            loop.executions(),
            loop.guards());
    ReplayRequests replays =
        new ReplayRequests(
            term.requestQueue(),
            loop.scheduler(),
            instances,
            services::createGuard,
            (request, tenantId) -> {
              ReplaySteps steps = new ReplaySteps(loop.directory(), request.isVerbose());
              return request.outputSequence() == 0
                  ? new ReplayRun(services, loop.memory(), steps, request, tenantId)
                  : new OutputReplay(services, loop.memory(), steps, request, tenantId);
            });
    BacktestRequests backtests =
        new BacktestRequests(
            services, term.requestQueue(), loop.directory(), loop.random(), loop.memory());
    RebuildRequests rebuilds =
        new RebuildRequests(
            services,
            term.requestQueue(),
            loop.directory(),
            loop.scheduler(),
            loop.random(),
            loop.memory(),
            instances,
            (stream, request, token) ->
                new Rebuild(
                    services,
                    loop.directory(),
                    term.readiness(),
                    term.services().get(StorageQuotas.class),
                    instances,
                    new HistoryScope(
                        term.partitionId(), stream, token.moduleId(), request.sinceMillis()),
                    request,
                    token));
    term.log().setProposalListener(rebuilds::onProposed);
    term.log().addDeadLetterListener(rebuilds::onDeadLetterRemoved);
    LeaderHooks hooks = term.hooks();
    hooks.turnEnd.add(rebuilds::dropIdleRebuilds);
    hooks.turnEnd.add(replays::dropIdleReplays);
    hooks.turnEnd.add(backtests::dropIdleBacktests);
    hooks.keyErased.add(replays::eraseKey);
    hooks.keyErased.add(backtests::eraseKey);
    hooks.deadlines.add(backtests::getNextDeadlineNanos);
    hooks.closing.add(backtests::close);
    hooks.closing.add(rebuilds::close);
    hooks.closing.add(replays::close);
    RequestRouter requests = term.requests();
    requests.addForStream(ReplayInstance.class, ReplayInstance::streamId, replays::replayInstance);
    requests.addForStream(
        RebuildInstances.class, RebuildInstances::streamId, rebuilds::rebuildInstances);
    requests.addForStream(
        BacktestModule.class, BacktestModule::streamId, backtests::backtestModule);
  }
}
