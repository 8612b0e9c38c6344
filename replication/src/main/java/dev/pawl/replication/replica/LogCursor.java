package dev.pawl.replication.replica;

import dev.pawl.storage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log forward: from the entry cache if possible, otherwise in chunks from the WAL. If the
 * log grows so fast that chunks have their maximum size, it reads one chunk ahead.
 */
public final class LogCursor {
  private static final int LARGE_ENTRY_BYTES = 512 << 10;

  /** A read must exceed what the log gains meanwhile, or its reader never catches up. */
  private static final int READ_BYTES_PER_GROWTH_BYTE = 8;

  private final LocalReplica group;
  private final int chunkBytes;
  private List<LogEntry> chunk = List.of();
  private List<LogEntry> nextChunk = List.of();

  /** The index after {@link #chunk} if a read from there is due, or 0. */
  private long readAheadIndex;

  private long chunkTruncationCount;
  private long missingIndex;
  private boolean isReading;

  /** How much the log grew during one of the last reads. */
  private long growthBytes;

  public LogCursor(LocalReplica group, int chunkBytes) {
    this.group = group;
    this.chunkBytes = chunkBytes;
  }

  /**
   * Returns the entry at {@code index}, or null and activates the group when it is worth retrying.
   */
  public @Nullable LogEntry get(long index) {
    LogEntry cached = group.log.getCache().get(index);
    if (cached != null) {
      clearChunks();
      return cached;
    }
    if (!nextChunk.isEmpty() && index >= nextChunk.getFirst().index()) {
      setChunk(nextChunk);
    }
    LogEntry entry = findInChunk(index);
    long fromIndex = entry == null ? index : readAheadIndex;
    if (fromIndex > 0
        && !isReading
        && !isMissing(fromIndex)
        && group.host.logReadLimit.tryBeginRead(group)) {
      if (entry == null) {
        clearChunks();
      }
      readChunk(fromIndex, entry != null);
    }
    return entry;
  }

  /** Returns the entry at {@code index} if it is in memory, and starts no read. */
  public @Nullable LogEntry peek(long index) {
    LogEntry cached = group.log.getCache().get(index);
    return cached != null ? cached : findInChunk(index);
  }

  private @Nullable LogEntry findInChunk(long index) {
    if (chunk.isEmpty() || chunkTruncationCount != group.log.getTruncationCount()) {
      return null;
    }
    long offset = index - chunk.getFirst().index();
    return offset >= 0 && offset < chunk.size() ? chunk.get((int) offset) : null;
  }

  /**
   * Drops the chunk's last entry, which alone can exceed the chunk's size, if it is large and its
   * index is at most {@code maxIndex}. It is read again if it is needed.
   */
  public void dropLargeEntry(long maxIndex) {
    if (endsWithLargeEntry(chunk) && chunk.getLast().index() <= maxIndex) {
      chunk = removeLastEntry(chunk);
    }
  }

  /** Returns whether a read has found that the WAL no longer holds {@code index}. */
  public boolean isMissing(long index) {
    return index == missingIndex;
  }

  private static boolean endsWithLargeEntry(List<LogEntry> entries) {
    return !entries.isEmpty() && entries.getLast().payload().length > LARGE_ENTRY_BYTES;
  }

  private static List<LogEntry> removeLastEntry(List<LogEntry> entries) {
    return List.copyOf(entries.subList(0, entries.size() - 1));
  }

  private void clearChunks() {
    setChunk(List.of());
  }

  private void setChunk(List<LogEntry> entries) {
    chunk = entries;
    nextChunk = List.of();
    readAheadIndex = 0;
    if (!entries.isEmpty()
        && !endsWithLargeEntry(entries)
        && READ_BYTES_PER_GROWTH_BYTE * growthBytes >= group.host.config.windowBytes()) {
      long nextIndex = entries.getLast().index() + 1;
      if (nextIndex <= group.log.getLastIndex() && group.log.getCache().get(nextIndex) == null) {
        readAheadIndex = nextIndex;
      }
    }
  }

  private void readChunk(long fromIndex, boolean isReadAhead) {
    isReading = true;
    readAheadIndex = 0;
    chunkTruncationCount = group.log.getTruncationCount();
    long startBytes = group.log.getAppendedBytes();
    int maxBytes =
        Math.clamp(
            READ_BYTES_PER_GROWTH_BYTE * growthBytes, chunkBytes, group.host.config.windowBytes());
    group
        .log
        .getWal()
        .read(
            fromIndex,
            maxBytes,
            entries -> {
              growthBytes = Math.max(growthBytes / 2, group.log.getAppendedBytes() - startBytes);
              onChunk(fromIndex, entries, isReadAhead);
            });
  }

  private void onChunk(long fromIndex, List<LogEntry> entries, boolean isReadAhead) {
    isReading = false;
    group.host.logReadLimit.endRead(group);
    if (isReadAhead) {
      nextChunk = endsWithLargeEntry(entries) ? removeLastEntry(entries) : entries;
    } else {
      setChunk(entries);
    }
    if (entries.isEmpty() && chunkTruncationCount == group.log.getTruncationCount()) {
      missingIndex = fromIndex;
    }
    group.activate();
  }
}
