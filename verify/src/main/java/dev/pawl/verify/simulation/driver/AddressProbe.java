package dev.pawl.verify.simulation.driver;

import dev.pawl.protocol.CatalogRequest.SetNodeAddress;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.Routing;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import java.util.List;

/**
 * Sets a node's address to that of another node, which must be refused, and then to its present
 * one, which must succeed. The simulated network routes by node id, so no node really moves.
 */
final class AddressProbe {
  private final Environment environment;
  private final Cluster cluster;
  private final Client client;

  AddressProbe(Environment environment, Cluster cluster, Client client) {
    this.environment = environment;
    this.cluster = cluster;
    this.client = client;
  }

  /** Checks that every member has the address of its machine. */
  static void checkAddresses(Cluster cluster, ClusterStatus status) {
    for (ClusterStatus.Member member : status.members()) {
      NodeSpec expected = cluster.getMachine(member.spec().id()).getSpec();
      Invariant.ANSWERS_ARE_TRUE.require(
          member.spec().address().equals(expected.address()),
          "node %d is registered at %s, but should be at %s",
          expected.id(),
          member.spec().address(),
          expected.address());
    }
  }

  /** All of {@code nodeIds} must remain members until {@code onEnd} runs. */
  void probeNodes(List<Integer> nodeIds, Runnable onEnd) {
    int nodeId = environment.drawElement(nodeIds);
    int otherNodeId = environment.drawElement(nodeIds.stream().filter(id -> id != nodeId).toList());
    SetNodeAddress conflicting = new SetNodeAddress(nodeId, getAddress(otherNodeId));
    client.callUntilDecided(
        Routing.CATALOG_GROUP,
        conflicting,
        _ -> Invariant.ANSWERS_ARE_TRUE.require(false, "%s succeeded", conflicting),
        failure -> {
          Client.requireExpected(conflicting, failure, ErrorCode.INVALID_ARGUMENT);
          client.callUntilSuccess(
              Routing.CATALOG_GROUP,
              new SetNodeAddress(nodeId, getAddress(nodeId)),
              _ -> onEnd.run());
        });
  }

  private String getAddress(int nodeId) {
    return cluster.getMachine(nodeId).getSpec().address();
  }
}
