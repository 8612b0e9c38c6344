package dev.pawl.engine.history;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.execution.DetachedRunner;
import dev.pawl.engine.history.BacktestedInstance.Step;
import dev.pawl.engine.history.copies.CopyRouter;
import dev.pawl.engine.history.copies.PastInstance;
import dev.pawl.engine.history.copies.RecordedHolds;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.schedule.Task;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.StateVersions;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies of instances with consecutive keys, which one pass over the history tests. If they and
 * their findings outgrow its memory, the last keys are left to the next batch. The first key never
 * is, so its findings may be taken at any time.
 */
final class BacktestBatch {
  /** Leaves room for the findings of one callback, which may have two sets of outputs. */
  private static final int MAX_BYTES = RebuildBatch.MAX_BYTES - (2 << 20);

  /** What an event costs the loop, besides its callbacks. */
  private static final int EVENT_FUEL = 200;

  private final HistoryServices services;
  private final StreamDirectory directory;
  private final HistoryScope scope;
  private final BacktestToken token;
  private final long lastIndex;
  private final RecordedHolds holds;
  private final SequencedMap<String, BacktestedInstance> copiesByKey = new LinkedHashMap<>();
  private @Nullable RewindLoader loader;
  private @Nullable BatchHistory history;

  /** The copy that may have a callback due. */
  private @Nullable BacktestedInstance activeCopy;

  private long sizeBytes;
  private boolean hasOmittedKeys;
  private boolean hasReadAllEvents;

  /** It takes the keys that follow those of {@code token}. */
  BacktestBatch(
      HistoryServices services,
      StreamDirectory directory,
      HistoryScope scope,
      BacktestToken token) {
    this.services = services;
    this.directory = directory;
    this.scope = scope;
    this.token = token;
    holds = new RecordedHolds(scope.streamId());
    lastIndex = Math.clamp(token.lastIndex(), 1, services.proposeAndGetLastIndex());
    loader =
        new RewindLoader(services, scope, Rewind.WriteRule.UNDO, MAX_BYTES * 3 / 4)
            .selectKeysAfter(token.lastKey(), lastIndex);
  }

  /** Takes a step. Returns {@code DONE} if no copy is left, or the first has had all callbacks. */
  Task.Progress runStep(ActiveStream stream, ActiveModule module, GuestModule code) {
    if (loader != null) {
      Task.Progress progress = loader.runStep(stream.tenant(), module);
      if (progress == Task.Progress.DONE) {
        startHistory(loader, module);
      }
      return progress == Task.Progress.DONE ? Task.Progress.YIELDED : progress;
    } else if (copiesByKey.isEmpty()) {
      return Task.Progress.DONE;
    }
    // One event can make any number of timers due, so the limit is checked before each callback.
    truncateToLimit();
    if (activeCopy == null && !hasReadAllEvents) {
      HistoryEvent event = requireNonNull(history).pollEvent();
      if (event == null) {
        hasReadAllEvents = !history.isWaiting();
        return hasReadAllEvents ? Task.Progress.YIELDED : Task.Progress.BLOCKED;
      }
      services.scheduler().chargeFuel(stream.tenant(), EVENT_FUEL);
      activeCopy = requireNonNull(copiesByKey.get(event.key()));
      activeCopy.addEvent(event);
    }
    if (activeCopy == null) {
      return endFirstCopy(stream, module, code);
    } else if (!runCallback(activeCopy, stream, module, code)) {
      activeCopy = null;
    }
    return Task.Progress.YIELDED;
  }

  private void startHistory(RewindLoader finished, ActiveModule module) {
    for (Rewind rewind : finished.getRewinds()) {
      BacktestReport report = new BacktestReport(rewind.getKey(), directory);
      report.omitFindings(rewind.getKey().equals(token.partialKey()) ? token.partialCount() : 0);
      copiesByKey.put(
          rewind.getKey(), new BacktestedInstance(module.getId(), rewind.getKey(), report, holds));
    }
    hasOmittedKeys = finished.hasOmittedKeys();
    StartSearch search =
        new StartSearch(
            scope,
            module.getDefinition(),
            copiesByKey.keySet(),
            finished.getRewinds(),
            services.proposeAndGetLastIndex(),
            MAX_BYTES);
    history =
        new BatchHistory(
            services, scope, copiesByKey.keySet(), search, ended -> startCopies(ended, module));
    history.endAt(lastIndex);
    loader = null;
  }

