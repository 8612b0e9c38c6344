package dev.pawl.engine.history;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.execution.DetachedRunner;
import dev.pawl.engine.history.copies.CopyRouter;
import dev.pawl.engine.history.copies.RecordedHolds;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.Retained;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies of instances with consecutive keys, which one pass over the history rebuilds. The live
 * instances keep running, and the copies follow them until each is removed.
 */
final class RebuildBatch {
  /** Of the copies. If their states outgrow it, the last keys are left to the next batch. */
  static final int MAX_BYTES = 8 << 20;

  /** Each message that arrives during a rebuild is an event more, so events must be the faster. */
  private static final int EVENTS_PER_STEP = 4;

  // A batch gives up after this many new events, and this many more for each older one.
  private static final int MIN_CATCH_UP_EVENT_COUNT = 10_000;
  private static final int CATCH_UP_EVENTS_PER_OLD_EVENT = 4;

  private final HistoryServices services;
  private final HistoryScope scope;
  private final Scheduler scheduler;
  private final StreamDirectory directory;
  private final RebuildConfig config;
  private final long startIndex;
  private final RecordedHolds holds;
  private final DeadLetterSearch deadLetters;
  private final SequencedMap<String, RebuiltInstance> copiesByKey = new LinkedHashMap<>();
  private @Nullable PlannedCallback plannedCallback;
  private @Nullable BatchHistory history;
  private long sizeBytes;
  private boolean isTruncated;

  /** The last entry when the first event since the batch had caught up was taken, or else 0. */
  private long lastOldIndex;

  private long remainingCatchUpCount;

  private record PlannedCallback(RebuiltInstance copy, RebuiltInstance.Step step) {}

  /** See {@link RebuildToken} for {@code startIndex}. */
  RebuildBatch(
      HistoryServices services,
      StreamDirectory directory,
      HistoryScope scope,
      RebuildConfig config,
      long startIndex) {
    this.directory = directory;
    this.startIndex = startIndex;
    holds = new RecordedHolds(scope.streamId());
    deadLetters = new DeadLetterSearch(services, scope.streamId(), copiesByKey::get);
    this.services = services;
    this.scope = scope;
    this.config = config;
    scheduler = services.scheduler();
  }

  /** Adds the next key, before the first {@link #catchUp}. */
  void addKey(String key, ActiveModule module) {
    RebuiltInstance copy = new RebuiltInstance(key, module, config, startIndex, holds);
    copiesByKey.put(key, copy);
    sizeBytes += copy.getSizeBytes();
  }

  /** Adds all keys of a rebuild that has a start time. */
  void addRewinds(List<Rewind> rewinds, ActiveModule module) {
    rewinds.forEach(rewind -> addKey(rewind.getKey(), module));
    startHistory(rewinds, module);
  }

  private void startHistory(List<Rewind> rewinds, ActiveModule module) {
    StartSearch search =
        new StartSearch(
            scope,
            module.getDefinition(),
            copiesByKey.keySet(),
            rewinds,
            services.proposeAndGetLastIndex(),
            MAX_BYTES);
    history =
        new BatchHistory(
            services, scope, copiesByKey.keySet(), search, ended -> onSearchEnded(ended, module));
  }

  boolean hasRoomForKey() {
    return history == null && sizeBytes < MAX_BYTES * 3 / 4;
  }

  /** Takes a step. Returns {@code DONE} if the copies reflect every record of the leader. */
  Task.Progress catchUp(ActiveStream stream, ActiveModule module) {
    if (history == null) {
      startHistory(List.of(), module);
    }
    if (remainingCatchUpCount < 0) {
      throw new PawlException(
          ErrorCode.QUOTA_EXCEEDED,
          "the rebuild cannot catch up in partition %d, because the tenant's new messages use most of its fuel there; send less, or raise fuel-per-second"
              .formatted(scope.partitionId()));
    }
    for (int count = 0; count < EVENTS_PER_STEP && scheduler.canRun(stream.tenant()); count++) {
      if (plannedCallback == null) {
        truncateToLimit();
        HistoryEvent event = requireNonNull(history).pollEvent();
        if (event == null && history.isWaiting()) {
          return Task.Progress.BLOCKED;
        } else if (event == null) {
          lastOldIndex = 0;
          return Task.Progress.DONE;
        }
        countEvent(event);
        addEvent(event, module);
      }
      if (plannedCallback != null
          && runCallback(plannedCallback, stream, module) == Task.Progress.BLOCKED) {
        return Task.Progress.BLOCKED;
      }
    }
    return Task.Progress.YIELDED;
  }

  private void onSearchEnded(StartSearch search, ActiveModule module) {
    holds.addAll(search.getHolds());
    sizeBytes += holds.getSizeBytes();
    while (copiesByKey.size() > search.getIncludedKeyCount()) {
      deferLastKey();
    }
    for (RebuiltInstance copy : copiesByKey.values()) {
      int oldSizeBytes = copy.getSizeBytes();
      Rewind rewind = search.findRewind(copy.getKey());
      if (rewind != null) {
        copy.startFrom(rewind, module);
      }
      sizeBytes += copy.getSizeBytes() - oldSizeBytes;
    }
  }

