package dev.pawl.connectors.webhook;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The IPv4 or IPv6 addresses that share a prefix with {@code base}. */
public record Network(InetAddress base, int prefixLength) {
  /** The JDK also reads {@code 10} and {@code 10.1} as addresses, which nobody means here. */
  private static final Pattern CIDR =
      Pattern.compile("(\\d+\\.\\d+\\.\\d+\\.\\d+|[\\p{XDigit}:]*:\\p{XDigit}*)/(\\d{1,3})");

  /** Parses CIDR notation, with no lookup of a name. */
  public static Network parse(String text) {
    Matcher matcher = CIDR.matcher(text);
    if (matcher.matches()) {
      InetAddress base = InetAddress.ofLiteral(requireNonNull(matcher.group(1)));
      int prefixLength = Integer.parseInt(requireNonNull(matcher.group(2)));
      if (prefixLength <= Byte.SIZE * base.getAddress().length) {
        return new Network(base, prefixLength);
      }
    }
    throw new IllegalArgumentException(
        "'%s' is not a network such as 10.1.0.0/16 or fd00::/8".formatted(text));
  }

  boolean containsAddress(InetAddress address) {
    return address.getClass() == base.getClass() && getPrefix(address).equals(getPrefix(base));
  }

  private BigInteger getPrefix(InetAddress address) {
    byte[] bytes = address.getAddress();
    return new BigInteger(1, bytes).shiftRight(Byte.SIZE * bytes.length - prefixLength);
  }
}