  private void startCopies(StartSearch search, ActiveModule module) {
    holds.addAll(search.getHolds());
    sizeBytes += holds.getSizeBytes();
    while (copiesByKey.size() > search.getIncludedKeyCount()) {
      copiesByKey.pollLastEntry();
      hasOmittedKeys = true;
    }
    for (BacktestedInstance copy : copiesByKey.values()) {
      Rewind rewind = requireNonNull(search.findRewind(copy.getKey()));
      PastInstance past = rewind.findResult();
      if (past != null) {
        copy.start(past, module);
      } else {
        copy.skip(requireNonNull(rewind.findFailure()));
      }
      sizeBytes += copy.getSizeBytes();
    }
  }

  /** Fires the timers that the first copy has set, and that are due before the backtest's end. */
  private Task.Progress endFirstCopy(ActiveStream stream, ActiveModule module, GuestModule code) {
    BacktestedInstance copy = copiesByKey.sequencedValues().getFirst();
    Failure gap =
        copy.getReport().isSkipped() ? null : requireNonNull(history).findGap(copy.getKey());
    if (gap != null) {
      sizeBytes -= copy.getSizeBytes();
      copy.skip(gap);
      sizeBytes += copy.getSizeBytes();
    }
    copy.advanceTime(token.untilMillis());
    return runCallback(copy, stream, module, code) ? Task.Progress.YIELDED : Task.Progress.DONE;
  }

  /** Returns false if the copy has no callback due. */
  private boolean runCallback(
      BacktestedInstance copy, ActiveStream stream, ActiveModule module, GuestModule code) {
    StateVersions layouts =
        Objects.requireNonNullElseGet(
            code.getStateVersions(), () -> new StateVersions(token.layout(), token.layout()));
    int oldSizeBytes = copy.getSizeBytes();
    Step step = copy.pollStep(module, layouts);
    sizeBytes += copy.getSizeBytes() - oldSizeBytes;
    if (step == null) {
      return false;
    }
    int startSizeBytes = copy.getSizeBytes();
    var _ =
        new DetachedRunner(services.executions(), services.scheduler(), stream.tenant(), module)
            .runCallback(
                code,
                copy.getInstance(),
                step.invocation().setRouter(new CopyRouter(directory, stream, step.recorded())),
                result -> {
                  copy.onResult(step, result, layouts);
                  sizeBytes += copy.getSizeBytes() - startSizeBytes;
                });
    return true;
  }

  private void truncateToLimit() {
    while (sizeBytes > MAX_BYTES && copiesByKey.size() > 1) {
      removeCopy(copiesByKey.sequencedValues().getLast());
      hasOmittedKeys = true;
    }
  }

  void removeCopy(BacktestedInstance copy) {
    copiesByKey.remove(copy.getKey());
    requireNonNull(history).discardKey(copy.getKey());
    sizeBytes -= copy.getSizeBytes();
    if (copy.equals(activeCopy)) {
      activeCopy = null;
    }
  }

  /** A key that is still being loaded does not count, since its rewind sees every erasure. */
  boolean hasKey(String key) {
    return copiesByKey.containsKey(key);
  }

  @Nullable BacktestedInstance findFirstCopy() {
    return copiesByKey.isEmpty() ? null : copiesByKey.sequencedValues().getFirst();
  }

  /** Removes and returns the oldest finding of {@code copy}, or returns null. */
  @Nullable BacktestFinding pollFinding(BacktestedInstance copy) {
    BacktestFinding finding = copy.getReport().pollFinding();
    sizeBytes -= finding == null ? 0 : finding.getSizeBytes();
    return finding;
  }

  /** Returns whether higher keys were left to the next batch. */
  boolean hasOmittedKeys() {
    return hasOmittedKeys;
  }
}
