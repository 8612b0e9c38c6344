package dev.pawl.server.http.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.NodeRequest.TenantTraffic;
import dev.pawl.protocol.NodeRequest.Traffic;
import dev.pawl.server.http.metrics.TrafficRates.Rates;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficRatesTest {
  private final TrafficRates rates = new TrafficRates();

  @Test
  void addsEachNodesIncreaseOverItsOwnInterval() {
    rates.addNode(createSample(0, 100, 0, 0), createSample(2, 300, 0, 0));
    rates.addNode(createSample(7, 10, 0, 0), createSample(8, 60, 0, 0));
    assertThat(rates.getRatesByTenant().get("acme")).isEqualTo(new Rates(150, 0, 0, 0));
    assertThat(rates.findAckLatencyMillis(0.5)).isNull();
  }

  @Test
  void aRestartedNodeAddsNothing() {
    assertThat(rates.addNode(createSample(0, 900, 900, 0), createSample(1, 5, 5, 0)))
        .isEqualTo(Rates.ZERO);
    assertThat(rates.findAckLatencyMillis(0.5)).isNull();
  }

  @Test
  void interpolatesQuantilesWithinABucket() {
    rates.addNode(createSample(0, 0, 5, 5), createSample(1, 100, 55, 55));
    assertThat(rates.findAckLatencyMillis(0.25)).isEqualTo(0.25);
    assertThat(rates.findAckLatencyMillis(0.75)).isEqualTo(0.75);
  }

  /** The histogram has its first two buckets, which end at 0.5 ms and 1 ms. */
  private static Traffic createSample(
      long seconds, long appliedCount, long fastCount, long slowCount) {
    return new Traffic(
        seconds * 1_000_000_000,
        List.of(new TenantTraffic(1, "acme", appliedCount, 0, 0, 0, null)),
        List.of(fastCount, slowCount));
  }
}
