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
}
