package dev.pawl.control.bootstrap;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeStatus;
import java.util.Collection;
import java.util.Optional;

/** Keeps a node out of a cluster whose version it does not support. */
public final class VersionCheck {
  private VersionCheck() {}

  /** Throws {@link IllegalStateException}, which stops the node, if {@code catalog} is too new. */
  public static void requireSupported(Catalog catalog, int nodeId, int maxClusterVersion) {
    if (maxClusterVersion < catalog.getCluster().clusterVersion()) {
      throw new IllegalStateException(describeMismatch(catalog, nodeId, maxClusterVersion));
    }
  }

  /** Returns why one of {@code nodes} cannot be added to the cluster, if any. */
  public static Optional<Failure> findRefusal(Catalog catalog, Collection<NodeStatus> nodes) {
    return nodes.stream()
        .filter(node -> node.maxClusterVersion() < catalog.getCluster().clusterVersion())
        .map(node -> describeMismatch(catalog, node.spec().id(), node.maxClusterVersion()))
        .map(reason -> Failure.of(ErrorCode.INVALID_ARGUMENT, reason))
        .findFirst();
  }

  private static String describeMismatch(Catalog catalog, int nodeId, int maxClusterVersion) {
    return ("the cluster has version %d, but node %d supports at most %d; run a newer release on"
            + " it, or raise its max-cluster-version")
        .formatted(catalog.getCluster().clusterVersion(), nodeId, maxClusterVersion);
  }
}
