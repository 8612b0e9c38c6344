package dev.pawl.storage.wal.reader;

import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.HistoryGap;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.Segments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's entries in the WAL, or else in the {@link HistoryArchive}, on a reader thread.
 */
public final class HistoryCursor {
  /** The largest difference between the clocks of two nodes that trust each other. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 5_000;

  /** Stands for an owner whose extracts do not count. */
  private static final int NO_OWNER = -1;

  /** The time of an entry whose segment was deleted while it was read. */
  private static final long DELETED_MILLIS = -1;

  private final GroupIndex group;
  private final EntryCursor walCursor;
  private final HistoryArchive archive;
  private final HistoryExtracts extracts;
  private final Segments segments;

  /** From this index on, the WAL has no gap. */
  private final long lastRangeStartIndex;

  private HistoryArchive.@Nullable GroupFiles groupFiles;
  private HistoryArchive.@Nullable ChunkFile loadedFile;
  private List<LogEntry> loadedEntries = List.of();
  private @Nullable ChunkExtract loadedExtract;

  /** The file that has replaced the last damaged entry of the WAL. */
  private HistoryArchive.@Nullable ChunkFile replacement;

  /** The last file that was read for the inputs of an entry that lacks them. */
  private HistoryArchive.@Nullable ChunkFile inputsFile;

  private List<LogEntry> inputsEntries = List.of();

  /** The time from which the last entry that was found expires. */
  private long writeMillis;

  /** It may remove old entries from {@code group}, which must be a copy for this read alone. */
  HistoryCursor(
      GroupIndex group,
      RecordReader reader,
      HistoryArchive archive,
      HistoryExtracts extracts,
      Segments segments) {
    long chainSuccessorIndex = archive.findChainSuccessorInRange(group);
    if (chainSuccessorIndex > 0) {
      group.getState().removeEntriesBefore(chainSuccessorIndex);
    }
    this.extracts = extracts;
    this.segments = segments;
    this.group = group;
    this.archive = archive;
    walCursor = new EntryCursor(group, reader);
    lastRangeStartIndex = group.getState().getRangeStartIndexes().stream().findFirst().orElse(0L);
  }

  /** Returns the file of the group's chain that has {@code index}. */
  HistoryArchive.@Nullable ChunkFile findFile(long index) {
    return getFiles().findFile(index);
  }

  /** Returns whether only the WAL has had that entry, and no gap separates it from the last. */
  boolean isInWalPart(long index) {
    return index >= getNewestGapSuccessorIndex()
        && group.getState().hasOrdinal(index)
        && findFile(index) == null;
  }

