package dev.pawl.engine.history;

import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.MissingInput;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.replication.Replica;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches a partition's history, newest first, for the last creation, reset or put of each of some
 * instances, and for the timers that have trapped since. It needs no inputs. During a read, only
 * the reading thread may use it.
 */
final class StartSearch implements GroupLog.HistoryVisitor {
  /** Ends a read, since all partitions of a node share the threads that read history. */
  static final int MAX_READ_BYTES = 16 << 20;

  /** What reading an entry costs, besides its payload. */
  static final int ENTRY_OVERHEAD_BYTES = 4 << 10;

  /** Of all keys together. The search leaves out the last keys to stay within it. */
  static final int MAX_TRAPPED_TIMER_COUNT = 32_768;

  private final int tenantId;
  private final Deque<String> includedKeys;
  private final Map<String, Set<Timer>> trappedTimersByKey = new HashMap<>();
  private final Set<String> remainingKeys;
  private final HistoryParser parser;
  private final Map<String, Location> startsByKey = new HashMap<>();
  private long nextIndex;
  private long readBytes;
  private int trappedTimerCount;
  private @Nullable String damage;

  StartSearch(int tenantId, int moduleId, SequencedSet<String> keys, long lastIndex) {
    this.tenantId = tenantId;
    includedKeys = new ArrayDeque<>(keys);
    remainingKeys = new HashSet<>(keys);
    parser = new HistoryParser(moduleId, remainingKeys::contains);
    nextIndex = lastIndex;
  }

  /** Reads the next part of the history, and tells {@code onDone} whether the search has ended. */
  void readMore(Replica replica, Consumer<Boolean> onDone) {
    readBytes = 0;
    replica.readHistory(
        nextIndex,
        this,
        () -> onDone.accept(remainingKeys.isEmpty() || readBytes < MAX_READ_BYTES));
  }

  @Override
  public int getOwnerId() {
    return tenantId;
  }

  @Override
  public boolean visit(LogEntry entry) {
    if (entry.isCommand()) {
      for (HistoryEvent event :
          parser.parseEntry(entry.index(), entry.payload(), /* hasInputs= */ false).reversed()) {
        if (event instanceof Start start
            && start.origin() != HistoryEvent.Origin.REBUILD
            && remainingKeys.remove(start.key())) {
          if (start.origin() == HistoryEvent.Origin.NEW) {
            startsByKey.put(start.key(), start.location());
          }
        } else if (event instanceof MissingInput(String key, _, Timer timer)
            && timer != null
            && remainingKeys.contains(key)) {
          addTrappedTimer(key, timer);
        }
      }
    }
    nextIndex = entry.index() - 1;
    readBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
    return !remainingKeys.isEmpty() && readBytes < MAX_READ_BYTES;
  }

  private void addTrappedTimer(String key, Timer timer) {
    if (trappedTimersByKey.computeIfAbsent(key, _ -> new HashSet<>()).add(timer)) {
      trappedTimerCount++;
    }
    while (trappedTimerCount > MAX_TRAPPED_TIMER_COUNT && includedKeys.size() > 1) {
      String lastKey = includedKeys.removeLast();
      trappedTimerCount -= getTrappedTimers(lastKey).size();
      trappedTimersByKey.remove(lastKey);
      remainingKeys.remove(lastKey);
    }
    if (trappedTimerCount > MAX_TRAPPED_TIMER_COUNT) {
      remainingKeys.clear();
    }
  }

  /** Returns how many of the first keys the search has covered, which is at least one. */
  int getIncludedKeyCount() {
    return includedKeys.size();
  }

  /** The set is incomplete if it exceeds {@link #MAX_TRAPPED_TIMER_COUNT}. */
  Set<Timer> getTrappedTimers(String key) {
    return trappedTimersByKey.getOrDefault(key, Set.of());
  }

  @Override
  public void onDamage(String description) {
    damage = description;
  }

  /** Omits the instances whose start precedes the history, or a restore, gap or damage in it. */
  Map<String, Location> getStartsByKey() {
    return startsByKey;
  }

  @Nullable String findDamage() {
    return damage;
  }
}
