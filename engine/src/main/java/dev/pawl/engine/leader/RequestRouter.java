package dev.pawl.engine.leader;

import dev.pawl.engine.backup.BackupRequests;
import dev.pawl.engine.backup.RestoreRequests;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.erasure.ErasureRequests;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.execution.GuestLogs;
import dev.pawl.engine.forwarding.LossTraces;
import dev.pawl.engine.history.RebuildRequests;
import dev.pawl.engine.history.ReplayRequests;
import dev.pawl.engine.instances.InstanceEviction;
import dev.pawl.engine.instances.InstanceListing;
import dev.pawl.engine.instances.InstanceMigration;
import dev.pawl.engine.instances.InstanceRequests;
import dev.pawl.engine.instances.PutRequests;
import dev.pawl.engine.instances.VersionRetirement;
import dev.pawl.engine.intake.SourceRequests;
import dev.pawl.engine.outputs.DeadLetterRequests;
import dev.pawl.engine.outputs.OutputReads;
import dev.pawl.engine.outputs.Subscriptions;
import dev.pawl.engine.quota.QuotaLoans;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.reconciler.CatalogReconciler;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.Changes;
import dev.pawl.engine.runtime.LeaderContext;
import dev.pawl.engine.runtime.RequestTask;
import dev.pawl.engine.timers.StreamOutages;
import dev.pawl.engine.usage.UsageRequests;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.AwaitRevision;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.CheckLosses;
import dev.pawl.protocol.PartitionRequest.CheckStream;
import dev.pawl.protocol.PartitionRequest.CheckedStream;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.CountForwarded;
import dev.pawl.protocol.PartitionRequest.DeleteSource;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.EvictInstances;
import dev.pawl.protocol.PartitionRequest.ExchangeQuotaUse;
import dev.pawl.protocol.PartitionRequest.FindConflicts;
import dev.pawl.protocol.PartitionRequest.FindUndelivered;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.GetSoleBacklog;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.GetTotals;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.HistoryEpoch;
import dev.pawl.protocol.PartitionRequest.HoldCut;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.ListSources;
import dev.pawl.protocol.PartitionRequest.MeasureLag;
import dev.pawl.protocol.PartitionRequest.MigrateInstances;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.ReadLogs;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RecordCompletion;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.RestoreItems;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.RetireVersions;
import dev.pawl.protocol.PartitionRequest.SkipCounters;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Authorizes each {@link PartitionRequest}, and passes it to the part that serves it. */
final class RequestRouter {
  private final LeaderContext leader;
  private final Callbacks callbacks;
  private final GuestLogs logs;
  private final Subscriptions subscriptions;
  private final OutputReads outputs;
  private final CatalogReconciler reconciler;
  private final SourceRequests sources;
  private final UsageRequests usage;
  private final InstanceRequests instances;
  private final PutRequests puts;
  private final ReplayRequests replays;
  private final RebuildRequests rebuilds;
  private final DeadLetterRequests deadLetters;
  private final ErasureRequests erasures;
  private final BackupRequests backups;
  private final RestoreRequests restores;
  private final LossTraces traces;
  private final Changes changes;
  private final QuotaLoans loans;
  private final Set<Call> openCalls = new LinkedHashSet<>();

  RequestRouter(
      LeaderContext leader,
      Callbacks callbacks,
      StorageQuotas quotas,
      StreamOutages outages,
      GuestLogs logs,
      Subscriptions subscriptions,
      OutputReads outputs,
      CatalogReconciler reconciler,
      BackupRequests backups,
      RestoreRequests restores,
      LossTraces traces) {
    this.traces = traces;
    this.backups = backups;
    this.restores = restores;
    this.leader = leader;
    this.callbacks = callbacks;
    this.logs = logs;
    this.subscriptions = subscriptions;
    this.outputs = outputs;
    this.reconciler = reconciler;
    sources = new SourceRequests(leader, quotas, outages);
    changes = new Changes(leader);
    loans = quotas.getLoans();
    usage = new UsageRequests(leader, reconciler, quotas);
    instances = new InstanceRequests(leader, callbacks);
    puts = new PutRequests(leader, instances, quotas);
    replays = new ReplayRequests(leader, instances);
    rebuilds = new RebuildRequests(leader, instances, quotas);
    deadLetters = new DeadLetterRequests(leader, callbacks, quotas);
    erasures = new ErasureRequests(leader, logs, deadLetters, replays);
  }

  void onCall(
      ClientSession session,
      long requestId,
      PartitionRequest<?> request,
      @Nullable ChangeId changeId) {
    Call call = new Call(session, requestId, leader, openCalls);
    openCalls.add(call);
    try {
      request.authorize(call.getPrincipal());
      if (!(request instanceof AwaitRevision)) {
        leader.loop().directory().requireRevision(leader.state().getRevision());
      }
      if (changeId == null || changes.tryStart(call, changeId)) {
        routeRequest(call, request);
      }
    } catch (PawlException e) {
      call.fail(e.toFailure());
    } catch (MalformedDataException e) {
      call.fail(Failure.of(ErrorCode.INVALID_ARGUMENT, "malformed request: " + e.getMessage()));
    }
  }

