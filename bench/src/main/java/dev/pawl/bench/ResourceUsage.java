package dev.pawl.bench;

import java.util.List;

/**
 * The resources that a timed run took. Server figures are sums over all nodes.
 *
 * @param serverResidentBytes the peak
 */
public record ResourceUsage(
    int nodeCount,
    long serverCpuNanos,
    long serverResidentBytes,
    long diskBytesWritten,
    long clientCpuNanos,
    List<MachineMonitor.Window> windows) {

  /** Combines the views of two clients, both of which measured all servers. */
  ResourceUsage merge(ResourceUsage other) {
    return new ResourceUsage(
        Math.max(nodeCount, other.nodeCount),
        Math.max(serverCpuNanos, other.serverCpuNanos),
        Math.max(serverResidentBytes, other.serverResidentBytes),
        Math.max(diskBytesWritten, other.diskBytesWritten),
        clientCpuNanos + other.clientCpuNanos,
        windows);
  }
}
