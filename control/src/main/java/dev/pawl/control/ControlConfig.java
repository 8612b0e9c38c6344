package dev.pawl.control;

import dev.pawl.protocol.values.ClusterFeature;

/**
 * Timeouts and bounds of the control plane.
 *
 * @param replaceAfterMillis the silence after which a node's replicas are rebuilt on other nodes
 * @param leaderReturnMillis the least time that a partition stays with another leader before it
 *     first returns to its preferred one
 * @param maxMovesPerNode the replicas that one node receives at a time to replace lost ones
 * @param maxClusterVersion the highest {@linkplain ClusterFeature cluster version} that this node
 *     supports
 */
public record ControlConfig(
    long replaceAfterMillis, long leaderReturnMillis, int maxMovesPerNode, int maxClusterVersion) {
  public static final ControlConfig DEFAULT =
      new ControlConfig(25_000, 5_000, 16, ClusterFeature.LATEST_VERSION);
}
