package dev.pawl.engine.leader;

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
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.Callback;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Executes an instance's history again. It starts from nothing if history reaches the instance's
 * creation, and otherwise from the stored state with each retained checkpoint undone. A full state
 * cannot be undone, so the oldest one is then the start.
 */
final class ReplayRequests {
  private static final int MAX_REPLY_BYTES = 4 << 20;
  private static final int STEP_OVERHEAD_BYTES = 64;

  private final LeaderContext leader;
  private final InstanceRequests instanceRequests;
  private final Int2ObjectHashMap<Call> lastCallsByTenantId = new Int2ObjectHashMap<>();

  ReplayRequests(LeaderContext leader, InstanceRequests instanceRequests) {
    this.leader = leader;
    this.instanceRequests = instanceRequests;
  }

  void replayInstance(Call call, ActiveStream target, ReplayInstance request) {
    Call lastCall = lastCallsByTenantId.get(target.tenant().getId());
    if (lastCall != null && lastCall.isUnanswered()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "the tenant has another replay in progress in this partition");
    }
    lastCallsByTenantId.put(target.tenant().getId(), call);
    instanceRequests.submit(
        call,
        target,
        request.module(),
        request.key(),
        (stream, module, key, instance) -> {
          Run run =
              new Run(call, module, new InstanceHistory(module.getId(), request.key()), instance);
          leader.log().propose();
          leader
              .replica()
              .readHistory(
                  leader.replica().getAppliedIndex(),
                  run.history,
                  () -> call.runOrFail(() -> run.fetchInputs(stream, module)));
        });
  }

  private final class Run {
    private final Call call;
    private final int moduleId;
    private final InstanceHistory history;
    private final byte[] storedState;
    private final byte[] storedTimers;
    private final Deque<ReplayStep> steps = new ArrayDeque<>();
    private final EffectComparison comparison = new EffectComparison();
    private DetachedInstance instance;
    private @Nullable Iterator<RecordedCallback> toUndo;

    /** The state at which the replay starts, if the history has it. */
    private byte @Nullable [] fullState;

    private long stepCount;
    private int replyBytes;
    private boolean doAllStepsMatch = true;

    Run(Call call, ActiveModule module, InstanceHistory history, byte[] stored) {
      this.call = call;
      this.moduleId = module.getId();
      this.history = history;
      storedState = Instances.viewState(stored, new Slice()).toByteArray();
      storedTimers = Instances.viewTimers(stored, new Slice()).toByteArray();
      instance = new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY);
    }

    void fetchInputs(ActiveStream stream, ActiveModule initialModule) {
      Runnable startSteps =
          () -> {
            history.finish();
            history.skipExpiredVersions(initialModule::isExpired);
            instance = history.createFirstInstance();
            RequestTask.submit(leader, call, stream, this::runStep);
          };
      leader
          .replica()
          .fetchCommands(
              history.getPositionsWithoutInputs(),
              history::addFetchedEntry,
              () -> call.runOrFail(startSteps));
    }

    Task.Progress runStep(ActiveStream stream) {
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
              result -> compareStep(history.getCheckpoints().removeFirst(), result));
    }

    private void compareStep(RecordedCallback recorded, DetachedInstance.Result result) {
      Invocation invocation = recorded.invocation();
      boolean isMatch =
          recorded.isTrapped() == (result.trap() != null)
              && comparison.addCallback(
                  result.effects(),
                  instance.getState(),
                  recorded.isMergedWithNext() ? null : recorded.effects());
      doAllStepsMatch &= isMatch;
      addStep(
          new ReplayStep(
              describeCallback(invocation.getCallback()),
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

  static String describeCallback(Callback callback) {
    return callback.name().toLowerCase(Locale.ROOT);
  }
}
