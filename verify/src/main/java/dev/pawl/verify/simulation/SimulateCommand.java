package dev.pawl.verify.simulation;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code pawl verify simulate}: runs consecutive seeds, one per processor at a time. */
@Command(
    name = "simulate",
    description = "Run whole clusters under faults in a deterministic simulation.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int DEFAULT_SEED_COUNT = 100;
  private static final int PROGRESS_INTERVAL = 1_000;

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "How many seeds to run (default: 100, or 1 with --seed).")
  private @Nullable Integer seedCountOption;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The first seed (default: random). A single seed prints its trace if it fails.")
  private @Nullable Long seedOption;

  @Option(
      names = "--data-loss",
      description = "Destroy most of the disks, and accept the loss as an operator would.")
  private boolean losesMajorities;

  @Option(
      names = "--pipeline",
      description = "Send sequenced messages through streams that forward to each other.")
  private boolean isPipeline;

  @Option(
      names = "--rollout",
      description = "Promote, abort and stop gradual rollouts of a module.")
  private boolean isRollout;

  @Option(
      names = "--backup",
      description = "Like --pipeline, with backups under the faults and then a restore.")
  private boolean hasRestore;

  @Option(
      names = "--restores",
      description = "Also back up, remove and restore another tenant, twice. Not with --backup.")
  private boolean hasRestores;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean isJson;

  private final Map<Long, SimulationResult.Failure> failuresBySeed = new TreeMap<>();
  private long finishedCount;
  private long acknowledgedCount;
  private long faultCount;

  @Override
  public Integer call() {
    CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
    int seedCount =
        Objects.requireNonNullElse(seedCountOption, seedOption == null ? DEFAULT_SEED_COUNT : 1);
    if (seedCount < 1) {
      throw new ParameterException(commandLine, "--seeds must be at least 1, but is " + seedCount);
    }
    if (Collections.frequency(List.of(isPipeline, isRollout, hasRestore, losesMajorities), true)
        > 1) {
      throw new ParameterException(
          commandLine, "--pipeline, --rollout, --backup and --data-loss exclude each other");
    }
    if (hasRestore && hasRestores) {
      throw new ParameterException(commandLine, "--backup and --restores exclude each other");
    }
    long firstSeed =
        seedOption != null ? seedOption : ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    // The simulated nodes' own progress lines would bury the report.
    System.setProperty("org.slf4j.simpleLogger.log.dev.pawl.control", "warn");
    System.setProperty("org.slf4j.simpleLogger.log.dev.pawl.storage", "off");
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    IntStream.range(0, seedCount)
        .parallel()
        .mapToObj(_ -> runSeed(nextSeed.getAndIncrement()))
        .forEach(result -> addResult(result, seedCount, commandLine.getErr()));
    commandLine.getOut().println(isJson ? formatJson(firstSeed) : formatText(firstSeed));
    return failuresBySeed.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private SimulationResult runSeed(long seed) {
    if (isRollout) {
      return Simulation.runRolloutSeed(seed, hasRestores);
    }
    return isPipeline || hasRestore
        ? Simulation.runPipelineSeed(seed, hasRestore, hasRestores)
        : Simulation.runSeed(seed, losesMajorities, hasRestores);
  }

  private synchronized void addResult(SimulationResult result, int seedCount, PrintWriter errors) {
    acknowledgedCount += result.acknowledgedCount();
    faultCount += result.faultCount();
    SimulationResult.Failure failure = result.failure();
    if (failure != null) {
      failuresBySeed.put(result.seed(), failure);
      if (seedCount == 1) {
        result.trace().forEach(errors::println);
      }
      errors.printf(
          "seed %d violates %s: %s%nrepeat it with: pawl verify simulate --seed %d%s%s%n",
          result.seed(),
          failure.invariant(),
          failure.message(),
          result.seed(),
          losesMajorities
              ? " --data-loss"
              : isPipeline
                  ? " --pipeline"
                  : isRollout ? " --rollout" : hasRestore ? " --backup" : "",
          hasRestores ? " --restores" : "");
    }
    if (++finishedCount % PROGRESS_INTERVAL == 0) {
      errors.printf(
          "%d of %d seeds, %d violations%n", finishedCount, seedCount, failuresBySeed.size());
    }
  }

  private String formatText(long firstSeed) {
    return "%d seeds from %d: %d messages acknowledged, %d faults, %d violations"
        .formatted(finishedCount, firstSeed, acknowledgedCount, faultCount, failuresBySeed.size());
  }

  private String formatJson(long firstSeed) {
    ObjectNode json =
        new ObjectMapper()
            .createObjectNode()
            .put("seed", firstSeed)
            .put("seed_count", finishedCount)
            .put("acknowledged_count", acknowledgedCount)
            .put("fault_count", faultCount)
            .put("violation_count", failuresBySeed.size());
    ArrayNode violations = json.putArray("violations");
    failuresBySeed.forEach(
        (seed, failure) ->
            violations
                .addObject()
                .put("seed", seed)
                .put("invariant", failure.invariant().name())
                .put("message", failure.message()));
    return json.toString();
  }
}
