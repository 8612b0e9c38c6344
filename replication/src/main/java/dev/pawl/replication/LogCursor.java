package dev.pawl.replication;

import dev.pawl.storage.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a log forward: from the entry cache if possible, otherwise in chunks from the WAL. */
final class LogCursor {
  private static final int LARGE_ENTRY_BYTES = 512 << 10;

  /** A read must exceed what the log gains meanwhile, or its reader never catches up. */
  private static final int READ_BYTES_PER_GROWTH_BYTE = 8;

  private final Group group;
  private final int chunkBytes;
  private List<LogEntry> chunk = List.of();
  private long chunkTruncationCount;
  private long missingIndex;
  private boolean isReading;

  /** How much the log grew during one of the last reads. */
  private long growthBytes;

  LogCursor(Group group, int chunkBytes) {
    this.group = group;
    this.chunkBytes = chunkBytes;
  }

  /**
   * Returns the entry at {@code index}, or null and activates the group when it is worth retrying.
   */
  @Nullable LogEntry get(long index) {
    LogEntry cached = group.log.getCache().get(index);
    if (cached != null) {
      chunk = List.of();
      return cached;
    }
    LogEntry entry = findInChunk(index);
    if (entry == null
        && !isReading
        && !isMissing(index)
        && group.host.logReadLimit.tryBeginRead(group)) {
      readChunk(index);
    }
    return entry;
  }

  /** Returns the entry at {@code index} if it is in memory, and starts no read. */
  @Nullable LogEntry peek(long index) {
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
  void dropLargeEntry(long maxIndex) {
    if (!chunk.isEmpty()
        && chunk.getLast().index() <= maxIndex
        && chunk.getLast().payload().length > LARGE_ENTRY_BYTES) {
      chunk = List.copyOf(chunk.subList(0, chunk.size() - 1));
    }
  }

  /** Returns whether a read has found that the WAL no longer holds {@code index}. */
  boolean isMissing(long index) {
    return index == missingIndex;
  }

  private void readChunk(long fromIndex) {
    isReading = true;
    chunk = List.of();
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
              onChunk(fromIndex, entries);
            });
  }

  private void onChunk(long fromIndex, List<LogEntry> entries) {
    isReading = false;
    group.host.logReadLimit.endRead(group);
    chunk = entries;
    if (entries.isEmpty() && chunkTruncationCount == group.log.getTruncationCount()) {
      missingIndex = fromIndex;
    }
    group.activate();
  }
}
