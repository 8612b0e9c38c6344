package dev.pawl.bench;

import static java.util.Objects.requireNonNull;

import dev.pawl.bench.http.ReadBenchmark;
import dev.pawl.bench.run.ResultFormat;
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

/** {@code pawl bench reads}. It exits with 1 if any answer was wrong. */
@Command(
    name = "reads",
    sortOptions = false,
    description = "Measures and verifies reads of single instances, on a temporary cluster.")
final class ReadBenchCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Mixin private TemporaryClusterOptions temporaryClusterOptions = new TemporaryClusterOptions();

  @Option(names = "--http", description = "Reads over HTTP, instead of with the Java client.")
  private boolean usesHttp;

  @Option(names = "--rate", paramLabel = "N", description = "Reads per second (default: 5000).")
  private int rate = 5_000;

  @Option(names = "--keys", paramLabel = "N", description = "Keys (default: 10000).")
  private int keyCount = 10_000;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The timed part, after a warm-up of the same length (default: 20s).")
  private Duration duration = Duration.ofSeconds(20);

  @Option(names = "--json", description = "Prints the result as JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine commandLine = requireNonNull(spec).commandLine();
    ReadBenchmark.Options options;
    try {
      options = new ReadBenchmark.Options(usesHttp, keyCount, rate, duration);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(commandLine, String.valueOf(e.getMessage()));
    }
    try (var cluster =
        LocalCluster.startTemporary(temporaryClusterOptions.createSpec(commandLine))) {
      ReadBenchmark.Result result = new ReadBenchmark(options).run(cluster);
      commandLine
          .getOut()
          .println(
              printsJson
                  ? ResultFormat.JSON.writeValueAsString(result)
                  : "%,d reads/s; p50 %.1f ms, p99 %.1f ms; %.0f µs of server CPU per read; %,d wrong answers"
                      .formatted(
                          result.readsPerSecond(),
                          result.readP50Millis(),
                          result.readP99Millis(),
                          result.serverCpuMicrosPerRead(),
                          result.mismatchCount()));
      return result.mismatchCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