  /**
   * Returns the first entry after {@code deletedIndex} that a file or a retained segment has, or
   * the index after the last.
   */
  long findFirstIndexAfterDeleted(long deletedIndex) throws IOException {
    long low = deletedIndex + 1;
    long high =
        Objects.requireNonNullElse(
            getFiles().filesByFirstIndex().ceilingKey(low), group.getState().getLastIndex() + 1);
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (findInWal(middle) == null) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the entry at {@code index}, or null if it is not retained. */
  @Nullable LogEntry find(long index) throws IOException {
    LogEntry entry = findInWalOrChain(index);
    return entry != null && entry.type() == LogEntry.COMMAND_WITHOUT_INPUTS
        ? addInputs(entry)
        : entry;
  }

  /** Returns {@code entry} unchanged unless an intact file has it with its inputs. */
  private LogEntry addInputs(LogEntry entry) throws IOException {
    LogEntry whole = findInInputsFile(entry);
    if (whole == null) {
      for (HistoryArchive.ChunkFile file : archive.findIntactFiles(group, entry.index())) {
        if (whole == null && !file.equals(loadedFile) && !file.equals(inputsFile)) {
          try {
            inputsEntries = archive.readEntries(file);
            inputsFile = file;
            whole = findInInputsFile(entry);
          } catch (DamagedDataException _) {
            // The archive has counted the damage, and a replay asks the other replicas.
          }
        }
      }
    }
    return Objects.requireNonNullElse(whole, entry);
  }

  private @Nullable LogEntry findInInputsFile(LogEntry entry) {
    if (inputsFile == null || inputsEntries.isEmpty() || !inputsFile.contains(entry.index())) {
      return null;
    }
    LogEntry whole = inputsEntries.get((int) (entry.index() - inputsFile.firstIndex()));
    if (whole.term() != entry.term() || whole.type() != LogEntry.COMMAND) {
      return null;
    }
    writeMillis = Math.min(writeMillis, inputsFile.writeMillis());
    return whole;
  }

  private @Nullable LogEntry findInWalOrChain(long index) throws IOException {
    if (index >= lastRangeStartIndex) {
      return findInWal(index);
    }
    HistoryArchive.ChunkFile file = getFiles().findFile(index);
    if (file == null) {
      // The WAL's entry may not have committed, so a scan must not continue into it.
      return getFiles().gapSuccessorIndexes().contains(index + 1) ? null : findInWal(index);
    }
    LogEntry copied = findInFile(file, index);
    if (copied != null
        && copied.type() == LogEntry.COMMAND_WITHOUT_INPUTS
        && group.getState().hasEntry(index, copied.term())) {
      return Objects.requireNonNullElse(findInWal(index), copied);
    }
    return copied;
  }

  private @Nullable LogEntry findInWal(long index) throws IOException {
    LogEntry entry = findInReplacement(index);
    if (entry != null) {
      return entry;
    }
    try {
      entry = walCursor.find(index);
    } catch (DamagedDataException damage) {
      replacement = archive.findIntactFiles(group, index).stream().findFirst().orElse(null);
      entry = findInReplacement(index);
      if (entry == null) {
        throw damage;
      }
      return entry;
    }
    if (entry != null) {
      long number = walCursor.getSegmentNumber();
      long segmentMillis = archive.getSegmentMillis(number);
      writeMillis = number < segments.getFirstNumber() ? DELETED_MILLIS : segmentMillis;
    }
    return entry;
  }

  private @Nullable LogEntry findInReplacement(long index) throws IOException {
    if (replacement == null || !replacement.contains(index)) {
      return null;
    }
    LogEntry entry = findInFile(replacement, index);
    return entry != null && group.getState().hasEntry(index, entry.term()) ? entry : null;
  }

  private @Nullable LogEntry findInFile(HistoryArchive.ChunkFile file, long index)
      throws IOException {
    loadFile(file);
    writeMillis = file.writeMillis();
    return loadedEntries.isEmpty() ? null : loadedEntries.get((int) (index - file.firstIndex()));
  }

  /** Returns the extract that stands for the entry at {@code index}, or null. */
  @Nullable ChunkExtract findExtract(long index) throws IOException {
    HistoryArchive.ChunkFile file = findFile(index);
    if (file == null) {
      return null;
    }
    loadFile(file);
    return loadedExtract;
  }

  private void loadFile(HistoryArchive.ChunkFile file) throws IOException {
    if (!file.equals(loadedFile)) {
      List<LogEntry> entries = archive.readEntriesOrExtract(file);
      boolean isExtract = new HistoryChunk(entries, 0).isExtract();
      loadedExtract = isExtract ? ChunkExtract.decode(entries.getFirst()) : null;
      loadedEntries = isExtract ? List.of() : entries;
      loadedFile = file;
    }
  }

  /** See {@link dev.pawl.storage.GroupLog#findHistoryStarts}. */
  public IntToLongFunction findStartMillisByOwner(ToLongFunction<LogEntry> getProposalMillis)
      throws IOException {
    long firstIndex = group.getState().getLastIndex() + 1;
    // A file may outlast the segments of later entries, so each part is checked, newest first.
    while (firstIndex > getNewestGapSuccessorIndex()) {
      HistoryArchive.ChunkFile file = getFiles().findFile(firstIndex - 1);
      if (file != null && file.isExtract()) {
        break;
      }
      firstIndex = file != null ? file.firstIndex() : getWalPartStartIndex(firstIndex - 1);
      if (file == null && isDeletedFromWal(firstIndex)) {
        IntToLongFunction starts = findStartMillisOfDeletedPart(firstIndex, getProposalMillis);
        return ownerId -> starts.applyAsLong(extracts.mayHaveDamage(ownerId) ? NO_OWNER : ownerId);
      }
    }
    if (firstIndex == 1) {
      return _ -> 0;
    }
    long firstMillis = findFirstProposalMillis(firstIndex, getProposalMillis);
    long startMillis = firstMillis == Long.MAX_VALUE ? extracts.getNowMillis() : firstMillis + 1;
    return _ -> startMillis;
  }

  /** Returns the time of the first command from {@code firstIndex} on, or the maximum. */
  private long findFirstProposalMillis(long firstIndex, ToLongFunction<LogEntry> getProposalMillis)
      throws IOException {
    for (long index = firstIndex; index <= group.getState().getLastIndex(); index++) {
      LogEntry entry = find(index);
      long proposalMillis = entry == null ? Long.MAX_VALUE : getProposalMillis.applyAsLong(entry);
      if (proposalMillis != Long.MAX_VALUE || entry == null || entry.isCommand()) {
        return proposalMillis;
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * Returns, for each owner, a time after those of its lost entries in the part of the WAL that had
   * {@code deletedIndex}, and before it. An entry has its leader's time and a segment has this
   * node's, so the time of a segment counts only with the skew, and only if the first retained
   * command shows no larger one.
   */
  IntToLongFunction findStartMillisOfDeletedPart(
      long deletedIndex, ToLongFunction<LogEntry> getProposalMillis) throws IOException {
    long firstMillis =
        findFirstProposalMillis(findFirstIndexAfterDeleted(deletedIndex), getProposalMillis);
    boolean hasCommand = firstMillis != Long.MAX_VALUE;
    boolean isClockBehind = hasCommand && firstMillis > writeMillis + MAX_CLOCK_SKEW_MILLIS;
    long maxStartMillis = hasCommand ? firstMillis + 1 : Long.MAX_VALUE;
    long walStartMillis = extracts.getWalStartMillis();
    HistoryExtracts.Coverage coverage = extracts.getCoverage();
    // A later range may have started at any time of the chain.
    boolean hasOneRange = lastRangeStartIndex == 1;
    return ownerId -> {
      boolean usesChain = hasOneRange && ownerId != NO_OWNER;
      if (usesChain && coverage.getStartNumber(ownerId) == 0) {
        return 0;
      }
      HistoryExtracts.Chain chain = usesChain ? coverage.chainsByOwnerId().get(ownerId) : null;
      long fileMillis =
          chain == null ? walStartMillis : Math.min(walStartMillis, chain.startMillis());
      return isClockBehind
          ? maxStartMillis
          : Math.min(maxStartMillis, fileMillis + MAX_CLOCK_SKEW_MILLIS);
    };
  }

  /** Returns the entry whose predecessor is in no range and no file, or 1. */
  private long getNewestGapSuccessorIndex() {
    long lastIndex = group.getState().getLastIndex();
    return group.getState().hasOrdinal(lastIndex)
        ? getFiles().gapSuccessorIndexes().stream().findFirst().orElse(1L)
        : lastIndex + 1;
  }

  /** Returns the first of the consecutive entries up to {@code index} that only the WAL has had. */
  long getWalPartStartIndex(long index) {
    Map.Entry<Long, HistoryArchive.ChunkFile> floor =
        getFiles().filesByFirstIndex().floorEntry(index);
    return group.getState().getRangeStartIndexes().stream()
        .filter(startIndex -> startIndex <= index)
        .reduce(floor == null ? 1 : floor.getValue().key().successorIndex(), Math::max);
  }

  private boolean isDeletedFromWal(long index) throws IOException {
    try {
      return walCursor.find(index) == null;
    } catch (DamagedDataException _) {
      return false;
    }
  }

  /** See {@link dev.pawl.storage.GroupLog#findHistoryGap}. */
  public @Nullable HistoryGap findNewestGap(boolean includesUncopied) throws IOException {
    long lastIndex = group.getState().getLastIndex();
    long firstIndex = getNewestGapSuccessorIndex();
    if (lastIndex > 0 && firstIndex > lastIndex) {
      return new HistoryGap(firstIndex, 0);
    }
    HistoryGap gap = archive.getDamageCount() == 0 ? null : findNewestDamage(firstIndex);
    if (gap == null) {
      gap = findNewestLostPart(firstIndex, includesUncopied);
    }
    if (gap != null || firstIndex == 1) {
      return gap;
    }
    HistoryArchive.ChunkFile oldestFile = findFile(firstIndex);
    if (oldestFile != null && oldestFile.isExtract()) {
      return new HistoryGap(firstIndex, oldestFile.firstTerm());
    }
    try {
      LogEntry first = find(firstIndex);
      if (first == null) {
        // The file may have become an extract since it was listed.
        return oldestFile != null
            ? new HistoryGap(firstIndex, oldestFile.firstTerm())
            : findNewestLostPart(firstIndex, includesUncopied);
      }
      return new HistoryGap(
          firstIndex,
          first.term(),
          group.getState().getSnapshotTermBefore(firstIndex),
          oldestFile == null && walCursor.find(firstIndex) != null
              ? walCursor.getSegmentNumber()
              : 0);
    } catch (DamagedDataException _) {
      return findNewestDamage(firstIndex);
    }
  }

  /**
   * Finds deleted entries of the WAL that no chain of files can precede, or whose extracts are
   * damaged. The gap includes them, so a copy starts a new chain at the first retained entry.
   */
  private @Nullable HistoryGap findNewestLostPart(long firstIndex, boolean includesUncopied)
      throws IOException {
    long index = group.getState().getLastIndex() + 1;
    while (index > firstIndex) {
      HistoryArchive.ChunkFile file = findFile(index - 1);
      index = file != null ? file.firstIndex() : getWalPartStartIndex(index - 1);
      long partSegment = HistoryArchive.ChunkFile.getPartSegment(index, findFile(index - 1));
      boolean isUncopied = includesUncopied && index == firstIndex && index > 1;
      if (file == null
          && (isUncopied || extracts.hasLossFrom(partSegment))
          && isDeletedFromWal(index)) {
        long segment = segments.getFirstNumber();
        long successorIndex = findFirstIndexAfterDeleted(index);
        HistoryArchive.ChunkFile newerFile = findFile(successorIndex);
        if (newerFile != null) {
          return new HistoryGap(successorIndex, newerFile.firstTerm(), 0, segment);
        }
        return group.getState().hasOrdinal(successorIndex)
            ? new HistoryGap(successorIndex, group.getState().getTerm(successorIndex), 0, segment)
            : new HistoryGap(successorIndex, 0);
      }
    }
    return null;
  }

  /** Reads only where damage is known, and a logarithmic number of entries elsewhere. */
  private @Nullable HistoryGap findNewestDamage(long firstIndex) throws IOException {
    HistoryGap candidate = new HistoryGap(group.getState().getLastIndex() + 1, 0);
    long stride = 1;
    while (candidate.successorIndex() > firstIndex) {
      long index = candidate.successorIndex() - 1;
      HistoryArchive.ChunkFile file = getFiles().findFile(index);
      if (file != null && archive.isDamaged(file)) {
        return candidate;
      } else if (file != null) {
        candidate = new HistoryGap(file.firstIndex(), file.firstTerm());
        continue;
      }
      try {
        if (find(index) == null) {
          // Copied files may precede the deleted entries.
          long startIndex = getWalPartStartIndex(index);
          candidate = new HistoryGap(startIndex, group.getState().getTerm(startIndex));
          continue;
        }
      } catch (DamagedDataException _) {
        return candidate;
      }
      boolean isIntact = index - stride >= firstIndex && isIntactInWal(index - stride, index);
      index -= isIntact ? stride : 0;
      stride = isIntact ? 2 * stride : 1;
      candidate = new HistoryGap(index, group.getState().getTerm(index));
    }
    return null;
  }

  /** Returns whether the WAL has those entries and all between them, in undamaged segments. */
  private boolean isIntactInWal(long firstIndex, long lastIndex) throws IOException {
    if (!getFiles().filesByFirstIndex().subMap(firstIndex, lastIndex).isEmpty()
        || getFiles().findFile(firstIndex) != null) {
      return false;
    }
    try {
      if (walCursor.find(lastIndex) == null) {
        return false;
      }
      long lastNumber = walCursor.getSegmentNumber();
      return walCursor.find(firstIndex) != null
          && !segments.hasDamage(walCursor.getSegmentNumber(), lastNumber);
    } catch (DamagedDataException _) {
      return false;
    }
  }

  /**
   * Returns the {@link HistoryArchive.ChunkFile#successorSegment} of a chunk that fills {@code
   * gap}. Only a chunk that joins the chain of files has one.
   */
  public long findSuccessorSegment(HistoryGap gap) throws IOException {
    long index = gap.successorIndex();
    HistoryArchive.ChunkFile replaced = findFile(index - 1);
    boolean replacesFile = replaced != null && replaced.key().successorIndex() == index;
    if (gap.successorSegment() > 0) {
      return gap.successorSegment();
    } else if (replaced != null && replacesFile && replaced.successorSegment() > 0) {
      return replaced.successorSegment();
    } else if (index != getNewestGapSuccessorIndex() && !replacesFile) {
      return HistoryArchive.ChunkFile.NO_SEGMENT;
    }
    try {
      return findFile(index) == null && walCursor.find(index) != null
          ? walCursor.getSegmentNumber()
          : 0;
    } catch (DamagedDataException _) {
      return 0;
    }
  }

  /** See {@link dev.pawl.storage.GroupLog#exportHistory}. */
  public HistoryChunk exportChunk(
      HistoryGap gap,
      int maxBytes,
      ToLongFunction<LogEntry> getProposalMillis,
      ExtractExporter exporter)
      throws IOException {
    long index = gap.successorIndex();
    boolean hasLastEntry =
        gap.lastTerm() > 0 && group.getState().hasEntry(index - 1, gap.lastTerm());
    if (!hasLastEntry && !hasEntry(index, gap.successorTerm())) {
      return HistoryChunk.EMPTY;
    }
    HistoryChunk chunk = readChunk(index, hasLastEntry, maxBytes, getProposalMillis);
    if (!chunk.entries().isEmpty()) {
      return chunk;
    }
    HistoryArchive.ChunkFile file = findFile(index - 1);
    ChunkExtract extract = findExtract(index - 1);
    if (file != null && extract != null) {
      return new HistoryChunk(
          List.of(extract.takeNewest(index, maxBytes).encode()), file.writeMillis());
    } else if (!isInWalPart(index - 1)) {
      return HistoryChunk.EMPTY;
    }
    long startIndex = getWalPartStartIndex(index - 1);
    return exporter.exportChunk(
        group, startIndex, index, findFile(startIndex - 1), maxBytes, getProposalMillis);
  }

  /** Returns whether that entry is in the history, or was before its segment was deleted. */
  private boolean hasEntry(long index, long term) throws IOException {
    LogEntry entry = find(index);
    if (entry != null) {
      return entry.term() == term;
    }
    ChunkExtract extract = findExtract(index);
    return extract != null
        ? extract.getTerm(index) == term
        : isInWalPart(index) && group.getState().hasEntry(index, term);
  }

  /**
   * A chunk expires with its oldest entry, so it holds only entries of about the same age. It ends
   * before a damaged entry, unless that is its first.
   */
  private HistoryChunk readChunk(
      long index, boolean hasLastEntry, int maxBytes, ToLongFunction<LogEntry> getProposalMillis)
      throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    long oldestMillis = Long.MAX_VALUE;
    long minMillis = Long.MIN_VALUE;
    try {
      for (long sizeBytes = 0; sizeBytes < maxBytes; ) {
        index--;
        // The request proves that the WAL's entry has committed.
        LogEntry entry =
            hasLastEntry && entries.isEmpty() && find(index) == null
                ? findInWal(index)
                : find(index);
        if (entry == null || writeMillis == DELETED_MILLIS) {
          break;
        }
        long entryMillis =
            archive.limitWriteMillis(writeMillis, getProposalMillis.applyAsLong(entry));
        if (entryMillis < minMillis) {
          break;
        } else if (entries.isEmpty()) {
          minMillis = entryMillis - archive.getMaxChunkSpanMillis();
        }
        entries.add(entry);
        oldestMillis = Math.min(oldestMillis, entryMillis);
        sizeBytes += WalReaders.ENTRY_OVERHEAD_BYTES + entry.payload().length;
      }
    } catch (DamagedDataException damage) {
      if (entries.isEmpty()) {
        throw damage;
      }
    }
    return entries.isEmpty() ? HistoryChunk.EMPTY : new HistoryChunk(entries, oldestMillis);
  }

  private HistoryArchive.GroupFiles getFiles() {
    if (groupFiles == null) {
      groupFiles = archive.findFiles(group);
    }
    return groupFiles;
  }
}
