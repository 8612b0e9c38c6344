package dev.pawl.bench.measurement;

import dev.pawl.protocol.values.Stage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  /** Returns each window's p99, by the name of the stage. */
  public Map<String, List<Double>> listStageP99Millis() {
    Map<String, List<Double>> millisByStage = new LinkedHashMap<>();
    for (Stage stage : Stage.values()) {
      millisByStage.put(
          stage.toString(),
          windows.stream()
              .map(window -> window.stageP99Millis().getOrDefault(stage, 0.0))
              .toList());
    }
    return millisByStage;
  }

  /** Combines the views of two clients, both of which measured all servers. */
  public ResourceUsage merge(ResourceUsage other) {
    return new ResourceUsage(
        Math.max(nodeCount, other.nodeCount),
        Math.max(serverCpuNanos, other.serverCpuNanos),
        Math.max(serverResidentBytes, other.serverResidentBytes),
        Math.max(diskBytesWritten, other.diskBytesWritten),
        clientCpuNanos + other.clientCpuNanos,
        windows);
  }
}
