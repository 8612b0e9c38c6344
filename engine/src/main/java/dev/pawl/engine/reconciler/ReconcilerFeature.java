package dev.pawl.engine.reconciler;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.protocol.PartitionRequest.AwaitRevision;
import dev.pawl.protocol.PartitionRequest.CheckStream;

/**
 * Follows the catalog, and runs every feature's sweeps. It provides the {@link CatalogReconciler}.
 */
public final class ReconcilerFeature implements Feature {
  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    LeaderHooks hooks = term.hooks();
    CatalogReconciler reconciler =
        term.services()
            .provide(
                new CatalogReconciler(
                    term.replica(),
                    term.state(),
                    term.log(),
                    term.readiness(),
                    loop.directory(),
                    loop.scheduler(),
                    loop.random(),
                    () -> hooks.sweepStart.forEach(Runnable::run),
                    stream -> hooks.streamSweep.forEach(hook -> hook.accept(stream))));
    hooks.definitionsChanged.add(reconciler::confirmRevisions);
    hooks.turnEnd.add(reconciler::checkIfDue);
    RequestRouter requests = term.requests();
    requests.add(
        AwaitRevision.class, (call, request) -> reconciler.awaitRevision(call, request.revision()));
    requests.addForStream(
        CheckStream.class,
        CheckStream::streamId,
        (call, stream, _) -> reconciler.checkStream(call, stream));
  }
}
