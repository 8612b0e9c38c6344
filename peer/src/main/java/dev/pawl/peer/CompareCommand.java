package dev.pawl.peer;

import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.server.DurationConverter;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code bin/compare-kafka-streams}. It exits with 1 at the first run that is not verified. */
@Command(
    name = "compare-kafka-streams",
    sortOptions = false,
    description = "Runs Pawl and Kafka Streams alternately on the zipf workload.")
final class CompareCommand implements Callable<Integer> {
  @Option(names = "--rounds", paramLabel = "N", description = "Runs of each system (default: 3).")
  private int roundCount = 3;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The timed part of each run (default: 20s).")
  private Duration duration = Duration.ofSeconds(20);

  @Option(
      names = "--pawl-rate",
      paramLabel = "N|max",
      description = "Messages per second offered to Pawl, or a search (default: max).")
  private String pawlRate = "max";

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Untimed load before the timed part of each run (default: 10s).")
  private Duration warmUp = Duration.ofSeconds(10);

  @Option(names = "--keys", paramLabel = "N", description = "Keys (default: 1000000).")
  private int keyCount = WorkloadKind.ZIPF.getDefaultKeyCount();

  @Option(
      names = "--systems",
      paramLabel = "NAME",
      split = ",",
      description =
          "The runs of a round (default: pawl,pawl_all_partitions,fastest,fsync,same_job).")
  private List<SystemKind> systems = List.of(SystemKind.values());

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Overrides a Kafka Streams setting, such as streams.commit.interval.ms=10.")
  private Map<String, String> overrides = new HashMap<>();

  @Option(names = "--json", description = "Prints the ratios and every run as one JSON object.")
  private boolean printsJson;

  @Option(names = "--help", usageHelp = true, description = "Prints this help.")
  boolean printsHelp;

  public static void main(String[] arguments) {
    System.exit(Comparisons.execute(new CompareCommand(), arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (roundCount < 1 || keyCount < 2 || duration.toSeconds() < 1 || warmUp.isNegative()) {
      throw new IllegalArgumentException(
          "the minimum values are --rounds 1, --keys 2, --duration 1s and --warm-up 0s");
    }
    // Both systems get the same generator resources.
    int threadCount =
        Settings.load(SystemKind.FASTEST, overrides)
            .getCount("run.generator.threads", Integer.MAX_VALUE);
    var table = new ComparisonTable();
    for (int round = 1; round <= roundCount; round++) {
      long seed = ThreadLocalRandom.current().nextLong(1L << 48);
      for (SystemKind system : systems) {
        Comparisons.syncDisks();
        System.err.printf("round %d, seed %d: %s%n", round, seed, system.getLabel());
        RunResult result =
            system.isPawl() ? runPawl(system, threadCount, seed) : runKafkaStreams(system, seed);
        (printsJson ? System.err : System.out)
            .println(system.getLabel() + ": " + result.formatText());
        table.addRun(system, result);
      }
    }
    System.out.println(
        printsJson
            ? ResultFormat.JSON.writeValueAsString(table.createReport())
            : "\n" + table.formatMarkdown());
    return ExitCode.OK;
  }

  private RunResult runKafkaStreams(SystemKind system, long seed)
      throws IOException, InterruptedException {
    return KafkaStreamsBenchmark.run(
        system,
        Settings.load(system, overrides),
        WorkloadKind.ZIPF.createWorkload(seed, keyCount, 1),
        warmUp,
        duration);
  }

  private RunResult runPawl(SystemKind system, int threadCount, long seed)
      throws IOException, InterruptedException {
    return Comparisons.runPawl(
        List.of(
            "--workload=zipf",
            "--generator-threads=" + threadCount,
            "--all-partitions=" + (system == SystemKind.PAWL_ALL_PARTITIONS),
            "--seed=" + seed,
            "--keys=" + keyCount,
            "--rate=" + pawlRate,
            "--warm-up=" + warmUp.toSeconds() + "s",
            "--duration=" + duration.toSeconds() + "s"));
  }
}
