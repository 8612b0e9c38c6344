package dev.pawl.bench;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.bench.run.Benchmark;
import dev.pawl.bench.run.BenchmarkOptions;
import dev.pawl.bench.run.BenchmarkResult;
import dev.pawl.bench.run.Fault;
import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.run.ScaleOptions;
import dev.pawl.bench.run.TargetCluster;
import dev.pawl.bench.tenants.Language;
import dev.pawl.bench.tenants.RuleSet;
import dev.pawl.bench.tenants.TenantsOptions;
import dev.pawl.bench.workload.Workload;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.local.ClientGroup;
import dev.pawl.server.local.ClientGroupOptions;
import dev.pawl.server.local.ClusterOptions;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code pawl bench}. It exits with 1 unless the run is verified. */
@Command(
    name = "bench",
    sortOptions = false,
    subcommands = {HttpBenchCommand.class, ReadBenchCommand.class},
    description = {
      "Measures a workload, and verifies every state and output.",
      "Starts a temporary local cluster unless it is given one."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final long CLEANUP_TIMEOUT_SECONDS = 60;

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "One of ${COMPLETION-CANDIDATES} (default: fleet).")
  private WorkloadKind kind = WorkloadKind.FLEET;

  @Option(
      names = "--tenants",
      paramLabel = "N",
      description = "Tenants of the tenants workload (default: 3000, or one per 20 keys).")
  private @Nullable Integer tenantCount;

  @Option(
      names = "--language",
      paramLabel = "NAME",
      description = "Only the tenants workload's rules in one of ${COMPLETION-CANDIDATES}.")
  private @Nullable Language language;

  @Option(
      names = "--rules",
      paramLabel = "NAME",
      description = "Only those of its rules that are ${COMPLETION-CANDIDATES}.")
  private @Nullable RuleSet ruleSet;

  @Mixin private TemporaryClusterOptions temporaryClusterOptions = new TemporaryClusterOptions();

  @Option(
      names = "--launcher",
      paramLabel = "PATH",
      description = "Runs the temporary cluster with another installation's bin/pawl.")
  private @Nullable Path launcher;

  @Option(
      names = "--rate",
      paramLabel = "N|max",
      converter = RateConverter.class,
      description =
          "Messages per second, or a search for the maximum (default: 400000; rewrite: 50000;"
              + " script: 100000; tenants: 200000).")
  private @Nullable Long rate;

  @Option(
      names = "--trial-rates",
      paramLabel = "N",
      split = ",",
      description = "Rates to run and report first, each for --duration, on the same instances.")
  private List<Long> trialRates = new ArrayList<>();

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The timed part, after preloading (default: 60s; burst: 120s).")
  private @Nullable Duration duration;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "Untimed traffic at the same rate first (default: half the duration, up to 15s).")
  private @Nullable Duration warmUp;

  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Keys (default: 2000000; zipf: 1000000; tenants: 1500000).")
  private @Nullable Integer keyCount;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The workload's seed (default: a new one).")
  private @Nullable Long seed;

  @Option(names = "--fault", paramLabel = "NAME", description = "One of ${COMPLETION-CANDIDATES}.")
  private @Nullable Fault fault;

  @Option(
      names = "--faulty-node",
      paramLabel = "ID",
      description = "Also reports the latency of the keys that have no replica on this node.")
  private @Nullable Integer faultyNodeId;

  @Option(
      names = "--generator-threads",
      paramLabel = "N",
      description = "Threads that send, each with its own producer (default: as the rate needs).")
  private int generatorThreadCount = BenchmarkOptions.AUTOMATIC;

  @Option(
      names = "--all-partitions",
      description = "Every producer sends to every partition, instead of owning whole partitions.")
  private boolean sendsToAllPartitions;

  @Mixin private ScaleOptions.Arguments scaleArguments = new ScaleOptions.Arguments();

  @Option(names = "--json", description = "Prints the result as JSON.")
  private boolean printsJson;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Mixin private ClientGroupOptions groupOptions = new ClientGroupOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (temporaryClusterOptions.hasSettings() && clusterOptions.isSpecified()) {
      throw createUsageError("--set configures only a temporary cluster");
    }
    if (launcher != null && (clusterOptions.isSpecified() || fault == Fault.KILL)) {
      throw createUsageError("--launcher cannot be combined with a given cluster or --fault kill");
    }
    LocalClusterSpec clusterSpec = temporaryClusterOptions.createSpec(getCommandLine());
    try (ClientGroup group = groupOptions.joinGroup(clusterOptions)) {
      BenchmarkOptions options = createOptions(group);
      if (launcher != null && options.scaleOptions().restartsCluster()) {
        throw createUsageError("--launcher cannot be combined with --restart");
      }
      group.requireEqualOptions(options);
      Workload workload = options.createWorkload();
      workload.prepareOracle();
      return printResult(
          clusterOptions.isSpecified()
              ? runOnGivenCluster(options, workload, group)
              : runOnTemporaryCluster(options, workload, clusterSpec, group));
    }
  }

  private BenchmarkOptions createOptions(ClientGroup group) throws IOException {
    // Small enough for programs that read JSON numbers as doubles.
    long newSeed = ThreadLocalRandom.current().nextLong(1L << 48);
    long commonSeed = group.exchange(newSeed, Long.class).getFirst();
    Duration timedDuration = requireNonNullElse(duration, kind.getDefaultDuration());
    try {
      return new BenchmarkOptions(
          kind,
          new TenantsOptions(tenantCount, language, ruleSet),
          scaleArguments.createOptions(),
          requireNonNullElse(seed, commonSeed),
          requireNonNullElse(keyCount, kind.getDefaultKeyCount()),
          requireNonNullElse(rate, kind.getDefaultRate()),
          trialRates,
          timedDuration,
          requireNonNullElse(warmUp, BenchmarkOptions.getDefaultWarmUp(timedDuration)),
          fault,
          faultyNodeId,
          group.getClientCount(),
          generatorThreadCount,
          sendsToAllPartitions);
    } catch (IllegalArgumentException e) {
      throw createUsageError(String.valueOf(e.getMessage()));
    }
  }

  private BenchmarkResult runOnTemporaryCluster(
      BenchmarkOptions options, Workload workload, LocalClusterSpec clusterSpec, ClientGroup group)
      throws IOException, InterruptedException {
    printProgress("starting %d nodes; seed %d".formatted(clusterSpec.nodeCount(), options.seed()));
    if (launcher != null) {
      try (var launched = new LaunchedCluster()) {
        TargetCluster cluster = TargetCluster.ofTemporary(launched.start(launcher, clusterSpec));
        return Benchmark.run(options, workload, cluster, group, this::printProgress);
      }
    }
    try (LocalCluster cluster = LocalCluster.startTemporary(clusterSpec)) {
      return Benchmark.run(
          options, workload, TargetCluster.ofTemporary(cluster), group, this::printProgress);
    }
  }

  /** On Ctrl-C, lets the benchmark undo its fault and remove its tenants and subscription. */
  private BenchmarkResult runOnGivenCluster(
      BenchmarkOptions options, Workload workload, ClientGroup group)
      throws IOException, InterruptedException {
    var cluster = new TargetCluster(clusterOptions.getClientOptions(), findLocalCluster(), false);
    Thread runner = Thread.currentThread();
    var finished = new CountDownLatch(1);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> interruptAndWait(runner, finished)));
    try {
      return Benchmark.run(options, workload, cluster, group, this::printProgress);
    } finally {
      finished.countDown();
    }
  }

  private static void interruptAndWait(Thread runner, CountDownLatch finished) {
    if (finished.getCount() > 0) {
      runner.interrupt();
      try {
        var _ = finished.await(CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Returns the cluster of {@code --data-dir}, if its nodes are processes that it can control. */
  private @Nullable LocalCluster findLocalCluster() throws IOException {
    Path directory = clusterOptions.getDataDirectory();
    if (directory == null) {
      return null;
    }
    LocalCluster cluster = LocalCluster.open(directory);
    return cluster.getNodeIds().stream().anyMatch(id -> cluster.findProcess(id).isPresent())
        ? cluster
        : null;
  }

  private int printResult(BenchmarkResult result) throws IOException {
    PrintWriter out = getCommandLine().getOut();
    out.println(
        printsJson
            ? ResultFormat.JSON.writeValueAsString(result)
            : ResultFormat.formatText(result));
    return result.verified() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void printProgress(String message) {
    getCommandLine().getErr().println(message);
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(getCommandLine(), message);
  }

  private CommandLine getCommandLine() {
    return requireNonNull(spec).commandLine();
  }

  public static final class RateConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (!text.matches("max|[0-9]{1,18}")) {
        throw new TypeConversionException("'" + text + "' is neither a whole number nor max");
      }
      return text.equals("max") ? BenchmarkOptions.MAX_RATE : Long.parseLong(text);
    }
  }
}
