package dev.pawl.engine.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.guest.RecordedRouter;
import dev.pawl.engine.log.EffectComparison;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.log.Timers;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.Instances;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.PawlException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes an instance's history again. It starts from nothing if history reaches the instance's
 * creation, and otherwise from the stored state with each retained checkpoint undone. A full state
 * cannot be undone, so the oldest one is then the start. It logs nothing, so it takes the instance
 * as it is stored, with no conversion.
 *
 * <p>It acquires the history's memory before it reads. Most histories are short, so it first tries
 * {@link #SHORT_HISTORY_BYTES}. It never waits for memory while it holds some.
 */
final class ReplayRun {
  static final int MAX_HISTORY_BYTES = 32 << 20;

  private static final int SHORT_HISTORY_BYTES = 1 << 20;

  /** The stored state, and the copies that a step needs. */
  private static final long STATE_BYTES = 4L * Limits.MAX_STATE_BYTES;

  private static final int MAX_REPLY_BYTES = 4 << 20;
  private static final int STEP_OVERHEAD_BYTES = 64;

  private final LeaderContext leader;
  private final ReplayInstance request;
  private final int tenantId;
  private int maxHistoryBytes = SHORT_HISTORY_BYTES;
  private long heldBytes;
  private @Nullable Attempt attempt;

  ReplayRun(LeaderContext leader, ReplayInstance request, int tenantId) {
    this.leader = leader;
    this.request = request;
    this.tenantId = tenantId;
  }

  /** Returns whether the replay has the memory that {@link #runStep} needs. */
  boolean tryAcquireMemory() {
    if (heldBytes == 0
        && leader.loop().rebuildPool().tryAcquire(tenantId, STATE_BYTES + maxHistoryBytes)) {
      heldBytes = STATE_BYTES + maxHistoryBytes;
    }
    return heldBytes > 0;
  }

  /** Returns whether a new replay would have to repeat some work of this one. */
  boolean hasStarted() {
    return attempt != null || maxHistoryBytes == MAX_HISTORY_BYTES;
  }

  void releaseMemory() {
    attempt = null;
    setHeldBytes(0);
  }

  private void setHeldBytes(long newBytes) {
    leader.loop().rebuildPool().charge(tenantId, newBytes - heldBytes);
    heldBytes = newBytes;
  }

  /** Takes a step. The last one answers {@code call}, and returns {@code DONE}. */
  Task.Progress runStep(Call call, ActiveStream stream) {
    if (attempt != null) {
      return attempt.isReading ? Task.Progress.BLOCKED : attempt.runStep(call, stream);
    }
    ActiveModule module = stream.getModule(request.module());
    byte[] stored =
        leader.state().getInstances().find(module.getId(), Slice.of(request.key().getBytes(UTF_8)));
    if (stored == null) {
      return Task.Progress.BLOCKED;
    }
    InstanceRequests.requireExisting(stored, request.module(), request.key());
    attempt = new Attempt(module.getId(), stored);
    attempt.readHistory(module);
    return Task.Progress.YIELDED;
  }

  /** What the replay holds while it has its memory. */
  private final class Attempt {
    private final int moduleId;
    private final InstanceHistory history;
    private final byte[] storedState;
    private final byte[] storedTimers;
    private final Deque<ReplayStep> steps = new ArrayDeque<>();
    private final EffectComparison comparison = new EffectComparison();
    private DetachedInstance instance = new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY);
    private @Nullable Iterator<RecordedCallback> toUndo;

    /** The state at which the replay starts, if the history has it. */
    private byte @Nullable [] fullState;

    private long stepCount;
    private int replyBytes;
    private boolean doAllStepsMatch = true;
    private boolean isReading = true;

    Attempt(int moduleId, byte[] stored) {
      this.moduleId = moduleId;
      history = new InstanceHistory(moduleId, request.key(), maxHistoryBytes);
      storedState = Instances.viewState(stored, new Slice()).toByteArray();
      storedTimers = Instances.viewTimers(stored, new Slice()).toByteArray();
    }

    void readHistory(ActiveModule module) {
      leader.log().propose();
      leader
          .replica()
          .readHistory(
              leader.replica().getAppliedIndex(),
              history,
              () -> continueAfterRead(() -> fetchInputs(module)));
    }

    private void fetchInputs(ActiveModule module) {
      leader
          .replica()
          .fetchCommands(
              history.getPositionsWithoutInputs(),
              payload -> attempt == this && history.addFetchedEntry(payload),
              () -> continueAfterRead(() -> finishReading(module)));
    }

    private void finishReading(ActiveModule module) {
      history.finish();
      history.skipExpiredVersions(module::isExpired);
      instance = history.createFirstInstance();
      setHeldBytes(STATE_BYTES + history.getSizeBytes());
      isReading = false;
    }

    private void continueAfterRead(Runnable nextStep) {
      if (attempt != this) {
        return;
      } else if (maxHistoryBytes < MAX_HISTORY_BYTES && history.getSizeBytes() >= maxHistoryBytes) {
        maxHistoryBytes = MAX_HISTORY_BYTES;
        releaseMemory();
      } else {
        nextStep.run();
      }
      leader.waiting().wakeBlockedQueues();
    }

    Task.Progress runStep(Call call, ActiveStream stream) {
      if (history.findDamage() != null) {
        throw new PawlException(
            ErrorCode.HISTORY_DAMAGED,
            "nothing was replayed, because the history on the leader of partition %d is damaged; the instance's state is not affected. Cause: %s"
                .formatted(leader.partitionId(), history.findDamage()));
      }
      if (!history.isFromCreation() && toUndo == null) {
        fullState = history.skipThroughFirstFullState();
        if (history.getCheckpoints().isEmpty() && history.getSkippedCount() > 0) {
          throw new PawlException(
              ErrorCode.HISTORY_EXPIRED,
              "nothing was replayed, because no reachable replica of partition %d has the inputs of this instance's last callback, or its configuration is no longer retained"
                  .formatted(leader.partitionId()));
        }
        if (history.getCheckpoints().isEmpty()) {
          throw new PawlException(
              ErrorCode.HISTORY_EXPIRED,
              "nothing was replayed, because the history on the leader of partition "
                  + leader.partitionId()
                  + " has no callback of this instance whose earlier state is known; history-hours and history-mib limit it");
        }
        instance = new DetachedInstance(fullState == null ? storedState : fullState, storedTimers);
        toUndo = history.getCheckpoints().descendingIterator();
      }
      if (toUndo != null && stepCount == 0 && toUndo.hasNext()) {
        RecordedCallback undone = toUndo.next();
        if (!undone.isMergedWithNext()) {
          instance.undo(undone.effects(), /* keepsState= */ fullState != null);
        }
        leader
            .loop()
            .scheduler()
            .chargeFuel(stream.tenant(), instance.getState().length / Long.BYTES);
        return Task.Progress.YIELDED;
      }
      RecordedCallback next = history.getCheckpoints().peek();
      if (next != null) {
        return redo(stream, next);
      }
      boolean isMatch =
          doAllStepsMatch
              && Arrays.equals(instance.getState(), storedState)
              && instance.getTimers().equals(Timers.toList(Slice.of(storedTimers)));
      call.reserveReply((long) replyBytes + instance.getState().length + storedState.length);
      call.replyAfterConfirmation(
          new Replay(
              history.isFromCreation(),
              stepCount,
              List.copyOf(steps),
              instance.getState(),
              storedState,
              isMatch,
              history.getSkippedCount(),
              /* isUnfinished= */ false));
      return Task.Progress.DONE;
    }

    private Task.Progress redo(ActiveStream stream, RecordedCallback recorded) {
      ActiveModule module = stream.findModule(moduleId);
      if (module == null) {
        throw new PawlException(
            ErrorCode.NOT_FOUND, "the module was reset or removed during the replay");
      }
      Invocation invocation =
          recorded.invocation().setRouter(new RecordedRouter(recorded.effects()));
      if (module.isExpired(invocation.getModuleVersion())) {
        throw new PawlException(
            ErrorCode.HISTORY_EXPIRED,
            "the configuration of version "
                + invocation.getModuleVersion()
                + " was dropped during the replay");
      }
      return new DetachedRunner(leader.loop(), stream.tenant(), module)
          .runCallback(
              instance,
              invocation,
              result -> compareStep(history.getCheckpoints().removeFirst(), result, module));
    }

    private void compareStep(
        RecordedCallback recorded, DetachedInstance.Result result, ActiveModule module) {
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
      addStep(
          new ReplayStep(
              ReplayRequests.describeCallback(invocation.getCallback()),
              invocation.getArgument(),
              invocation.getTimeMillis(),
              invocation.getModuleVersion(),
              invocation.getInput().toByteArray(),
              instance.getState().length,
              result.outputs().size(),
              result.trap(),
              isMatch));
    }

    private void addStep(ReplayStep step) {
      stepCount++;
      steps.add(step);
      replyBytes += getSizeBytes(step);
      while (replyBytes > MAX_REPLY_BYTES) {
        replyBytes -= getSizeBytes(steps.removeFirst());
      }
    }
  }

  private static int getSizeBytes(ReplayStep step) {
    return STEP_OVERHEAD_BYTES
        + step.input().length
        + (step.trap() == null ? 0 : 3 * step.trap().length());
  }
}
