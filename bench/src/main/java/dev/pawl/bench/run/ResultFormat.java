package dev.pawl.bench.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.pawl.bench.verification.Verification;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats results for programs and for people. */
public final class ResultFormat {
  public static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  private ResultFormat() {}

  public static String formatText(BenchmarkResult result) {
    List<String> rows = new ArrayList<>();
    addRow(
        rows,
        "workload",
        "%s, %,d keys, %,d tenants, %d nodes, seed %d",
        Stream.of(result.workload(), result.language(), result.rules())
            .filter(Objects::nonNull)
            .collect(Collectors.joining(", ")),
        result.keyCount(),
        result.tenantCount(),
        result.nodeCount(),
        result.seed());
    addRow(
        rows,
        "throughput",
        "%,d messages/s of %,d offered, for %.0f s",
        result.acknowledgedPerSecond(),
        result.offeredPerSecond(),
        result.durationSeconds());
    if (result.unsentCount() > 0) {
      addRow(rows, "goodput", "%,d messages/s under overload", result.goodputPerSecond());
    }
    addRow(
        rows,
        "acknowledgement",
        "p50 %.2f ms, p99 %.2f ms",
        result.ackP50Millis(),
        result.ackP99Millis());
    addRow(rows, "send to output", "p99 %.2f ms", result.outputP99Millis());
    addRow(rows, "longest stall", "%.0f ms", result.longestStallMillis());
    if (result.fault() != null) {
      addRow(
          rows,
          "fault",
          "%s: p99 %.2f ms before, %.2f ms during",
          result.fault(),
          result.ackP99BeforeFaultMillis(),
          result.ackP99DuringFaultMillis());
    }
    if (result.backlogDrainSeconds() != null) {
      addRow(rows, "backlog drained in", "%.1f s", result.backlogDrainSeconds());
    }
    addRow(
        rows,
        "CPU per message",
        "%.2f us on servers, %.2f us on clients",
        result.serverCpuMicrosPerMessage(),
        result.clientCpuMicrosPerMessage());
    addRow(rows, "disk per message", "%,d bytes over all replicas", result.diskBytesPerMessage());
    addRow(
        rows,
        "server memory",
        "%,d MiB resident over all nodes",
        result.serverResidentBytes() >> 20);
    addRow(
        rows,
        "limits",
        "%s: %,d refused, %,d unsent, %d of %d windows and %d of %d tenants slow",
        result.meetsLimits() ? "met" : "NOT MET",
        result.refusedCount(),
        result.unsentCount(),
        result.slowWindowCount(),
        result.checkedWindowCount(),
        result.slowTenantCount(),
        result.checkedTenantCount());
    if (!result.meetsLimits()) {
      addRow(rows, "slowest window", "%s", describeSlowestWindow(result));
    }
    addRow(rows, "stages, p99", "%s", describeStages(result));
    addVerification(
        rows,
        result.verified(),
        new Verification(
            result.verifiedInstanceCount(),
            result.verifiedStateBytes(),
            result.verifiedOutputCount(),
            result.mismatchCount(),
            result.mismatches()));
    return String.join("\n", rows);
  }

  private static String describeStages(BenchmarkResult result) {
    int index = getSlowestWindowIndex(result);
    return result.windowStageP99Millis().entrySet().stream()
        .map(stage -> "%s %.1f ms".formatted(stage.getKey(), stage.getValue().get(index)))
        .collect(Collectors.joining(", ", "", " in the slowest window"));
  }

  private static int getSlowestWindowIndex(BenchmarkResult result) {
    return result.windowAckP99Millis().indexOf(Collections.max(result.windowAckP99Millis()));
  }

  /** Shows whether a miss coincided with a busy host or a slow disk. */
  public static String describeSlowestWindow(BenchmarkResult result) {
    int index = getSlowestWindowIndex(result);
    return "p99 %.1f ms, with %.1f%% steal time and a sync p99 of %.1f ms"
        .formatted(
            result.windowAckP99Millis().get(index),
            result.windowStealPercent().get(index),
            result.windowSyncP99Millis().get(index));
  }

  public static void addVerification(
      List<String> rows, boolean isVerified, Verification verification) {
    addRow(
        rows,
        "verified",
        "%s: %,d instances with %,d MiB of state, %,d outputs, %,d mismatches",
        isVerified ? "yes" : "NO",
        verification.instanceCount(),
        verification.stateBytes() >> 20,
        verification.outputCount(),
        verification.mismatchCount());
    verification.mismatches().forEach(mismatch -> addRow(rows, "", "%s", mismatch));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  public static void addRow(
      List<String> rows, String label, String format, @Nullable Object... values) {
    rows.add("%-20s".formatted(label) + format.formatted(values));
  }
}
