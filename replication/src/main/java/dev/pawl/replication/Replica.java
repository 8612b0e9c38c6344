package dev.pawl.replication;

import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.SnapshotStore.SnapshotSource;
import dev.pawl.storage.StoreReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/** What a {@link StateMachine} sees of its group. No method calls back before it returns. */
public interface Replica {
  /** The node id that stands for an unknown leader. Node ids start at 1. */
  int NO_NODE = 0;

  /** The group whose followers learn each commit at once, instead of with the next message. */
  int CATALOG_GROUP_ID = 0;

  /** Returns the node that is believed to lead or to be about to, or {@link #NO_NODE}. */
  int getLeaderId();

  /**
   * Returns whether the leader should start new work: its window of uncommitted entries has room,
   * the volume has space, a follower keeps up in applying, and it is not handing over. {@link
   * #propose} succeeds regardless.
   */
  boolean hasCapacity();

  /** Returns whether the leader lacks capacity because too many of the group's volumes are full. */
  default boolean isOutOfSpace() {
    return false;
  }

  /**
   * Returns the size in this group from which a tenant is refused, because the volumes of every
   * quorum include a low one, or else {@link Long#MAX_VALUE}.
   */
  default long getTenantLimitBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns the thousandths of this group's data from which a tenant is refused, because a follower
   * is low on memory, or else {@link Long#MAX_VALUE}.
   */
  default long getMemoryLimitPermille() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns whether the leader proposes faster than its group commits, so that new work should wait
   * where it is. A group that has stopped committing is not congested.
   */
  default boolean isCongested() {
    return false;
  }

  /**
   * Returns whether this replica leads but does not commit: no quorum is normal and responsive, or
   * entries have waited for half an election timeout with no commit.
   */
  default boolean isStalled() {
    return false;
  }

  /**
   * Returns whether leadership is being transferred. An entry that is proposed meanwhile may miss
   * the target, which then loses its election.
   */
  boolean isHandingOver();

  /** Returns whether a majority's clocks are close to this leader's, so that it may stamp time. */
  boolean isClockTrusted();

  /** Appends a command that the leading state machine has already applied; returns its index. */
  long propose(byte[] payload);

  /** Returns the index of the last entry that the state machine's state reflects. */
  long getAppliedIndex();

  /**
   * Returns the history epochs up to {@link #getAppliedIndex}. An epoch's first entry is no
   * command, so {@link StateMachine#apply} sees the epoch of the command that it is given.
   */
  HistoryEpochs getHistoryEpochs();

  /**
   * Returns the current history epoch, from 0 to {@link HistoryEpochs#MAX_EPOCH}. It is constant
   * from {@link StateMachine#onLeadershipGained} until leadership is lost.
   */
  default long getHistoryEpoch() {
    return getHistoryEpochs().getLastEpoch();
  }

  /** Holds {@code action} at the commit gate until all entries proposed so far are committed. */
  void afterCommit(GatedAction action);

  /** Like {@link #afterCommit}, and until a majority confirms this leader after this call. */
  void afterConfirmedCommit(GatedAction action);

  /**
   * Asks for a flush soon, even if no entry was applied since the last one. The next flush that
   * starts leaves no references to the log in the store.
   */
  void requestFlush();

  /**
   * Like {@link #requestFlush}, for changes that free space, which a full volume must not block.
   */
  default void requestDeletionFlush() {
    requestFlush();
  }

  /**
   * Passes the entry that waited for memory to {@link StateMachine#apply} again, in a later step.
   */
  default void resumeApplying() {}

  /** Replaces the state machine in a later step, if it reflects entries that have not committed. */
  default void discardSpeculativeState() {}

  StoreReader getStore();

  /** Opens a snapshot of the flushes so far. The caller must close it. */
  SnapshotSource openSnapshot();

  /** See {@link GroupLog#findHistoryStarts}. */
  void findHistoryStarts(Consumer<IntToLongFunction> callback);

  /** See {@link GroupLog#readHistory}. This replica may hold commands without their inputs. */
  void readHistory(long fromIndex, GroupLog.HistoryVisitor visitor, Runnable onDone);

  /**
   * Fetches commands with their inputs from the other replicas. Only a leader may call it, and the
   * loss of its leadership cancels the fetch.
   *
   * @param positions in ascending or descending order
   * @param consumer takes each payload in that order, and returns whether to continue
   * @param onDone also runs at the first command that no reachable replica returns
   */
  void fetchCommands(List<LogPosition> positions, Predicate<byte[]> consumer, Runnable onDone);
}
