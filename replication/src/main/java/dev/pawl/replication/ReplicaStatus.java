package dev.pawl.replication;

import java.util.List;

/**
 * An immutable view of one replica.
 *
 * @param isRecovering whether the replica has not yet caught up since it was opened
 * @param membership the latest in the log, which is the one in effect
 * @param followers every other member if this replica leads, otherwise empty
 * @param awaitedNodeIds the silent voters without which this replica cannot recover
 */
public record ReplicaStatus(
    int groupId,
    Role role,
    long term,
    int leaderId,
    boolean isRecovering,
    Membership membership,
    boolean isMembershipCommitted,
    long appliedIndex,
    long commitIndex,
    long lastIndex,
    List<Follower> followers,
    List<Integer> awaitedNodeIds) {

  /**
   * A leader's view of another member.
   *
   * @param lagEntryCount the leader's entries that the member has not confirmed as durable
   * @param isNormal whether the member has finished recovering
   * @param isResponsive whether the member has answered within the election timeout
   */
  public record Follower(int nodeId, long lagEntryCount, boolean isNormal, boolean isResponsive) {}
}
