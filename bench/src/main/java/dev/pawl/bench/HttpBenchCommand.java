package dev.pawl.bench;

import static java.util.Objects.requireNonNull;

import dev.pawl.bench.http.HttpBenchmark;
import dev.pawl.bench.http.HttpResultFormat;
import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.time.Duration;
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

/** {@code pawl bench http}. It exits with 1 unless the run is verified. */
@Command(
    name = "http",
    sortOptions = false,
    description =
        "Measures and verifies sends and the output stream of the HTTP API, on a temporary cluster.")
final class HttpBenchCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Mixin private TemporaryClusterOptions temporaryClusterOptions = new TemporaryClusterOptions();

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description =
          "zipf (the default) goes to one stream. Any other but burst goes to POST /v1/messages.")
  private WorkloadKind workload = WorkloadKind.ZIPF;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Messages per second (default: as many as the connections can send).")
  private long rate = HttpBenchmark.UNLIMITED_RATE;

  @Option(names = "--tls", description = "Uses TLS for the HTTP API and between the nodes.")
  private boolean usesTls;

  @Option(names = "--sequences", description = "Gives each message a sequence.")
  private boolean usesSequences;

  @Option(
      names = "--tenant-tokens",
      description =
          "Sends each message to its stream's path, with its tenant's own token. It needs --batch-size 1.")
  private boolean usesTenantTokens;

  @Option(
      names = "--batch-size",
      paramLabel = "N",
      description = "Messages per request (default: 1000).")
  private int batchSize = 1_000;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Connections, with one request at a time on each (default: 24).")
  private int connectionCount = 24;

  @Option(
      names = "--idempotency-keys",
      description = "Sends each request with a new Idempotency-Key.")
  private boolean usesIdempotencyKeys;

  @Option(
      names = "--emit-always",
      description = "Gives every message an output, instead of one in 100.")
  private boolean emitsAlways;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Reads all tenants' outputs over HTTP, in N shards.")
  private int workerCount;

  @Option(
      names = "--tenant-workers",
      description =
          "Reads each tenant's outputs as an event stream of its own, with its own token.")
  private boolean hasTenantWorkers;

  @Option(
      names = "--kill-interval",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "This often, each sender and worker drops its connection, and resumes as after a crash.")
  private Duration killInterval = Duration.ZERO;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The timed part, after preloading (default: 20s).")
  private Duration duration = Duration.ofSeconds(20);

  @Option(names = "--keys", paramLabel = "N", description = "Keys (default: the workload's).")
  private @Nullable Integer keyCount;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The workload's seed (default: a new one).")
  private long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  @Option(names = "--json", description = "Prints the result as JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine commandLine = requireNonNull(spec).commandLine();
    HttpBenchmark.Options options;
    try {
      options =
          new HttpBenchmark.Options(
              workload,
              seed,
              Objects.requireNonNullElse(keyCount, workload.getDefaultKeyCount()),
              connectionCount,
              batchSize,
              rate,
              usesIdempotencyKeys,
              usesSequences,
              usesTenantTokens,
              emitsAlways,
              workerCount,
              hasTenantWorkers,
              killInterval,
              duration);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(commandLine, String.valueOf(e.getMessage()));
    }
    LocalClusterSpec clusterSpec = temporaryClusterOptions.createSpec(commandLine);
    commandLine.getErr().println("starting " + clusterSpec.nodeCount() + " nodes; seed " + seed);
    try (LocalCluster cluster =
            LocalCluster.startTemporary(usesTls ? clusterSpec.withTls() : clusterSpec);
        var benchmark = new HttpBenchmark(options, commandLine.getErr()::println)) {
      HttpBenchmark.Result result = benchmark.run(cluster);
      commandLine
          .getOut()
          .println(
              printsJson
                  ? ResultFormat.JSON.writeValueAsString(result)
                  : HttpResultFormat.formatText(result));
      return result.verification().mismatchCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
