package dev.pawl.bench.run;

import dev.pawl.bench.measurement.MachineMonitor;
import dev.pawl.bench.measurement.ResourceUsage;
import dev.pawl.bench.measurement.TrafficMeasurements;
import dev.pawl.bench.measurement.TrafficMeasurements.Window;
import dev.pawl.bench.verification.Verification;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The figures of a run. {@code docs/benchmarks.md} defines each, under its snake-case name. */
public record BenchmarkResult(
    String workload,
    @Nullable String language,
    @Nullable String rules,
    long seed,
    int nodeCount,
    int keyCount,
    int tenantCount,
    long offeredPerSecond,
    double durationSeconds,
    @Nullable String fault,
    long acknowledgedCount,
    long acknowledgedPerSecond,
    long goodputPerSecond,
    double serverCpuMicrosPerMessage,
    double clientCpuMicrosPerMessage,
    double ackP50Millis,
    double ackP99Millis,
    double outputP99Millis,
    double longestStallMillis,
    @Nullable Double ackP99BeforeFaultMillis,
    @Nullable Double ackP99DuringFaultMillis,
    @Nullable Double backlogDrainSeconds,
    long diskBytesPerMessage,
    long serverResidentBytes,
    long refusedCount,
    long unsentCount,
    List<Double> windowAckP99Millis,
    List<Double> windowLongestStallMillis,
    List<Double> windowStealPercent,
    List<Double> windowSyncP99Millis,
    Map<String, List<Double>> windowStageP99Millis,
    @Nullable List<Double> unaffectedWindowAckP99Millis,
    @Nullable List<Double> unaffectedWindowLongestStallMillis,
    int checkedWindowCount,
    int slowWindowCount,
    int checkedTenantCount,
    int slowTenantCount,
    boolean meetsLimits,
    long verifiedInstanceCount,
    long verifiedStateBytes,
    long verifiedOutputCount,
    long mismatchCount,
    List<String> mismatches,
    boolean verified) {

  public static BenchmarkResult of(
      BenchmarkOptions options,
      int tenantCount,
      long messagesPerSecond,
      Session.Measurements measurements,
      Verification verification) {
    TrafficMeasurements traffic = measurements.traffic();
    ResourceUsage usage = measurements.usage();
    Window total = traffic.mergeWindows();
    long messageCount = Math.max(1, traffic.acknowledgedCount());
    boolean hasFault = options.fault() != null;
    boolean hasFaultyNode = options.faultyNodeId() != null;
    return new BenchmarkResult(
        options.workload().toString(),
        Objects.toString(options.tenantsOptions().language(), null),
        Objects.toString(options.tenantsOptions().ruleSet(), null),
        options.seed(),
        usage.nodeCount(),
        options.keyCount(),
        tenantCount,
        messagesPerSecond,
        options.duration().toMillis() / 1e3,
        hasFault ? Objects.toString(options.fault()) : null,
        traffic.acknowledgedCount(),
        traffic.getAcknowledgedPerSecond(),
        traffic.goodputCount() * 1000 / options.duration().toMillis(),
        traffic.getMicrosPerMessage(usage.serverCpuNanos()),
        traffic.getMicrosPerMessage(usage.clientCpuNanos()),
        total.acks().getPercentileMillis(50),
        total.acks().getPercentileMillis(99),
        total.outputs().getPercentileMillis(99),
        total.acks().getPercentileMillis(100),
        hasFault ? traffic.acksBeforeDisturbance().getPercentileMillis(99) : null,
        hasFault ? traffic.acksDuringDisturbance().getPercentileMillis(99) : null,
        traffic.drainNanos() > 0 ? Math.round(traffic.drainNanos() / 1e6) / 1e3 : null,
        usage.diskBytesWritten() / messageCount,
        usage.serverResidentBytes(),
        traffic.refusedCount(),
        traffic.unsentCount(),
        traffic.listPercentilesMillis(Window::acks, 99),
        traffic.listPercentilesMillis(Window::acks, 100),
        usage.windows().stream().map(MachineMonitor.Window::stealPercent).toList(),
        usage.windows().stream().map(MachineMonitor.Window::syncP99Millis).toList(),
        usage.listStageP99Millis(),
        hasFaultyNode ? traffic.listPercentilesMillis(Window::unaffectedAcks, 99) : null,
        hasFaultyNode ? traffic.listPercentilesMillis(Window::unaffectedAcks, 100) : null,
        traffic.countCheckedWindows(),
        traffic.countSlowWindows(),
        traffic.checkedTenantCount(),
        traffic.slowTenantCount(),
        traffic.meetsLimits(),
        verification.instanceCount(),
        verification.stateBytes(),
        verification.outputCount(),
        verification.mismatchCount(),
        verification.mismatches(),
        verification.mismatchCount() == 0);
  }
}
