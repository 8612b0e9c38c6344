package dev.pawl.control.node;

import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.host.ReplicaHost;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Questions about all of a node's replicas, on the control loop. */
public final class NodeReplicas {
  private NodeReplicas() {}

  /** Returns the statuses of the catalog's replica and of the partitions', by group id. */
  public static List<ReplicaStatus> collect(
      ReplicaHost catalogHost, List<List<ReplicaStatus>> statusesByLoop) {
    return Stream.concat(
            catalogHost.getGroupIds().stream().map(catalogHost::getStatus),
            statusesByLoop.stream().flatMap(List::stream))
        .sorted(Comparator.comparingInt(ReplicaStatus::groupId))
        .toList();
  }

  /** Returns whether the catalog is current, and each replica that it assigns here is normal. */
  public static boolean areAllNormal(
      int nodeId, CatalogCopy catalogCopy, List<ReplicaStatus> replicas) {
    Set<Integer> normalGroupIds =
        replicas.stream()
            .filter(status -> !status.isRecovering())
            .map(ReplicaStatus::groupId)
            .collect(Collectors.toSet());
    return catalogCopy.isCurrent()
        && catalogCopy.getCatalog().getAssignments().stream()
            .filter(assignment -> assignment.getHostIds().contains(nodeId))
            .allMatch(assignment -> normalGroupIds.contains(assignment.groupId()));
  }
}
