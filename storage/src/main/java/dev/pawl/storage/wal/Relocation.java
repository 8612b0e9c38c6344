package dev.pawl.storage.wal;

import dev.pawl.storage.LogEntry;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.wal.reader.WalReaders;
import dev.pawl.storage.wal.segments.SegmentFormat;
import dev.pawl.storage.wal.segments.WalRecord;
import java.util.List;

/**
 * Copies a stalled group's unreleased entries to the end of the WAL, a chunk at a time, so that
 * they pin no old segment. One last record switches the log to the copies, so a crash or a change
 * of the log before that leaves the originals in use. It runs on the group's loop.
 */
final class Relocation implements WalReaders.ReadCallback {
  private static final int CHUNK_BYTES = 1 << 20;

  /** An upper estimate of a record's fields. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** A chunk's padding, and the tail mark and checkpoint that may follow it. */
  private static final int CHUNK_OVERHEAD_BYTES = 4 * SegmentFormat.BLOCK_BYTES;

  private final int groupId;
  private final WalLog log;
  private final LoopWal wal;
  private final long releasedIndex;
  private long lastOrdinal;
  private long nextIndex;
  private long copiedBytes;

  Relocation(int groupId, WalLog log, LoopWal wal, long releasedIndex, long lastOrdinal) {
    this.groupId = groupId;
    this.log = log;
    this.wal = wal;
    this.releasedIndex = releasedIndex;
    this.lastOrdinal = lastOrdinal;
    nextIndex = releasedIndex + 1;
  }

  void readNextChunk() {
    long fromIndex = nextIndex;
    wal.copyGroup(groupId, group -> wal.getReaders().read(group, fromIndex, CHUNK_BYTES, this));
  }

  @Override
  public void onEntries(List<LogEntry> entries) {
    wal.execute(() -> copyChunk(entries));
  }

  /** The group may still have the entry in memory, so only its own read reports the damage. */
  @Override
  public void onDamage(long ordinal, DamagedDataException damage) {
    onEntries(List.of());
  }

  private void copyChunk(List<LogEntry> entries) {
    nextIndex += entries.size();
    if (entries.isEmpty()
        || nextIndex > log.getLastIndex() + 1
        || !log.isUnchanged(releasedIndex, lastOrdinal)) {
      wal.finishRelocation();
      return;
    }
    for (LogEntry entry : entries) {
      log.write(new WalRecord.Copy(groupId, entry));
      copiedBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
    }
    copiedBytes += CHUNK_OVERHEAD_BYTES;
    lastOrdinal += entries.size();
    if (nextIndex <= log.getLastIndex()) {
      readNextChunk();
    } else {
      log.setRelocatedBytes(copiedBytes);
      log.write(new WalRecord.Relocate(groupId, releasedIndex + 1));
      wal.sync(wal::finishRelocation);
    }
  }
}
