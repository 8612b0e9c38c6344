package dev.pawl.replication.log;

/**
 * Tracks which of a replica's entries may lack their inputs, as leaders of release 0.2.0 sent them.
 * A search goes from the newest such entry down to the start of the history.
 *
 * <p>While such a leader may exist, a search for each new entry would never end. So only those that
 * a replica gets in place of lost data are searched at once, since it may have had their inputs.
 */
public final class OmittedInputs {
  /** The newest entry that the running search has not passed, or 0. */
  private long searchIndex;

  /** The newest entry that needs a later search, or 0. */
  private long deferredIndex;

  private boolean isReplacingLostData;

  /** The entries up to {@code lastUncheckedIndex} may lack their inputs. */
  OmittedInputs(long lastUncheckedIndex) {
    deferredIndex = lastUncheckedIndex;
  }

  void addEntry(long index, boolean replacesLostData) {
    if (replacesLostData) {
      searchIndex = Math.max(searchIndex, index);
      isReplacingLostData = true;
    } else {
      deferredIndex = Math.max(deferredIndex, index);
    }
  }

  /** Returns where the search continues, or 0 if none is needed. */
  public long getSearchIndex(boolean includesDeferred) {
    if (includesDeferred) {
      searchIndex = Math.max(searchIndex, deferredIndex);
      deferredIndex = 0;
    }
    return searchIndex;
  }

  /** Returns whether the search is for inputs that this replica may have lost. */
  public boolean isReplacingLostData() {
    return isReplacingLostData;
  }

  /** Moves the search to {@code nextIndex}, unless a newer entry has moved it since. */
  public void advanceSearch(long expectedIndex, long nextIndex) {
    if (searchIndex == expectedIndex) {
      searchIndex = nextIndex;
      isReplacingLostData &= nextIndex > 0;
    }
  }
}
