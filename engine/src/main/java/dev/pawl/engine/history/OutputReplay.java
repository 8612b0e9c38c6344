package dev.pawl.engine.history;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.execution.DetachedRunner;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.guest.RecordedRouter;
import dev.pawl.engine.history.copies.PastInstance;
import dev.pawl.engine.log.EffectComparison;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.PartitionRequest.StepOrigin;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Limits;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replays the one callback that has made an output or a dead letter. It finds that in the history,
 * and rewinds the instance, which need not exist any longer, to just before it.
 */
final class OutputReplay implements ReplayRequests.ReplayTask {
  private final HistoryServices services;
  private final NodeMemory memory;
  private final ReplaySteps steps;
  private final ReplayInstance request;
  private final int tenantId;
  private boolean hasMemory;
  private boolean isReading;
  private int moduleId;
  private @Nullable OutputSearch search;
  private boolean hasSearched;
  private @Nullable RewindLoader loader;
  private @Nullable BatchHistory history;
  private @Nullable Rewind rewind;
  private @Nullable DetachedInstance instance;
  private @Nullable RecordedCallback callback;
  private @Nullable Replay result;

  OutputReplay(
      HistoryServices services,
      NodeMemory memory,
      ReplaySteps steps,
      ReplayInstance request,
      int tenantId) {
    this.services = services;
    this.memory = memory;
    this.steps = steps;
    this.request = request;
    this.tenantId = tenantId;
  }

  @Override
  public boolean tryAcquireMemory() {
    hasMemory =
        hasMemory
            || memory.tryAcquireRebuildBytes(
                tenantId, RebuildRequests.REBUILD_BYTES, services.scheduler().getNowNanos());
    return hasMemory;
  }

  @Override
  public boolean hasStarted() {
    return hasMemory;
  }

  @Override
  public void releaseMemory() {
    memory.getRebuildPool().charge(tenantId, hasMemory ? -RebuildRequests.REBUILD_BYTES : 0);
    hasMemory = false;
  }

  @Override
  public Task.Progress runStep(Call call, ActiveStream stream) {
    ActiveModule module = stream.getModule(request.module(), moduleId);
    moduleId = module.getId();
    if (result != null) {
      call.reserveReply(
          ReplaySteps.getSizeBytes(result.steps().getFirst()) + 3L * Limits.MAX_STATE_BYTES);
      call.replyAfterConfirmation(result);
      return Task.Progress.DONE;
    } else if (callback != null) {
      return runCallback(callback, stream, module);
    } else if (!hasSearched) {
      continueSearch(stream);
      return Task.Progress.BLOCKED;
    }
    OutputSearch.Source source = getSource(requireNonNull(search), stream);
    return history == null ? loadInstance(source, stream, module) : applyNextEvent(history, source);
  }

  private void continueSearch(ActiveStream stream) {
    if (search == null) {
      search =
          new OutputSearch(
              createScope(stream, 0),
              services.proposeAndGetLastIndex(),
              services.state(),
              request.outputSequence());
    }
    if (!isReading) {
      isReading = true;
      search.readMore(
          services.replica(),
          hasEnded -> {
            isReading = false;
            hasSearched = hasEnded;
            services.waiting().wakeBlockedQueues();
          });
    }
  }

  private HistoryScope createScope(ActiveStream stream, long sinceMillis) {
    return new HistoryScope(services.partitionId(), stream, moduleId, sinceMillis);
  }

  private OutputSearch.Source getSource(OutputSearch ended, ActiveStream stream) {
    OutputSearch.Source source = ended.findSource();
    String damage = ended.findDamage();
    if (source != null && source.isReplaced()) {
      throw new PawlException(
          ErrorCode.HISTORY_EXPIRED,
          "the module that made output %s has since been removed, or deployed with a reset of its states"
              .formatted(formatOutputId()));
    } else if (source != null) {
      return source;
    } else if (ended.isDecided()) {
      throw createNotFound();
    } else if (damage != null) {
      throw createScope(stream, 0).describeDamage(damage).toException();
    }
    throw new PawlException(
        ErrorCode.HISTORY_EXPIRED,
        "the history of all tenants on the leader of partition %d does not reach back to output %s; replay its key with --verbose"
            .formatted(services.partitionId(), formatOutputId()));
  }

