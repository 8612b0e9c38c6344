package dev.pawl.server.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** A {@code host:port}. An IPv6 host is written in brackets, and stored without them. */
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;

  public Address {
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("port %d is not in 1..%d".formatted(port, MAX_PORT));
    }
  }

  public static Address parse(String text) {
    URI uri;
    try {
      uri = new URI("tcp://" + text).parseServerAuthority();
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("address '" + text + "' is not host:port", e);
    }
    String host = uri.getHost();
    if (host == null || !text.equals(host + ":" + uri.getPort())) {
      throw new IllegalArgumentException("address '" + text + "' is not host:port");
    }
    return new Address(host.replaceAll("[\\[\\]]", ""), uri.getPort());
  }

  /** Resolves the host name, which may block. */
  public InetSocketAddress resolve() throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(host), port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
