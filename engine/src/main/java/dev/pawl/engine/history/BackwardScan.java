package dev.pawl.engine.history;

import dev.pawl.engine.log.HistoryParser;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.replication.Replica;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a tenant's history newest first, in parts of bounded size. During a read, only the reading
 * thread may use it.
 */
abstract class BackwardScan implements GroupLog.HistoryVisitor {
  /** Ends a read, since all partitions of a node share the threads that read history. */
  static final int MAX_READ_BYTES = 16 << 20;

  /** What reading an entry costs, besides its payload. */
  static final int ENTRY_OVERHEAD_BYTES = 4 << 10;

  private final HistoryScope scope;
  private long nextIndex;
  private long readBytes;
  private boolean isSatisfied;
  private boolean hasPassedStartTime;

  /** The scan has provably passed every entry of its tenant from this time on. */
  private long historyStartMillis = Long.MAX_VALUE;

  private @Nullable String damage;

  BackwardScan(HistoryScope scope, long lastIndex) {
    this.scope = scope;
    nextIndex = lastIndex;
  }

  /** Takes the next older command, and returns whether the scan needs more. */
  abstract boolean visitCommand(LogEntry entry, boolean isBeforeStartTime);

  /** Reads the next part of the history, and tells {@code onDone} whether the scan has ended. */
  final void readMore(Replica replica, Consumer<Boolean> onDone) {
    readBytes = 0;
    replica.readHistory(
        nextIndex, this, () -> onDone.accept(isSatisfied || readBytes < MAX_READ_BYTES));
  }

  @Override
  public int getOwnerId() {
    return scope.tenantId();
  }

  @Override
  public final boolean visit(LogEntry entry) {
    if (entry.isCommand()) {
      if (scope.hasStartTime()) {
        historyStartMillis = Math.min(historyStartMillis, getProposalMillis(entry) + 1);
        hasPassedStartTime = historyStartMillis <= scope.sinceMillis();
      }
      isSatisfied = !visitCommand(entry, hasPassedStartTime);
    }
    nextIndex = entry.index() - 1;
    readBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
    return !isSatisfied && readBytes < MAX_READ_BYTES;
  }

  @Override
  public final long getProposalMillis(LogEntry entry) {
    return entry.isCommand() ? HistoryParser.readTimeMillis(entry.payload()) : Long.MAX_VALUE;
  }

  @Override
  public final void onHistoryEnd(long startMillis) {
    historyStartMillis = Math.min(historyStartMillis, startMillis);
  }

  @Override
  public final void onDamage(String description) {
    damage = description;
  }

  final @Nullable String findDamage() {
    return damage;
  }

  /** Returns why a scan that has run out of history may have missed an entry of its scope. */
  final @Nullable Failure findGap() {
    if (hasPassedStartTime) {
      return null;
    } else if (damage != null) {
      return scope.describeDamage(damage);
    }
    return isSatisfied || !scope.hasStartTime() || historyStartMillis <= scope.sinceMillis()
        ? null
        : Failure.of(
            ErrorCode.HISTORY_EXPIRED,
            "the history on the leader of partition %d starts at %s, after the requested %s; 'pawl tenant usage' shows each stream's history_start"
                .formatted(
                    scope.partitionId(),
                    historyStartMillis == Long.MAX_VALUE
                        ? "its last snapshot"
                        : Instant.ofEpochMilli(historyStartMillis),
                    Instant.ofEpochMilli(scope.sinceMillis())));
  }
}
