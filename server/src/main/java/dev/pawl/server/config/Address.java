package dev.pawl.server.config;

import static java.util.Objects.requireNonNull;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A {@code host:port}. An IPv6 host is written in brackets, and stored without them. */
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;

  /**
   * Wider than a URI's host, since containers' names may have underscores and start with digits.
   */
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?:tcp://)?(?<host>\\w[\\w-]*+(?:\\.[\\w-]++)*+\\.?|\\[[0-9A-Fa-f.]*+:[0-9A-Fa-f:.]++(?:%[\\w.-]++)?]):(?<port>[0-9]{1,5})");

  public Address {
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("port %d is not in 1..%d".formatted(port, MAX_PORT));
    }
  }

  /** Also accepts the prefix {@code tcp://}, which Kubernetes and Docker put in variables. */
  public static Address parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("address '" + text + "' is not host:port");
    }
    String host = requireNonNull(matcher.group("host")).replaceAll("[\\[\\]]", "");
    return new Address(host, Integer.parseInt(requireNonNull(matcher.group("port"))));
  }

  /** Splits a list at commas and whitespace. A template may leave a comma at either end. */
  static List<String> splitList(String text) {
    List<String> items =
        Pattern.compile("[,\\s]+").splitAsStream(text).filter(item -> !item.isEmpty()).toList();
    if (items.isEmpty()) {
      throw new IllegalArgumentException("the list has no address");
    }
    return items;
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
