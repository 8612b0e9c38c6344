package dev.pawl.storage.wal.reader;

import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.wal.reader.HistoryArchive.ChunkFile;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link ChunkExtract} for a peer from this node's {@link HistoryExtracts}, by following
 * the chains of all owners at once. Thread-safe.
 */
public final class ExtractExporter {
  private static final int MAX_SAVED_SCAN_COUNT = 32;

  /** The oldest entry that a chunk may have, and the newest that it must have. */
  private record Position(int groupId, long startOrdinal, long ordinal) {
    /** Returns whether the files that a scan to here has passed have no entry of {@code other}. */
    boolean isAtOrAfter(Position other) {
      return groupId == other.groupId
          && startOrdinal == other.startOrdinal
          && ordinal >= other.ordinal;
    }
  }

  /**
   * How far the chains have been followed.
   *
   * @param fileIdsByOwnerId the next file of each chain that has not ended
   * @param brokenOwnerIds those whose chains ended at a missing section
   */
  private record Scan(
      HistoryExtracts.Coverage coverage,
      Map<Integer, Long> fileIdsByOwnerId,
      Set<Integer> brokenOwnerIds) {
    Scan copy() {
      return new Scan(coverage, new HashMap<>(fileIdsByOwnerId), new HashSet<>(brokenOwnerIds));
    }

    long getNextFileId() {
      return fileIdsByOwnerId.values().stream().reduce(ExtractSection.NO_FILE, Math::max);
    }

    /** Passes the next file, whose {@code sections} are those that the chains lead to. */
    void advance(long fileId, List<ExtractSection> sections) {
      for (ExtractSection section : sections) {
        fileIdsByOwnerId.put(section.ownerId(), section.previousFileId());
      }
      fileIdsByOwnerId.forEach(
          (ownerId, id) -> {
            if (id == fileId) {
              brokenOwnerIds.add(ownerId);
            }
          });
      fileIdsByOwnerId.values().removeIf(id -> id == fileId || id == ExtractSection.NO_FILE);
    }
  }

  private final HistoryExtracts extracts;
  private final HistoryArchive archive;

  /** Lets the next or a repeated request skip the files that were read for an earlier one. */
  private final LinkedHashMap<Position, Scan> savedScans = new LinkedHashMap<>();

  ExtractExporter(HistoryExtracts extracts, HistoryArchive archive) {
    this.extracts = extracts;
    this.archive = archive;
  }

  /**
   * Returns the newest of the entries from {@code startIndex} to before {@code successorIndex}, all
   * of whose segments are deleted.
   *
   * @param olderFile the copied file that ends before {@code startIndex}, if there is one
   */
  HistoryChunk exportChunk(
      GroupIndex group,
      long startIndex,
      long successorIndex,
      @Nullable ChunkFile olderFile,
      int maxBytes,
      ToLongFunction<LogEntry> getProposalMillis) {
    long startNumber = ChunkFile.getPartSegment(startIndex, olderFile);
    Scan scan = findScan(getPosition(group, startIndex, successorIndex));
    Scan resumedScan = null;
    Map<Integer, NavigableMap<Long, byte[]>> partsByOwnerId = new TreeMap<>();
    long firstIndex = successorIndex;
    long newestMillis = Long.MIN_VALUE;
    long oldestMillis = Long.MAX_VALUE;
    long sizeBytes = 0;
    boolean hasEnded = false;
    while (sizeBytes < maxBytes) {
      long fileId = scan.getNextFileId();
      hasEnded = HistoryExtracts.precedesSegment(fileId, startNumber);
      if (hasEnded) {
        break;
      }
      long writeMillis = extracts.findWriteMillis(fileId);
      Set<Integer> linkedOwnerIds = new HashSet<>(scan.fileIdsByOwnerId.keySet());
      linkedOwnerIds.removeIf(id -> scan.fileIdsByOwnerId.getOrDefault(id, 0L) != fileId);
      List<ExtractSection> sections =
          extracts.readIntactSections(fileId, linkedOwnerIds).stream()
              .filter(it -> linkedOwnerIds.contains(it.ownerId()))
              .toList();
      Map<Integer, NavigableMap<Long, LogEntry>> entriesByOwnerId = new TreeMap<>();
      for (ExtractSection section : sections) {
        entriesByOwnerId.put(
            section.ownerId(),
            section.decodeEntries(group, startIndex).headMap(successorIndex, false));
      }
      entriesByOwnerId.values().removeIf(Map::isEmpty);
      if (!entriesByOwnerId.isEmpty()) {
        resumedScan = scan.copy();
        if (partsByOwnerId.isEmpty()) {
          saveScan(getPosition(group, startIndex, successorIndex), resumedScan);
          newestMillis = writeMillis;
        } else if (writeMillis < newestMillis - archive.getMaxChunkSpanMillis()) {
          break;
        }
      }
      for (Map.Entry<Integer, NavigableMap<Long, LogEntry>> owner : entriesByOwnerId.entrySet()) {
        LogEntry oldest = owner.getValue().sequencedValues().getFirst();
        firstIndex = Math.min(firstIndex, oldest.index());
        oldestMillis =
            Math.min(
                oldestMillis,
                archive.limitWriteMillis(writeMillis, getProposalMillis.applyAsLong(oldest)));
        for (LogEntry part : owner.getValue().values()) {
          partsByOwnerId
              .computeIfAbsent(owner.getKey(), _ -> new TreeMap<>())
              .put(part.index(), part.payload());
          sizeBytes += part.payload().length;
        }
      }
      scan.advance(fileId, sections);
    }
    if (partsByOwnerId.isEmpty()) {
      saveScan(getPosition(group, startIndex, successorIndex), scan);
      if (olderFile != null) {
        oldestMillis = olderFile.writeMillis();
      } else if (startIndex == 1 && scan.coverage.startNumber() == 0) {
        // It shows that the light owners have no older part, and has no data that must expire.
        oldestMillis = extracts.getNowMillis();
      } else {
        return HistoryChunk.EMPTY;
      }
    }
    ChunkExtract extract =
        createExtract(
                group.getState(),
                hasEnded && (olderFile != null || startIndex == 1) ? startIndex : firstIndex,
                successorIndex,
                scan,
                startNumber,
                partsByOwnerId)
            .takeNewest(successorIndex, maxBytes);
    if (resumedScan != null && extract.getFirstIndex() > startIndex) {
      saveScan(getPosition(group, startIndex, extract.getFirstIndex()), resumedScan);
    }
    return new HistoryChunk(List.of(extract.encode()), oldestMillis);
  }

