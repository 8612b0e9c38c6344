package dev.pawl.storage;

/**
 * Entries that a group's history lacks, because a snapshot skipped them or they are damaged. It is
 * named by the entry that follows it, since logs that share an entry share all before it.
 *
 * @param successorIndex exceeds the log's last index if no entry follows the gap yet
 * @param successorTerm 0 in that case
 * @param lastTerm the term of the gap's last entry if a snapshot ended there, or 0 if it is
 *     unknown. It identifies the gap to a log that ends there too, and so lacks the successor
 * @param successorSegment no later than the local WAL's segment that had the successor when the gap
 *     was found, or 0. The segment may be deleted before a chunk arrives
 */
public record HistoryGap(
    long successorIndex, long successorTerm, long lastTerm, long successorSegment) {
  public HistoryGap(long successorIndex, long successorTerm, long lastTerm) {
    this(successorIndex, successorTerm, lastTerm, 0);
  }

  public HistoryGap(long successorIndex, long successorTerm) {
    this(successorIndex, successorTerm, 0);
  }

  /** The outcome of {@link GroupLog#importHistory}. */
  public enum ImportResult {
    STORED,
    /** The chunk is beyond the age or the size of history, and so is every older one. */
    OVER_BUDGET,
    /** The volume lacks space or a write has failed, so the gap remains. */
    FAILED
  }
}
