package dev.pawl.engine;

import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.FrameHandler;
import dev.pawl.engine.feature.LeaderHooks;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.feature.ReplicaScope;
import dev.pawl.engine.feature.RequestRouter;
import dev.pawl.engine.feature.SharedServices;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.runtime.Reply;
import dev.pawl.engine.runtime.RequestQueue;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.replication.Replica;
import java.util.List;
import java.util.function.LongSupplier;

/** One term of leading a partition. Nothing in it outlives that term, or is replicated. */
final class Leader {
  /**
   * The previous leader's disk may hold records that it never replicated, and become the only copy
   * after an accepted loss. A term leaves their positions and sequences unused.
   */
  private static final long SKIPPED_COUNT_PER_TERM = 1 << 20;

  private final Replica replica;
  private final Scheduler scheduler;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final LeaderReadiness readiness;
  private final RequestRouter requests;
  private final RequestErrors errors;
  private final LeaderHooks hooks = new LeaderHooks();

  /** Whether blocked queues may be waiting for {@link LeaderReadiness#canRunCallbacks}. */
  private boolean wasStalled;

  /**
   * Starts the term with the record that gives every instance a new generation.
   *
   * @param activation includes the partition in the next turn
   */
  Leader(ReplicaScope scope, List<Feature> features, Runnable activation) {
    int partitionId = scope.partitionId();
    PartitionState state = scope.state();
    LoopServices loop = scope.loop();
    replica = scope.replica();
    scheduler = loop.scheduler();
    errors = loop.guards().getErrors();
    log =
        new LeaderLog(
            replica,
            state,
            scope.applier(),
            loop.directory(),
            loop.scheduler(),
            loop.clock(),
            loop.metrics(),
            activation,
            loop.editFinder());
    waiting = new WaitingWork(scheduler, activation);
    readiness =
        new LeaderReadiness(
            partitionId,
            replica,
            state,
            log,
            loop.directory(),
            scheduler,
            loop.budget(),
            loop.queueBudget());
    requests = new RequestRouter(partitionId, state, log, loop.directory(), loop.guards());
    RequestQueue requestQueue = new RequestQueue(waiting, readiness, loop.directory());
    LeaderScope term =
        new LeaderScope(
            partitionId,
            replica,
            state,
            log,
            waiting,
            readiness,
            requestQueue,
            loop,
            requests,
            hooks,
            new SharedServices());
    features.forEach(feature -> feature.startTerm(term));
    requests.requireAllHandlers();
    long skippedCount = state.getPosition() == 0 ? 0 : SKIPPED_COUNT_PER_TERM;
    long firstEpoch =
        state.getPosition() == 0 && loop.directory().getRevision() >= 0
            ? loop.directory().getDefinitions().getFirstCounterEpoch()
            : 0;
    log.append(
        RecordType.START_TERM, 0, 0, skippedCount, Math.max(firstEpoch, replica.getHistoryEpoch()));
  }

  /** Handles a frame of a client or of another leader. If it throws, the frame had no effect. */
  void onFrame(ClientSession session, byte[] frame) {
    if (FrameHandler.tryAll(hooks.frameHandlers, session, frame)) {
      return;
    }
    runArrivedMessages(); // A request follows the messages that arrived before it.
    Frames.Call call = decodeRequest(session, frame);
    if (call.request() instanceof PartitionRequest<?> request) {
      requests.onCall(session, Frames.getRequestId(frame), request, call.changeId());
    } else {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "the request is not one for a partition");
    }
  }

  private Frames.Call decodeRequest(ClientSession session, byte[] frame) {
    try {
      return Frames.decodeRequest(frame, session.getPrincipal());
    } catch (MalformedDataException e) {
      throw e;
    } catch (RuntimeException e) {
      throw errors.reportError(e).toException();
    }
  }

  void onRefusalNotice(HoldTimers notice) {
    hooks.refusalNotice.forEach(notice.scopes()::forEach);
  }

  /** Runs the messages that have arrived and are waiting for more to share a chunk with. */
  void runArrivedMessages() {
    hooks.inputBarrier.forEach(Runnable::run);
  }

  long getHeldBytes() {
    long heldBytes = 0;
    for (LongSupplier hook : hooks.heldBytes) {
      heldBytes += hook.getAsLong();
    }
    return heldBytes;
  }

  void onDefinitionsChanged() {
    // An entry's header has the revision that all its records were made with.
    log.propose();
    hooks.definitionsChanged.forEach(Runnable::run);
    waiting.wakeBlockedQueues();
  }

  /** Instances were loaded, or a flush became visible. */
  void onStoreEvent() {
    waiting.wakeBlockedQueues();
  }

  /** Gives the scheduler the work that has become ready. */
  void prepareQueuedWork() {
    runArrivedMessages();
    if (canResume()) {
      waiting.wakeBlockedQueues();
    }
    waiting.poll();
    hooks.turnStart.forEach(Runnable::run);
  }

  void endTurn() {
    hooks.turnEnd.forEach(Runnable::run);
    wasStalled = waiting.hasBlockedQueues() && !readiness.canRunCallbacks();
    proposePending();
    if (wasStalled || replica.isCongested()) {
      scheduler.onOverload();
    }
  }

  boolean hasWaitingWork() {
    return waiting.hasTasks();
  }

  boolean hasBlockedWork() {
    return waiting.hasBlockedQueues();
  }

  private boolean canResume() {
    return wasStalled && readiness.canRunCallbacks();
  }

  void proposePending() {
    hooks.beforeProposal.forEach(Runnable::run);
    log.propose();
  }

  long getNextDeadlineNanos() {
    if (log.hasPendingWork() || canResume()) {
      return scheduler.getNowNanos();
    }
    long deadlineNanos = waiting.getNextPollNanos();
    for (LongSupplier deadline : hooks.deadlines) {
      deadlineNanos = Math.min(deadlineNanos, deadline.getAsLong());
    }
    return deadlineNanos;
  }

  /** Returns whether the state has changes that no proposed entry describes. */
  boolean hasUnproposedChanges() {
    return log.isEntryOpen();
  }

  /** Ends the term. Clients learn that the outcome of all unanswered work is unknown. */
  void close() {
    waiting.failAll(Reply.OUTCOME_UNKNOWN);
    requests.failOpenCalls(Reply.OUTCOME_UNKNOWN);
    hooks.closing.forEach(Runnable::run);
    log.close();
  }
}
