package dev.pawl.storage;

import java.util.List;

/**
 * Consecutive entries of a group's history, which one replica copies from another.
 *
 * @param entries newest first
 * @param writeMillis the epoch time at which the source wrote the oldest of them
 */
public record HistoryChunk(List<LogEntry> entries, long writeMillis) {
  public static final HistoryChunk EMPTY = new HistoryChunk(List.of(), 0);

  /** Returns whether it has only the parts of light owners; see {@link LogEntry#EXTRACT}. */
  public boolean isExtract() {
    return entries.size() == 1 && entries.getFirst().type() == LogEntry.EXTRACT;
  }
}