  private void countEvent(HistoryEvent event) {
    if (lastOldIndex == 0) {
      lastOldIndex = services.replica().getAppliedIndex();
      remainingCatchUpCount = MIN_CATCH_UP_EVENT_COUNT;
    }
    boolean isOld = event.location().entryIndex() <= lastOldIndex;
    remainingCatchUpCount += isOld ? CATCH_UP_EVENTS_PER_OLD_EVENT : -1;
  }

  /** Returns whether a copy that has caught up must first fire a timer, in {@link #catchUp}. */
  boolean planDueTimer(RebuiltInstance copy, ActiveModule module) {
    if (findFailure(copy) != null) {
      return false;
    }
    // A timer that is held now stays in the result, and fires live.
    copy.advanceTime(services.log().readTimerHorizonMillis(scope.streamId()));
    planCallback(copy, module, copy.getSizeBytes());
    return plannedCallback != null;
  }

  /**
   * Returns {@code DONE} once {@link #takeDeadLetters} can answer for a copy that has caught up.
   */
  Task.Progress searchDeadLetters(RebuiltInstance copy, Tenant tenant, ActiveModule module) {
    return copy.getResolvedTraps().isEmpty() || findFailure(copy) != null
        ? Task.Progress.DONE
        : deadLetters.runStep(tenant, module);
  }

  /** See {@link DeadLetterSearch#takeDeadLetters}. */
  List<Retained> takeDeadLetters(RebuiltInstance copy) {
    return deadLetters.takeDeadLetters(copy);
  }

  void onDeadLetterRemoved(long sequence) {
    deadLetters.onDeadLetterRemoved(sequence);
  }

  /** Continues with a copy that has changed since it had {@code oldSizeBytes}. */
  private void planCallback(RebuiltInstance copy, ActiveModule module, int oldSizeBytes) {
    RebuiltInstance.Step step = copy.pollStep(module);
    plannedCallback = step == null ? null : new PlannedCallback(copy, step);
    sizeBytes += copy.getSizeBytes() - oldSizeBytes;
    if (copy.findFailure() != null) {
      requireNonNull(history).discardKey(copy.getKey());
    }
  }

  private void addEvent(HistoryEvent event, ActiveModule module) {
    RebuiltInstance copy = requireNonNull(copiesByKey.get(event.key()));
    int oldSizeBytes = copy.getSizeBytes();
    copy.addEvent(event, module);
    planCallback(copy, module, oldSizeBytes);
  }

  private Task.Progress runCallback(
      PlannedCallback callback, ActiveStream stream, ActiveModule module) {
    RebuiltInstance.Step step = callback.step();
    RebuiltInstance copy = callback.copy();
    int oldSizeBytes = copy.getSizeBytes();
    GuestModule code;
    try {
      code = module.findCodeWithConfig(step.invocation().getModuleVersion(), step.configVersion());
    } catch (InvalidModuleException e) {
      copy.onInvalidConfig(step, e);
      planCallback(copy, module, oldSizeBytes);
      return Task.Progress.YIELDED;
    }
    return new DetachedRunner(services.executions(), scheduler, stream.tenant(), module)
        .runCallback(
            code,
            copy.getInstance(),
            step.invocation().setRouter(new CopyRouter(directory, stream, step.recorded())),
            result -> {
              copy.onResult(step, result.trap());
              planCallback(copy, module, oldSizeBytes);
            });
  }

  private void truncateToLimit() {
    while (sizeBytes + deadLetters.getSizeBytes() > MAX_BYTES && copiesByKey.size() > 1) {
      deferLastKey();
    }
  }

  private void deferLastKey() {
    removeCopy(requireNonNull(copiesByKey.lastEntry()).getValue());
    isTruncated = true;
  }

  /** Returns whether keys that were added have been left to the next batch. */
  boolean isTruncated() {
    return isTruncated;
  }

  /** Returns a view of the remaining copies, in key order. */
  SequencedCollection<RebuiltInstance> getCopies() {
    return copiesByKey.sequencedValues();
  }

  /** Returns why a copy that has caught up may not replace its instance, or null. */
  @Nullable Failure findFailure(RebuiltInstance copy) {
    Failure failure = copy.findFailure();
    if (failure == null && deadLetters.hasTooManyMatches(copy.getKey())) {
      return RebuiltInstance.TOO_MANY_TRAPS;
    }
    return failure != null ? failure : requireNonNull(history).findGap(copy.getKey());
  }

  void removeCopy(RebuiltInstance copy) {
    copiesByKey.remove(copy.getKey());
    requireNonNull(history).discardKey(copy.getKey());
    deadLetters.removeKey(copy.getKey());
    sizeBytes -= copy.getSizeBytes();
  }

  void onProposed(long index, byte[] entry) {
    if (history != null) {
      history.onProposed(index, entry);
      holds.addEntry(entry);
    }
  }
}
