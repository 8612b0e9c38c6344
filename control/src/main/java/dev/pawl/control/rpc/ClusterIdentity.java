package dev.pawl.control.rpc;

import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Partitioner;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a node must know before it can replicate the catalog.
 *
 * @param initialBootIds the processes that ran before the cluster existed, and so have lost none of
 *     its data
 * @param genesis null once the catalog is known to exist
 * @param addressRevision of two views of the addresses, the one with the higher is newer
 */
public record ClusterIdentity(
    long clusterId,
    int loopCount,
    List<NodeSpec> nodes,
    List<Long> initialBootIds,
    @Nullable Genesis genesis,
    long addressRevision) {
  /**
   * A move of all addresses raises {@link #addressRevision} to a multiple of this. Nodes that have
   * missed some changes of single addresses so still reach the same revision.
   */
  public static final long REVISION_STEP = 1 << 20;

  /** The part of a new cluster's catalog that its nodes do not determine. */
  public record Genesis(Partitioner partitioner, List<Integer> voterIds, int clusterVersion) {}

  public ClusterIdentity withNodes(List<NodeSpec> newNodes) {
    return new ClusterIdentity(
        clusterId, loopCount, newNodes, initialBootIds, genesis, addressRevision);
  }

  /** Returns the address of a member, or {@code otherwise} for any other node. */
  public String getAddress(int nodeId, String otherwise) {
    return nodes.stream()
        .filter(node -> node.id() == nodeId)
        .map(NodeSpec::address)
        .findAny()
        .orElse(otherwise);
  }

  public ClusterIdentity withAddresses(Function<NodeSpec, String> getAddress, long revision) {
    List<NodeSpec> moved =
        nodes.stream()
            .map(node -> new NodeSpec(node.id(), getAddress.apply(node), node.zone()))
            .toList();
    return new ClusterIdentity(clusterId, loopCount, moved, initialBootIds, genesis, revision);
  }

  public ClusterIdentity withLoopCount(int count) {
    return new ClusterIdentity(clusterId, count, nodes, initialBootIds, genesis, addressRevision);
  }

  public boolean hasNode(int nodeId) {
    return nodes.stream().anyMatch(node -> node.id() == nodeId);
  }
}
