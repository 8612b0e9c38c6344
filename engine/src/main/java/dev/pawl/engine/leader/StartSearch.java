package dev.pawl.engine.leader;

import dev.pawl.engine.log.HistoryEvent;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.engine.log.HistoryParser;
import dev.pawl.replication.Replica;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches a partition's history, newest first, for the last creation, reset or put of each of some
 * instances. It needs no inputs. During a read, only the reading thread may use it.
 */
final class StartSearch implements GroupLog.HistoryVisitor {
  /** Ends a read, since all partitions of a node share the threads that read history. */
  static final int MAX_READ_BYTES = 16 << 20;

  /** What reading an entry costs, besides its payload. */
  static final int ENTRY_OVERHEAD_BYTES = 4 << 10;

  private final Set<String> remainingKeys;
  private final HistoryParser parser;
  private final Map<String, Location> startsByKey = new HashMap<>();
  private long nextIndex;
  private long readBytes;
  private @Nullable String damage;

  StartSearch(int moduleId, Set<String> keys, long lastIndex) {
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
  public boolean visit(LogEntry entry) {
    if (entry.isCommand()) {
      for (HistoryEvent event :
          parser.parseEntry(entry.index(), entry.payload(), /* hasInputs= */ false).reversed()) {
        if (event instanceof Start start
            && !start.isRebuild()
            && remainingKeys.remove(start.key())) {
          startsByKey.put(start.key(), start.location());
        }
      }
    }
    nextIndex = entry.index() - 1;
    readBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
    return !remainingKeys.isEmpty() && readBytes < MAX_READ_BYTES;
  }

  @Override
  public void onDamage(String description) {
    damage = description;
  }

  /** Omits the instances whose start precedes the history, or a gap or damage in it. */
  Map<String, Location> getStartsByKey() {
    return startsByKey;
  }

  @Nullable String findDamage() {
    return damage;
  }
}
