package dev.pawl.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.protocol.Quotas;
import dev.pawl.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The throttle ignores an overload below 4 MiB per second. */
class CheckpointThrottleTest {
  private final CheckpointThrottle throttle = new CheckpointThrottle(32 << 20, 0);
  private long nowNanos;

  @Test
  void slowsWritersDuringTheirOverloadAndRecoversAfterIt() {
    assertThat(measureCostFactor(1, 10_000_000, false)).isOne();
    assertThat(measureCostFactor(1, 10_000_000, true)).isEqualTo(256);
    assertThat(measureCostFactor(3, 10_000_000, false)).isBetween(120L, 136L);
    assertThat(measureCostFactor(25, 10_000_000, false)).isOne();
  }

  @Test
  void ignoresAnOverloadThatLargeCheckpointsDoNotCause() {
    assertThat(measureCostFactor(10, 3_600_000, true)).isOne();
  }

  @Test
  @ExpectedFailure(value = "limits/03", message = "wait after the overload")
  void tenantRunsAgainOnceTheRateHasRecovered() {
    Tenant tenant = new Tenant(1, new EngineMetrics().getOrCreateTenant(1), nowNanos);
    tenant.setQuotas(Quotas.DEFAULT, nowNanos);
    assertThat(measureCostFactor(2, 10_000_000, true)).isEqualTo(256);
    long fuel = 8 << 20;
    tenant.chargeReplication(fuel, throttle.computeCost(fuel, nowNanos), nowNanos);

    assertThat(measureCostFactor(30, 100, false)).isOne();

    assertThat(tenant.getReadyNanos() - nowNanos).as("wait after the overload").isNotPositive();
  }

  private long measureCostFactor(int seconds, long fuelPerSecond, boolean isOverloaded) {
    long fuel = fuelPerSecond / 100;
    long cost = 0;
    for (int count = 0; count < 100 * seconds; count++) {
      nowNanos += 10_000_000;
      if (isOverloaded) {
        throttle.onOverload();
      }
      cost = throttle.computeCost(fuel, nowNanos);
    }
    return cost / fuel;
  }
}
