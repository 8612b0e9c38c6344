package dev.pawl.control.catalog;

import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.SettledMembership;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that host a group. A move sets {@code target}; once each of those nodes has reported
 * that membership as committed, the assignment is settled. Other nodes delete their replicas once
 * they are no longer {@code retained}.
 *
 * @param version the catalog version that last changed one of the sets of nodes
 * @param target the voters toward which the group works, in order of leader preference
 * @param settled the voters when it last settled; empty until the group is known to have started
 * @param settledVersion the catalog version at which it last settled. A node outside {@code
 *     settled} has deleted what it knew of older memberships, but may be a voter of any later one
 * @param abandoned nodes of earlier targets since then, which may have become voters
 * @param retained nodes of moves that have settled, which stay as learners until the voters have
 *     copied their history
 * @param firstEpoch the history epoch in which the group starts. A replica in an earlier one
 *     belongs to a partition with the same id, which the catalog has lost
 */
public record Assignment(
    int groupId,
    long version,
    List<Integer> target,
    List<Integer> settled,
    long settledVersion,
    List<Integer> abandoned,
    List<Integer> retained,
    long firstEpoch)
    implements Row {

  public Assignment(
      int groupId,
      long version,
      List<Integer> target,
      List<Integer> settled,
      long settledVersion,
      List<Integer> abandoned) {
    this(groupId, version, target, settled, settledVersion, abandoned, List.of(), 0);
  }

  public static Assignment ofNewPartition(
      int partition, long catalogVersion, List<Integer> target, long firstEpoch) {
    return new Assignment(
        partition, catalogVersion, target, List.of(), 0, List.of(), List.of(), firstEpoch);
  }

  public boolean isNew() {
    return settled.isEmpty();
  }

  public boolean isSettled() {
    return !isMoving() && !isReissued();
  }

  /** Returns whether it is settled, and no former replica is left. */
  public boolean isFinished() {
    return isSettled() && retained.isEmpty();
  }

  /** Returns whether nodes other than the settled ones may be voters. */
  public boolean isMoving() {
    return !abandoned.isEmpty() || !hasTargetNodes(settled);
  }

  /**
   * Returns whether the group has not settled since the catalog began a history epoch. A move that
   * the catalog has lost may have put its replicas on any nodes.
   */
  public boolean isReissued() {
    return !isNew()
        && EpochStart.getEpochOfVersion(version) > EpochStart.getEpochOfVersion(settledVersion);
  }

  public SettledMembership getSettledMembership() {
    return new SettledMembership(settled, settledVersion);
  }

  /** Returns whether {@code nodeIds} are those of the target, in any order. */
  public boolean hasTargetNodes(List<Integer> nodeIds) {
    return nodeIds.size() == target.size() && target.containsAll(nodeIds);
  }

  /** Returns whether {@code status} shows that the target is the committed membership. */
  public boolean isReachedBy(ReplicaStatus status) {
    Membership membership = status.membership();
    return !status.isRecovering()
        && status.isMembershipCommitted()
        && membership.version() >= version
        && !membership.isJoint()
        && hasTargetNodes(membership.voters());
  }

  /** Returns every node that must keep a replica, in order of leader preference. */
  public List<Integer> getHostIds() {
    return Stream.of(target, settled, abandoned, retained)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Returns the nodes that have a replica and are not in the target. */
  public List<Integer> getFormerHostIds() {
    return getHostIds().stream().filter(id -> !target.contains(id)).toList();
  }

  public Assignment withTarget(List<Integer> newTarget, long catalogVersion) {
    List<Integer> newAbandoned =
        Stream.concat(target.stream(), abandoned.stream())
            .distinct()
            .filter(id -> !newTarget.contains(id) && !settled.contains(id))
            .toList();
    long newVersion = hasTargetNodes(newTarget) ? version : catalogVersion;
    return new Assignment(
        groupId,
        newVersion,
        List.copyOf(newTarget),
        settled,
        settledVersion,
        newAbandoned,
        retained,
        firstEpoch);
  }

  /**
   * Returns the same assignment with a version that overrules every earlier membership.
   *
   * @param mayHaveStarted whether the catalog may have lost the record of the group's start
   */
  Assignment reissue(long catalogVersion, boolean mayHaveStarted) {
    List<Integer> voterIds = isNew() && mayHaveStarted ? target : settled;
    return new Assignment(
        groupId, catalogVersion, target, voterIds, settledVersion, abandoned, retained, firstEpoch);
  }

  /** Returns this settled assignment as a move to its own nodes, some of which no longer vote. */
  public Assignment unsettle(long catalogVersion) {
    return new Assignment(
        groupId, catalogVersion, target, settled, settledVersion, settled, retained, firstEpoch);
  }

  public Assignment settle(long catalogVersion, List<Integer> retainedIds) {
    return new Assignment(
        groupId,
        catalogVersion,
        target,
        target,
        catalogVersion,
        List.of(),
        retainedIds,
        firstEpoch);
  }
}
