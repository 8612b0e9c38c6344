package dev.pawl.cli.options;

import static java.util.Objects.requireNonNull;

import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.DurationConverter;
import dev.pawl.server.local.ClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that connects to a cluster, and prints text or JSON. */
@SuppressWarnings("NullAway.Init")
public abstract class ClientCommand implements Callable<Integer> {
  /** Short, so that a wrong address or a stopped cluster is reported promptly. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions cluster;

  @Option(names = "--json", description = "Prints JSON, one object per line.")
  protected boolean printsJson;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long to retry a request or message, such as 5s or 2m (default: 30s).")
  private Duration timeout = Duration.ofSeconds(30);

  public abstract void run(PawlClient client, Printer printer) throws IOException;

  /** Throws {@link #createUsageError} for a combination of arguments that picocli cannot check. */
  public void validateArguments() {}

  @Override
  public final Integer call() throws IOException {
    if (timeout.toMillis() < 1) {
      throw createUsageError("--timeout must be positive");
    }
    validateArguments();
    PrintWriter out = spec.commandLine().getOut();
    Printer printer = Printer.create(out, printsJson);
    try (PawlClient client = connect()) {
      run(client, printer);
    } finally {
      printer.drain();
    }
    try {
      printer.flush();
    } catch (UncheckedIOException e) {
      throw new IOException(
          "the command has run, but " + requireNonNull(e.getCause()).getMessage(), e);
    }
    return CommandLine.ExitCode.OK;
  }

  private PawlClient connect() {
    ClientOptions options = cluster.getClientOptions().withTimeout(timeout);
    try {
      return PawlClient.connect(options, Collections.min(List.of(timeout, CONNECT_TIMEOUT)));
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      throw new PawlException(
          e.getCode(),
          e.getMessage()
              + "\nNo node answered. If a local cluster is down, 'pawl cluster up --data-dir DIR'"
              + " restarts it.");
    }
  }

  public final Duration getTimeout() {
    return timeout;
  }

  public final PrintWriter getOut() {
    return spec.commandLine().getOut();
  }

  public final PrintWriter getErr() {
    return spec.commandLine().getErr();
  }

  public final ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
