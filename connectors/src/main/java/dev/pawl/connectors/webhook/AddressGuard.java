package dev.pawl.connectors.webhook;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hc.client5.http.DnsResolver;

/**
 * Resolves a host to its public and allowed addresses. The HTTP client connects only to what this
 * returns, so a name cannot change its address between the check and the connection.
 */
final class AddressGuard implements DnsResolver {
  /** Looks up a name, or parses an address. */
  interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  /** The rest of IPv6 is local, multicast, unassigned, or a translation of IPv4. */
  private static final List<Network> UNICAST = parseNetworks("0.0.0.0/0", "2000::/3");

  private static final List<Network> RESERVED =
      parseNetworks(
          "0.0.0.0/8", // Reaches the local host.
          "10.0.0.0/8",
          "100.64.0.0/10", // Carrier-grade NAT.
          "127.0.0.0/8",
          "168.63.129.16/32", // Azure's host services.
          "169.254.0.0/16",
          "172.16.0.0/12",
          "192.0.0.0/24", // Protocol assignments.
          "192.0.2.0/24", // Documentation.
          "192.168.0.0/16",
          "198.18.0.0/15", // Benchmarks.
          "198.51.100.0/24", // Documentation.
          "203.0.113.0/24", // Documentation.
          "224.0.0.0/3", // Multicast, reserved and broadcast.
          "2001::/23", // Protocol assignments, such as Teredo.
          "2001:db8::/32", // Documentation.
          "2002::/16"); // 6to4, which embeds any IPv4 address.

  private final Resolver resolver;
  private final List<Network> allowedNetworks;

  AddressGuard(Resolver resolver, List<Network> allowedNetworks) {
    this.resolver = resolver;
    this.allowedNetworks = List.copyOf(allowedNetworks);
  }

  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    InetAddress[] addresses = resolver.resolveHost(host);
    InetAddress[] permitted =
        Arrays.stream(addresses).filter(this::isPermitted).toArray(InetAddress[]::new);
    if (permitted.length == 0) {
      throw new UnknownHostException(
          "host %s has only the addresses %s, which are neither public nor in --allow-network"
              .formatted(host, Arrays.stream(addresses).map(InetAddress::getHostAddress).toList()));
    }
    return permitted;
  }

  @Override
  public String resolveCanonicalHostname(String host) {
    return host;
  }

  private boolean isPermitted(InetAddress address) {
    return containsAddress(allowedNetworks, address)
        || (containsAddress(UNICAST, address) && !containsAddress(RESERVED, address));
  }

  private static boolean containsAddress(List<Network> networks, InetAddress address) {
    return networks.stream().anyMatch(network -> network.containsAddress(address));
  }

  private static List<Network> parseNetworks(String... texts) {
    return Stream.of(texts).map(Network::parse).toList();
  }
}
