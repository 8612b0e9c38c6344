package dev.pawl.control.validation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.time.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Runs tasks on one simulated thread. */
class TenantExecutorTest implements Clock {
  private static final long LONG_TASK_NANOS = 3_000_000_000L;
  private static final int LIGHT_TENANT_ID = 9;

  private final Queue<Runnable> threadTasks = new ArrayDeque<>();
  private final TenantExecutor executor = new TenantExecutor(threadTasks::add, this);
  private final List<Integer> servedTenantIds = new ArrayList<>();
  private long nowNanos;

  @Test
  void tenantKeepsItsUsedTimeBetweenTasks() {
    for (int tenantId = 1; tenantId <= 4; tenantId++) {
      submitTask(tenantId, LONG_TASK_NANOS);
    }
    for (int tenantId = 1; tenantId <= 3; tenantId++) {
      threadTasks.remove().run();
      submitTask(tenantId, LONG_TASK_NANOS);
    }

    submitTask(LIGHT_TENANT_ID, 1);
    runAllTasks();

    assertThat(servedTenantIds).containsExactly(1, 2, 3, 4, LIGHT_TENANT_ID, 1, 2, 3);
  }

  @Test
  void endlessNewTenantsStarveNoTenantThatHasUsedTime() {
    submitTask(1, 10);
    submitTask(1, 10);
    for (int tenantId = 2; tenantId < 100; tenantId++) {
      submitTask(tenantId, 10);
      threadTasks.remove().run();
    }

    assertThat(servedTenantIds.subList(0, 6)).filteredOn(id -> id == 1).hasSize(2);
  }

  @Test
  void idleExecutorForgetsUsedTime() {
    submitTask(1, LONG_TASK_NANOS);
    runAllTasks();

    submitTask(1, 1);
    submitTask(2, 1);
    runAllTasks();

    assertThat(servedTenantIds).containsExactly(1, 1, 2);
  }

  private void submitTask(int tenantId, long durationNanos) {
    executor.execute(
        tenantId,
        () -> {
          servedTenantIds.add(tenantId);
          nowNanos += durationNanos;
        });
  }

  private void runAllTasks() {
    while (!threadTasks.isEmpty()) {
      threadTasks.remove().run();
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
