package dev.pawl.engine.history;

import dev.pawl.engine.history.Rewind.UndoneRebuild;
import dev.pawl.engine.history.copies.PastInstance;
import dev.pawl.engine.history.copies.RecordedHolds;
import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches a partition's history, newest first, for where each of some instances starts. That is
 * the result of the instance's {@link Rewind} if it has one, and otherwise its last creation, reset
 * or put. An instance gets a rewind if an earlier rebuild started before that creation. The search
 * needs no inputs.
 */
final class StartSearch extends BackwardScan {
  /** Far more than the catalog's clock may be ahead of a partition's. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

  private final ModuleDefinition module;
  private final long maxRewindBytes;
  private final Deque<String> includedKeys;
  private final Map<String, UndoneRebuild> undoneRebuildsByKey = new HashMap<>();
  private final Map<String, Rewind> rewindsByKey = new HashMap<>();
  private final Set<String> remainingKeys;
  private final HistoryParser parser;
  private final RecordedHolds holds;
  private final Map<String, Location> startsByKey = new HashMap<>();
  private boolean hasPassedStartTime;
  private long rewindBytes;
  private @Nullable LogEntry oldestEntry;

  /**
   * Leaves out the last keys if the rewinds outgrow {@code maxRewindBytes}.
   *
   * @param keys in the order of their batch
   * @param rewinds one for each key if the scope has a start time, and otherwise none
   */
  StartSearch(
      HistoryScope scope,
      ModuleDefinition module,
      Collection<String> keys,
      List<Rewind> rewinds,
      long lastIndex,
      long maxRewindBytes) {
    super(scope, lastIndex);
    this.module = module;
    holds = new RecordedHolds(scope.streamId());
    this.maxRewindBytes = maxRewindBytes;
    includedKeys = new ArrayDeque<>(keys);
    remainingKeys = new HashSet<>(keys);
    parser = scope.createParser(remainingKeys::contains);
    hasPassedStartTime = !scope.hasStartTime();
    rewinds.forEach(this::addRewind);
  }

  private void addRewind(Rewind rewind) {
    rewindsByKey.put(rewind.getKey(), rewind);
    rewindBytes += rewind.getSizeBytes();
  }

  @Override
  boolean visitCommand(LogEntry entry, boolean isBeforeStartTime) {
    oldestEntry = entry;
    if (isBeforeStartTime && !hasPassedStartTime) {
      hasPassedStartTime = true;
      for (Rewind rewind : listRemainingRewinds()) {
        rewind.onStartTimePassed();
        if (rewind.isFinished()) {
          remainingKeys.remove(rewind.getKey());
        }
      }
    }
    for (HistoryEvent event :
        parser
            .parseEntry(entry.index(), entry.payload(), /* hasInputs= */ false, holds::addRecord)
            .reversed()) {
      if (remainingKeys.contains(event.key())) {
        addEvent(event);
      }
    }
    return !remainingKeys.isEmpty();
  }

  private void addEvent(HistoryEvent event) {
    Rewind rewind = rewindsByKey.get(event.key());
    if (rewind != null) {
      int oldSizeBytes = rewind.getSizeBytes();
      rewind.addEvent(event, hasPassedStartTime);
      rewindBytes += rewind.getSizeBytes() - oldSizeBytes;
      if (rewind.isFinished()) {
        remainingKeys.remove(event.key());
      }
    } else if (event instanceof Start start) {
      addStart(start);
    }
    truncateToLimit();
  }

  private void addStart(Start start) {
    UndoneRebuild undone = undoneRebuildsByKey.get(start.key());
    if (start.origin() == Origin.REBUILD) {
      undoneRebuildsByKey.compute(
          start.key(), (_, _) -> UndoneRebuild.selectEarliest(undone, start));
    } else if (start.origin() == Origin.CREATION
        && undone != null
        && undone.firstLocation().isBefore(start.location())) {
      addRewind(Rewind.continueBefore(start, undone, module));
    } else {
      remainingKeys.remove(start.key());
      if (start.origin() != Origin.RESTORE) {
        startsByKey.put(start.key(), start.location());
      }
    }
  }

  private void truncateToLimit() {
    while (rewindBytes > maxRewindBytes && includedKeys.size() > 1) {
      String lastKey = includedKeys.removeLast();
      remainingKeys.remove(lastKey);
      Rewind rewind = rewindsByKey.remove(lastKey);
      rewindBytes -= rewind == null ? 0 : rewind.getSizeBytes();
    }
  }

  private List<Rewind> listRemainingRewinds() {
    return rewindsByKey.values().stream().filter(rewind -> !rewind.isFinished()).toList();
  }

  /** Returns whether no event of the module can precede the entries that the search has read. */
  private boolean hasReadWholeHistory() {
    ModuleDefinition.Version first = module.versions().getFirst();
    return oldestEntry != null
        && (HistoryParser.isFirstEntry(oldestEntry.payload())
            || (first.number() == 1
                && HistoryParser.readTimeMillis(oldestEntry.payload())
                    < first.deployedAtMillis() - MAX_CLOCK_SKEW_MILLIS));
  }

  /** Ends the rewinds, after the last read. */
  void finish() {
    Failure gap = findGap();
    for (Rewind rewind : listRemainingRewinds()) {
      if (gap != null) {
        rewind.fail(gap);
      } else if (remainingKeys.contains(rewind.getKey())) {
        rewind.finishAtHistoryStart(hasReadWholeHistory());
      }
    }
    rewindsByKey.forEach(
        (key, rewind) -> {
          PastInstance past = rewind.findResult();
          if (past != null) {
            startsByKey.put(key, past.location());
          }
        });
  }

  /** Returns how many of the first keys the search has covered, which is at least one. */
  int getIncludedKeyCount() {
    return includedKeys.size();
  }

  /** Returns those since the earliest start. */
  RecordedHolds getHolds() {
    return holds;
  }

  @Nullable Rewind findRewind(String key) {
    return rewindsByKey.get(key);
  }

  /** Omits the instances whose start precedes the history, or a restore, gap or damage in it. */
  Map<String, Location> getStartsByKey() {
    return startsByKey;
  }
}
