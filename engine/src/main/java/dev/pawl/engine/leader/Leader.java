package dev.pawl.engine.leader;

import dev.pawl.engine.backup.BackupRequests;
import dev.pawl.engine.backup.BackupSnapshot;
import dev.pawl.engine.backup.RestoreRequests;
import dev.pawl.engine.erasure.ErasureSweeper;
import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.execution.GuestLogs;
import dev.pawl.engine.forwarding.ForwardSession;
import dev.pawl.engine.forwarding.Forwarder;
import dev.pawl.engine.forwarding.LossTraces;
import dev.pawl.engine.intake.Intake;
import dev.pawl.engine.intake.ProgressWatchdog;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.outputs.OutputReads;
import dev.pawl.engine.outputs.Subscriptions;
import dev.pawl.engine.quota.StorageQuotas;
import dev.pawl.engine.reconciler.CatalogReconciler;
import dev.pawl.engine.runtime.LeaderContext;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.runtime.Reply;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.RecordApplier;
import dev.pawl.engine.timers.PipelineHolds;
import dev.pawl.engine.timers.StreamOutages;
import dev.pawl.engine.timers.TimerDispatch;
import dev.pawl.engine.timers.TimerHold;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.Replica;

/** One term of leading a partition. Nothing in it outlives that term, or is replicated. */
public final class Leader {
  /**
   * The previous leader's disk may hold records that it never replicated, and become the only copy
   * after an accepted loss. A term leaves their positions and sequences unused.
   */
  private static final long SKIPPED_COUNT_PER_TERM = 1 << 20;

  private final LeaderContext context;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final StorageQuotas quotas;
  private final StreamOutages outages;
  private final Intake intake;
  private final LossTraces traces;
  private final Forwarder forwarder;
  private final TimerDispatch timers;
  private final OutputReads outputs;
  private final GuestLogs logs;
  private final CatalogReconciler reconciler;
  private final ErasureSweeper erasureSweeper;
  private final BackupRequests backups;
  private final RestoreRequests restores;
  private final RequestRouter requests;

  /** Whether blocked queues may be waiting for {@link LeaderContext#canRunCallbacks}. */
  private boolean wasStalled;

  /** Starts the term with the record that gives every instance a new generation. */
  public Leader(
      int partitionId,
      Replica replica,
      PartitionState state,
      RecordApplier applier,
      TimerHold timerHold,
      PipelineHolds pipelineHolds,
      ProgressWatchdog watchdog,
      BackupSnapshot backupSnapshot,
      LoopServices loop) {
    log = new LeaderLog(replica, state, applier, loop);
    waiting = new WaitingWork(loop.scheduler());
    context = new LeaderContext(partitionId, replica, state, log, waiting, loop);
    quotas = new StorageQuotas(context);
    logs = new GuestLogs(loop);
    Callbacks callbacks = new Callbacks(context, quotas, logs);
    Subscriptions subscriptions = new Subscriptions(context);
    traces = new LossTraces(context, quotas);
    forwarder = new Forwarder(context, traces);
    outages = new StreamOutages(context, quotas, pipelineHolds);
    intake = new Intake(context, callbacks, quotas, forwarder, outages, watchdog);
    timers = new TimerDispatch(context, timerHold, callbacks, quotas, outages);
    outputs = new OutputReads(context, subscriptions);
    reconciler = new CatalogReconciler(context, subscriptions, logs);
    erasureSweeper = new ErasureSweeper(context);
    backups = new BackupRequests(context, forwarder, backupSnapshot);
    restores = new RestoreRequests(context);
    requests =
        new RequestRouter(
            context,
            callbacks,
            quotas,
            outages,
            logs,
            subscriptions,
            outputs,
            reconciler,
            backups,
            restores,
            traces);
    long skippedCount = state.getPosition() == 0 ? 0 : SKIPPED_COUNT_PER_TERM;
    log.append(RecordType.START_TERM, 0, 0, skippedCount, replica.getHistoryEpoch());
  }

