package dev.pawl.bench.verification;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * Which messages of some keys were applied, and in which order: all that a checker needs to
 * regenerate their input. Keys are identified by their index in {@link #getKey}.
 *
 * <p>The sending thread takes ordinals, the producer's thread records failures, and any thread may
 * read once both are done.
 */
public final class SendHistory {
  private final int[] keys;
  private final int[] ordinalCounts;

  // The ordinals in [start, end) were held back and then sent in reverse. Both are 0 for none.
  private final int[] backlogStarts;
  private final int[] backlogEnds;

  private final LongHashSet rejectedMessages = new LongHashSet();
  private long unknownCount;

  public SendHistory(int[] keys) {
    this.keys = keys;
    ordinalCounts = new int[keys.length];
    backlogStarts = new int[keys.length];
    backlogEnds = new int[keys.length];
  }

  public int[] getKeys() {
    return keys;
  }

  public int getKeyCount() {
    return keys.length;
  }

  public int getKey(int index) {
    return keys[index];
  }

  public int takeOrdinal(int index) {
    return ordinalCounts[index]++;
  }

  /** Takes an ordinal for the key's backlog, which must be contiguous and follow ordinal 0. */
  public void addToBacklog(int index) {
    if (backlogStarts[index] == 0) {
      backlogStarts[index] = ordinalCounts[index];
    }
    backlogEnds[index] = takeOrdinal(index) + 1;
  }

  /** Visits the ordinals of the key's backlog, newest first. */
  public void forEachInBacklog(int index, IntConsumer action) {
    for (int ordinal = backlogEnds[index] - 1; ordinal >= backlogStarts[index]; ordinal--) {
      action.accept(ordinal);
    }
  }

  public void recordRejection(int index, int ordinal) {
    rejectedMessages.add(combine(index, ordinal));
  }

  public void recordUnknownOutcome() {
    unknownCount++;
  }

  long getUnknownCount() {
    return unknownCount;
  }

  /** Returns the ordinals of the key's applied messages, in the order in which they were sent. */
  IntStream listApplied(int index) {
    int start = backlogStarts[index];
    int end = backlogEnds[index];
    return IntStream.range(0, ordinalCounts[index])
        .map(
            position -> position >= start && position < end ? start + end - 1 - position : position)
        .filter(
            ordinal ->
                rejectedMessages.isEmpty() || !rejectedMessages.contains(combine(index, ordinal)));
  }

  private static long combine(int index, int ordinal) {
    return (long) index << Integer.SIZE | ordinal;
  }
}
