package dev.pawl.peer;

import static java.util.Objects.requireNonNull;

import dev.pawl.bench.run.BenchmarkResult;
import dev.pawl.bench.run.ResultFormat;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;

/** What the commands that compare Pawl with a peer share. */
final class Comparisons {
  private Comparisons() {}

  /** Runs the picocli {@code command}, and returns its exit code. */
  static int execute(Object command, String[] arguments) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (failure, commandLine, _) -> {
              commandLine.getErr().println("error: " + failure.getMessage());
              return ExitCode.SOFTWARE;
            })
        .execute(arguments);
  }

  /** Writes the previous run's dirty pages, so that they are not written during the next. */
  static void syncDisks() throws IOException, InterruptedException {
    runProgram(List.of("sync"));
  }

  /** Runs {@code pawl bench} on three nodes, and throws unless it is verified. */
  static RunResult runPawl(List<String> options) throws IOException, InterruptedException {
    String launcher = requireNonNull(System.getProperty("pawl.launcher"), "property pawl.launcher");
    List<String> command = new ArrayList<>(List.of(launcher, "bench", "--nodes=3", "--json"));
    command.addAll(options);
    return RunResult.ofPawl(
        ResultFormat.JSON.readValue(runProgram(command), BenchmarkResult.class));
  }

  /** Returns the standard output of {@code command}, which must exit with 0. */
  private static String runProgram(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "'%s' exited with code %d%n%s"
              .formatted(String.join(" ", command), process.exitValue(), output));
    }
    return output;
  }
}
