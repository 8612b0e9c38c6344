package dev.pawl.control.rpc;

import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Partitioner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node must know before it can replicate the catalog.
 *
 * @param initialBootIds the processes that ran before the cluster existed, and so have lost none of
 *     its data
 * @param genesis null once the catalog is known to exist
 */
public record ClusterIdentity(
    long clusterId,
    int loopCount,
    List<NodeSpec> nodes,
    List<Long> initialBootIds,
    @Nullable Genesis genesis) {
  /** The part of a new cluster's catalog that its nodes do not determine. */
  public record Genesis(Partitioner partitioner, List<Integer> voterIds) {}

  public ClusterIdentity withNodes(List<NodeSpec> newNodes) {
    return new ClusterIdentity(clusterId, loopCount, newNodes, initialBootIds, genesis);
  }

  public boolean hasNode(int nodeId) {
    return nodes.stream().anyMatch(node -> node.id() == nodeId);
  }
}
