package dev.pawl.control.service;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.protocol.CatalogRequest.ClusterUpgraded;
import dev.pawl.protocol.CatalogRequest.UpgradeCluster;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Raises the cluster version on the operator's request, which refuses older clients for good. */
final class ClusterUpgrade {
  private static final long POLL_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_LISTED_CLIENT_COUNT = 20;

  private ClusterUpgrade() {}

  /** Polls every node, and then passes {@code onPolled} the command that decides the request. */
  static void pollNodes(
      Catalog catalog,
      PeerMessenger peers,
      UpgradeCluster request,
      Consumer<Function<Transaction, Record>> onPolled) {
    peers.callAll(
        catalog.getNodes().stream().map(NodeRow::getId).toList(),
        new GetNodeStatus(),
        POLL_TIMEOUT_MILLIS,
        statuses -> onPolled.accept(transaction -> upgrade(transaction, request, statuses)));
  }

  private static ClusterUpgraded upgrade(
      Transaction transaction, UpgradeCluster request, Map<Integer, NodeStatus> statusesByNodeId) {
    Catalog catalog = transaction.getCatalog();
    int previousVersion = catalog.getCluster().clusterVersion();
    int requiredVersion = ClusterFeature.LAST_AUTOMATIC_VERSION + 1;
    if (previousVersion >= requiredVersion) {
      return new ClusterUpgraded(previousVersion, previousVersion, List.of());
    }
    int version = ClusterFeature.LATEST_VERSION;
    for (NodeRow node : catalog.getNodes()) {
      NodeStatus status = statusesByNodeId.get(node.getId());
      if (status == null) {
        throw createRefusal("node %d does not answer; start or remove it".formatted(node.getId()));
      } else if (status.maxClusterVersion() < requiredVersion) {
        throw createRefusal(
            "node %d supports at most cluster version %d, not %d; run a newer release on it, or raise its max-cluster-version"
                .formatted(node.getId(), status.maxClusterVersion(), requiredVersion));
      }
      version = Math.min(version, status.maxClusterVersion());
    }
    List<String> oldClients =
        statusesByNodeId.values().stream()
            .flatMap(status -> status.oldClients().stream())
            .distinct()
            .limit(MAX_LISTED_CLIENT_COUNT)
            .toList();
    if (!oldClients.isEmpty() && !request.disconnectsOldClients()) {
      throw createRefusal(
          "cluster version %d refuses clients of releases before 0.3.0, and these are connected: %s; upgrade them, or use --disconnect-old-clients"
              .formatted(version, String.join(", ", oldClients)));
    }
    transaction.put(catalog.getCluster().withClusterVersion(version));
    return new ClusterUpgraded(previousVersion, version, oldClients);
  }

  private static PawlException createRefusal(String reason) {
    return new PawlException(ErrorCode.INVALID_ARGUMENT, "nothing was changed: " + reason);
  }
}
