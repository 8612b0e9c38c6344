package dev.pawl.storage.wal;

import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's entries in the WAL, or else in the {@link HistoryArchive}, on a reader thread.
 */
final class HistoryCursor {
  private final GroupIndex group;
  private final EntryCursor walCursor;
  private final HistoryArchive archive;

  /** From this index on, the WAL has no gap. */
  private final long lastRangeStartIndex;

  private HistoryArchive.@Nullable GroupFiles groupFiles;
  private HistoryArchive.@Nullable ChunkFile loadedFile;
  private List<LogEntry> loadedEntries = List.of();

  /** The time from which the last entry that was found expires. */
  private long writeMillis;

  HistoryCursor(GroupIndex group, RecordReader reader, HistoryArchive archive) {
    this.group = group;
    this.archive = archive;
    walCursor = new EntryCursor(group, reader);
    lastRangeStartIndex = group.getState().getRangeStartIndexes().stream().findFirst().orElse(0L);
  }

  /** Returns the entry at {@code index}, or null if it is not retained. */
  @Nullable LogEntry find(long index) throws IOException {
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
    LogEntry entry = walCursor.find(index);
    if (entry != null) {
      writeMillis = archive.getSegmentMillis(walCursor.getSegmentNumber());
    }
    return entry;
  }

  private @Nullable LogEntry findInFile(HistoryArchive.ChunkFile file, long index)
      throws IOException {
    if (!file.equals(loadedFile)) {
      loadedEntries = archive.readEntries(file);
      loadedFile = file;
    }
    writeMillis = file.writeMillis();
    return loadedEntries.isEmpty() ? null : loadedEntries.get((int) (index - file.firstIndex()));
  }

  /** Returns the entry after the newest gap, or null if there is no gap or it has expired. */
  @Nullable LogEntry findOldest() throws IOException {
    List<Long> indexes = getFiles().gapSuccessorIndexes();
    return indexes.isEmpty() || indexes.getFirst() == 1 ? null : find(indexes.getFirst());
  }

  /** A chunk expires with its oldest entry, so it holds only entries of about the same age. */
  HistoryChunk readChunkBefore(long index, long term, int maxBytes) throws IOException {
    LogEntry successor = find(index);
    if (successor == null || successor.term() != term) {
      return HistoryChunk.EMPTY;
    }
    List<LogEntry> entries = new ArrayList<>();
    LogEntry entry = find(index - 1);
    long oldestMillis = writeMillis;
    long minMillis = writeMillis - archive.getMaxChunkSpanMillis();
    for (long sizeBytes = 0;
        entry != null && sizeBytes < maxBytes && writeMillis >= minMillis;
        entry = find(entry.index() - 1)) {
      entries.add(entry);
      oldestMillis = Math.min(oldestMillis, writeMillis);
      sizeBytes += WalReaders.ENTRY_OVERHEAD_BYTES + entry.payload().length;
    }
    return new HistoryChunk(entries, oldestMillis);
  }

  private HistoryArchive.GroupFiles getFiles() {
    if (groupFiles == null) {
      groupFiles = archive.findFiles(group);
    }
    return groupFiles;
  }
}
