package dev.pawl.replication;

import dev.pawl.replication.host.ReplicaHost;
import java.util.List;

/** The catalog's view of one group, which each node applies with its own delay. */
public record TestPlacement(
    int groupId, List<Integer> voters, List<Integer> targetVoters, long version) {
  boolean isMoving() {
    return !voters.equals(targetVoters);
  }

  TestPlacement startMove(List<Integer> newVoters) {
    return new TestPlacement(groupId, voters, newVoters, version + 1);
  }

  TestPlacement finishMove() {
    return new TestPlacement(groupId, targetVoters, targetVoters, version);
  }

  /** Returns whether {@code nodeId} should have a replica. Every node has one of the catalog. */
  boolean includes(int nodeId) {
    return isCatalog() || voters.contains(nodeId) || targetVoters.contains(nodeId);
  }

  /** Makes the calls that a server makes for this placement. */
  public void applyTo(TestNode node, List<Integer> allNodeIds, boolean isKnownToHaveStarted) {
    ReplicaHost host = node.getHost();
    if (!includes(node.id)) {
      if (host.hasGroup(groupId)) {
        host.removeGroup(groupId);
      }
      return;
    }
    if (version == 0 && !isKnownToHaveStarted && voters.contains(node.id)) {
      host.bootstrapGroup(groupId, voters);
    } else if (isCatalog() || voters.contains(node.id)) {
      host.openGroup(groupId);
    } else {
      host.joinGroup(groupId, version);
    }
    host.setSettledVoters(groupId, voters);
    host.setTargetMembership(groupId, targetVoters, isCatalog() ? allNodeIds : List.of(), version);
  }

  private boolean isCatalog() {
    return groupId == Replica.CATALOG_GROUP_ID;
  }
}
