package dev.pawl.storage.wal.reader;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.wal.reader.HistoryArchive.ChunkFile;
import dev.pawl.storage.wal.segments.GroupIndex;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads one owner's history of one group in one direction, on a reader thread: from the {@link
 * HistoryCursor} where that has the entry or a {@link ChunkExtract}, and otherwise from the {@link
 * HistoryExtracts}.
 */
final class ExtractCursor {
  private final GroupIndex group;
  private final HistoryCursor history;
  private final HistoryExtracts extracts;
  private final int ownerId;
  private final boolean isAscending;

  /** The chain serves the entries from here on, which have been in the WAL without a gap. */
  private long minIndex;

  /** The first entry that the WAL or a file had before the chain was looked up, or 0. */
  private long endIndex;

  /** The segment of {@link #minIndex} if the owner has lost nothing from there on, or none. */
  private long startNumber;

  /** The loaded file and the newer ones of the chain, the loaded one first. */
  private final Deque<Long> fileIds = new ArrayDeque<>();

  /** The last entry that {@link #findNext} has looked for. */
  private long searchedIndex;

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
  }

  /**
   * Returns the entry at {@code index}, or a later one in this direction if the owner provably has
   * no part in those between. Returns null where the owner's history ends.
   */
  @Nullable LogEntry findNext(long index) throws IOException {
    while (true) {
      searchedIndex = index;
      if (index >= endIndex || index < minIndex) {
        LogEntry entry = history.find(index);
        ChunkExtract extract = entry == null ? history.findExtract(index) : null;
        if (extract != null) {
          long extractMinIndex = extract.getMinIndex(ownerId);
          LogEntry part = extract.findPart(ownerId, index, isAscending);
          if (index < extractMinIndex) {
            return null;
          } else if (part != null) {
            return part;
          }
          index = isAscending ? extract.getSuccessorIndex() : extractMinIndex - 1;
          continue;
        } else if (entry != null || !history.isInWalPart(index)) {
          return entry;
        }
        openChain(index);
        if (findFloor(index) == null && !hasReachedStart()) {
          return null;
        }
      }
      if (!isAscending) {
        LogEntry floor = findFloor(index);
        if (floor != null || !hasReachedStart()) {
          return floor;
        }
        index = minIndex - 1;
        continue;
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

  /**
   * Call it after a descending {@link #findNext} has returned null. See {@link
   * dev.pawl.storage.GroupLog.HistoryVisitor#onHistoryEnd}.
   */
  long findStartMillis(ToLongFunction<LogEntry> getProposalMillis) throws IOException {
    if (searchedIndex < 1) {
      return 0;
    }
    return searchedIndex >= minIndex && searchedIndex < endIndex
        ? history
            .findStartMillisOfDeletedPart(searchedIndex, getProposalMillis)
            .applyAsLong(ownerId)
        : Long.MAX_VALUE;
  }

  private void openChain(long index) throws IOException {
    minIndex = history.getWalPartStartIndex(index);
    endIndex = history.findFirstIndexAfterDeleted(index);
    HistoryExtracts.Coverage coverage = extracts.getCoverage();
    HistoryExtracts.Chain chain = coverage.chainsByOwnerId().get(ownerId);
    previousFileId = chain == null ? ExtractSection.NO_FILE : chain.lastFileId();
    long minNumber = ChunkFile.getPartSegment(minIndex, history.findFile(minIndex - 1));
    startNumber = coverage.getStartNumber(ownerId) <= minNumber ? minNumber : ChunkFile.NO_SEGMENT;
    fileIds.clear();
    entriesByIndex = new TreeMap<>();
  }

  /**
   * Returns whether the owner provably has no part between {@link #minIndex} and the loaded file.
   * Otherwise only a part at or before an index proves that the chain reaches back to it.
   */
  private boolean hasReachedStart() {
    return startNumber != ChunkFile.NO_SEGMENT
        && HistoryExtracts.precedesSegment(previousFileId, startNumber);
  }

  private @Nullable LogEntry findFloor(long index) throws IOException {
    Map.Entry<Long, LogEntry> floor = entriesByIndex.floorEntry(index);
    while (floor == null) {
      long fileId = previousFileId;
      if (hasReachedStart() || fileId == ExtractSection.NO_FILE || !tryLoadFile(fileId)) {
        return null;
      }
      fileIds.push(fileId);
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
