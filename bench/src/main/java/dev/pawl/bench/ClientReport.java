package dev.pawl.bench;

import dev.pawl.bench.workload.WorkloadKind;
import org.jspecify.annotations.Nullable;

/** Everything that one client measured: the content of a result file. */
public record ClientReport(
    Run run,
    int clientIndex,
    TrafficMeasurements traffic,
    ResourceUsage usage,
    Verification verification) {

  /** The parameters that all clients of a run share. */
  public record Run(
      WorkloadKind workload,
      long seed,
      int keyCount,
      int tenantCount,
      long messagesPerSecond,
      long durationMillis,
      @Nullable Fault fault,
      int clientCount,
      @Nullable String startTime) {}
}
