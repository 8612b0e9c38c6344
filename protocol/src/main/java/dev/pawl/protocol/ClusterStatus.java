package dev.pawl.protocol;

import dev.pawl.protocol.NodeStatus.ProcessUsage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, from a poll of its nodes.
 *
 * @param leaderIdsByGroup 0 for a group with no leader; index 0 is the catalog
 * @param isEveryReplicaNormal whether every assigned replica is open and has caught up
 * @param movingPartitionCount partitions whose replicas are not yet the assigned ones
 * @param problems why the cluster is not healthy, one sentence each
 * @param demotedReplicaCount replicas that do not vote until they are promoted
 * @param clusterVersion rises once every node supports a higher one
 * @param coldReplicaCount replicas that have not yet applied their log and loaded their state
 * @param processes one for each node that has answered
 * @param historyCopyCount the replicas that may still lack history that their peers have
 * @param overrideDelayMillis the time until the last override takes effect on all nodes, or 0
 * @param hasLostCode whether a module is known to have lost its code with every node that had it
 */
public record ClusterStatus(
    long clusterId,
    List<Member> members,
    List<Integer> leaderIdsByGroup,
    boolean isEveryReplicaNormal,
    int movingPartitionCount,
    List<String> problems,
    List<Blocker> blockers,
    int demotedReplicaCount,
    int clusterVersion,
    int coldReplicaCount,
    List<NodeStatus.ProcessSample> processes,
    int historyCopyCount,
    long overrideDelayMillis,
    boolean hasLostCode) {

  /** Returns whether a rolling restart may continue. */
  public boolean isEveryReplicaVoting() {
    return isEveryReplicaNormal && demotedReplicaCount == 0 && coldReplicaCount == 0;
  }

  public boolean isHealthy() {
    return problems.isEmpty();
  }

  /** Returns 0 if the answering node knows its peers, but has no catalog yet. */
  public int getPartitionCount() {
    return leaderIdsByGroup.size() - 1;
  }

  /** Returns 0 if the catalog has no leader. */
  public int getCatalogLeaderId() {
    return leaderIdsByGroup.get(Routing.CATALOG_GROUP);
  }

  public boolean hasEveryPartitionLeader() {
    return getPartitionCount() > 0
        && !leaderIdsByGroup.subList(1, leaderIdsByGroup.size()).contains(0);
  }

  /**
   * One node. Counts are of partitions. For a node that is down, all but {@code
   * assignedReplicaCount} are 0.
   *
   * @param assignedReplicaCount the replicas that the catalog requires it to keep
   * @param diskAge null if the node is down, or no running peer has seen its disk
   */
  public record Member(
      NodeSpec spec,
      boolean isUp,
      boolean isDraining,
      boolean isCatalogVoter,
      int leaderCount,
      int replicaCount,
      int recoveringReplicaCount,
      int assignedReplicaCount,
      ProcessUsage usage,
      @Nullable DiskAge diskAge,
      int maxClusterVersion) {}

  /**
   * How a node's disk compares with what its peers have seen of it.
   *
   * @param lagMillis positive if it is an older copy, by about that much
   */
  public record DiskAge(long lagMillis, boolean isEmpty) {
    /** The lag of a copy that precedes the first mark of its disk. */
    public static final long UNKNOWN_LAG = Long.MAX_VALUE;
  }

  /**
   * A node that is down or has lost data, and the groups that cannot recover without it.
   *
   * @param command the operator command that proceeds without it
   * @param risk what that command may lose
   * @param needsAcceptedLoss whether these groups have lost data, so that the command accepts that
   */
  public record Blocker(
      int nodeId, List<Integer> groupIds, String command, String risk, boolean needsAcceptedLoss) {}
}
