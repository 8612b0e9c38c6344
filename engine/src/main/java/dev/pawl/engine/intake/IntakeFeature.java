package dev.pawl.engine.intake;

import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.engine.forwarding.Forwarder;
import dev.pawl.engine.forwarding.LossTraces;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.runtime.Reply;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.timers.StreamOutages;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.ListSources;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.frames.Frames;

/** Takes messages from clients and from outboxes, and keeps their sources. */
public final class IntakeFeature implements Feature {
  private final ProgressWatchdog watchdog = new ProgressWatchdog();

  public IntakeFeature(ReplicaScope scope) {
    new SourceRecords(scope.state(), scope.applier()).setHandlers();
    Scheduler scheduler = scope.loop().scheduler();
    scope.hooks().stuckChecks.add(() -> watchdog.isStuck(scheduler.getNowNanos()));
  }

  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    StorageQuotas quotas = term.services().get(StorageQuotas.class);
    StreamOutages outages = term.services().get(StreamOutages.class);
    LossTraces traces = term.services().get(LossTraces.class);
    PartitionState state = term.state();
    SourceFilters filters =
        new SourceFilters(state.getMarks(), state.getSourceGaps(), loop.directory());
    Intake intake =
        new Intake(
            term.partitionId(),
            term.replica(),
            term.state(),
            term.log(),
            term.waiting(),
            term.readiness(),
            loop.directory(),
            loop.scheduler(),
            loop.clock(),
            loop.metrics(),
            term.services().get(Callbacks.class),
            quotas,
            term.services().get(Forwarder.class).getWaits(),
            filters,
            outages,
            watchdog);
    SourceRequests sources =
        new SourceRequests(
            term.partitionId(),
            term.replica(),
            term.state(),
            term.log(),
            loop.directory(),
            quotas,
            outages,
            filters);
    LeaderHooks hooks = term.hooks();
    hooks.frameHandlers.add(
        (session, frame) -> {
          boolean isForwarded = session instanceof ForwardSession;
          if (!isForwarded && Frames.getType(frame) != Frames.SEND) {
            return false;
          }
          // The missing revision may revoke the session's token, so its messages must not wait for
          // it.
          loop.directory().requireRevision(state.getRevision());
          if (isForwarded) {
            traces.requireChecked();
          }
          intake.onSend(session, frame);
          return true;
        });
    hooks.inputBarrier.add(intake::runChunk);
    hooks.turnEnd.add(intake::releaseFrame);
    hooks.beforeProposal.add(intake::releaseOutcomes);
    hooks.deadlines.add(() -> intake.hasChunk() ? loop.scheduler().getNowNanos() : Long.MAX_VALUE);
    hooks.sweepStart.add(sources::expireSources);
    hooks.closing.add(() -> intake.failChunk(Reply.OUTCOME_UNKNOWN));
    hooks.closing.add(intake::releaseOutcomes);
    RequestRouter requests = term.requests();
    requests.add(GetSourceEpoch.class, (call, _) -> sources.issueEpoch(call));
    requests.add(GetHistoryEpoch.class, (call, _) -> sources.reportHistoryEpoch(call));
    requests.add(OpenMarks.class, sources::openMarks);
    requests.addForStream(OpenSource.class, OpenSource::streamId, sources::openSource);
    requests.addForStream(
        ListSources.class,
        ListSources::streamId,
        (call, stream, request) -> sources.listSources(call, stream, request.afterId()));
    requests.addForStream(DeleteSource.class, DeleteSource::streamId, sources::deleteSource);
    requests.addForStream(
        ClaimIdempotencyKey.class, ClaimIdempotencyKey::streamId, sources::claimIdempotencyKey);
  }
}
