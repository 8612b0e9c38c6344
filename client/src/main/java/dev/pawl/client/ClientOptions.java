package dev.pawl.client;

import dev.pawl.client.internal.transport.ConnectionOptions;
import dev.pawl.client.internal.transport.Dialer;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link PawlClient} reaches a cluster.
 *
 * @param addresses {@code host:port} of one or more nodes; the client discovers the others
 * @param token may be a file's text: a byte order mark and surrounding whitespace are dropped
 * @param caCertificate a PEM file with the certificates to trust, or null to connect without TLS
 * @param timeout how long a request is retried
 */
public record ClientOptions(
    List<String> addresses, String token, @Nullable Path caCertificate, Duration timeout)
    implements ConnectionOptions {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  public ClientOptions {
    addresses = List.copyOf(addresses);
    if (addresses.isEmpty()) {
      throw new PawlException(ErrorCode.INVALID_ARGUMENT, "addresses must name at least one node");
    }
    addresses.forEach(Dialer::parseAddress);
    token = token.replace(BYTE_ORDER_MARK, "").strip();
  }

  public static ClientOptions of(List<String> addresses, String token) {
    return new ClientOptions(addresses, token, null, DEFAULT_TIMEOUT);
  }

  public ClientOptions withCaCertificate(@Nullable Path caCertificate) {
    return new ClientOptions(addresses, token, caCertificate, timeout);
  }

  public ClientOptions withTimeout(Duration timeout) {
    return new ClientOptions(addresses, token, caCertificate, timeout);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "ClientOptions" + addresses;
  }
}
