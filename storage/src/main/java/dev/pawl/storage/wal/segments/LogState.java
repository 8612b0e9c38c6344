package dev.pawl.storage.wal.segments;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One group's log without its payloads. The group's loop and the writer thread each apply the same
 * records to their own copy.
 *
 * <p>An entry's <i>ordinal</i> counts the group's appends from 1. Unlike an index it is never
 * reused, whether entries are replaced, the log is reset or the group is deleted.
 */
public final class LogState {
  /** Bounds the size of a checkpoint: history reaches back this many terms before the base. */
  private static final int MAX_HISTORY_RUNS = 64;

  private static final long MAX_INDEX = 1L << 62;

  /**
   * Consecutive entries of one term that also have consecutive ordinals. In a gap, {@code term} is
   * that of the last index, or 0 if it is unknown.
   */
  private record Run(long firstIndex, long term, long firstOrdinal) {
    /** Returns a run of indexes that a reset has skipped. */
    static Run createGap(long firstIndex) {
      return new Run(firstIndex, 0, 0);
    }

    boolean isGap() {
      return firstOrdinal == 0;
    }

    long getOrdinal(long index) {
      return firstOrdinal + index - firstIndex;
    }
  }

  private final List<Run> runs = new ArrayList<>();
  private int generation;
  private byte[] hardState = Bytes.EMPTY;
  private long baseIndex;
  private long baseTerm;
  private long lastIndex;
  private long lastOrdinal;
  private long releasedIndex;

  /** {@link WalIndex} encodes this field, where older releases ignore it. */
  private boolean hasLostCommits;

