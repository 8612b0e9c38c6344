package dev.pawl.connectors.webhook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the answers of a stub resolver. It looks nothing up, and connects nowhere. */
class AddressGuardTest {
  private static final String HOST = "receiver.invalid";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.0.0.0",
        "10.255.255.255",
        "100.64.0.0",
        "127.1.2.3",
        "169.254.1.1",
        "172.16.0.0",
        "172.31.255.255",
        "192.168.0.1",
        "224.0.0.1",
        "255.255.255.255",
        "::",
        "::1",
        "::ffff:10.0.0.1",
        "64:ff9b::a00:1",
        "2001::1",
        "2002:a00:1::",
        "fd00::1",
        "fe80::1",
        "ff02::1"
      })
  void refusesAnAddressThatIsNotPublic(String address) {
    assertThatThrownBy(() -> resolve(List.of(), address))
        .isInstanceOf(UnknownHostException.class)
        .hasMessageContaining("--allow-network");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9.255.255.255", "11.0.0.0", "172.15.255.255", "172.32.0.0", "2a00::"})
  void returnsAPublicAddress(String address) throws UnknownHostException {
    assertThat(resolve(List.of(), address)).containsExactly(InetAddress.ofLiteral(address));
  }

  @Test
  void returnsOnlyTheAllowedAddressesOfAHost() throws UnknownHostException {
    assertThat(
            resolve(
                List.of("10.1.0.0/16", "fd00::/8"),
                "10.2.0.0",
                "10.1.255.255",
                "fc00::1",
                "fd00::1"))
        .containsExactly(InetAddress.ofLiteral("10.1.255.255"), InetAddress.ofLiteral("fd00::1"));
    assertThat(resolve(List.of("::/0"), "10.0.0.1", "::1"))
        .containsExactly(InetAddress.ofLiteral("::1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "10.0.0.0", "10/8", "10.0.0.0/33", "::/129", "10.0.0.256/8", "host/8"})
  void refusesAMalformedNetwork(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Network.parse(text));
  }

  private static InetAddress[] resolve(List<String> allowedNetworks, String... addresses)
      throws UnknownHostException {
    return new AddressGuard(
            _ -> Stream.of(addresses).map(InetAddress::ofLiteral).toArray(InetAddress[]::new),
            allowedNetworks.stream().map(Network::parse).toList())
        .resolve(HOST);
  }
}
