package dev.pawl.storage;

import java.util.List;

/**
 * Consecutive entries of a group's history, which one replica copies from another.
 *
 * @param entries newest first
 * @param ageMillis the age by which the oldest of them expires
 */
public record HistoryChunk(List<LogEntry> entries, long ageMillis) {
  public static final HistoryChunk EMPTY = new HistoryChunk(List.of(), 0);
}
