package dev.pawl.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.time.Clock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs endless loops on simulated time. */
class SchedulerTest implements Clock {
  private static final long SLICE_FUEL = 125_000;
  private static final int SLICES_PER_CALLBACK = 16;
  private static final int TURN_COUNT = 10_000;

  private final Scheduler scheduler = new Scheduler(this, 4, 1 << 30);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"1", "2", "9"})
  void endlessLoopsShareEveryTurnEquallyAndLeaveRoomForOthers(int tenantCount) {
    List<Tenant> tenants =
        IntStream.rangeClosed(1, tenantCount).mapToObj(this::createTenant).toList();
    tenants.forEach(
        tenant -> new WorkQueue(scheduler, tenant, _ -> {}, () -> {}).add(new EndlessTask(tenant)));
    Tenant other = createTenant(0);

    for (int turn = 0; turn < TURN_COUNT; turn++) {
      long startNanos = nowNanos;
      scheduler.readClock();
      scheduler.runQueuedWork();
      assertThat(nowNanos - startNanos).isBetween(SLICE_FUEL, (turn == 0 ? 9 : 8) * SLICE_FUEL);
      assertThat(scheduler.canRun(other)).isTrue();
    }

    for (Tenant tenant : tenants) {
      assertThat(tenant.getMetrics().fuel().get())
          .isCloseTo(nowNanos / tenantCount, withinPercentage(5));
    }
  }

  @Test
  void tenantContinuesWithinOneLongCallbackWhileAllSuspensionSlotsAreTaken() {
    List<Tenant> tenants = IntStream.rangeClosed(1, 5).mapToObj(this::createTenant).toList();
    tenants.forEach(
        tenant -> new WorkQueue(scheduler, tenant, _ -> {}, () -> {}).add(new EndlessTask(tenant)));
    Tenant waiting = tenants.getLast();

    scheduler.runQueuedWork();
    assertThat(waiting.getMetrics().fuel().get())
        .as("fuel while all 4 slots are taken")
        .isLessThan(2 * SLICE_FUEL);
    for (int turn = 0; turn < SLICES_PER_CALLBACK; turn++) {
      scheduler.readClock();
      scheduler.runQueuedWork();
    }

    assertThat(waiting.getMetrics().fuel().get()).isGreaterThan(2 * SLICE_FUEL);
  }

  @Test
  void fuelQuotaLimitsGuestsButNotSmallCheckpoints() {
    Tenant tenant = createTenant(1);
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.FUEL_PER_SECOND, 100_000_000);
    tenant.setQuotas(Quotas.DEFAULT.withLimits(List.of(limit)), nowNanos);
    int callbackCount = 0;

    for (; nowNanos <= 180_000_000; nowNanos += 100_000) {
      scheduler.readClock();
      for (; scheduler.canRun(tenant); callbackCount++) {
        scheduler.chargeCallback(tenant, 500, 500);
      }
      scheduler.runQueuedWork();
    }

    assertThat(callbackCount).isCloseTo(40_000, withinPercentage(1));
  }

  private Tenant createTenant(int id) {
    Tenant tenant = new Tenant(id, new EngineMetrics().getOrCreateTenant(id), nowNanos);
    tenant.setQuotas(Quotas.DEFAULT, nowNanos);
    return tenant;
  }

  private final class EndlessTask implements Task, SuspendedWork {
    private final Tenant tenant;
    private int sliceCount;

    EndlessTask(Tenant tenant) {
      this.tenant = tenant;
    }

    @Override
    public Progress run() {
      runSlice();
      scheduler.suspend(tenant, this);
      return Progress.YIELDED;
    }

    @Override
    public boolean runSlice() {
      nowNanos += SLICE_FUEL;
      scheduler.chargeFuel(tenant, SLICE_FUEL);
      return ++sliceCount % SLICES_PER_CALLBACK == 0;
    }

    @Override
    public void fail(Failure failure) {
      throw failure.toException();
    }

    @Override
    public int getSizeBytes() {
      return 0;
    }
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
