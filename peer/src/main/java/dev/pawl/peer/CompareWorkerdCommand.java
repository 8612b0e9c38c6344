package dev.pawl.peer;

import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.tenants.Language;
import dev.pawl.bench.tenants.RuleSet;
import dev.pawl.bench.tenants.TenantsOptions;
import dev.pawl.bench.tenants.TenantsWorkload;
import dev.pawl.server.DurationConverter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code bin/compare-workerd}. It exits with 1 at the first run that is not verified. */
@Command(
    name = "compare-workerd",
    sortOptions = false,
    description =
        "Runs the scripts of the tenants workload alternately on Pawl and on workerd's Durable Objects.")
final class CompareWorkerdCommand implements Callable<Integer> {
  @Option(names = "--rounds", paramLabel = "N", description = "Runs of each system (default: 3).")
  private int roundCount = 3;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The timed part of each run (default: 30s).")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Untimed load before the timed part of each run (default: 30s).")
  private Duration warmUp = Duration.ofSeconds(30);

  @Option(
      names = "--pawl-rate",
      paramLabel = "N|max",
      description = "Messages per second offered to Pawl, or a search (default: max).")
  private String pawlRate = "max";

  @Option(names = "--keys", paramLabel = "N", description = "Keys (default: 30000).")
  private int keyCount = 30_000;

  @Option(
      names = "--tenants",
      paramLabel = "N",
      description = "Tenants (default: 3000, or one per 20 keys).")
  private @Nullable Integer tenantCount;

  @Option(
      names = "--rules",
      paramLabel = "NAME",
      description = "Only the rules that are ${COMPLETION-CANDIDATES}.")
  private @Nullable RuleSet ruleSet;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Processes of workerd (default: one per processor).")
  private int processCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--launcher",
      paramLabel = "PATH",
      description = "Runs Pawl's nodes with another installation's bin/pawl.")
  private @Nullable Path launcher;

  @Option(names = "--json", description = "Prints the ratios and every run as one JSON object.")
  private boolean printsJson;

  @Option(names = "--help", usageHelp = true, description = "Prints this help.")
  boolean printsHelp;

  public static void main(String[] arguments) {
    System.exit(Comparisons.execute(new CompareWorkerdCommand(), arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (roundCount < 1 || processCount < 1) {
      throw new IllegalArgumentException("--rounds and --processes must be at least 1");
    }
    Path workerd = WorkerdInstallation.install();
    List<RunResult> pawlRuns = new ArrayList<>();
    List<RunResult> workerdRuns = new ArrayList<>();
    for (int round = 1; round <= roundCount; round++) {
      long seed = ThreadLocalRandom.current().nextLong(1L << 48);
      System.err.printf("round %d, seed %d%n", round, seed);
      // Pawl goes first, because its command also checks the options that both systems share.
      pawlRuns.add(printRun("Pawl", runPawl(seed)));
      workerdRuns.add(printRun("workerd", runWorkerd(workerd, seed)));
    }
    WorkerdComparison comparison = WorkerdComparison.of(pawlRuns, workerdRuns);
    System.out.println(
        printsJson
            ? ResultFormat.JSON.writeValueAsString(comparison)
            : "\n" + comparison.formatMarkdown());
    return ExitCode.OK;
  }

  private RunResult runPawl(long seed) throws IOException, InterruptedException {
    List<String> options =
        new ArrayList<>(
            List.of(
                "--workload=tenants",
                "--language=javascript",
                "--seed=" + seed,
                "--keys=" + keyCount,
                "--rate=" + pawlRate,
                "--warm-up=" + warmUp.toSeconds() + "s",
                "--duration=" + duration.toSeconds() + "s"));
    addUnlessNull(options, "--tenants=", tenantCount);
    addUnlessNull(options, "--rules=", ruleSet);
    addUnlessNull(options, "--launcher=", launcher);
    Comparisons.syncDisks();
    return Comparisons.runPawl(options);
  }

  private static void addUnlessNull(List<String> options, String prefix, @Nullable Object value) {
    if (value != null) {
      options.add(prefix + value);
    }
  }

  private RunResult runWorkerd(Path program, long seed) throws IOException, InterruptedException {
    var options = new TenantsOptions(tenantCount, Language.JAVASCRIPT, ruleSet);
    var workload = new TenantsWorkload(seed, keyCount, 1, options);
    Comparisons.syncDisks();
    return WorkerdBenchmark.run(
        program, workload, processCount, warmUp, duration, System.err::println);
  }

  private RunResult printRun(String label, RunResult result) {
    (printsJson ? System.err : System.out).println(label + ": " + result.formatText());
    return result;
  }
}
