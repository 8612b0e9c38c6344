package dev.pawl.peer;

import java.util.List;
import java.util.stream.Stream;

/**
 * The result of {@code bin/compare-workerd}.
 *
 * @param efficiencyRatio workerd's median server CPU per message, divided by Pawl's
 * @param worstEfficiencyRatio the same for workerd's best run and Pawl's worst
 * @param meetsLimits whether all of Pawl's runs met its limits
 * @param verified whether every run checked states; a mismatch ends the comparison earlier
 */
record WorkerdComparison(
    double efficiencyRatio,
    double worstEfficiencyRatio,
    double throughputRatio,
    boolean meetsLimits,
    boolean verified,
    Runs runs) {

  record Runs(List<RunResult> pawl, List<RunResult> workerd) {}

  static WorkerdComparison of(List<RunResult> pawl, List<RunResult> workerd) {
    Summary pawlCpu = Summary.of(pawl, RunResult::serverCpuMicrosPerMessage);
    Summary workerdCpu = Summary.of(workerd, RunResult::serverCpuMicrosPerMessage);
    return new WorkerdComparison(
        workerdCpu.median() / pawlCpu.median(),
        workerdCpu.min() / pawlCpu.max(),
        Summary.of(pawl, RunResult::messagesPerSecond).median()
            / Summary.of(workerd, RunResult::messagesPerSecond).median(),
        pawl.stream().noneMatch(RunResult::missesLimits),
        Stream.concat(pawl.stream(), workerd.stream())
            .allMatch(run -> run.verifiedStateCount() > 0),
        new Runs(pawl, workerd));
  }

  String formatMarkdown() {
    return String.join(
        "\n",
        "| Median (worst) | Messages/s | Server CPU per message, us |",
        "|---|---|---|",
        formatSystem(meetsLimits ? "Pawl" : "Pawl, LIMITS NOT MET", runs.pawl),
        formatSystem("workerd", runs.workerd),
        "| Pawl against workerd | %.2fx throughput | %.2fx (%.2fx) efficiency |"
            .formatted(throughputRatio, efficiencyRatio, worstEfficiencyRatio));
  }

  private static String formatSystem(String label, List<RunResult> results) {
    Summary rate = Summary.of(results, RunResult::messagesPerSecond);
    Summary cpu = Summary.of(results, RunResult::serverCpuMicrosPerMessage);
    return "| %s | %,.0f (%,.0f) | %.1f (%.1f) |"
        .formatted(label, rate.median(), rate.min(), cpu.median(), cpu.max());
  }
}
