package dev.pawl.storage.wal;

import dev.pawl.storage.GroupLog;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.HistoryGap;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.wal.reader.ChunkExtract;
import dev.pawl.storage.wal.reader.HistoryArchive;
import dev.pawl.storage.wal.reader.HistoryExtracts;
import dev.pawl.storage.wal.reader.WalReaders;
import dev.pawl.storage.wal.segments.GroupIndex;
import dev.pawl.storage.wal.segments.LogState;
import dev.pawl.storage.wal.segments.OpenLog;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.WalRecord;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A loop's view of one group's log, until the group is deleted. */
final class WalLog implements GroupLog, OpenLog {
  private final int groupId;
  private final LogState state;
  private final LoopWal wal;
  private volatile long flushOrdinal;
  private volatile long relocatedBytes;
  private volatile long referencedBytes;

  /** The group as of the last read that waited for a commit, so that the next need not wait. */
  private volatile @Nullable GroupIndex durableCopy;

  private long relocationOrdinal;
  private boolean deleted;

  WalLog(int groupId, LogState state, LoopWal wal) {
    this.groupId = groupId;
    this.state = state;
    this.wal = wal;
  }

  @Override
  public long getBaseIndex() {
    return state.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return state.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    if (index < getBaseIndex() || index > getLastIndex()) {
      throw new IllegalArgumentException(
          "index %d of group %d is outside [%d, %d]"
              .formatted(index, groupId, getBaseIndex(), getLastIndex()));
    }
    return state.getTerm(index);
  }

  @Override
  public boolean hasLostCommits() {
    return state.hasLostCommits();
  }

  @Override
  public byte[] getHardState() {
    return state.getHardState().clone();
  }

  @Override
  public void saveHardState(byte[] hardState) {
    write(new WalRecord.SaveHardState(groupId, hardState.clone()));
  }

