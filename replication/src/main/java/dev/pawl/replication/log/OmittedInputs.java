package dev.pawl.replication.log;

/**
 * Tracks which of a replica's entries may lack their inputs, as leaders of release 0.2.0 sent them.
 * A search goes from the newest such entry down to the oldest.
 *
 * <p>While such a leader may exist, a search for each new entry would never end, so it is deferred.
 * That excludes the entries that replace lost data, since the replica may have had their inputs,
 * and those from before its start, since nothing records which of them did.
 */
public final class OmittedInputs {
  private static final long NO_MINIMUM = Long.MAX_VALUE;

  /** The newest entry that the running search has not passed, or 0. */
  private long searchIndex;

  private long minSearchIndex;

  /** The newest entry that needs a later search, or 0. */
  private long deferredIndex;

  private long minDeferredIndex = NO_MINIMUM;
  private boolean isReplacingLostData;

  /** The entries up to {@code lastUncheckedIndex} may lack their inputs. */
  OmittedInputs(long lastUncheckedIndex) {
    searchIndex = lastUncheckedIndex;
    minSearchIndex = lastUncheckedIndex > 0 ? 1 : NO_MINIMUM;
  }

  void addEntry(long index, boolean replacesLostData) {
    if (replacesLostData) {
      extendSearch(index, index);
      isReplacingLostData = true;
    } else {
      deferredIndex = Math.max(deferredIndex, index);
      minDeferredIndex = Math.min(minDeferredIndex, index);
    }
  }

  /** Returns where the search continues, or 0 if none is needed. */
  public long getSearchIndex(boolean includesDeferred) {
    if (includesDeferred) {
      extendSearch(minDeferredIndex, deferredIndex);
      deferredIndex = 0;
      minDeferredIndex = NO_MINIMUM;
    }
    return searchIndex;
  }

  private void extendSearch(long minIndex, long maxIndex) {
    searchIndex = Math.max(searchIndex, maxIndex);
    minSearchIndex = Math.min(minSearchIndex, minIndex);
  }

  /** Returns whether the search is for inputs that this replica may have lost. */
  public boolean isReplacingLostData() {
    return isReplacingLostData;
  }

  /** Moves the search to {@code nextIndex}, unless a newer entry has moved it since. */
  public void advanceSearch(long expectedIndex, long nextIndex) {
    if (searchIndex == expectedIndex && nextIndex >= minSearchIndex) {
      searchIndex = nextIndex;
    } else if (searchIndex == expectedIndex) {
      searchIndex = 0;
      minSearchIndex = NO_MINIMUM;
      isReplacingLostData = false;
    }
  }
}
