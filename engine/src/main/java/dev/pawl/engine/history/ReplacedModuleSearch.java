package dev.pawl.engine.history;

import dev.pawl.engine.log.Format1Entry;
import dev.pawl.engine.log.RecordCursor;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.log.TenantExtracts;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds callbacks that a module ran under an earlier id, before its state was reset or it was
 * removed and deployed again. No record has the states that were dropped then, so a backtest cannot
 * include those callbacks. It visits entries newest first.
 *
 * <p>The log has no names. So any older module of the stream that is no longer defined counts,
 * unless it has run after this one began to.
 */
final class ReplacedModuleSearch {
  private final HistoryScope scope;
  private final Map<Integer, Long> lastMillisByModuleId = new HashMap<>();
  private final Set<Integer> concurrentModuleIds = new HashSet<>();

  private ReplacedModuleSearch(HistoryScope scope) {
    this.scope = scope;
  }

  /** Returns null if no earlier id of the module can have run since the scope's start time. */
  static @Nullable ReplacedModuleSearch createIfNeeded(HistoryScope scope) {
    ModuleDefinition.Version first = scope.getModule().versions().getFirst();
    return first.number() > 1 || scope.sinceMillis() < first.deployedAtMillis()
        ? new ReplacedModuleSearch(scope)
        : null;
  }

  void visitEntry(byte[] payload) {
    Set<Integer> newerModuleIds = Set.copyOf(lastMillisByModuleId.keySet());
    byte[] entry = Format1Entry.translate(TenantExtracts.unwrapEntry(payload), 0);
    int streamId = 0;
    for (RecordCursor record = new RecordCursor().openEntry(entry); record.advance(); ) {
      if (record.getType() == RecordType.SUBJECT) {
        streamId = record.getStreamId();
      } else if (record.getType() == RecordType.CHECKPOINT && streamId == scope.streamId()) {
        if (record.getModuleId() == scope.moduleId()) {
          concurrentModuleIds.addAll(newerModuleIds);
        } else if (scope.mayBeReplacedModule(record.getModuleId(), record.getModuleVersion())) {
          lastMillisByModuleId.putIfAbsent(record.getModuleId(), record.getHeader().timeMillis());
        }
      }
    }
  }

  /** Returns why the visited entries cannot be backtested, or null. */
  @Nullable Failure findFailure() {
    ModuleDefinition module = scope.getModule();
    long deployMillis = module.versions().getFirst().deployedAtMillis();
    return lastMillisByModuleId.entrySet().stream()
        .filter(entry -> !concurrentModuleIds.contains(entry.getKey()))
        .map(entry -> Math.max(entry.getValue() + 1, deployMillis))
        .max(Long::compare)
        .map(
            startMillis ->
                Failure.of(
                    ErrorCode.HISTORY_EXPIRED,
                    "module %s replaced the states of an earlier module at %s, after the requested time; choose that time or a later one"
                        .formatted(module.name(), Instant.ofEpochMilli(startMillis))))
        .orElse(null);
  }
}
