package dev.pawl.server.local;

import dev.pawl.server.config.Address;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The picocli mixin of the commands that several client machines can run together. */
public final class ClientGroupOptions {
  private static final int MAX_CLIENT_COUNT = 1_000;

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--client-count",
      paramLabel = "N",
      description = "Clients that share the run, and each print the merged result (default: 1).")
  private int clientCount = 1;

  @Option(names = "--client-index", paramLabel = "N", description = "This client's index, from 0.")
  private int clientIndex;

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description = "Where client 0 listens for the other clients.")
  private @Nullable String coordinator;

  /** Waits for the other clients. Throws {@link ParameterException} for invalid options. */
  public ClientGroup joinGroup(ClusterOptions cluster) throws IOException {
    if (clientCount < 1 || clientCount > MAX_CLIENT_COUNT) {
      throw createError(
          "--client-count %d is not in 1..%d".formatted(clientCount, MAX_CLIENT_COUNT));
    }
    if (clientIndex < 0 || clientIndex >= clientCount) {
      throw createError(
          "--client-index %d is not in 0..%d".formatted(clientIndex, clientCount - 1));
    }
    if (clientCount == 1) {
      return ClientGroup.ofOneClient();
    }
    if (coordinator == null || !cluster.isSpecified()) {
      throw createError("--client-count needs a cluster and --coordinator");
    }
    try {
      return ClientGroup.join(
          Address.parse(coordinator), clientIndex, clientCount, cluster.getCredentials().token());
    } catch (IllegalArgumentException e) {
      throw createError("Invalid --coordinator: " + e.getMessage());
    }
  }

  private ParameterException createError(String message) {
    return new ParameterException(Objects.requireNonNull(command).commandLine(), message);
  }
}
