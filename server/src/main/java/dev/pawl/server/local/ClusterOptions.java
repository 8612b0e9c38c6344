package dev.pawl.server.local;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The picocli mixin of every command that connects to a cluster. An option overrides {@code
 * --data-dir}, and the environment is read only without {@code --data-dir}.
 */
public final class ClusterOptions {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT[,...]",
      description = "One or more nodes of the cluster (or PAWL_ADDRESS).")
  private @Nullable String address;

  @Option(names = "--token", paramLabel = "TOKEN", description = "The token (or PAWL_TOKEN).")
  private @Nullable String token;

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description = "Connects with TLS, and trusts this PEM file (or PAWL_CA_CERTIFICATE).")
  private @Nullable Path caCertificate;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Reads all three from the directory of 'cluster up' or 'cluster init'.")
  private @Nullable Path dataDirectory;

  /** Returns whether the options or the environment name a cluster. */
  public boolean isSpecified() {
    return dataDirectory != null || findValue(address, "PAWL_ADDRESS").isPresent();
  }

  /** Returns whether {@code --address} is given, which overrides {@code --data-dir}. */
  public boolean hasAddressOption() {
    return address != null;
  }

  public @Nullable Path getDataDirectory() {
    return dataDirectory;
  }

  public PawlClient connect() {
    return PawlClient.connect(getClientOptions());
  }

  public ClientOptions getClientOptions() {
    return getCredentials().toClientOptions();
  }

  /** Throws {@link ParameterException} if the address or the token is missing or invalid. */
  public Credentials getCredentials() {
    Optional<Credentials> stored =
        Optional.ofNullable(dataDirectory).map(ClusterOptions::readCredentials);
    return new Credentials(
        findValue(address, "PAWL_ADDRESS")
            .map(this::parseAddresses)
            .or(() -> stored.map(Credentials::addresses))
            .orElseThrow(() -> createError("Missing --data-dir, --address or PAWL_ADDRESS")),
        findValue(token, "PAWL_TOKEN")
            .or(() -> stored.map(Credentials::token))
            .orElseThrow(() -> createError("Missing --token or PAWL_TOKEN")),
        findValue(Objects.toString(caCertificate, null), "PAWL_CA_CERTIFICATE")
            .map(Path::of)
            .or(() -> stored.map(Credentials::caCertificate))
            .orElse(null));
  }

  private Optional<String> findValue(@Nullable String option, String variableName) {
    return option != null || dataDirectory != null
        ? Optional.ofNullable(option)
        : Optional.ofNullable(System.getenv(variableName))
            .map(String::strip)
            .filter(value -> !value.isEmpty());
  }

  private List<Address> parseAddresses(String text) {
    try {
      return Credentials.parseAddresses(text);
    } catch (IllegalArgumentException e) {
      throw createError("Invalid --address or PAWL_ADDRESS: " + e.getMessage());
    }
  }

  private ParameterException createError(String message) {
    return new ParameterException(Objects.requireNonNull(command).commandLine(), message);
  }

  private static Credentials readCredentials(Path directory) {
    try {
      return new ClusterDirectory(directory).readCredentials();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
