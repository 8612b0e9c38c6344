package dev.pawl.bench;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.PawlClient;
import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code pawl bench pipeline}. It exits with 1 unless every depot has the right count. */
@Command(
    name = "pipeline",
    sortOptions = false,
    description = "Measures and verifies two stages of forwarding, on a temporary cluster.")
final class PipelineBenchCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Mixin private TemporaryClusterOptions temporaryClusterOptions = new TemporaryClusterOptions();

  @Option(names = "--rate", paramLabel = "N", description = "Inputs per second (default: 400000).")
  private int rate = 400_000;

  @Option(names = "--tenants", paramLabel = "N", description = "Tenants (default: 3000).")
  private int tenantCount = 3_000;

  @Option(names = "--keys", paramLabel = "N", description = "Vehicles (default: 2000000).")
  private int keyCount = 2_000_000;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The timed part, after a warm-up of 20 s (default: 60s).")
  private Duration duration = Duration.ofSeconds(60);

  @Override
  public Integer call() throws IOException, InvalidModuleException {
    CommandLine commandLine = requireNonNull(spec).commandLine();
    PipelineBenchmark.Options options;
    try {
      options = new PipelineBenchmark.Options(tenantCount, keyCount, rate, duration);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(commandLine, String.valueOf(e.getMessage()));
    }
    try (LocalCluster cluster =
            LocalCluster.startTemporary(temporaryClusterOptions.createSpec(commandLine));
        PawlClient client = cluster.connect()) {
      PipelineBenchmark.Result result =
          new PipelineBenchmark(options, client).run(cluster, commandLine.getErr()::println);
      commandLine.getOut().println(ResultFormat.JSON.writeValueAsString(result));
      return result.wrongDepotCount() + result.unacknowledgedCount() == 0
          ? ExitCode.OK
          : ExitCode.SOFTWARE;
    }
  }
}