  private PawlException createNotFound() {
    return new PawlException(
        ErrorCode.NOT_FOUND,
        "no callback of module %s has made output %s"
            .formatted(request.module(), formatOutputId()));
  }

  private String formatOutputId() {
    return Output.formatId(services.partitionId(), request.outputSequence());
  }

  private Task.Progress loadInstance(
      OutputSearch.Source source, ActiveStream stream, ActiveModule module) {
    HistoryScope scope = createScope(stream, Math.max(1, source.entryTimeMillis()));
    if (loader == null) {
      loader =
          new RewindLoader(services, scope, Rewind.WriteRule.UNDO, RebuildBatch.MAX_BYTES)
              .selectKey(source.key());
    }
    Task.Progress progress = loader.runStep(stream.tenant(), module);
    if (progress != Task.Progress.DONE) {
      return progress;
    }
    StartSearch startSearch =
        new StartSearch(
            scope,
            module.getDefinition(),
            Set.of(source.key()),
            loader.getRewinds(),
            services.proposeAndGetLastIndex(),
            RebuildBatch.MAX_BYTES);
    history =
        new BatchHistory(
            services,
            scope,
            Set.of(source.key()),
            startSearch,
            ended -> rewind = ended.findRewind(source.key()));
    history.endAt(source.location().entryIndex());
    return Task.Progress.YIELDED;
  }

  /** Takes the instance from the start of the entry's millisecond to the callback. */
  private Task.Progress applyNextEvent(BatchHistory events, OutputSearch.Source source) {
    HistoryEvent event = events.pollEvent();
    if (event == null && events.isWaiting()) {
      return Task.Progress.BLOCKED;
    }
    PastInstance past = requireNonNull(rewind).findResult();
    if (past == null) {
      throw requireNonNull(rewind.findFailure()).toException();
    } else if (event == null) {
      Failure gap = events.findGap(source.key());
      throw gap == null ? createNotFound() : gap.toException(); // The key was erased.
    } else if (instance == null) {
      instance = new DetachedInstance(past.image().state(), past.image().timers());
    }
    if (event instanceof Start start) {
      instance = new DetachedInstance(start.state(), start.timers());
    } else if (event instanceof RecordedCallback recorded && !recorded.isMergedWithNext()) {
      if (recorded.location().equals(source.location())) {
        callback = recorded;
      } else {
        instance.redo(recorded.effects());
      }
    }
    return Task.Progress.YIELDED;
  }

  private Task.Progress runCallback(
      RecordedCallback recorded, ActiveStream stream, ActiveModule module) {
    Invocation invocation = recorded.invocation().setRouter(new RecordedRouter(recorded.effects()));
    if (module.isExpired(invocation.getModuleVersion())) {
      throw new PawlException(
          ErrorCode.HISTORY_EXPIRED,
          "output %s is from version %d, whose code or configuration is no longer retained"
              .formatted(formatOutputId(), invocation.getModuleVersion()));
    }
    DetachedInstance before = requireNonNull(instance);
    DetachedInstance copy = new DetachedInstance(before.getState(), before.getEncodedTimers());
    return new DetachedRunner(services.executions(), services.scheduler(), stream.tenant(), module)
        .runCallback(
            copy,
            invocation,
            outcome -> {
              boolean isMatch =
                  new EffectComparison()
                      .addCallback(outcome.effects(), copy.getState(), recorded.effects());
              ReplayStep step = steps.describeStep(invocation, copy, outcome, isMatch);
              StepOrigin origin = new StepOrigin(recorded.key(), before.getState());
              before.redo(recorded.effects());
              result =
                  new Replay(
                      /* isFromCreation= */ false,
                      1,
                      List.of(step),
                      copy.getState(),
                      before.getState(),
                      isMatch,
                      0,
                      /* isUnfinished= */ false,
                      origin);
            });
  }
}
