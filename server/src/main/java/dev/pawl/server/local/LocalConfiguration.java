package dev.pawl.server.local;

import static dev.pawl.server.config.Resources.MIB;

import dev.pawl.server.config.Address;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.ClusterDirectory.NewNode;
import dev.pawl.server.config.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes the configuration of local nodes, and divides the machine among them. */
final class LocalConfiguration {
  /**
   * For all nodes together. A virtual disk is several times slower once the blocks in use outgrow
   * its host's cache; see journal/disk-bandwidth.md.
   */
  private static final long MAX_HISTORY_MIB = 6144;

  private static final int HTTP_PORT_DISTANCE = 1000;

  private LocalConfiguration() {}

  /** Configures the nodes that {@code spec} has beyond the {@code existingCount} members. */
  static void addMissingNodes(ClusterDirectory directory, int existingCount, LocalClusterSpec spec)
      throws IOException {
    if (spec.nodeCount() < existingCount) {
      throw new IllegalArgumentException(
          "%s has %d nodes, which is more than %d; 'pawl node remove' removes a node"
              .formatted(directory.root(), existingCount, spec.nodeCount()));
    }
    for (String key : List.of("data-directory", "http-address")) {
      if (spec.settings().containsKey(key)) {
        throw new IllegalArgumentException("a local cluster's " + key + " cannot be set");
      }
    }
    int newCount = spec.nodeCount() - existingCount;
    if (newCount == 0) {
      return;
    }
    int firstNodeId = directory.getNextNodeId();
    boolean hasBasePort = spec.basePort() != LocalClusterSpec.ANY_PORT;
    int firstPort =
        hasBasePort ? spec.basePort() + firstNodeId - 1 : Ports.findFreeRange(2 * newCount);
    int firstHttpPort = hasBasePort ? findHttpPorts(firstPort, newCount) : firstPort + newCount;
    List<NewNode> nodes = new ArrayList<>();
    for (int index = 0; index < newCount; index++) {
      Address address = new Address(Ports.LOOPBACK_HOST, firstPort + index);
      if (!Ports.isFree(address)) {
        throw new IOException("another process uses " + address + "; choose another base port");
      }
      nodes.add(
          new NewNode(
              address,
              "",
              "../../node-" + (firstNodeId + index),
              new Address(Ports.LOOPBACK_HOST, firstHttpPort + index)));
    }
    Map<String, String> settings = new HashMap<>();
    if (existingCount == 0) {
      settings.putAll(divideMachine(directory, spec.nodeCount()));
    }
    settings.putAll(spec.settings());
    directory.addNodes(nodes, spec.useTls(), settings);
    directory.addPeersToSoleNode();
  }

  /**
   * Returns the first of {@code count} free ports that are far from those of present and later
   * nodes.
   */
  private static int findHttpPorts(int firstNodePort, int count) throws IOException {
    int firstPort;
    do {
      firstPort = Ports.findFreeRange(count);
    } while (Math.abs(firstPort - firstNodePort) < count + HTTP_PORT_DISTANCE);
    return firstPort;
  }

  /**
   * The nodes share the cores, half of the memory, and at most a quarter of the free disk for
   * history.
   */
  private static Map<String, String> divideMachine(ClusterDirectory directory, int nodeCount)
      throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors() / nodeCount;
    long memoryMib = Resources.getMachineMemoryBytes() / 2 / nodeCount / MIB;
    long freeMib = Files.getFileStore(directory.root()).getUsableSpace() / MIB;
    long historyMib = Math.min(freeMib / 4, MAX_HISTORY_MIB) / nodeCount;
    return Map.of(
        "core-count", Integer.toString(Math.max(coreCount, 1)),
        "memory-mib", Long.toString(Math.max(memoryMib, Resources.MIN_MEMORY_MIB)),
        "log-mib", Long.toString(Math.max(historyMib * 7 / 8, Resources.MIN_LOG_MIB)),
        "history-mib", Long.toString(historyMib));
  }
}
