package dev.pawl.server.local;

import dev.pawl.protocol.NodeRequest.InitCluster;
import java.util.HashMap;
import java.util.Map;

/**
 * The shape of a {@link LocalCluster}. Only {@code nodeCount} affects nodes that already exist.
 *
 * @param basePort node N listens on {@code basePort + N - 1}; {@link #ANY_PORT} picks free ports
 * @param settings keys of every node's configuration file, such as {@code memory-mib}
 */
public record LocalClusterSpec(
    int nodeCount, int basePort, int partitionCount, boolean useTls, Map<String, String> settings) {
  public static final int ANY_PORT = 0;

  private static final int MAX_NODE_COUNT = 1000;

  public LocalClusterSpec {
    requireRange("node count", nodeCount, MAX_NODE_COUNT);
    requireRange("partition count", partitionCount, InitCluster.MAX_PARTITION_COUNT);
    settings = Map.copyOf(settings);
  }

  public static LocalClusterSpec ofNodes(int nodeCount) {
    return new LocalClusterSpec(
        nodeCount, ANY_PORT, getDefaultPartitionCount(nodeCount), false, Map.of());
  }

  /** A cluster on one machine needs no room to grow, and fewer partitions make larger batches. */
  public static int getDefaultPartitionCount(int nodeCount) {
    return Math.clamp(21L * nodeCount, 1, InitCluster.DEFAULT_PARTITION_COUNT);
  }

  public LocalClusterSpec withPartitionCount(int partitionCount) {
    return new LocalClusterSpec(nodeCount, basePort, partitionCount, useTls, settings);
  }

  public LocalClusterSpec withTls() {
    return new LocalClusterSpec(nodeCount, basePort, partitionCount, true, settings);
  }

  public LocalClusterSpec withSetting(String key, String value) {
    Map<String, String> newSettings = new HashMap<>(settings);
    newSettings.put(key, value);
    return new LocalClusterSpec(nodeCount, basePort, partitionCount, useTls, newSettings);
  }

  /** Gives each node one core and a small heap, which suits tests. */
  public LocalClusterSpec withSmallFootprint() {
    return withSetting("core-count", "1").withSetting("memory-mib", "512");
  }

  private static void requireRange(String name, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new IllegalArgumentException("%s %d is not in 1..%d".formatted(name, value, maximum));
    }
  }
}
