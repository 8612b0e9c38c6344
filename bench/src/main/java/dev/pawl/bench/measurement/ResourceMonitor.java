package dev.pawl.bench.measurement;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.protocol.Routing.NodeAddress;
import dev.pawl.server.ProcessCounters;
import dev.pawl.server.local.LocalCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the servers' resource use from its creation on, across their restarts. It reads local
 * processes from the operating system, and asks remote nodes for their status.
 */
public final class ResourceMonitor {
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

  private final PawlClient client;
  private final @Nullable LocalCluster local;
  private final long initialClientCpuNanos = readClientCpuNanos();
  private final Map<Integer, ProcessUsage> previousByNodeId = new HashMap<>();
  private long cpuNanos;
  private long diskBytesWritten;
  private long peakResidentBytes;

  public ResourceMonitor(PawlClient client, @Nullable LocalCluster local) {
    this.client = client;
    this.local = local;
    sample();
  }

  public void sample() {
    long residentBytes = 0;
    for (Map.Entry<Integer, ProcessUsage> entry : readNodes().entrySet()) {
      ProcessUsage current = entry.getValue();
      ProcessUsage previous = previousByNodeId.put(entry.getKey(), current);
      if (previous != null) {
        boolean hasRestarted = current.cpuNanos() < previous.cpuNanos();
        ProcessUsage base = hasRestarted ? ProcessUsage.NONE : previous;
        cpuNanos += current.cpuNanos() - base.cpuNanos();
        diskBytesWritten += current.diskBytesWritten() - base.diskBytesWritten();
      }
      residentBytes += current.residentBytes();
    }
    peakResidentBytes = Math.max(peakResidentBytes, residentBytes);
  }

  public ResourceUsage getUsage(List<MachineMonitor.Window> windows) {
    return new ResourceUsage(
        previousByNodeId.size(),
        cpuNanos,
        peakResidentBytes,
        diskBytesWritten,
        readClientCpuNanos() - initialClientCpuNanos,
        windows);
  }

  /** Leaves out the nodes that are down. */
  private Map<Integer, ProcessUsage> readNodes() {
    Map<Integer, ProcessUsage> usageByNodeId = new ConcurrentHashMap<>();
    if (local != null) {
      for (int nodeId : local.getNodeIds()) {
        local
            .findProcess(nodeId)
            .ifPresent(
                process -> {
                  ProcessUsage usage = ProcessCounters.readUsage(process);
                  // A process that exits while it is read leaves some counters at 0.
                  if (local.findProcess(nodeId).equals(Optional.of(process))) {
                    usageByNodeId.put(nodeId, usage);
                  }
                });
      }
    } else {
      List<CompletableFuture<?>> polls =
          client.getRouting().nodes().stream()
              .map(NodeAddress::nodeId)
              .<CompletableFuture<?>>map(
                  nodeId ->
                      client
                          .callNode(nodeId, new GetNodeStatus(), STATUS_TIMEOUT)
                          .thenAccept(status -> usageByNodeId.put(nodeId, status.usage()))
                          .exceptionally(_ -> null))
              .toList();
      polls.forEach(CompletableFuture::join);
    }
    return usageByNodeId;
  }

  private static long readClientCpuNanos() {
    return ProcessCounters.readUsage(ProcessHandle.current()).cpuNanos();
  }
}
