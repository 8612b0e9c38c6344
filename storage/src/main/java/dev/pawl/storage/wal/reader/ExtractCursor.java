package dev.pawl.storage.wal.reader;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.wal.segments.GroupIndex;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads one owner's history of one group in one direction, on a reader thread: from the {@link
 * HistoryCursor} where that has the entry, and otherwise from the {@link HistoryExtracts}.
 */
final class ExtractCursor {
  private final GroupIndex group;
  private final HistoryCursor history;
  private final HistoryExtracts extracts;
  private final int ownerId;
  private final boolean isAscending;

  /** Extracts serve only the entries from here on, among which the WAL had no gap. */
  private final long minIndex;

  /** The first entry that the WAL had before the chain was looked up, or 0 before that. */
  private long endIndex;

  /** The loaded file and the newer ones of the chain, the loaded one first. */
  private final Deque<Long> fileIds = new ArrayDeque<>();

  private long previousFileId;
  private NavigableMap<Long, LogEntry> entriesByIndex = new TreeMap<>();

  ExtractCursor(
      GroupIndex group,
      HistoryCursor history,
      HistoryExtracts extracts,
      int ownerId,
      boolean isAscending) {
    this.group = group;
    this.history = history;
    this.extracts = extracts;
    this.ownerId = ownerId;
    this.isAscending = isAscending;
    minIndex = history.getLastRangeStartIndex();
  }

  /**
   * Returns the entry at {@code index}, or a later one in this direction if the owner provably has
   * no part in those between. Returns null where the owner's history ends.
   */
  @Nullable LogEntry findNext(long index) throws IOException {
    while (true) {
      if (index >= endIndex || index < minIndex) {
        LogEntry entry = history.find(index);
        if (entry != null || index < minIndex || !group.getState().hasOrdinal(index)) {
          return entry;
        }
        if (!tryOpenChain(index)) {
          return null;
        }
      }
      if (!isAscending) {
        return findFloor(index);
      }
      while (entriesByIndex.ceilingKey(index) == null && fileIds.size() > 1) {
        fileIds.pop();
        if (!tryLoadFile(fileIds.element())) {
          return null;
        }
      }
      Map.Entry<Long, LogEntry> ceiling = entriesByIndex.ceilingEntry(index);
      if (ceiling != null && ceiling.getKey() < endIndex) {
        return ceiling.getValue();
      }
      long lastIndex = group.getState().getLastIndex();
      if (endIndex > lastIndex) {
        return new LogEntry(
            lastIndex, group.getState().getTerm(lastIndex), LogEntry.OMITTED, Bytes.EMPTY);
      }
      index = endIndex;
    }
  }

  /** Only an entry at or before {@code index} proves that the chain reaches back to it. */
  private boolean tryOpenChain(long index) throws IOException {
    endIndex = history.findFirstIndexInWal(index + 1);
    HistoryExtracts.Chain chain = extracts.findChain(ownerId);
    previousFileId = chain == null ? ExtractSection.NO_FILE : chain.lastFileId();
    fileIds.clear();
    entriesByIndex = new TreeMap<>();
    return findFloor(index) != null;
  }

  private @Nullable LogEntry findFloor(long index) throws IOException {
    Map.Entry<Long, LogEntry> floor = entriesByIndex.floorEntry(index);
    while (floor == null) {
      fileIds.push(previousFileId);
      if (!tryLoadFile(previousFileId)) {
        return null;
      }
      floor = entriesByIndex.floorEntry(index);
    }
    return floor.getValue();
  }

  private boolean tryLoadFile(long fileId) throws IOException {
    ExtractSection section = extracts.findSection(fileId, ownerId);
    if (section != null) {
      previousFileId = section.previousFileId();
      entriesByIndex = section.decodeEntries(group, minIndex);
    }
    return section != null;
  }
}
