package dev.pawl.engine;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import org.jspecify.annotations.Nullable;

/** Keeps the exception of a request's read of history, for the event loop to throw. */
final class GuardedVisitor implements GroupLog.HistoryVisitor {
  private final GroupLog.HistoryVisitor visitor;
  private @Nullable RuntimeException error;

  GuardedVisitor(GroupLog.HistoryVisitor visitor) {
    this.visitor = visitor;
  }

  @Override
  public int getOwnerId() {
    return visitor.getOwnerId();
  }

  @Override
  public boolean visit(LogEntry entry) {
    return visitor.visit(entry);
  }

  @Override
  public long getNextIndex(long visitedIndex) {
    return visitor.getNextIndex(visitedIndex);
  }

  @Override
  public long getProposalMillis(LogEntry entry) {
    return visitor.getProposalMillis(entry);
  }

  @Override
  public void onHistoryEnd(long startMillis) {
    visitor.onHistoryEnd(startMillis);
  }

  @Override
  public void onDamage(String description) {
    visitor.onDamage(description);
  }

  @Override
  public void onError(RuntimeException newError) {
    error = newError;
  }

  void rethrowError() {
    if (error != null) {
      throw error;
    }
  }
}
