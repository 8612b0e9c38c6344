package dev.pawl.engine.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.execution.DetachedRunner;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.guest.ExecutionPool;
import dev.pawl.engine.guest.RecordedRouter;
import dev.pawl.engine.log.EffectComparison;
import dev.pawl.engine.log.HistoryEvent.Image;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.engine.state.memory.PoolWaiters;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.replication.Replica;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes a key's history again, through its deletions, resets, puts and rebuilds, each of which
 * sets the state that it recorded. Callbacks that precede the oldest of those are first undone from
 * the state that it replaced, or else from the stored state. A full state cannot be undone, so the
 * oldest one is then the start. It logs nothing, so it takes the instance as it is stored, with no
 * conversion.
 *
 * <p>It acquires the history's memory before it reads. Most histories are short, so it first tries
 * {@link #SHORT_HISTORY_BYTES}. It never waits for that pool while it holds some of it.
 *
 * <p>Its tenant's fuel can make it last for hours. So after a time slice it pauses for other
 * tenants that need the memory: it keeps only its position, and later reads the history again.
 */
final class ReplayRun implements ReplayRequests.ReplayTask {
  static final int MAX_HISTORY_BYTES = 32 << 20;

  private static final int SHORT_HISTORY_BYTES = 1 << 20;

  private static final int HISTORY_GROWTH_FACTOR = 16;
  private static final long MIN_SLICE_NANOS = 2_000_000_000L;

  /** A slice lasts this many times as long as its read, which bounds the repeated work. */
  private static final int SLICE_READ_FACTOR = 4;

  /** The stored state, and the copies that a step needs. */
  private static final long STATE_BYTES = 4L * Limits.MAX_STATE_BYTES;

  private static final int MAX_REPLY_BYTES = 4 << 20;
  private static final int MAX_PAUSED_REPLY_BYTES = 32 << 10;

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final WaitingWork waiting;
  private final Scheduler scheduler;
  private final NodeMemory memory;
  private final ReplaySteps stepDescriber;
  private final ExecutionPool executions;
  private final ReplayInstance request;
  private final int tenantId;
  private int maxHistoryBytes = SHORT_HISTORY_BYTES;
  private long heldBytes;
  private boolean isPaused;
  private long resumeNanos = Long.MIN_VALUE;
  private @Nullable Attempt attempt;

  ReplayRun(
      HistoryServices services,
      NodeMemory memory,
      ReplaySteps stepDescriber,
      ReplayInstance request,
      int tenantId) {
    partitionId = services.partitionId();
    replica = services.replica();
    state = services.state();
    log = services.log();
    waiting = services.waiting();
    scheduler = services.scheduler();
    this.memory = memory;
    this.stepDescriber = stepDescriber;
    executions = services.executions();
    this.request = request;
    this.tenantId = tenantId;
  }

  @Override
  public boolean tryAcquireMemory() {
    if (heldBytes == 0
        && getNowNanos() >= resumeNanos
        && memory.tryAcquireRebuildBytes(
            tenantId, STATE_BYTES + maxHistoryBytes, scheduler.getNowNanos())) {
      heldBytes = STATE_BYTES + maxHistoryBytes;
      endPause();
    }
    return heldBytes > 0;
  }

  @Override
  public boolean hasStarted() {
    return attempt != null || maxHistoryBytes > SHORT_HISTORY_BYTES;
  }

  @Override
  public void releaseMemory() {
    attempt = null;
    setHeldBytes(0);
    endPause();
  }

  /** A replay whose tenant has too many paused ones starts again instead. */
  @Override
  public void pauseForOtherTenants() {
    if (attempt == null
        || !attempt.canPause()
        || !memory.getRebuildWaiters().isOtherTenantWaiting(tenantId, getNowNanos())) {
      return;
    }
    resumeNanos = getNowNanos() + PoolWaiters.WAIT_NANOS;
    isPaused = memory.getPausedReplayPool().tryAcquire(tenantId, STATE_BYTES);
    if (isPaused) {
      attempt.unloadHistory();
      setHeldBytes(0);
    } else {
      releaseMemory();
    }
  }

  private void endPause() {
    if (isPaused) {
      isPaused = false;
      memory.getPausedReplayPool().release(tenantId, STATE_BYTES);
    }
  }

  private long getNowNanos() {
    return scheduler.getNowNanos();
  }

  private void setHeldBytes(long newBytes) {
    memory.getRebuildPool().charge(tenantId, newBytes - heldBytes);
    heldBytes = newBytes;
  }

  @Override
  public Task.Progress runStep(Call call, ActiveStream stream) {
    if (attempt != null) {
      return attempt.isReading ? Task.Progress.BLOCKED : attempt.runStep(call, stream);
    }
    ActiveModule module = stream.getModule(request.module());
    byte[] stored =
        state.getInstances().find(module.getId(), Slice.of(request.key().getBytes(UTF_8)));
    if (stored == null) {
      return Task.Progress.BLOCKED;
    }
    attempt = new Attempt(module.getId(), stored);
    attempt.readHistory(module);
    return Task.Progress.YIELDED;
  }

  /** The replay of one stored state. */
  private final class Attempt {
    private final int moduleId;
    private final long lastIndex;
    private InstanceHistory history;
    private final byte[] storedState;
    private final byte[] storedTimers;
    private final Deque<ReplayStep> steps = new ArrayDeque<>();
    private final EffectComparison comparison = new EffectComparison();
    private DetachedInstance instance = new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY);
    private final boolean exists;

    /** Newest first. It is empty while the history is unloaded. */
    private Iterator<RecordedCallback> toUndo = Collections.emptyIterator();

    private int remainingUndoCount;

    /** The state at which the replay starts, if the history has it. */
    private byte @Nullable [] fullState;

    private @Nullable Failure failure;
    private long stepCount;
    private int replyBytes;
    private boolean doAllStepsMatch = true;
    private boolean isReading;
    private boolean isCallbackRunning;
    private boolean isFromCreation;
    private long skippedCount;
    private long readStartNanos;
    private long sliceNanos;

    /** A slice starts with its first step, so that each has at least one. */
    private long sliceEndNanos;

    /** How many events were left when the history was unloaded, or null if it is loaded. */
    private @Nullable Integer unloadedCount;

    Attempt(int moduleId, byte[] stored) {
      this.moduleId = moduleId;
      history =
          new InstanceHistory(
              tenantId, request.streamId(), moduleId, request.key(), maxHistoryBytes);
      exists = Instances.exists(stored);
      storedState = exists ? Instances.viewState(stored, new Slice()).toByteArray() : Bytes.EMPTY;
      storedTimers = exists ? Instances.viewTimers(stored, new Slice()).toByteArray() : Bytes.EMPTY;
      log.propose();
      lastIndex = replica.getAppliedIndex();
    }

    boolean canPause() {
      return !isReading
          && !isCallbackRunning
          && unloadedCount == null
          && getNowNanos() >= sliceEndNanos;
    }

    void unloadHistory() {
      unloadedCount = history.getEvents().size();
      history =
          new InstanceHistory(
              tenantId, request.streamId(), moduleId, request.key(), maxHistoryBytes);
      toUndo = Collections.emptyIterator();
      trimSteps(MAX_PAUSED_REPLY_BYTES);
    }

    void readHistory(ActiveModule module) {
      isReading = true;
      readStartNanos = getNowNanos();
      sliceEndNanos = Long.MAX_VALUE;
      replica.readHistory(lastIndex, history, () -> continueAfterRead(() -> fetchInputs(module)));
    }

    private void fetchInputs(ActiveModule module) {
      replica.fetchCommands(
          history.getPositionsWithoutInputs(),
          payload -> attempt == this && history.addFetchedEntry(payload),
          () -> continueAfterRead(() -> finishReading(module)));
    }

    private void finishReading(ActiveModule module) {
      history.finish();
      if (unloadedCount == null) {
        history.skipExpiredVersions(module::isExpired);
        skippedCount = history.getSkippedCount();
        selectFirstState();
      } else if (!history.retainNewest(unloadedCount)) {
        releaseMemory(); // Some of it has expired, so the replay starts again.
        return;
      }
      toUndo = history.listLeadingCallbacks().subList(0, remainingUndoCount).reversed().iterator();
      unloadedCount = null;
      sliceNanos = Math.max(MIN_SLICE_NANOS, SLICE_READ_FACTOR * (getNowNanos() - readStartNanos));
      setHeldBytes(STATE_BYTES + history.getSizeBytes());
      isReading = false;
    }

    /** Sets the state from which the leading callbacks are undone, or else the failure. */
    private void selectFirstState() {
      List<Start> starts = history.listStarts();
      isFromCreation = !starts.isEmpty() && starts.getLast().origin() != Origin.RESTORE;
      boolean hasRecord = history.hasCallback() || skippedCount > 0;
      Image end =
          starts.isEmpty() ? new Image(0, storedState, storedTimers) : starts.getFirst().replaced();
      if (end == null) {
        history.removeOldest(history.listLeadingCallbacks().size());
      } else {
        fullState = history.skipThroughFirstFullState();
        instance = new DetachedInstance(fullState == null ? end.state() : fullState, end.timers());
      }
      remainingUndoCount = history.listLeadingCallbacks().size();
      if (history.findDamage() != null && (starts.isEmpty() || (!exists && !hasRecord))) {
        failure =
            Failure.of(
                ErrorCode.HISTORY_DAMAGED,
                "nothing was replayed, because the history on the leader of partition %d is damaged; the instance's state is not affected. Cause: %s"
                    .formatted(partitionId, history.findDamage()));
      } else if (!exists && (!hasRecord || history.getEvents().isEmpty())) {
        failure =
            Failure.of(
                ErrorCode.NOT_FOUND,
                "module %s has no instance for key %s, and %s"
                    .formatted(
                        request.module(),
                        request.key(),
                        hasRecord
                            ? "its earlier callbacks can no longer be replayed"
                            : "no callback of it is retained"));
      } else if (history.getEvents().isEmpty()) {
        failure =
            Failure.of(
                ErrorCode.HISTORY_EXPIRED,
                skippedCount > 0
                    ? "nothing was replayed, because no reachable replica of partition %d has the inputs of this instance's last callback, or its configuration is no longer retained"
                        .formatted(partitionId)
                    : "nothing was replayed, because the history on the leader of partition %d has no callback of this instance whose earlier state is known; history-hours and history-mib limit it"
                        .formatted(partitionId));
      }
    }

    private void continueAfterRead(Runnable nextStep) {
      if (attempt != this) {
        return;
      } else if (maxHistoryBytes < MAX_HISTORY_BYTES && history.getSizeBytes() >= maxHistoryBytes) {
        maxHistoryBytes = Math.min(MAX_HISTORY_BYTES, maxHistoryBytes * HISTORY_GROWTH_FACTOR);
        releaseMemory();
      } else {
        nextStep.run();
      }
      waiting.wakeBlockedQueues();
    }

    Task.Progress runStep(Call call, ActiveStream stream) {
      if (unloadedCount != null) {
        readHistory(getModule(stream));
        return Task.Progress.YIELDED;
      }
      sliceEndNanos = Math.min(sliceEndNanos, getNowNanos() + sliceNanos);
      if (failure != null) {
        throw failure.toException();
      } else if (toUndo.hasNext()) {
        RecordedCallback undone = toUndo.next();
        remainingUndoCount--;
        if (!undone.isMergedWithNext()) {
          instance.undo(undone.effects(), /* keepsState= */ fullState != null);
        }
        scheduler.chargeFuel(stream.tenant(), instance.getState().length / Long.BYTES);
        return Task.Progress.YIELDED;
      }
      while (history.getEvents().peek() instanceof Start start) {
        history.getEvents().removeFirst();
        instance = new DetachedInstance(start.state(), start.timers());
      }
      if (history.getEvents().peek() instanceof RecordedCallback next) {
        return redo(stream, next);
      }
      boolean isMatch =
          doAllStepsMatch
              && Arrays.equals(instance.getState(), storedState)
              && instance.getTimers().equals(Timers.toList(Slice.of(storedTimers)));
      call.reserveReply((long) replyBytes + instance.getState().length + storedState.length);
      call.replyAfterConfirmation(
          new Replay(
              isFromCreation,
              stepCount,
              List.copyOf(steps),
              instance.getState(),
              storedState,
              isMatch,
              skippedCount,
              /* isUnfinished= */ false));
      return Task.Progress.DONE;
    }

    private ActiveModule getModule(ActiveStream stream) {
      ActiveModule module = stream.findModule(moduleId);
      if (module == null) {
        throw new PawlException(
            ErrorCode.NOT_FOUND, "the module was reset or removed during the replay");
      }
      return module;
    }

    private Task.Progress redo(ActiveStream stream, RecordedCallback recorded) {
      ActiveModule module = getModule(stream);
      Invocation invocation =
          recorded.invocation().setRouter(new RecordedRouter(recorded.effects()));
      if (module.isExpired(invocation.getModuleVersion())) {
        throw new PawlException(
            ErrorCode.HISTORY_EXPIRED,
            "the configuration of version "
                + invocation.getModuleVersion()
                + " was dropped during the replay");
      }
      isCallbackRunning = true;
      Task.Progress progress =
          new DetachedRunner(executions, scheduler, stream.tenant(), module)
              .runCallback(
                  instance,
                  invocation,
                  result -> {
                    history.getEvents().removeFirst();
                    compareStep(recorded, result, module);
                  });
      isCallbackRunning &= progress != Task.Progress.BLOCKED;
      return progress;
    }

    private void compareStep(
        RecordedCallback recorded, DetachedInstance.Result result, ActiveModule module) {
      isCallbackRunning = false;
      Invocation invocation = recorded.invocation();
      // The trap of a lost version has the engine's own text, which differs between releases.
      boolean isEngineTrap =
          recorded.isTrapped() && !module.hasVersion(invocation.getModuleVersion());
      boolean isMatch =
          recorded.isTrapped() == (result.trap() != null)
              && comparison.addCallback(
                  isEngineTrap ? recorded.effects() : result.effects(),
                  instance.getState(),
                  recorded.isMergedWithNext() ? null : recorded.effects());
      doAllStepsMatch &= isMatch;
      addStep(stepDescriber.describeStep(invocation, instance, result, isMatch));
    }

    private void addStep(ReplayStep step) {
      stepCount++;
      steps.add(step);
      replyBytes += ReplaySteps.getSizeBytes(step);
      trimSteps(MAX_REPLY_BYTES);
    }

    private void trimSteps(int maxBytes) {
      while (replyBytes > maxBytes) {
        replyBytes -= ReplaySteps.getSizeBytes(steps.removeFirst());
      }
    }
  }
}
