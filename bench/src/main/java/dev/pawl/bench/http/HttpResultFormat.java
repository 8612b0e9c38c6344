package dev.pawl.bench.http;

import dev.pawl.bench.run.ResultFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Formats the result of an HTTP benchmark for people. */
public final class HttpResultFormat {
  private HttpResultFormat() {}

  public static String formatText(HttpBenchmark.Result result) {
    List<String> rows = new ArrayList<>();
    ResultFormat.addRow(rows, "throughput", "%,d messages/s", result.acknowledgedPerSecond());
    ResultFormat.addRow(
        rows,
        "request",
        "p50 %.2f ms, p99 %.2f ms",
        result.requestP50Millis(),
        result.requestP99Millis());
    ResultFormat.addRow(
        rows,
        "outputs",
        "%,d/s, p99 %.2f ms after the send",
        result.outputsPerSecond(),
        result.outputP99Millis());
    ResultFormat.addRow(
        rows, "CPU per message", "%.2f us on servers", result.serverCpuMicrosPerMessage());
    ResultFormat.addRow(
        rows,
        "kills",
        "%,d, with %,d repeated outputs",
        result.killCount(),
        result.repeatedOutputCount());
    ResultFormat.addRow(
        rows,
        "limits",
        "%s: %,d unsent, %d of %d windows and %d tenants slow",
        result.meetsLimits() ? "met" : "NOT MET",
        result.unsentCount(),
        result.slowWindowCount(),
        result.windowAckP99Millis().size(),
        result.slowTenantCount());
    ResultFormat.addRow(
        rows,
        "slowest windows",
        "request p99 %.1f ms, output p99 %.1f ms",
        Collections.max(result.windowAckP99Millis()),
        Collections.max(result.windowOutputP99Millis()));
    ResultFormat.addVerification(
        rows, result.verification().mismatchCount() == 0, result.verification());
    return String.join("\n", rows);
  }
}
