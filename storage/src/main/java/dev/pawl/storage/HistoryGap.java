package dev.pawl.storage;

/**
 * Entries that a group's history lacks, because a snapshot skipped them or they are damaged. It is
 * named by the entry that follows it, since logs that share an entry share all before it.
 *
 * @param successorIndex exceeds the log's last index if no entry follows the gap yet
 * @param successorTerm 0 in that case
 */
public record HistoryGap(long successorIndex, long successorTerm) {
  /** The outcome of {@link GroupLog#importHistory}. */
  public enum ImportResult {
    STORED,
    /** The chunk is beyond the age or the size of history, and so is every older one. */
    OVER_BUDGET,
    /** The volume lacks space or a write has failed, so the gap remains. */
    FAILED
  }
}
