package dev.pawl.storage;

import java.util.ArrayList;
import java.util.List;

/** Collects history, newest entry first, down to an index. */
final class HistoryCollector implements GroupLog.HistoryVisitor {
  final List<LogEntry> entries = new ArrayList<>();
  String damage;
  private final long firstIndex;

  HistoryCollector(long firstIndex) {
    this.firstIndex = firstIndex;
  }

  @Override
  public boolean visit(LogEntry entry) {
    entries.add(entry);
    return entry.index() > firstIndex;
  }

  @Override
  public void onDamage(String description) {
    damage = description;
  }
}
