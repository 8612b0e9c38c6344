package dev.pawl.verify.soak;

import dev.pawl.server.DurationConverter;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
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

/** {@code pawl verify soak}. */
@Command(
    name = "soak",
    description = {
      "Let many tenants push their limits on three nodes, beside an honest one.",
      "It fails if a node exits or exceeds its memory or its accounts, if a message of the honest tenant is not"
          + " applied once, or if that tenant's p99 more than doubles."
    })
public final class SoakCommand implements Callable<Integer> {
  static final double MAX_P99_RATIO = 2;
  static final int DEFAULT_MEMORY_MIB = 1024;
  static final int DEFAULT_PARTITION_COUNT = LocalClusterSpec.getDefaultPartitionCount(3);

  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--tenants", paramLabel = "N", description = "Hostile tenants (default: 100).")
  private int tenantCount = 100;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "How long they run (default: 30m).")
  private Duration duration = Duration.ofMinutes(30);

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides what they do (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--memory-mib", paramLabel = "N", description = "Of each node (default: 1024).")
  private int memoryMib = DEFAULT_MEMORY_MIB;

  @Option(names = "--partitions", paramLabel = "N", description = "Their number (default: 63).")
  private int partitionCount = DEFAULT_PARTITION_COUNT;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description =
          "Where the nodes keep their data. The tenants may fill its volume, so use a small one.",
      required = true)
  private Path directory = Path.of("");

  @Override
  public Integer call() throws Exception {
    CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
    if (tenantCount < 1 || duration.toSeconds() < 1 || duration.toHours() >= 24) {
      throw new ParameterException(
          commandLine, "--tenants must be positive, and --duration from 1s to below 24h");
    }
    PrintWriter out = commandLine.getOut();
    try (LocalCluster cluster = startCluster(directory, memoryMib, partitionCount)) {
      SoakRun.Result result = new SoakRun(cluster).run(seed, tenantCount, duration);
      out.printf(
          "seed %d: the honest tenant had %s, and alone %s; at most %d MiB resident; refusals %s%n",
          seed,
          result.latency(),
          result.quietLatency(),
          result.peakResidentMib(),
          result.refusalCounts());
      result.violations().forEach(violation -> out.println("violation: " + violation));
      if (!result.violations().isEmpty()) {
        out.println("the nodes' logs are in " + cluster.copyLogs());
      }
      return result.violations().isEmpty()
              && result.latency().p99Millis() <= MAX_P99_RATIO * result.quietLatency().p99Millis()
          ? ExitCode.OK
          : ExitCode.SOFTWARE;
    }
  }

  static LocalCluster startCluster(Path directory, int memoryMib, int partitionCount)
      throws IOException {
    return LocalCluster.startTemporary(
        directory,
        LocalClusterSpec.ofNodes(3)
            .withPartitionCount(partitionCount)
            .withSetting("memory-mib", Integer.toString(memoryMib)));
  }
}
