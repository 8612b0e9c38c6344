package dev.pawl.replication;

import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.Role;
import java.util.List;

/**
 * An immutable view of one replica.
 *
 * @param isRecovering whether the replica has not yet caught up since it was opened
 * @param hasLostData whether it opened empty, and has not caught up since
 * @param awaitsPromotion see {@link Membership#awaitsPromotion}
 * @param isWarm whether it has applied its log and loaded its state, and so may be handed a
 *     leadership
 * @param membership the latest in the log, which is the one in effect
 * @param followers every other member if this replica leads, otherwise empty
 * @param awaitedNodeIds the silent voters without which this replica cannot recover
 * @param blockingFlaggedIds the voters that have lost data, if the others that have answered are
 *     too few to hold every committed entry; otherwise empty
 * @param isSuspended whether it leads but serves no request: it has been {@linkplain
 *     Replica#isStalled stalled} for five election timeouts, or needs a second voter
 * @param needsSecondVoter whether it leads a partition that an accepted loss has left with one
 *     voter
 * @param isCopyingHistory whether it may still lack history that its peers have
 * @param isRestoringHistory the same, unless a move has made it a voter: the former replica then
 *     stays until the copy is complete. It is also false while the copy awaits only members that
 *     are down.
 * @param isDiskStalled whether a sync of its loop has been pending for five election timeouts
 * @param isStuck see {@link StateMachine#isStuck}
 * @param applyLagMillis the estimated time to apply its log, or 0 if it keeps up
 * @param lacksSpaceForHistory whether its volume is so full that history is deleted early
 * @param isHistoryCopyDeferred whether that keeps it from a copy that it has never completed
 */
public record ReplicaStatus(
    int groupId,
    Role role,
    long term,
    int leaderId,
    boolean isRecovering,
    boolean hasLostData,
    boolean awaitsPromotion,
    boolean isWarm,
    Membership membership,
    boolean isMembershipCommitted,
    long appliedIndex,
    long commitIndex,
    long lastIndex,
    List<Follower> followers,
    List<Integer> awaitedNodeIds,
    List<Integer> blockingFlaggedIds,
    boolean isSuspended,
    boolean needsSecondVoter,
    boolean isDiskStalled,
    boolean isCopyingHistory,
    boolean isStuck,
    boolean isRestoringHistory,
    long applyLagMillis,
    boolean lacksSpaceForHistory,
    boolean isHistoryCopyDeferred) {

  /** Returns the newest history epoch of which the replica has heard. */
  public long getHistoryEpoch() {
    return HistoryEpochs.getEpochOfTerm(term);
  }

  /**
   * A leader's view of another member.
   *
   * @param lagEntryCount the leader's entries that the member has not confirmed as durable
   * @param isNormal whether the member has finished recovering
   * @param isResponsive whether the member has answered within the election timeout
   */
  public record Follower(int nodeId, long lagEntryCount, boolean isNormal, boolean isResponsive) {}
}
