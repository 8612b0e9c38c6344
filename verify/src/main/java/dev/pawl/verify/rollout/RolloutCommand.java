package dev.pawl.verify.rollout;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.pawl.client.PawlClient;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code pawl verify rollout}. */
@Command(
    name = "rollout",
    description = {
      "Promote and abort rollouts under load on three nodes, with and without kills.",
      "It fails if a key runs a wrong version or stalls for over 250 ms outside an outage, if a replay"
          + " differs, or if a version that always traps is not stopped within 5 s."
    })
public final class RolloutCommand implements Callable<Integer> {
  private static final long MAX_STALL_MILLIS = 250;
  private static final long MAX_STOP_MILLIS = 5_000;

  /** The history of a run, which has 15 phases, is in memory. */
  private static final long MAX_MESSAGES_PER_PHASE = 4_000_000;

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--keys", paramLabel = "N", description = "Instances (default: 500000).")
  private int keyCount = 500_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Messages per second (default: 100000).")
  private int rate = 100_000;

  @Option(
      names = "--phase",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The time between two changes (default: 8s).")
  private Duration phaseDuration = Duration.ofSeconds(8);

  @Option(
      names = "--replays",
      paramLabel = "N",
      description = "Random instances to replay (default: 1000).")
  private int replayCount = 1_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides keys and kills (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws Exception {
    CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
    if (keyCount < 1
        || rate < 1
        || replayCount < 0
        || Math.max(keyCount, rate * phaseDuration.toSeconds()) > MAX_MESSAGES_PER_PHASE) {
      throw new ParameterException(
          commandLine,
          "--keys, and --rate times --phase, must be from 1 to %d, and --replays must not be negative"
              .formatted(MAX_MESSAGES_PER_PHASE));
    }
    var options =
        new RolloutRun.Options(
            seed, keyCount, rate, phaseDuration, Math.min(replayCount, keyCount));
    PrintWriter errors = commandLine.getErr();
    try (LocalCluster cluster = LocalCluster.startTemporary(LocalClusterSpec.ofNodes(3));
        PawlClient client = cluster.connect()) {
      RolloutRun.Result result = new RolloutRun(cluster, client, options, errors::println).run();
      commandLine.getOut().println(isJson ? formatJson(result) : formatText(result));
      result.violations().forEach(violation -> errors.println("violation: " + violation));
      if (result.violations().isEmpty()
          && result.longestStallMillis() <= MAX_STALL_MILLIS
          && result.stopMillis() <= MAX_STOP_MILLIS) {
        return ExitCode.OK;
      }
      errors.println("the nodes' logs are in " + cluster.copyLogs());
      return ExitCode.SOFTWARE;
    }
  }

  private static String formatText(RolloutRun.Result result) {
    return ("seed %d: %d messages, %d changes, %d kills, %d replayed steps, %d violations%n"
            + "the longest stall was %d ms, and %d ms in an outage%n"
            + "the trapping version was stopped after %d ms and %d dead letters: %s")
        .formatted(
            result.seed(),
            result.messageCount(),
            result.changeCount(),
            result.killCount(),
            result.replayedStepCount(),
            result.violations().size(),
            result.longestStallMillis(),
            result.longestOutageStallMillis(),
            result.stopMillis(),
            result.deadLetterCount(),
            result.stopReason());
  }

  private static String formatJson(RolloutRun.Result result) throws IOException {
    return new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writeValueAsString(result);
  }
}