  /** Handles a SEND, CALL or CHANGE frame. If it throws, the frame had no effect. */
  public void onClientFrame(ClientSession session, byte[] frame) {
    if (Frames.getType(frame) == Frames.SEND || session instanceof ForwardSession) {
      // The missing revision may revoke the session's token, so its messages must not wait for it.
      context.loop().directory().requireRevision(context.state().getRevision());
      if (session instanceof ForwardSession) {
        traces.requireChecked();
      }
      intake.onSend(session, frame);
      return;
    }
    intake.runChunk(); // A request follows the messages that arrived before it.
    Frames.Call call = Frames.decodeRequest(frame, session.getPrincipal());
    if (call.request() instanceof PartitionRequest<?> request) {
      requests.onCall(session, Frames.getRequestId(frame), request, call.changeId());
    } else {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "the request is not one for a partition");
    }
  }

  /** Handles a node's answer to forwarded messages. */
  public void onForwardAnswer(int nodeId, byte[] frame) {
    forwarder.onAnswer(nodeId, frame);
  }

  public void onRefusalNotice(HoldTimers notice) {
    notice.scopes().forEach(outages::onNotice);
  }

  /** Runs the messages that have arrived and are waiting for more to share a chunk with. */
  public void runArrivedMessages() {
    intake.runChunk();
  }

  public long getGuestLogBytes() {
    return logs.getSizeBytes();
  }

  public void onDefinitionsChanged() {
    // An entry's header has the revision that all its records were made with.
    log.propose();
    reconciler.confirmRevisions();
    waiting.wakeBlockedQueues();
  }

  /** Instances were loaded, or a flush became visible. */
  public void onStoreEvent() {
    waiting.wakeBlockedQueues();
  }

  /** Gives the scheduler the work that has become ready. */
  public void prepareQueuedWork() {
    intake.runChunk();
    if (canResume()) {
      waiting.wakeBlockedQueues();
    }
    waiting.poll();
    restores.runReadyRequests();
    timers.dispatchDueWakeups();
  }

  public void endTurn() {
    intake.releaseFrame();
    outputs.answerReadyPolls();
    outputs.expirePolls();
    requests.endTurn();
    reconciler.endTurn();
    quotas.endTurn();
    outages.pollOutages();
    erasureSweeper.endTurn();
    backups.endPauseIfDue();
    forwarder.endTurn();
    wasStalled = waiting.hasBlockedQueues() && !context.canRunCallbacks();
    proposePending();
    if (wasStalled || context.replica().isCongested()) {
      context.loop().scheduler().onOverload();
    }
  }

  public boolean hasBlockedWork() {
    return waiting.hasBlockedQueues();
  }

  private boolean canResume() {
    return wasStalled && context.canRunCallbacks();
  }

  public void proposePending() {
    intake.releaseOutcomes();
    forwarder.gateNewMessages();
    log.propose();
  }

  public long getNextDeadlineNanos() {
    if (log.hasPendingWork()
        || intake.hasChunk()
        || canResume()
        || erasureSweeper.canRunStep()
        || restores.hasReadyRequest()) {
      return context.loop().scheduler().getNowNanos();
    }
    return Math.min(
        Math.min(waiting.getNextPollNanos(), forwarder.getNextDeadlineNanos()),
        Math.min(timers.getNextDeadlineNanos(), outputs.getNextExpiryNanos()));
  }

  /** Returns whether the state has changes that no proposed entry describes. */
  public boolean hasUnproposedChanges() {
    return log.isEntryOpen();
  }

  /** Ends the term. Clients learn that the outcome of all unanswered work is unknown. */
  public void close() {
    waiting.failAll(Reply.OUTCOME_UNKNOWN);
    intake.failChunk(Reply.OUTCOME_UNKNOWN);
    requests.failOpenCalls(Reply.OUTCOME_UNKNOWN);
    intake.releaseOutcomes();
    forwarder.close();
    log.close();
  }
}