  private void routeRequest(Call call, PartitionRequest<?> anyRequest) {
    switch (anyRequest) {
      case BeginPartitionChange _ -> call.replyAfterCommit(changes.issueChangeId());
      case GetSourceEpoch _ -> sources.issueEpoch(call);
      case OpenSource request ->
          sources.openSource(call, authorize(call, request.streamId()), request);
      case OpenMarks request -> {
        if (request.streamId() != PartitionRequest.ALL_STREAMS) {
          ActiveStream stream = authorize(call, request.streamId());
          if (request.isRetry()) {
            sources.holdTimers(stream);
          }
        }
        sources.openMarks(call, request);
      }
      case GetHistoryEpoch _ ->
          call.replyAfterCommit(
              new HistoryEpoch(sources.getHistoryEpoch(), leader.log().readTimeMillis()));
      case ListSources request ->
          sources.listSources(call, authorize(call, request.streamId()), request.afterId());
      case DeleteSource request ->
          sources.deleteSource(call, authorize(call, request.streamId()), request);
      case ClaimIdempotencyKey request ->
          sources.claimIdempotencyKey(call, authorize(call, request.streamId()), request);
      case GetInstance request ->
          instances.getInstance(call, authorize(call, request.streamId()), request);
      case ListInstances request ->
          RequestTask.submit(
              leader,
              call,
              authorize(call, request.streamId()),
              new InstanceListing(leader, callbacks, call, request)::runStep);
      case MigrateInstances request ->
          RequestTask.submit(
              leader,
              call,
              authorize(call, request.streamId()),
              new InstanceMigration(leader, callbacks, call, request)::runStep);
      case RetireVersions request ->
          RequestTask.submit(
              leader,
              call,
              authorize(call, request.streamId()),
              new VersionRetirement(leader, callbacks, call, request)::runStep);
      case ChangeInstance request ->
          instances.changeInstance(call, authorize(call, request.streamId()), request);
      case FindConflicts request ->
          puts.findConflicts(call, authorize(call, request.streamId()), request);
      case PutInstances request ->
          puts.putInstances(call, authorize(call, request.streamId()), request);
      case ReplayInstance request ->
          replays.replayInstance(call, authorize(call, request.streamId()), request);
      case RebuildInstances request ->
          rebuilds.rebuildInstances(call, authorize(call, request.streamId()), request);
      case ReadOutputs request -> {
        authorizeScope(call, request.streamId());
        outputs.readOutputs(call, request);
      }
      case WatchOutputs request -> outputs.watchOutputs(call, request);
      case CommitCursor request -> {
        authorizeScope(call, request.streamId());
        subscriptions.commitCursor(call, request);
      }
      case MeasureLag request -> {
        authorizeScope(call, request.streamId());
        subscriptions.measureLag(call, request);
      }
      case GetSoleBacklog request -> {
        authorizeScope(call, request.streamId());
        subscriptions.getSoleBacklog(call, request);
      }
      case FindUndelivered request -> usage.findUndelivered(call, request);
      case ListDeadLetters request ->
          deadLetters.listDeadLetters(call, authorize(call, request.streamId()), request.cursor());
      case ResubmitDeadLetter request ->
          deadLetters.resubmitDeadLetter(call, authorize(call, request.streamId()), request);
      case EraseKey request ->
          erasures.eraseKey(call, authorize(call, request.streamId()), request);
      case RecordCompletion request -> {
        authorize(call, request.streamId());
        call.replyAfterCommit(new Done());
      }
      case CountForwarded request ->
          erasures.countForwarded(call, authorize(call, request.streamId()), request);
      case ReadLogs request -> logs.readLines(call, authorize(call, request.streamId()).id());
      case CheckStream request -> {
        ActiveStream stream = authorize(call, request.streamId());
        var reply =
            new CheckedStream(leader.loop().directory().getDefinitions().findStream(stream.id()));
        call.reserveReply(RecordCodec.encode(CheckedStream.class, reply).length);
        call.replyAfterConfirmation(reply);
      }
      case GetUsage request -> {
        authorizeScope(call, request.streamId());
        usage.getUsage(call, request.streamId());
      }
      case GetModuleUsage request -> usage.getModuleUsage(call, request.modules());
      case ExchangeQuotaUse request -> call.replyAfterCommit(loans.exchangeUse(request));
      case GetTotals request -> usage.getTotals(call, request);
      case CheckLosses request -> traces.checkLosses(call, request.revision());
      case EvictInstances request ->
          RequestTask.submit(
              leader,
              call,
              authorize(call, request.streamId()),
              new InstanceEviction(leader, callbacks, call, request)::runStep);
      case PauseForwarding request -> {
        traces.requireChecked(); // The backup would lack the holds that the check finds.
        backups.pauseForwarding(call, request.backupId());
      }
      case TakeCut request -> backups.takeCut(call, request.backupId(), request.pause());
      case ResumeForwarding request -> backups.resumeForwarding(call, request.backupId());
      case ReadCut _, HoldCut _ -> throw BackupRequests.createInterruptedError();
      case SkipCounters request ->
          restores.skipCounters(call, request.minEpoch(), request.minTimeMillis());
      case RestoreItems request -> restores.restoreItems(call, request.items());
      case AwaitRevision request -> reconciler.awaitRevision(call, request.revision());
    }
  }

  private ActiveStream authorize(Call call, int streamId) {
    return leader.loop().directory().authorize(streamId, call.getPrincipal());
  }

  /** Checks that the token reaches one stream, or all. */
  private void authorizeScope(Call call, int streamId) {
    if (streamId == PartitionRequest.ALL_STREAMS) {
      call.getPrincipal().require(call.getPrincipal().role(), Principal.ALL_TENANTS);
    } else {
      authorize(call, streamId);
    }
  }

  void endTurn() {
    rebuilds.dropIdleRebuilds();
    replays.dropIdleReplays();
  }

  void failOpenCalls(Failure failure) {
    rebuilds.close();
    replays.close();
    List.copyOf(openCalls).forEach(call -> call.fail(failure));
  }
}
