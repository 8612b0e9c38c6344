package dev.pawl.storage;

import dev.pawl.storage.disk.Volume;
import dev.pawl.storage.state.StateStore;
import dev.pawl.storage.wal.LoopWal;
import java.util.Set;
import java.util.concurrent.Executor;

/** One loop's access to a {@link NodeStorage}. */
final class LoopStorage implements Storage {
  private final Executor loop;
  private final LoopWal wal;
  private final StateStore store;
  private final Volume volume;
  private final Set<Integer> recoveredGroupIds;

  LoopStorage(
      Executor loop, LoopWal wal, StateStore store, Volume volume, Set<Integer> recoveredGroupIds) {
    this.loop = loop;
    this.wal = wal;
    this.store = store;
    this.volume = volume;
    this.recoveredGroupIds = recoveredGroupIds;
  }

  @Override
  public Set<Integer> getRecoveredGroupIds() {
    return recoveredGroupIds;
  }

  @Override
  public GroupLog openLog(int groupId) {
    return wal.openLog(groupId);
  }

  @Override
  public SnapshotStore openStore(int groupId) {
    return store.openStore(groupId, loop);
  }

  /** Both halves record the new generation, and recovery empties the half with the lower one. */
  @Override
  public void deleteGroup(int groupId) {
    store.deleteStore(groupId, wal.deleteLog(groupId));
  }

  @Override
  public void sync(Runnable onDurable) {
    wal.sync(onDurable);
  }

  @Override
  public boolean hasFreeSpace() {
    return volume.hasFreeSpace();
  }
}
