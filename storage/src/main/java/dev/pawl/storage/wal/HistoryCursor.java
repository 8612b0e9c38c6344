package dev.pawl.storage.wal;

import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's entries in the WAL, or else in the {@link HistoryArchive}, on a reader thread.
 */
final class HistoryCursor {
  private final GroupIndex group;
  private final EntryCursor walCursor;
  private final HistoryArchive archive;
  private @Nullable NavigableMap<Long, HistoryArchive.ChunkFile> filesByFirstIndex;
  private HistoryArchive.@Nullable ChunkFile loadedFile;
  private List<LogEntry> loadedEntries = List.of();

  /** The time from which the last entry that was found expires. */
  private long writeMillis;

  HistoryCursor(GroupIndex group, RecordReader reader, HistoryArchive archive) {
    this.group = group;
    this.archive = archive;
    walCursor = new EntryCursor(group, reader);
  }

  /** Returns the entry at {@code index}, or null if it is not retained. */
  @Nullable LogEntry find(long index) throws IOException {
    if (index >= group.getState().getFirstIndex()) {
      LogEntry entry = walCursor.find(index);
      if (entry != null) {
        writeMillis = archive.getSegmentMillis(walCursor.getSegmentNumber());
      }
      return entry;
    }
    Map.Entry<Long, HistoryArchive.ChunkFile> floor = getFiles().floorEntry(index);
    if (floor == null) {
      return null;
    }
    HistoryArchive.ChunkFile file = floor.getValue();
    if (!file.equals(loadedFile)) {
      loadedEntries = archive.readEntries(file);
      loadedFile = file;
    }
    writeMillis = file.writeMillis();
    return loadedEntries.isEmpty() ? null : loadedEntries.get((int) (index - file.firstIndex()));
  }

  /** Returns null if the group's first entry in the WAL has expired. */
  @Nullable LogEntry findOldest() throws IOException {
    LogEntry first = find(group.getState().getFirstIndex());
    return first == null || getFiles().isEmpty() ? first : find(getFiles().firstKey());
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

  private NavigableMap<Long, HistoryArchive.ChunkFile> getFiles() {
    if (filesByFirstIndex == null) {
      filesByFirstIndex = archive.findFiles(group);
    }
    return filesByFirstIndex;
  }
}
