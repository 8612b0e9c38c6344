package dev.pawl.verify.simulation.cluster;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.HistoryGap;
import dev.pawl.storage.LogEntry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A log that reports each appended entry, and each copied chunk that exceeds a budget. */
record MonitoredLog(GroupLog log, Consumer<LogEntry> onAppend, Runnable onOverBudget)
    implements GroupLog {
  @Override
  public void append(LogEntry entry) {
    onAppend.accept(entry);
    log.append(entry);
  }

  @Override
  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return log.getTerm(index);
  }

  @Override
  public boolean hasLostCommits() {
    return log.hasLostCommits();
  }

  @Override
  public byte[] getHardState() {
    return log.getHardState();
  }

  @Override
  public void saveHardState(byte[] hardState) {
    log.saveHardState(hardState);
  }

  @Override
  public void reset(long baseIndex, long baseTerm) {
    log.reset(baseIndex, baseTerm);
  }

  @Override
  public void release(long index) {
    log.release(index);
  }

  @Override
  public void setExtendedRetention(boolean isExtended) {
    log.setExtendedRetention(isExtended);
  }

  @Override
  public boolean isFlushNeeded() {
    return log.isFlushNeeded();
  }

  @Override
  public long getFlushIndex() {
    return log.getFlushIndex();
  }

  @Override
  public void setReferencedBytes(long bytes) {
    log.setReferencedBytes(bytes);
  }

  @Override
  public void reportMissingEntries(long firstIndex, long lastIndex) {
    log.reportMissingEntries(firstIndex, lastIndex);
  }

  @Override
  public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    log.read(fromIndex, maxBytes, callback);
  }

  @Override
  public void findHistoryStarts(
      ToLongFunction<LogEntry> getProposalMillis, Consumer<IntToLongFunction> callback) {
    log.findHistoryStarts(getProposalMillis, callback);
  }

  @Override
  public void readHistory(long fromIndex, HistoryVisitor visitor, Runnable onDone) {
    log.readHistory(fromIndex, visitor, onDone);
  }

  @Override
  public boolean hasEntry(long index, long term) {
    return log.hasEntry(index, term);
  }

  @Override
  public void findHistoryGap(boolean includesUncopied, Consumer<@Nullable HistoryGap> callback) {
    log.findHistoryGap(includesUncopied, callback);
  }

  @Override
  public long getDamageCount() {
    return log.getDamageCount();
  }

  @Override
  public boolean hasSpaceForHistory() {
    return log.hasSpaceForHistory();
  }

  @Override
  public void exportHistory(
      HistoryGap gap,
      int maxBytes,
      ToLongFunction<LogEntry> getProposalMillis,
      Consumer<@Nullable HistoryChunk> callback) {
    log.exportHistory(gap, maxBytes, getProposalMillis, callback);
  }

  @Override
  public HistoryChunk mergeExtracts(HistoryChunk first, HistoryChunk second) {
    return log.mergeExtracts(first, second);
  }

  @Override
  public void importHistory(
      HistoryGap gap, HistoryChunk chunk, Consumer<HistoryGap.ImportResult> callback) {
    log.importHistory(
        gap,
        chunk,
        result -> {
          if (result == HistoryGap.ImportResult.OVER_BUDGET) {
            onOverBudget.run();
          }
          callback.accept(result);
        });
  }
}
