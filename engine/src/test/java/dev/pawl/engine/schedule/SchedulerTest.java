package dev.pawl.engine.schedule;

import static dev.pawl.sandbox.GuestExecutor.DEFAULT_FUEL_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.protocol.Clock;
import dev.pawl.protocol.Quotas;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a tenant's endless loops on simulated time. */
class SchedulerTest implements Clock {
  private static final long IDLE_TURN_NANOS = 1_000_000;
  private static final long DURATION_NANOS = 600_000_000_000L;

  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"1, 1, 1.3", "7, 1, 1.3", "1, 16, 0.2", "7, 16, 0.2"})
  void endlessLoopsGetASmallShareWhateverTheirSpeedAndModuleCount(
      long nanosPerFuel, int moduleCount, double maxPercent) {
    Scheduler scheduler = new Scheduler(this);
    Tenant tenant = new Tenant(1, new EngineMetrics().getOrCreateTenant(1), nowNanos);
    tenant.setQuotas(Quotas.DEFAULT, nowNanos);
    long busyNanos = 0;

    for (; nowNanos < DURATION_NANOS || !scheduler.canRun(tenant); nowNanos += IDLE_TURN_NANOS) {
      scheduler.readClock();
      int callbackCount = nowNanos < DURATION_NANOS && scheduler.canRun(tenant) ? moduleCount : 0;
      for (int count = 0; count < callbackCount; count++) {
        nowNanos += DEFAULT_FUEL_LIMIT * nanosPerFuel;
        busyNanos += DEFAULT_FUEL_LIMIT * nanosPerFuel;
        scheduler.chargeCallback(tenant, DEFAULT_FUEL_LIMIT, 0);
      }
      scheduler.runQueuedWork();
    }

    assertThat(100.0 * busyNanos / nowNanos).isBetween(maxPercent / 2, maxPercent);
  }

  @ParameterizedTest
  @CsvSource({"1, 200000", "2, 100000"})
  void smallCheckpointsCountTowardTheQuotaOnlyOnASharedLoop(int tenantCount, int expectedCount) {
    Scheduler scheduler = new Scheduler(this);
    Tenant tenant = new Tenant(1, new EngineMetrics().getOrCreateTenant(1), nowNanos);
    Tenant other = new Tenant(2, new EngineMetrics().getOrCreateTenant(2), nowNanos);
    tenant.setQuotas(Quotas.DEFAULT, nowNanos);
    int callbackCount = 0;

    for (; nowNanos < 180_000_000; nowNanos += IDLE_TURN_NANOS / 10) {
      scheduler.readClock();
      scheduler.chargeFuel(tenantCount == 1 ? tenant : other, 0);
      for (; scheduler.canRun(tenant); callbackCount++) {
        scheduler.chargeCallback(tenant, 500, 500);
      }
      scheduler.runQueuedWork();
    }

    assertThat(callbackCount).isCloseTo(expectedCount, withinPercentage(1));
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }
}
