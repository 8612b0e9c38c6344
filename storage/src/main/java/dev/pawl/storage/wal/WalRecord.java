package dev.pawl.storage.wal;

import dev.pawl.storage.LogEntry;

/** One change to a group's log. {@link RecordCodec} has the encoding. */
sealed interface WalRecord {
  int groupId();

  void applyTo(LogState state);

  record Append(int groupId, LogEntry entry) implements WalRecord {
    @Override
    public void applyTo(LogState state) {
      state.append(entry.index(), entry.term());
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
