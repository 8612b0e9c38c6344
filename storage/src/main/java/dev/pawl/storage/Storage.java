package dev.pawl.storage;

import dev.pawl.protocol.time.MonotonicTime;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * One event loop's access to the node's WAL and state store.
 *
 * <p>Only that loop calls this object and those it returns. No method blocks, and every callback
 * runs later on that loop. An I/O error is not reported to callers: it stops the node. Damage is
 * reported to the {@linkplain #setDamageListener listener}.
 */
public interface Storage {
  /** Returns the groups, of any loop, that had a log or a store when the node started. */
  Set<Integer> getRecoveredGroupIds();

  /** Opens a group's log, which is empty if the group is new. */
  GroupLog openLog(int groupId);

  /** Opens a group's key space, which is empty if the group is new. */
  SnapshotStore openStore(int groupId);

  /** Deletes a group's log and store. The group may be opened again at once, and is then empty. */
  void deleteGroup(int groupId);

  /**
   * Hands this loop's log writes since the last call to the WAL's group commit.
   *
   * @param onDurable runs, in call order, once those and all earlier log writes are fsynced
   */
  void sync(Runnable onDurable);

  /**
   * Like {@link #sync}, and also waits for a later frame that confirms those writes, so that no
   * start takes damage to them for a torn tail. It costs a second fsync.
   */
  void syncAndConfirm(Runnable onDurable);

  /** Returns whether the volume has room for new intake. */
  boolean hasFreeSpace();

  /** Returns whether the volume has so little room that the rest must be kept for deletions. */
  boolean isSpaceExhausted();

  /** Returns the free space by which the leaders on other nodes pace their intake. */
  long getReportedFreeBytes();

  /**
   * Counts {@code sizeBytes} that a leader has added to its log or its rows.
   *
   * @param followerFreeBytes the least {@link #getReportedFreeBytes} of that leader's followers
   */
  void addIntakeBytes(long sizeBytes, long followerFreeBytes, MonotonicTime now);

  /** Returns whether intake must wait briefly, because it fills the volume too fast. */
  boolean isIntakeRateExceeded(MonotonicTime now);

  /**
   * Call it every few seconds while no quorum confirms the wall clock, so no data expires by it.
   */
  void reportClockDisagreement();

  /** Like {@link #reportClockDisagreement}, but data expires by a leader's time instead. */
  void reportLeaderTime(long leaderMillis);

  /**
   * Lets the node keep the history of light owners when it deletes segments for space. Earlier
   * releases would never delete those files. After the first call, each later process must call it
   * too, since it keeps history beyond the budget until then.
   */
  void setHistorySplitter(HistorySplitter splitter);

  /** Returns what a tenant may store in one group, which is limited only while space is low. */
  default long getTenantLimitBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Binds the node's files to it, so that no other node starts on them. Call it in each boot, once
   * the node's membership of that cluster is durable.
   */
  void setOwner(long clusterId, int nodeId);

  /**
   * Sets the receiver of the id of each open group whose rows or unreleased entries are damaged.
   * Pending callbacks of that group may never run, and the listener must call {@link #deleteGroup}.
   * A group whose damage is found at start-up is already deleted.
   */
  void setDamageListener(IntConsumer listener);

  /** Deletes what was kept of a damaged group. Call it once peers have rebuilt the group. */
  void deleteQuarantinedData(int groupId);

  /**
   * Returns a random id that a restart keeps only if the {@linkplain
   * dev.pawl.storage.wal.segments.RestartMarker marker} proves that no confirmed log write is lost.
   */
  long getContinuityId();

  /**
   * Makes a restart change the continuity id, unless this loop's log writes so far are durable by
   * then. Unlike a {@link #sync}, that takes effect at once, even on a hung disk.
   */
  void requireSyncForContinuity();

  /**
   * Lets a restart keep the continuity id if the next process starts within {@code lifetimeMillis}
   * from now. No later one does, and none before the first call.
   */
  void renewRestartMarker(long lifetimeMillis);
}
