package dev.pawl.peer;

import dev.pawl.bench.run.BenchmarkResult;
import dev.pawl.bench.run.ResultFormat;

/**
 * The figures of one verified run of either system.
 *
 * @param outputP99Millis from the intended send time; for Kafka Streams with no latency limit, at
 *     half its maximum rate; for workerd, that of a request
 * @param missesLimits whether it has latency limits, and missed them
 * @param details the figures that only this system has, as text
 */
record RunResult(
    double messagesPerSecond,
    double serverCpuMicrosPerMessage,
    double clientCpuMicrosPerMessage,
    double diskBytesPerMessage,
    double outputP99Millis,
    boolean missesLimits,
    long verifiedStateCount,
    long verifiedOutputCount,
    String details) {

  static RunResult ofPawl(BenchmarkResult result) {
    return new RunResult(
        (double) result.acknowledgedPerSecond(),
        result.serverCpuMicrosPerMessage(),
        result.clientCpuMicrosPerMessage(),
        (double) result.diskBytesPerMessage(),
        result.outputP99Millis(),
        !result.meetsLimits(),
        result.verifiedInstanceCount(),
        result.verifiedOutputCount(),
        ("%,d/s offered, acknowledgement p50 %.1f ms and p99 %.1f ms, limits %s"
                + " (%d of %d windows slow; the slowest: %s)")
            .formatted(
                result.offeredPerSecond(),
                result.ackP50Millis(),
                result.ackP99Millis(),
                result.meetsLimits() ? "met" : "NOT MET",
                result.slowWindowCount(),
                result.checkedWindowCount(),
                ResultFormat.describeSlowestWindow(result)));
  }

  String formatText() {
    return ("%,.0f messages/s, CPU %.2f us on servers and %.2f us on clients, %,.0f disk bytes,"
            + " output p99 %,.0f ms; %s; verified %,d states and %,d outputs")
        .formatted(
            messagesPerSecond,
            serverCpuMicrosPerMessage,
            clientCpuMicrosPerMessage,
            diskBytesPerMessage,
            outputP99Millis,
            details,
            verifiedStateCount,
            verifiedOutputCount);
  }
}
