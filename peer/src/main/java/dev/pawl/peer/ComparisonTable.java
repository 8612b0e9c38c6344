package dev.pawl.peer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Collects the runs of each system, and formats their medians, worst runs and ratios. */
final class ComparisonTable {
  private final Map<SystemKind, List<RunResult>> runsBySystem = new EnumMap<>(SystemKind.class);

  /**
   * The result as JSON. A ratio divides medians, and is null unless both of its systems ran.
   *
   * @param meetsLimits whether Pawl, with producers that own partitions, ran and always met them
   * @param verified whether every run checked states; a mismatch ends the comparison earlier
   */
  record Report(
      @Nullable Double throughputRatio,
      @Nullable Double efficiencyRatio,
      @Nullable Double fsyncThroughputRatio,
      @Nullable Double sameJobThroughputRatio,
      @Nullable Double allPartitionsThroughputRatio,
      boolean meetsLimits,
      boolean allPartitionsMeetsLimits,
      boolean verified,
      Map<String, List<RunResult>> runs) {}

  Report createReport() {
    Map<String, List<RunResult>> runsByName = new LinkedHashMap<>();
    runsBySystem.forEach(
        (system, runs) -> runsByName.put(system.name().toLowerCase(Locale.ROOT), runs));
    ToDoubleFunction<RunResult> rate = RunResult::messagesPerSecond;
    return new Report(
        divideMedians(SystemKind.PAWL, SystemKind.FASTEST, rate),
        divideMedians(SystemKind.FASTEST, SystemKind.PAWL, RunResult::serverCpuMicrosPerMessage),
        divideMedians(SystemKind.PAWL, SystemKind.FSYNC, rate),
        divideMedians(SystemKind.PAWL, SystemKind.SAME_JOB, rate),
        divideMedians(SystemKind.PAWL_ALL_PARTITIONS, SystemKind.FASTEST, rate),
        meetsLimits(SystemKind.PAWL),
        meetsLimits(SystemKind.PAWL_ALL_PARTITIONS),
        runsBySystem.values().stream()
            .flatMap(List::stream)
            .allMatch(run -> run.verifiedStateCount() > 0),
        runsByName);
  }

  private boolean meetsLimits(SystemKind system) {
    List<RunResult> runs = runsBySystem.get(system);
    return runs != null && runs.stream().noneMatch(RunResult::missesLimits);
  }

  void addRun(SystemKind system, RunResult result) {
    runsBySystem.computeIfAbsent(system, _ -> new ArrayList<>()).add(result);
  }

  String formatMarkdown() {
    List<String> lines = new ArrayList<>();
    lines.add("| Median (worst run) | Messages/s | Server CPU, us/message | Output p99, ms |");
    lines.add("|---|---|---|---|");
    runsBySystem.forEach((system, runs) -> lines.add(formatSystem(system, runs)));
    List<String> notes = new ArrayList<>();
    runsBySystem.forEach(
        (system, runs) -> {
          if (system.isPawl()) {
            runsBySystem.keySet().stream()
                .filter(
                    peer ->
                        !peer.isPawl() && (system == SystemKind.PAWL || peer == SystemKind.FASTEST))
                .forEach(peer -> lines.add(formatRatios(system, peer)));
          }
          if (system.hasLatencyLimit()) {
            long missCount = runs.stream().filter(RunResult::missesLimits).count();
            notes.add(
                "%s: missed the latency limits in %d of %d runs."
                    .formatted(system.getLabel(), missCount, runs.size()));
          }
        });
    lines.add("");
    lines.add(
        "A ratio in parentheses compares the first system's worst run with the second's best.");
    lines.addAll(notes);
    return String.join("\n", lines);
  }

  private static String formatSystem(SystemKind system, List<RunResult> runs) {
    Summary rate = Summary.of(runs, RunResult::messagesPerSecond);
    Summary cpu = Summary.of(runs, RunResult::serverCpuMicrosPerMessage);
    Summary latency = Summary.of(runs, RunResult::outputP99Millis);
    return "| %s | %,.0f (%,.0f) | %.2f (%.2f) | %,.0f (%,.0f)%s |"
        .formatted(
            system.getLabel(),
            rate.median(),
            rate.min(),
            cpu.median(),
            cpu.max(),
            latency.median(),
            latency.max(),
            system.hasLatencyLimit() ? "" : " at half load");
  }

  /** Returns null unless both systems have run. */
  private @Nullable Double divideMedians(
      SystemKind dividend, SystemKind divisor, ToDoubleFunction<RunResult> figure) {
    List<RunResult> first = runsBySystem.get(dividend);
    List<RunResult> second = runsBySystem.get(divisor);
    return first == null || second == null
        ? null
        : Summary.of(first, figure).median() / Summary.of(second, figure).median();
  }

  private String formatRatios(SystemKind pawl, SystemKind peer) {
    List<RunResult> pawlRuns = requireNonNull(runsBySystem.get(pawl));
    List<RunResult> peerRuns = requireNonNull(runsBySystem.get(peer));
    Summary pawlRate = Summary.of(pawlRuns, RunResult::messagesPerSecond);
    Summary peerRate = Summary.of(peerRuns, RunResult::messagesPerSecond);
    Summary pawlCpu = Summary.of(pawlRuns, RunResult::serverCpuMicrosPerMessage);
    Summary peerCpu = Summary.of(peerRuns, RunResult::serverCpuMicrosPerMessage);
    return "| %s against %s | %.2fx (%.2fx) throughput | %.2fx (%.2fx) efficiency | |"
        .formatted(
            pawl == SystemKind.PAWL ? "Pawl" : pawl.getLabel(),
            peer.getLabel(),
            pawlRate.median() / peerRate.median(),
            pawlRate.min() / peerRate.max(),
            peerCpu.median() / pawlCpu.median(),
            peerCpu.min() / pawlCpu.max());
  }
}
