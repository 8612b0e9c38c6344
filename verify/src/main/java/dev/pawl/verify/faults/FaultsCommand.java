package dev.pawl.verify.faults;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.pawl.protocol.values.Limits;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.local.ClientGroup;
import dev.pawl.server.local.ClientGroupOptions;
import dev.pawl.server.local.ClusterOptions;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code pawl verify faults}. */
@Command(
    name = "faults",
    description = {
      "Fail real nodes under load, and check what clients sent and received.",
      "Given a cluster, it injects no faults: it only records and checks."
    })
public final class FaultsCommand implements Callable<Integer> {
  private static final int MIN_NODE_COUNT = 3;
  private static final int MAX_NODE_COUNT = 1_000;
  private static final long MAX_MESSAGE_COUNT = 2_000_000_000;
  private static final int DEFAULT_KEY_COUNT = 20_000;
  private static final int MAX_KEY_COUNT = 32_000_000;

  @Spec private @Nullable CommandSpec spec;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private ClientGroupOptions groupOptions = new ClientGroupOptions();

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes to start (default: 3).")
  private int nodeCount = MIN_NODE_COUNT;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long to send (default: 60s).")
  private Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the keys and the faults (default: random).")
  private @Nullable Long seed;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Messages per second to offer (default: 100000).")
  private int rate = 100_000;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Keys (default: 20000; with pause-owner, 32000 per node).")
  private @Nullable Integer keyCount;

  @Option(
      names = "--state-bytes",
      paramLabel = "N",
      description = "The size of each state, a multiple of 8 up to 65536 (default: 24).")
  private int stateBytes = GuestState.STATE_BYTES;

  @Option(
      names = "--faults",
      paramLabel = "NAME",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES} (default: all but pause-owner).")
  private List<Fault> faults = new ArrayList<>();

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean isJson;

  @Override
  public Integer call() throws IOException, InterruptedException, InvalidModuleException {
    CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
    requireRange(commandLine, "--nodes", nodeCount, MIN_NODE_COUNT, MAX_NODE_COUNT);
    requireRange(commandLine, "--rate", rate, 1, MAX_MESSAGE_COUNT);
    requireRange(
        commandLine, "--duration in seconds", duration.toSeconds(), 1, MAX_MESSAGE_COUNT / rate);
    requireRange(commandLine, "--keys", getKeyCount(), 1, MAX_KEY_COUNT);
    requireRange(
        commandLine, "--state-bytes", stateBytes, GuestState.STATE_BYTES, Limits.MAX_STATE_BYTES);
    if (stateBytes % Long.BYTES != 0) {
      throw new ParameterException(
          commandLine, "--state-bytes " + stateBytes + " is not a multiple of 8");
    }
    if (!faults.isEmpty() && clusterOptions.isSpecified()) {
      throw new ParameterException(commandLine, "--faults applies only to a temporary cluster");
    }
    PrintWriter errors = commandLine.getErr();
    try (ClientGroup group = groupOptions.joinGroup(clusterOptions)) {
      FaultRun run = new FaultRun(createOptions(group), group, errors);
      RunResult result =
          clusterOptions.isSpecified()
              ? run.checkCluster(clusterOptions.getClientOptions(), null)
              : checkTemporaryCluster(run, errors);
      commandLine.getOut().println(isJson ? formatJson(result) : formatText(result));
      return result.violationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private RunOptions createOptions(ClientGroup group) throws IOException {
    long newSeed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    long commonSeed = group.exchange(newSeed, Long.class).getFirst();
    var options =
        new RunOptions(
            Objects.requireNonNullElse(seed, commonSeed),
            rate,
            duration,
            getKeyCount(),
            stateBytes,
            faults.isEmpty() ? Fault.getDefaults() : EnumSet.copyOf(faults));
    group.requireEqualOptions(options);
    return options;
  }

  private int getKeyCount() {
    return Objects.requireNonNullElse(
        keyCount,
        faults.contains(Fault.PAUSE_OWNER)
            ? FaultInjector.KEYS_PER_OWNER * nodeCount
            : DEFAULT_KEY_COUNT);
  }

  private RunResult checkTemporaryCluster(FaultRun run, PrintWriter errors)
      throws IOException, InterruptedException, InvalidModuleException {
    // A short WAL bounds the disk copies, and makes lagging replicas need snapshots.
    LocalClusterSpec clusterSpec =
        LocalClusterSpec.ofNodes(nodeCount)
            .withSetting("loop-count", ClusterDirectory.DEFAULT_LOOP_COUNT)
            .withSetting("log-mib", "256")
            .withSetting("history-mib", "512");
    try (LocalCluster cluster = LocalCluster.startTemporary(clusterSpec)) {
      RunResult result = run.checkCluster(cluster.getClientOptions(), cluster);
      if (result.violationCount() > 0) {
        errors.println("the nodes' logs are in " + cluster.copyLogs());
      }
      return result;
    }
  }

  private static void requireRange(
      CommandLine commandLine, String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new ParameterException(
          commandLine, "%s must be in %d..%d, but is %d".formatted(name, minimum, maximum, value));
    }
  }

  private static String formatText(RunResult result) {
    return "seed %d: %d messages acknowledged, longest stall %d ms, %d reads, %d resets, %d faults, %d violations"
        .formatted(
            result.seed(),
            result.acknowledgedCount(),
            result.longestStallMillis(),
            result.readCount(),
            result.resetCount(),
            result.faultCount(),
            result.violationCount());
  }

  private static String formatJson(RunResult result) throws IOException {
    return new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .writeValueAsString(result);
  }
}
