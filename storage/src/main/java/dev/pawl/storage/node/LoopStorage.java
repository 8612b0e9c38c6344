package dev.pawl.storage.node;

import dev.pawl.protocol.time.MonotonicTime;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.HistorySplitter;
import dev.pawl.storage.SnapshotStore;
import dev.pawl.storage.Storage;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.state.StateStore;
import dev.pawl.storage.wal.LoopWal;
import dev.pawl.storage.wal.Wal;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/** One loop's access to a {@link NodeStorage}. */
final class LoopStorage implements Storage {
  private final Executor loop;
  private final NodeStorage node;
  private final LoopWal wal;
  private final StateStore store;
  private IntConsumer damageListener =
      groupId -> {
        throw new IllegalStateException("group " + groupId + " is damaged, and has no listener");
      };

  LoopStorage(Executor loop, NodeStorage node, Wal wal, StateStore store) {
    this.loop = loop;
    this.node = node;
    this.wal = wal.createLoopWal(loop, this::onLogDamaged);
    this.store = store;
  }

  @Override
  public Set<Integer> getRecoveredGroupIds() {
    return node.getRecoveredGroupIds();
  }

  @Override
  public GroupLog openLog(int groupId) {
    return wal.openLog(groupId);
  }

  @Override
  public SnapshotStore openStore(int groupId) {
    return store.openStore(groupId, loop, () -> damageListener.accept(groupId));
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
  public void syncAndConfirm(Runnable onDurable) {
    wal.syncAndConfirm(onDurable);
  }

  @Override
  public boolean hasFreeSpace() {
    return node.hasFreeSpace();
  }

  @Override
  public boolean isSpaceExhausted() {
    return node.isSpaceExhausted();
  }

  @Override
  public long getReportedFreeBytes() {
    return node.getIntakeRateLimit().getReportedFreeBytes();
  }

  @Override
  public void addIntakeBytes(long sizeBytes, long followerFreeBytes, MonotonicTime now) {
    node.getIntakeRateLimit().addBytes(sizeBytes, followerFreeBytes, now);
  }

  @Override
  public boolean isIntakeRateExceeded(MonotonicTime now) {
    return node.getIntakeRateLimit().isExceeded(now);
  }

  @Override
  public void setHistorySplitter(HistorySplitter splitter) {
    node.setHistorySplitter(splitter);
  }

  @Override
  public void reportClockDisagreement() {
    node.reportClockDisagreement();
  }

  @Override
  public void reportLeaderTime(long leaderMillis) {
    node.reportLeaderTime(leaderMillis);
  }

  @Override
  public long getTenantLimitBytes() {
    return node.getTenantLimitBytes();
  }

  @Override
  public void setOwner(long clusterId, int nodeId) {
    node.setOwner(clusterId, nodeId);
  }

  @Override
  public void setDamageListener(IntConsumer listener) {
    damageListener = listener;
  }

  @Override
  public void deleteQuarantinedData(int groupId) {
    store.deleteQuarantinedRuns(groupId);
  }

  @Override
  public long getContinuityId() {
    return node.getRestartMarker().getContinuityId();
  }

  @Override
  public void requireSyncForContinuity() {
    node.getRestartMarker().suspend();
    wal.sync(node.getRestartMarker()::resume);
  }

  @Override
  public void renewRestartMarker(long lifetimeMillis) {
    node.getRestartMarker().renew(lifetimeMillis);
  }

  /** The store reports the damage once it has kept the group's rows. */
  private void onLogDamaged(int groupId, DamagedDataException damage) {
    openStore(groupId);
    store.reportDamage(groupId, damage);
  }
}
