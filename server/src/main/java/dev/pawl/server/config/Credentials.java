package dev.pawl.server.config;

import dev.pawl.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to reach a cluster.
 *
 * @param caCertificate null if the cluster does not use TLS
 */
public record Credentials(List<Address> addresses, String token, @Nullable Path caCertificate) {
  static Credentials read(Path file) throws IOException {
    Settings settings = Settings.read(file);
    Credentials credentials =
        new Credentials(
            settings.require("address", Credentials::parseAddresses),
            settings.require("token", text -> text),
            settings.find("ca-certificate", settings::resolvePath).orElse(null));
    settings.refuseUnknownKeys();
    return credentials;
  }

  /** Parses addresses that are separated by commas or whitespace. */
  public static List<Address> parseAddresses(String text) {
    return Address.splitList(text).stream().map(Address::parse).toList();
  }

  public Credentials withAddresses(List<Address> otherAddresses) {
    return new Credentials(otherAddresses, token, caCertificate);
  }

  public ClientOptions toClientOptions() {
    return ClientOptions.of(addresses.stream().map(Address::toString).toList(), token)
        .withCaCertificate(caCertificate);
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return addresses.toString();
  }
}
