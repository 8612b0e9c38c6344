package dev.pawl.control.bootstrap;

import static dev.pawl.control.rpc.ClusterIdentity.REVISION_STEP;
import static java.util.Objects.requireNonNull;

import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.control.service.NodeCommands;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.MissingAddresses;
import dev.pawl.protocol.NodeRequest.ProposeNodeAddress;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PawlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects the addresses of a cluster that has moved, or was copied. They take effect together,
 * because with one old address left a copy would reach the original. Control loop only.
 */
public final class AddressProposals {
  private final IdentityStore identities;
  private final ClusterBootstrap clusterBootstrap;
  private final Map<Integer, String> addressesByNodeId = new HashMap<>();

  /** The revision of the addresses that the proposals replace. */
  private long baseRevision;

  public AddressProposals(IdentityStore identities, ClusterBootstrap clusterBootstrap) {
    this.identities = identities;
    this.clusterBootstrap = clusterBootstrap;
  }

  /** Returns whether proposals have replaced all addresses between the two identities. */
  static boolean hasClusterMoved(ClusterIdentity older, ClusterIdentity newer) {
    return newer.addressRevision() / REVISION_STEP > older.addressRevision() / REVISION_STEP;
  }

  public MissingAddresses propose(ProposeNodeAddress request) {
    ClusterIdentity stored = identities.findStoredIdentity();
    identities.requireNotRemoved();
    if (stored == null || !stored.hasNode(request.nodeId())) {
      throw new PawlException(
          ErrorCode.NOT_FOUND, "node " + request.nodeId() + " is not in the cluster");
    }
    NodeCommands.requireNewNode(new NodeSpec(request.nodeId(), request.address(), ""), List.of());
    if (stored.addressRevision() != baseRevision) {
      addressesByNodeId.clear();
      baseRevision = stored.addressRevision();
    }
    addressesByNodeId.put(request.nodeId(), request.address());
    List<Integer> missingIds =
        stored.nodes().stream()
            .map(NodeSpec::id)
            .filter(id -> !addressesByNodeId.containsKey(id))
            .toList();
    if (missingIds.isEmpty()) {
      adopt(stored);
    }
    return new MissingAddresses(missingIds);
  }

  private void adopt(ClusterIdentity stored) {
    ClusterIdentity next =
        stored.withAddresses(
            node -> requireNonNull(addressesByNodeId.get(node.id())),
            (stored.addressRevision() / REVISION_STEP + 1) * REVISION_STEP);
    if (!identities.hasOwnAddress(next)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "a node's configured address is not the one that was given for it; set that one again");
    }
    if (!next.nodes().equals(stored.nodes())) {
      clusterBootstrap.adoptAddresses(next);
      baseRevision = next.addressRevision();
    }
  }
}