  @Override
  public void append(LogEntry entry) {
    if (entry.payload().length > SegmentFormat.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload of %d bytes exceeds the limit of %d"
              .formatted(entry.payload().length, SegmentFormat.MAX_PAYLOAD_BYTES));
    }
    write(new WalRecord.Append(groupId, entry));
  }

  @Override
  public void reset(long baseIndex, long baseTerm) {
    write(new WalRecord.Reset(groupId, baseIndex, baseTerm));
  }

  @Override
  public void release(long index) {
    if (index > state.getReleasedIndex()) {
      relocatedBytes = 0;
    }
    state.release(index);
    if (!deleted) {
      wal.updateGroup(groupId, group -> group.getState().release(index));
    }
  }

  @Override
  public void setExtendedRetention(boolean isExtended) {
    if (!deleted) {
      wal.updateGroup(groupId, group -> group.setExtendedRetention(isExtended));
    }
  }

  @Override
  public boolean isFlushNeeded() {
    return state.getReleasedIndex() < getFlushIndex();
  }

  @Override
  public long getFlushIndex() {
    return state.getLastIndexUpTo(flushOrdinal);
  }

  @Override
  public void setReferencedBytes(long bytes) {
    if (bytes != referencedBytes) {
      referencedBytes = bytes;
    }
  }

  /** Any thread may call it. */
  @Override
  public long getReferencedBytes() {
    return referencedBytes;
  }

  @Override
  public void reportMissingEntries(long firstIndex, long lastIndex) {
    wal.reportDamage(
        groupId,
        new DamagedDataException(
            "the store of group %d refers to entries %d to %d, which the WAL lacks"
                .formatted(groupId, firstIndex, lastIndex)));
  }

  @Override
  public void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
    if (!contains(fromIndex)) {
      wal.execute(() -> callback.accept(List.of()));
      return;
    }
    long firstOrdinal = state.getOrdinal(fromIndex);
    WalReaders.ReadCallback onRead =
        new WalReaders.ReadCallback() {
          @Override
          public void onEntries(List<LogEntry> entries) {
            wal.execute(
                () -> {
                  if (!entries.isEmpty() || !tryRepeatRead()) {
                    callback.accept(entries);
                  }
                });
          }

          @Override
          public void onDamage(long ordinal, DamagedDataException damage) {
            wal.execute(
                () -> {
                  if (!tryRepeatRead()) {
                    containDamage(ordinal, damage, callback);
                  }
                });
          }

          // A relocation may have moved the entry since this read began.
          private boolean tryRepeatRead() {
            boolean hasMoved = contains(fromIndex) && state.getOrdinal(fromIndex) != firstOrdinal;
            if (hasMoved) {
              read(fromIndex, maxBytes, callback);
            }
            return hasMoved;
          }
        };
    GroupIndex recent = durableCopy;
    if (recent != null && isPrefixWithEntry(recent.getState(), fromIndex)) {
      wal.getReaders().read(recent, fromIndex, maxBytes, onRead);
      return;
    }
    wal.copyGroup(
        groupId,
        group -> {
          durableCopy = group;
          wal.getReaders().read(group, fromIndex, maxBytes, onRead);
        });
  }

  /** Returns whether {@code earlier} has {@code index}, and no entry from there on was replaced. */
  private boolean isPrefixWithEntry(LogState earlier, long index) {
    long lastIndex = earlier.getLastIndex();
    return earlier.hasOrdinal(index)
        && earlier.hasOrdinal(lastIndex)
        && contains(lastIndex)
        && earlier.getOrdinal(lastIndex) == state.getOrdinal(lastIndex);
  }

  @Override
  public void readHistory(long fromIndex, HistoryVisitor visitor, Runnable onDone) {
    Runnable onRead = () -> wal.execute(onDone);
    if (deleted) {
      onRead.run();
    } else {
      wal.copyGroup(
          groupId, group -> wal.getReaders().readHistory(group, fromIndex, visitor, onRead));
    }
  }

  @Override
  public void findHistoryStarts(
      ToLongFunction<LogEntry> getProposalMillis, Consumer<IntToLongFunction> callback) {
    HistoryExtracts extracts = wal.getReaders().getExtracts();
    queryHistory(
        cursor -> cursor.findStartMillisByOwner(getProposalMillis),
        _ -> extracts.getNowMillis(),
        callback);
  }

  @Override
  public boolean hasEntry(long index, long term) {
    return state.hasEntry(index, term);
  }

  @Override
  public void findHistoryGap(boolean includesUncopied, Consumer<@Nullable HistoryGap> callback) {
    boolean startsAtFirstEntry =
        getLastIndex() == 0
            || (state.hasOrdinal(getLastIndex())
                && state.getRangeStartIndexes().equals(List.of(1L)));
    if (deleted || (startsAtFirstEntry && getDamageCount() == 0)) {
      wal.execute(() -> callback.accept(null));
    } else {
      // A search that fails must not report a complete history.
      HistoryGap unknown = new HistoryGap(getLastIndex() + 1, 0);
      queryHistory(
          cursor -> Optional.ofNullable(cursor.findNewestGap(includesUncopied)),
          Optional.of(unknown),
          gap -> callback.accept(gap.orElse(null)));
    }
  }

  @Override
  public long getDamageCount() {
    return wal.getReaders().getArchive().getDamageCount();
  }

  @Override
  public boolean hasSpaceForHistory() {
    return wal.getReaders().getArchive().hasSpace();
  }

  @Override
  public void exportHistory(
      HistoryGap gap,
      int maxBytes,
      ToLongFunction<LogEntry> getProposalMillis,
      Consumer<@Nullable HistoryChunk> callback) {
    queryHistory(
        cursor ->
            Optional.of(
                cursor.exportChunk(
                    gap, maxBytes, getProposalMillis, wal.getReaders().getExporter())),
        Optional.<HistoryChunk>empty(),
        chunk -> callback.accept(chunk.orElse(null)));
  }

  @Override
  public HistoryChunk mergeExtracts(HistoryChunk first, HistoryChunk second) {
    return ChunkExtract.mergeChunks(first, second);
  }

  @Override
  public void importHistory(
      HistoryGap gap, HistoryChunk chunk, Consumer<HistoryGap.ImportResult> callback) {
    HistoryArchive.Key key =
        new HistoryArchive.Key(
            groupId, state.getGeneration(), gap.successorIndex(), gap.successorTerm());
    Consumer<HistoryGap.ImportResult> onResult =
        result -> wal.execute(() -> callback.accept(result));
    queryHistory(
        cursor -> OptionalLong.of(cursor.findSuccessorSegment(gap)),
        OptionalLong.empty(),
        segment ->
            segment.ifPresentOrElse(
                number -> wal.getReaders().importHistory(key, chunk, number, onResult),
                () -> callback.accept(HistoryGap.ImportResult.FAILED)));
  }

  private <T> void queryHistory(
      WalReaders.HistoryQuery<T> query, T fallback, Consumer<T> callback) {
    Consumer<T> onResult = result -> wal.execute(() -> callback.accept(result));
    if (deleted) {
      onResult.accept(fallback);
    } else {
      wal.copyGroup(
          groupId, group -> wal.getReaders().queryHistory(group, query, fallback, onResult));
    }
  }

  /** Detaches this object, so that late callbacks of its owner cannot reach a new log. */
  LogState delete() {
    deleted = true;
    LogState newState = state.copy();
    WalRecord record = new WalRecord.Delete(groupId, state.getGeneration() + 1);
    record.applyTo(newState);
    wal.add(record);
    return newState;
  }

  /** Called by the writer thread. The base changes only between tasks of the loop. */
  @Override
  public void onBaseRaised(long baseOrdinal) {
    wal.execute(() -> state.raiseBase(baseOrdinal));
  }

  /** Called by the writer thread. */
  @Override
  public void onFlushRequested(long ordinal) {
    flushOrdinal = ordinal;
  }

  /** Called by the writer thread. Each state of the log gets one attempt. */
  @Override
  public void onRelocationRequested(long lastOrdinal) {
    wal.execute(
        () -> {
          if (lastOrdinal > relocationOrdinal
              && lastOrdinal == state.getLastOrdinal()
              && !wal.hasRelocation(groupId)) {
            relocationOrdinal = lastOrdinal;
            wal.addRelocation(
                groupId, new Relocation(groupId, this, wal, state.getReleasedIndex(), lastOrdinal));
          }
        });
  }

  boolean isUnchanged(long releasedIndex, long lastOrdinal) {
    return !deleted
        && state.getReleasedIndex() == releasedIndex
        && state.getLastOrdinal() == lastOrdinal;
  }

  /** Returns the size of the last relocation, or 0 after a release. Any thread may call it. */
  @Override
  public long getRelocatedBytes() {
    return relocatedBytes;
  }

  void setRelocatedBytes(long relocatedBytes) {
    this.relocatedBytes = relocatedBytes;
  }

  private boolean contains(long index) {
    return !deleted && index > getBaseIndex() && index <= getLastIndex();
  }

  /** The state store covers a released entry, so the log can start after it. */
  private void containDamage(
      long ordinal, DamagedDataException damage, Consumer<List<LogEntry>> callback) {
    if (deleted || state.getLastIndexUpTo(ordinal) <= state.getReleasedIndex()) {
      state.raiseBase(ordinal);
      callback.accept(List.of());
    } else {
      wal.reportDamage(groupId, damage);
    }
  }

  void write(WalRecord record) {
    record.applyTo(state);
    if (!deleted) {
      wal.add(record);
    }
  }
}
