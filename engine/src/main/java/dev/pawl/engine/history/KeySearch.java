package dev.pawl.engine.history;

import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.Failure;
import dev.pawl.storage.LogEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the lowest keys that have had a callback since a time, whether or not they still exist. */
final class KeySearch extends BackwardScan {
  private final HistoryParser parser;
  private final int maxBytes;
  private final TreeSet<String> keys = new TreeSet<>();

  /** The same keys, since most callbacks have one that is known. */
  private final Set<String> knownKeys = new HashSet<>();

  private @Nullable ReplacedModuleSearch replacedModules;
  private long sizeBytes;

  /** The lowest key that did not fit. */
  private @Nullable String endKey;

  /** Takes the keys above {@code lastKey} whose copies have at least {@code maxBytes}. */
  KeySearch(HistoryScope scope, long lastIndex, @Nullable String lastKey, int maxBytes) {
    super(scope, lastIndex);
    this.maxBytes = maxBytes;
    parser =
        scope.createParser(
            key ->
                (lastKey == null || key.compareTo(lastKey) > 0)
                    && (endKey == null || key.compareTo(endKey) < 0)
                    && !knownKeys.contains(key));
  }

  /** Makes the search fail if the module has had a callback under an earlier id. */
  void refuseReplacedModules(HistoryScope scope) {
    replacedModules = ReplacedModuleSearch.createIfNeeded(scope);
  }

  /** Returns why a search that has ended may have missed a key, or null. */
  @Nullable Failure findFailure() {
    Failure failure = replacedModules == null ? null : replacedModules.findFailure();
    return failure != null ? failure : findGap();
  }

  @Override
  boolean visitCommand(LogEntry entry, boolean isBeforeStartTime) {
    if (!isBeforeStartTime) {
      parser.visitCallbackKeys(entry.payload(), this::addKey);
      if (replacedModules != null) {
        replacedModules.visitEntry(entry.payload());
      }
    }
    return !isBeforeStartTime;
  }

  private void addKey(String key) {
    keys.add(key);
    knownKeys.add(key);
    sizeBytes += Rewind.getKeyBytes(key);
    while (sizeBytes > maxBytes) {
      endKey = keys.removeLast();
      knownKeys.remove(endKey);
      sizeBytes -= Rewind.getKeyBytes(endKey);
    }
  }

  List<String> listKeys() {
    return List.copyOf(keys);
  }

  boolean hasOmittedKeys() {
    return endKey != null;
  }
}
