package dev.pawl.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DialOrderTest {
  @Test
  void widensUntilAConnectionSucceeds() {
    List<String> addresses = IntStream.range(0, 300).mapToObj(index -> "host:" + index).toList();
    var order = new DialOrder(1);

    List<String> first = order.chooseAddresses(addresses, 5_000);
    assertThat(first).hasSize(8);
    assertThat(order.chooseAddresses(addresses, 6_000)).hasSize(16).containsAll(first);
    assertThat(order.chooseAddresses(addresses, 500_000)).hasSameElementsAs(addresses);
    order.onConnected();
    assertThat(order.chooseAddresses(addresses, 600_000)).isEqualTo(first);
  }
}