  /**
   * An owner is complete if its chain goes on, or if it has lost nothing from segment {@code
   * startNumber} on. Any other is complete from its oldest part.
   */
  private static ChunkExtract createExtract(
      LogState state,
      long firstIndex,
      long successorIndex,
      Scan scan,
      long startNumber,
      Map<Integer, NavigableMap<Long, byte[]>> partsByOwnerId) {
    HistoryExtracts.Coverage coverage = scan.coverage;
    ChunkExtract extract =
        new ChunkExtract(
            state.getTermsByFirstIndex(firstIndex, successorIndex),
            successorIndex,
            coverage.startNumber() <= startNumber);
    Set<Integer> ownerIds = new HashSet<>(coverage.chainsByOwnerId().keySet());
    ownerIds.addAll(coverage.startNumbersByOwnerId().keySet());
    for (int ownerId : ownerIds) {
      NavigableMap<Long, byte[]> parts =
          partsByOwnerId.getOrDefault(ownerId, Collections.emptyNavigableMap());
      boolean isComplete =
          scan.fileIdsByOwnerId.containsKey(ownerId)
              || (coverage.getStartNumber(ownerId) <= startNumber
                  && !scan.brokenOwnerIds.contains(ownerId));
      long oldestIndex = parts.isEmpty() ? successorIndex : parts.firstKey();
      extract.putOwner(ownerId, isComplete ? firstIndex : oldestIndex, parts);
    }
    return extract;
  }

  /** The last chunk may have been shortened by another source's, so a later position serves. */
  private synchronized Scan findScan(Position position) {
    Scan saved =
        savedScans.entrySet().stream()
            .filter(entry -> entry.getKey().isAtOrAfter(position))
            .min(Comparator.comparingLong(entry -> entry.getKey().ordinal()))
            .map(Map.Entry::getValue)
            .orElse(null);
    if (saved != null) {
      return saved.copy();
    }
    Scan scan = new Scan(extracts.getCoverage(), new HashMap<>(), new HashSet<>());
    scan.coverage
        .chainsByOwnerId()
        .forEach((ownerId, chain) -> scan.fileIdsByOwnerId.put(ownerId, chain.lastFileId()));
    return scan;
  }

  private synchronized void saveScan(Position position, Scan scan) {
    savedScans.putLast(position, scan);
    if (savedScans.size() > MAX_SAVED_SCAN_COUNT) {
      savedScans.pollFirstEntry();
    }
  }

  private static Position getPosition(GroupIndex group, long startIndex, long successorIndex) {
    LogState state = group.getState();
    return new Position(
        group.getGroupId(), state.getOrdinal(startIndex), state.getOrdinal(successorIndex - 1));
  }
}
