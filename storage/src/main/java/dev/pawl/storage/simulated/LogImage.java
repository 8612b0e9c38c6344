package dev.pawl.storage.simulated;

import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** The content of one group's log: its history, then the entries above the base. */
final class LogImage {
  private final List<LogEntry> entries = new ArrayList<>();
  private long lastIndex;
  private long baseIndex;
  private long baseTerm;
  private byte[] hardState = new byte[0];

  LogImage copy() {
    LogImage copy = new LogImage();
    copy.entries.addAll(entries);
    copy.lastIndex = lastIndex;
    copy.baseIndex = baseIndex;
    copy.baseTerm = baseTerm;
    copy.hardState = hardState;
    return copy;
  }

  boolean isEmpty() {
    return lastIndex == 0 && hardState.length == 0;
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns the index of the oldest entry, history included. */
  long getOldestIndex() {
    return lastIndex - entries.size() + 1;
  }

  LogEntry getEntry(long index) {
    return entries.get((int) (index - getOldestIndex()));
  }

  long getTerm(long index) {
    checkIndex(index, baseIndex, lastIndex);
    return index == baseIndex ? baseTerm : getEntry(index).term();
  }

  byte[] getHardState() {
    return hardState;
  }

  void setHardState(byte[] hardState) {
    this.hardState = hardState;
  }

  void append(LogEntry entry) {
    checkIndex(entry.index(), baseIndex + 1, lastIndex + 1);
    entries.subList((int) (entry.index() - getOldestIndex()), entries.size()).clear();
    entries.add(entry);
    lastIndex = entry.index();
  }

  void reset(long newBaseIndex, long newBaseTerm) {
    entries.clear();
    lastIndex = newBaseIndex;
    baseIndex = newBaseIndex;
    baseTerm = newBaseTerm;
  }

  /** Raises the base, and drops the history below {@code newOldestIndex}. */
  void trim(long newBaseIndex, long newOldestIndex) {
    baseTerm = getTerm(newBaseIndex);
    baseIndex = newBaseIndex;
    entries.subList(0, (int) (newOldestIndex - getOldestIndex())).clear();
  }

  private static void checkIndex(long index, long minIndex, long maxIndex) {
    if (index < minIndex || index > maxIndex) {
      throw new IllegalArgumentException(
          "log index " + index + " is outside [" + minIndex + ", " + maxIndex + "]");
    }
  }
}
