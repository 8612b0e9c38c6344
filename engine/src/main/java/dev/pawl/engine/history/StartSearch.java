package dev.pawl.engine.history;

import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.Origin;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.Timer;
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
 * Searches a partition's history, newest first, for where each of some instances starts, and for
 * the timers that have trapped since. The start is the result of the instance's {@link Rewind} if
 * it has one, and otherwise its last creation, reset or put. It needs no inputs.
 */
final class StartSearch extends BackwardScan {
  /** Of all keys together. The search leaves out the last keys to stay within it. */
  static final int MAX_TRAPPED_TIMER_COUNT = 32_768;

  private final Deque<String> includedKeys;
  private final Map<String, Set<Timer>> trappedTimersByKey = new HashMap<>();
  private final Map<String, Rewind> rewindsByKey = new HashMap<>();
  private final Set<String> remainingKeys;
  private final HistoryParser parser;
  private final Map<String, Location> startsByKey = new HashMap<>();
  private boolean collectsTrappedTimers = true;
  private boolean hasPassedStartTime;
  private int trappedTimerCount;
  private long rewindBytes;
  private long maxRewindBytes;

  /** {@code keys} are in the order of their batch. */
  StartSearch(HistoryScope scope, Collection<String> keys, long lastIndex) {
    super(scope, lastIndex);
    includedKeys = new ArrayDeque<>(keys);
    remainingKeys = new HashSet<>(keys);
    parser = scope.createParser(remainingKeys::contains);
  }

  /** Leaves out the last keys if the rewinds outgrow {@code maxBytes}. */
  StartSearch(HistoryScope scope, List<Rewind> rewinds, long lastIndex, long maxBytes) {
    this(scope, rewinds.stream().map(Rewind::getKey).toList(), lastIndex);
    rewinds.forEach(rewind -> rewindsByKey.put(rewind.getKey(), rewind));
    rewindBytes = rewinds.stream().mapToLong(Rewind::getSizeBytes).sum();
    maxRewindBytes = maxBytes;
  }

  StartSearch ignoreTrappedTimers() {
    collectsTrappedTimers = false;
    return this;
  }

  @Override
  boolean visitCommand(LogEntry entry, boolean isBeforeStartTime) {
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
        parser.parseEntry(entry.index(), entry.payload(), /* hasInputs= */ false).reversed()) {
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
    } else if (event instanceof Start start && start.origin() != Origin.REBUILD) {
      remainingKeys.remove(start.key());
      if (start.origin() != Origin.RESTORE) {
        startsByKey.put(start.key(), start.location());
      }
    }
    if (event instanceof MissingInput checkpoint
        && checkpoint.trappedTimer() != null
        && collectsTrappedTimers
        && !hasPassedStartTime
        && trappedTimersByKey
            .computeIfAbsent(event.key(), _ -> new HashSet<>())
            .add(checkpoint.trappedTimer())) {
      trappedTimerCount++;
    }
    truncateToLimits();
  }

  private void truncateToLimits() {
    while ((trappedTimerCount > MAX_TRAPPED_TIMER_COUNT || rewindBytes > maxRewindBytes)
        && includedKeys.size() > 1) {
      String lastKey = includedKeys.removeLast();
      trappedTimerCount -= getTrappedTimers(lastKey).size();
      trappedTimersByKey.remove(lastKey);
      remainingKeys.remove(lastKey);
      Rewind rewind = rewindsByKey.remove(lastKey);
      rewindBytes -= rewind == null ? 0 : rewind.getSizeBytes();
    }
    if (trappedTimerCount > MAX_TRAPPED_TIMER_COUNT) {
      remainingKeys.clear();
    }
  }

  private List<Rewind> listRemainingRewinds() {
    return rewindsByKey.values().stream().filter(rewind -> !rewind.isFinished()).toList();
  }

  /** Ends the rewinds, after the last read. */
  void finish() {
    Failure gap = findGap();
    for (Rewind rewind : listRemainingRewinds()) {
      if (gap != null) {
        rewind.fail(gap);
      } else if (remainingKeys.contains(rewind.getKey())) {
        rewind.finish();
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

  /** The set is incomplete if it exceeds {@link #MAX_TRAPPED_TIMER_COUNT}. */
  Set<Timer> getTrappedTimers(String key) {
    return trappedTimersByKey.getOrDefault(key, Set.of());
  }

  @Nullable Rewind findRewind(String key) {
    return rewindsByKey.get(key);
  }

  /** Omits the instances whose start precedes the history, or a restore, gap or damage in it. */
  Map<String, Location> getStartsByKey() {
    return startsByKey;
  }
}