  static LogState decode(WireReader reader) {
    LogState state = new LogState();
    state.generation = reader.readCount();
    state.hardState = reader.readSized();
    state.reset(reader.readVarint(), reader.readVarint());
    state.lastIndex = reader.readVarint();
    state.lastOrdinal = reader.readVarint();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      state.runs.add(new Run(reader.readVarint(), reader.readVarint(), reader.readVarint()));
    }
    if (!state.isConsistent()) {
      throw new MalformedDataException(
          "log (" + state.baseIndex + ", " + state.lastIndex + "] is inconsistent");
    }
    return state;
  }

  void encode(WireWriter writer) {
    writer.writeVarint(generation).writeSized(hardState);
    writer.writeVarint(baseIndex).writeVarint(baseTerm);
    writer.writeVarint(lastIndex).writeVarint(lastOrdinal).writeVarint(runs.size());
    for (Run run : runs) {
      writer.writeVarint(run.firstIndex).writeVarint(run.term).writeVarint(run.firstOrdinal);
    }
  }

  public LogState copy() {
    WireWriter writer = new WireWriter();
    encode(writer);
    LogState copy = decode(writer.toReader());
    copy.hasLostCommits = hasLostCommits;
    return copy;
  }

  /** See {@link dev.pawl.storage.GroupLog#hasLostCommits}. */
  public boolean hasLostCommits() {
    return hasLostCommits;
  }

  public void markLostCommits() {
    hasLostCommits = true;
  }

  public boolean isEmpty() {
    return lastIndex == 0 && hardState.length == 0;
  }

  /** Returns how many times the group was deleted. */
  public int getGeneration() {
    return generation;
  }

  public byte[] getHardState() {
    return hardState;
  }

  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getLastOrdinal() {
    return lastOrdinal;
  }

  public long getReleasedIndex() {
    return releasedIndex;
  }

  /** Returns whether {@code index} is in the log or its history; its segment may be gone. */
  public boolean hasOrdinal(long index) {
    return !runs.isEmpty()
        && index >= runs.getFirst().firstIndex
        && index <= lastIndex
        && !runs.get(findRun(index)).isGap();
  }

  /**
   * Returns the first index of each range of consecutive entries, newest first; its segment may be
   * gone.
   */
  public List<Long> getRangeStartIndexes() {
    List<Long> indexes = new ArrayList<>();
    for (int runIndex = runs.size() - 1; runIndex >= 0; runIndex--) {
      if (!runs.get(runIndex).isGap() && (runIndex == 0 || runs.get(runIndex - 1).isGap())) {
        indexes.add(runs.get(runIndex).firstIndex);
      }
    }
    return indexes;
  }

  /** Returns whether the log or its history has that entry; its segment may be gone. */
  public boolean hasEntry(long index, long term) {
    return hasOrdinal(index) && getTerm(index) == term;
  }

  public long getTerm(long index) {
    return index == baseIndex ? baseTerm : runs.get(findRun(index)).term;
  }

  /** Returns where each term starts among those entries, which are in one range. */
  public NavigableMap<Long, Long> getTermsByFirstIndex(long firstIndex, long endIndex) {
    NavigableMap<Long, Long> terms = new TreeMap<>();
    for (Run run : runs.subList(findRun(firstIndex), findRun(endIndex - 1) + 1)) {
      terms.put(Math.max(firstIndex, run.firstIndex), run.term);
    }
    return terms;
  }

  /** Returns the term of the snapshot that ends just before {@code index}, or 0 if unknown. */
  public long getSnapshotTermBefore(long index) {
    if (!hasOrdinal(index) || index == runs.getFirst().firstIndex) {
      return 0;
    }
    Run previous = runs.get(findRun(index - 1));
    return previous.isGap() ? previous.term : 0;
  }

  public long getOrdinal(long index) {
    return runs.get(findRun(index)).getOrdinal(index);
  }

  /** Returns the highest index whose ordinal is at most {@code ordinal}, or 0. */
  public long getLastIndexUpTo(long ordinal) {
    long runEnd = lastIndex;
    for (Run run : runs.reversed()) {
      if (!run.isGap() && run.firstOrdinal <= ordinal) {
        return Math.min(runEnd, run.firstIndex + ordinal - run.firstOrdinal);
      }
      runEnd = run.firstIndex - 1;
    }
    return 0;
  }

  void append(long index, long term) {
    long minIndex = Math.min(releasedIndex, lastIndex) + 1;
    if (index < minIndex || index > lastIndex + 1) {
      throw new IllegalArgumentException(
          "appended index " + index + " is outside [" + minIndex + ", " + (lastIndex + 1) + "]");
    }
    removeRunsFrom(index);
    if (baseIndex > 0 && (runs.isEmpty() || runs.getLast().isGap())) {
      // The gap keeps the snapshot's term after the base has risen.
      long gapIndex = runs.isEmpty() ? baseIndex : runs.removeLast().firstIndex;
      runs.add(new Run(gapIndex, baseTerm, 0));
    }
    lastIndex = index;
    lastOrdinal++;
    if (runs.isEmpty()
        || runs.getLast().isGap()
        || runs.getLast().term != term
        || runs.getLast().getOrdinal(index) != lastOrdinal) {
      runs.add(new Run(index, term, lastOrdinal));
    }
  }

  public void skipOrdinal() {
    lastOrdinal++;
  }

  /** Gives the entries from {@code firstIndex} the last ordinals, which must have been skipped. */
  void relocateEntries(long firstIndex) {
    long count = lastIndex - firstIndex + 1;
    if (firstIndex <= baseIndex || count < 1 || lastOrdinal - count < getOrdinal(lastIndex)) {
      throw new IllegalArgumentException("the entries from " + firstIndex + " have no copies");
    }
    LogState original = copy();
    lastOrdinal -= count;
    for (long index = firstIndex; index <= original.lastIndex; index++) {
      append(index, original.getTerm(index));
    }
  }

  void setHardState(byte[] hardState) {
    this.hardState = hardState;
    hasLostCommits = false;
  }

  void reset(long newBaseIndex, long newBaseTerm) {
    if (newBaseIndex < 0 || newBaseIndex > MAX_INDEX / 2) {
      throw new IllegalArgumentException("base index " + newBaseIndex + " is out of range");
    }
    long gapIndex = Math.min(lastIndex + 1, newBaseIndex);
    removeRunsFrom(gapIndex);
    if (!runs.isEmpty() && !runs.getLast().isGap()) {
      runs.add(Run.createGap(gapIndex));
      trimHistoryBefore(gapIndex);
    }
    baseIndex = newBaseIndex;
    baseTerm = newBaseTerm;
    lastIndex = newBaseIndex;
    releasedIndex = newBaseIndex;
  }

  void delete(int newGeneration) {
    generation = newGeneration;
    setHardState(Bytes.EMPTY);
    reset(0, 0);
  }

  public void release(long index) {
    releasedIndex = Math.max(releasedIndex, index);
  }

  /** Raises the base over the released entries up to {@code ordinal}; returns whether it rose. */
  public boolean raiseBase(long ordinal) {
    long index = Math.min(releasedIndex, getLastIndexUpTo(ordinal));
    if (index <= baseIndex) {
      return false;
    }
    baseTerm = getTerm(index);
    baseIndex = index;
    trimHistoryBefore(index);
    return true;
  }

  /** Makes a reader's copy start at {@code index}, which must have an ordinal. */
  public void removeEntriesBefore(long index) {
    runs.subList(0, findRun(index)).clear();
    Run first = runs.getFirst();
    runs.set(0, new Run(index, first.term, first.getOrdinal(index)));
  }

  private void removeRunsFrom(long index) {
    while (!runs.isEmpty() && runs.getLast().firstIndex >= index) {
      runs.removeLast();
    }
  }

  private void trimHistoryBefore(long index) {
    runs.subList(0, Math.max(0, findRun(index) - MAX_HISTORY_RUNS)).clear();
  }

  private boolean isConsistent() {
    if (lastIndex < baseIndex
        || lastIndex > MAX_INDEX
        || lastOrdinal < 0
        || lastOrdinal > MAX_INDEX) {
      return false;
    }
    long runEnd = lastIndex;
    long maxOrdinal = lastOrdinal;
    for (Run run : runs.reversed()) {
      boolean isInRange =
          run.isGap()
              ? runEnd <= baseIndex
              : run.firstOrdinal > 0 && run.firstOrdinal <= maxOrdinal - (runEnd - run.firstIndex);
      if (run.firstIndex < 1 || run.firstIndex > runEnd || !isInRange) {
        return false;
      }
      runEnd = run.firstIndex - 1;
      maxOrdinal = run.isGap() ? maxOrdinal : run.firstOrdinal - 1;
    }
    return runEnd <= baseIndex;
  }

  private int findRun(long index) {
    int runIndex = runs.size() - 1;
    while (runs.get(runIndex).firstIndex > index) {
      runIndex--;
    }
    return runIndex;
  }
}
