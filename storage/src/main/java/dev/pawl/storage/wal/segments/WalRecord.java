package dev.pawl.storage.wal.segments;

import dev.pawl.storage.LogEntry;

/** One change to a group's log. {@link RecordCodec} has the encoding. */
public sealed interface WalRecord {
  int groupId();

  void applyTo(LogState state);

  /** A record that takes the group's next ordinal. */
  sealed interface Entry extends WalRecord {
    LogEntry entry();
  }

  record Append(int groupId, LogEntry entry) implements Entry {
    @Override
    public void applyTo(LogState state) {
      state.append(entry.index(), entry.term());
    }
  }

  /** A second copy of an entry, which is unused until a {@link Relocate} follows. */
  record Copy(int groupId, LogEntry entry) implements Entry {
    @Override
    public void applyTo(LogState state) {
      state.skipOrdinal();
    }
  }

  /** Replaces the entries from {@code firstIndex} by the copies that precede this record. */
  record Relocate(int groupId, long firstIndex) implements WalRecord {
    @Override
    public void applyTo(LogState state) {
      state.relocateEntries(firstIndex);
    }
  }

  record SaveHardState(int groupId, byte[] hardState) implements WalRecord {
    @Override
    public void applyTo(LogState state) {
      state.setHardState(hardState);
    }
  }

  record Reset(int groupId, long baseIndex, long baseTerm) implements WalRecord {
    @Override
    public void applyTo(LogState state) {
      state.reset(baseIndex, baseTerm);
    }
  }

  record Delete(int groupId, int newGeneration) implements WalRecord {
    @Override
    public void applyTo(LogState state) {
      state.delete(newGeneration);
    }
  }
}
