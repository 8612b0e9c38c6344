package dev.pawl.engine.execution;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.protocol.PartitionRequest.ReadLogs;

/** Provides the {@link Callbacks}, and keeps the guests' log lines. */
public final class ExecutionFeature implements Feature {
  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    StorageQuotas quotas = term.services().get(StorageQuotas.class);
    GuestLogs logs = new GuestLogs(loop.directory(), loop.scheduler(), loop.memory());
    term.services()
        .provide(
            new Callbacks(
                term.replica(),
                term.state(),
                term.log(),
                term.readiness(),
                loop.directory(),
                loop.scheduler(),
                loop.random(),
                loop.executions(),
                quotas,
                logs));
    term.hooks().sweepStart.add(logs::dropRemovedStreams);
    term.hooks().keyErased.add(logs::eraseKey);
    term.hooks().heldBytes.add(logs::getSizeBytes);
    term.requests()
        .addForStream(
            ReadLogs.class,
            ReadLogs::streamId,
            (call, stream, _) -> logs.readLines(call, stream.id()));
  }
}
