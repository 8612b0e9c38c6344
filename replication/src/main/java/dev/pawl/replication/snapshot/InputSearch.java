package dev.pawl.replication.snapshot;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.HistoryGap;
import dev.pawl.storage.LogEntry;
import org.jspecify.annotations.Nullable;

/** One bounded step of the search for the newest entry that lacks its inputs. */
final class InputSearch implements GroupLog.HistoryVisitor {
  /** Bounds the time for which replays wait for the thread. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final long startIndex;
  private long successorTerm;
  private long readBytes;
  private long nextIndex;
  private long visitedIndex;
  private @Nullable HistoryGap gap;
  private boolean hasFoundDamage;

  /** The visit must begin at the successor of {@code startIndex}, if the log has one. */
  InputSearch(long startIndex) {
    this.startIndex = startIndex;
    visitedIndex = startIndex;
  }

  @Override
  public boolean visit(LogEntry entry) {
    visitedIndex = Math.min(entry.index(), startIndex);
    if (entry.index() <= startIndex && entry.type() == LogEntry.COMMAND_WITHOUT_INPUTS) {
      gap = new HistoryGap(entry.index() + 1, successorTerm);
      nextIndex = entry.index();
      return false;
    }
    successorTerm = entry.term();
    readBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
    if (entry.index() <= startIndex && readBytes >= MAX_BYTES) {
      nextIndex = entry.index() - 1;
      return false;
    }
    return true;
  }

  @Override
  public void onDamage(String description) {
    hasFoundDamage = true;
  }

  /** Returns the gap that ends with the entry that was found, or null. */
  @Nullable HistoryGap getGap() {
    return gap;
  }

  /**
   * Returns the newest entry that may still lack its inputs, or 0 at the start of the history.
   * Damage is such a start, unless {@code mayRepairDamage}.
   */
  long getSearchIndex(boolean mayRepairDamage) {
    return hasFoundDamage && mayRepairDamage ? visitedIndex : nextIndex;
  }
}
