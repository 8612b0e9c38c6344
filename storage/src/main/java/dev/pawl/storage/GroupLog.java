package dev.pawl.storage;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One group's part of the shared WAL. Writes are visible at once, and durable in call order after
 * {@link Storage#sync}.
 *
 * <p>The log holds the entries in ({@link #getBaseIndex}, {@link #getLastIndex}]. The base rises by
 * itself as segments are reclaimed, but never past the index given to {@link #release}.
 */
public interface GroupLog {
  /** Returns the index before the first entry; 0 for a new log. */
  long getBaseIndex();

  long getLastIndex();

  /** Returns the term of {@code index}, which is in [base index, last index]. */
  long getTerm(long index);

  /** Returns the last value given to {@link #saveHardState}, or an empty array. */
  byte[] getHardState();

  /**
   * Returns whether damage or an older copy of the disk may have undone synced writes of this log.
   * That is durable, and lasts until the next {@link #saveHardState}, which must record it.
   */
  boolean hasLostCommits();

  /** Stores replication's small durable state, which never pins a segment. */
  void saveHardState(byte[] hardState);

  /**
   * Appends an entry whose index is at most last index + 1, replacing all entries from there. A
   * released entry cannot be replaced.
   */
  void append(LogEntry entry);

  /**
   * Empties the log and sets its base, as after a snapshot. The entries before {@code baseIndex}
   * stay as history. A gap separates them from later entries, since they may not have committed.
   */
  void reset(long baseIndex, long baseTerm);

  /** Declares that the state store durably covers the entries up to {@code index}. */
  void release(long index);

  /**
   * While true, the base does not rise, even beyond the sizes of the log and the history, so a
   * follower can read all that follow its snapshot. Age and a lack of space override it. Not
   * durable.
   */
  void setExtendedRetention(boolean isExtended);

  /** Returns whether unreleased entries pin old segments, so that the group should flush. */
  boolean isFlushNeeded();

  /** Returns the index up to which entries should be released now. */
  long getFlushIndex();

  /**
   * Sets the size of the values that unreleased entries hold instead of the state store. The log's
   * budget grows by three times as much. Not durable.
   */
  void setReferencedBytes(long bytes);

  /** Treats the group as damaged, because its store refers to entries that this log lacks. */
  void reportMissingEntries(long firstIndex, long lastIndex);

  /**
   * Reads consecutive entries from {@code fromIndex}, about {@code maxBytes} of them and at least
   * one, as the log was at this call. The list is empty if that entry is no longer held.
   */
  void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback);

  /**
   * Visits retained entries on a background thread, from {@code fromIndex} down to the oldest with
   * no gap, until the visitor returns false. History may reach below the base index.
   */
  void readHistory(long fromIndex, HistoryVisitor visitor, Runnable onDone);

  /**
   * Passes a function from an {@linkplain HistorySplitter owner} to an epoch time from which no
   * entry of it has expired, or 0 if none has. The history may reach further back.
   *
   * @param getProposalMillis as in {@link #exportHistory}
   */
  void findHistoryStarts(
      ToLongFunction<LogEntry> getProposalMillis, Consumer<IntToLongFunction> callback);

  /** Returns whether that entry was appended to this log. It may have expired since. */
  boolean hasEntry(long index, long term);

  /**
   * Passes the newest gap in the history, or null.
   *
   * @param includesUncopied whether a snapshot's gap counts although the entries after it have been
   *     deleted. It then extends to the first retained entry. Without it, such a gap is taken for
   *     one whose copied files have expired
   */
  void findHistoryGap(boolean includesUncopied, Consumer<@Nullable HistoryGap> callback);

  /** Returns a number that rises whenever damage may have made a new gap. */
  long getDamageCount();

  /** Returns false while the volume is so full that history is deleted early. */
  boolean hasSpaceForHistory();

  /**
   * Reads about {@code maxBytes} of the history that {@code gap} lacks. The chunk is empty if this
   * log lacks the gap's successor or its predecessor, and null if either is unreadable. Where this
   * log has only the parts of light owners, it {@linkplain HistoryChunk#isExtract has those}.
   *
   * @param getProposalMillis returns when an entry was proposed, or {@link Long#MAX_VALUE}, on a
   *     background thread. An entry that this replica wrote late is dated by that time.
   */
  void exportHistory(
      HistoryGap gap,
      int maxBytes,
      ToLongFunction<LogEntry> getProposalMillis,
      Consumer<@Nullable HistoryChunk> callback);

  /** Returns the longer history of each owner from two extracts that end at the same entry. */
  HistoryChunk mergeExtracts(HistoryChunk first, HistoryChunk second);

  /** Durably adds {@code chunk}, which ends just before the successor of {@code gap}. */
  void importHistory(
      HistoryGap gap, HistoryChunk chunk, Consumer<HistoryGap.ImportResult> callback);

  /** Receives history, newest entry first. */
  interface HistoryVisitor {
    int ALL_OWNERS = -1;

    /**
     * Returns the {@linkplain HistorySplitter owner} whose history it needs. That may reach further
     * back, where only the owner's parts of commands are visited, and other entries are skipped.
     * The {@link #getNextIndex} of such a visitor always adds 1, or always subtracts 1.
     */
    default int getOwnerId() {
      return ALL_OWNERS;
    }

    /** Returns whether to continue. */
    boolean visit(LogEntry entry);

    /** Returns the entry to visit next. A visitor may skip entries, and with them gaps. */
    default long getNextIndex(long visitedIndex) {
      return visitedIndex - 1;
    }

    /** Returns when {@code entry} was proposed, or {@link Long#MAX_VALUE}. */
    default long getProposalMillis(LogEntry entry) {
      return Long.MAX_VALUE;
    }

    /**
     * Ends the visit because the next entry is not retained, or because there is none.
     *
     * @param startMillis a descending visit of one owner has passed all of that owner's entries
     *     that were proposed from this time on. It is 0 if none is missing, and {@link
     *     Long#MAX_VALUE} if only the visited entries show how far the history reaches
     */
    default void onHistoryEnd(long startMillis) {}

    /** Ends the visit because the next entry is retained, but damaged or unreadable. */
    void onDamage(String description);

    /** Ends the visit because it, or this visitor, has thrown. By default, that stops the node. */
    default void onError(RuntimeException error) {
      throw error;
    }
  }
}
