package dev.pawl.server.sizing;

import static dev.pawl.server.config.Resources.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.ForwardBudget;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.memory.MemoryBudget;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.engine.state.memory.QueueBudget;
import dev.pawl.protocol.node.Pool;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.Pools;
import dev.pawl.server.config.Resources;
import dev.pawl.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapPlanTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void budgetsFitFromTheDocumentedMemoryOn(boolean hasManyCores) {
    for (int loopCount = 2; loopCount <= 64; loopCount++) {
      for (long memoryMib = (long) HeapPlan.MIN_MEMORY_MIB_PER_LOOP * loopCount;
          memoryMib < 1 << 21;
          memoryMib += memoryMib / 20) {
        HeapPlan plan = createPlan(memoryMib, loopCount, hasManyCores ? 8 : 1);

        assertThat(sumBudgets(plan)).as("%s", plan).isLessThanOrEqualTo(plan.heapBytes() * 9 / 10);
        assertThat(plan.getTotalBytes())
            .as("%s", plan)
            .isLessThanOrEqualTo(plan.heapBytes() * 95 / 100);
        assertThat(plan.isOvercommitted()).as("%s", plan).isFalse();
        // The sizing rule of the manual.
        assertThat(plan.getInstanceBytes())
            .as("%s", plan)
            .isGreaterThan((memoryMib - 512 - 256L * loopCount) * MIB / 4);
      }
      HeapPlan plan = createPlan(1024 + 768L * loopCount, loopCount, hasManyCores ? 8 : 1);
      assertThat(createMemory(plan).getMaxMessageOutputBytes())
          .as("%s", plan)
          .isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void aLargeInstanceSettingDoesNotRaiseTheSum() {
    long heapBytes = 8192 * MIB;

    assertThat(sumBudgets(new HeapPlan(heapBytes, 4, heapBytes * 3 / 4, 1, true)))
        .isLessThanOrEqualTo(heapBytes * 9 / 10);
  }

  @Test
  void budgetsFitInASmallHeap() {
    HeapPlan plan = createPlan(1024, 4, 1);

    assertThat(sumBudgets(plan)).isLessThan(plan.heapBytes() * 9 / 10);
  }

  @Test
  @ExpectedFailure(value = "heap-division", message = "budgets of a node of 256 MiB")
  void budgetsFitInTheSmallestHeap() {
    HeapPlan plan = createPlan(Resources.MIN_MEMORY_MIB, 2, 1);

    assertThat(sumBudgets(plan)).as("budgets of a node of 256 MiB").isLessThan(plan.heapBytes());
  }

  @Test
  @ExpectedFailure(value = "capacity/04", message = "limit of the tenants")
  void admittedHttpConnectionsDoNotGetEveryTenantRefused() {
    HeapPlan plan = createPlan(2L * HeapPlan.MIN_MEMORY_MIB_PER_LOOP, 2, 1);
    Pools pools = plan.createPools(new OpenFiles(OpenFiles.RECOMMENDED_LIMIT));
    NodeMemory memory =
        plan.createEngineConfig(pools, () -> pools.modules().getCapacity() / 2).memory();
    // Existing tables grow for as long as no tenant is refused.
    while (memory.getFreePinnedBytes() > MIB) {
      memory.addTableBytes(MIB);
    }

    int connectionCount = 0;
    while (pools.httpConnections().tryAcquire(connectionCount, 1)) {
      connectionCount++;
    }

    assertThat(memory.getTenantLimitPermille())
        .as("limit of the tenants beside %d connections", connectionCount)
        .isPositive();
  }

  @Test
  void aSmallHeapIsReportedAsOvercommitted() {
    assertThat(createPlan(512, 2, 1).isOvercommitted()).isTrue();
    assertThat(createPlan(1024, 10, 3).isOvercommitted()).isTrue();
  }

  /** Has the defaults of {@link Resources}. */
  private static HeapPlan createPlan(long memoryMib, int loopCount, int threadCount) {
    long heapBytes = Resources.getHeapBytes(memoryMib * MIB);
    long instanceBytes = Math.max(heapBytes / 2 - 256 * MIB, heapBytes / 8);
    return new HeapPlan(heapBytes, loopCount, instanceBytes, threadCount, memoryMib >= 1536);
  }

  private static NodeMemory createMemory(HeapPlan plan) {
    return plan.createEngineConfig(plan.createPools(OpenFiles.readLimit()), () -> 0).memory();
  }

  /** Has ever more tenants take from every pool until all refuse, and returns the bytes. */
  private static long fillClientPools(Pools pools) {
    int tenantId = 0;
    for (Pool pool : pools.listClientPools()) {
      for (long amount = pool.getCapacity(); amount > 0; amount /= 2) {
        while (pool.tryAcquire(tenantId, amount)) {
          tenantId++;
        }
      }
    }
    return pools.listClientPools().stream()
        .mapToLong(pool -> pool.getUsedAmount() * pool.getUnitBytes())
        .sum();
  }

  /** Adds up the capacities that a node's components get from {@code plan}. */
  private static long sumBudgets(HeapPlan plan) {
    Pools pools = plan.createPools(OpenFiles.readLimit());
    EngineConfig engine = plan.createEngineConfig(pools, () -> 0);
    NodeMemory memory = engine.memory();
    // Tables, modules and indexes grow until leaders refuse all tenants.
    long pinnedBytes = 0;
    for (long bytes = Long.highestOneBit(plan.heapBytes()); bytes > 0; bytes /= 2) {
      memory.addTableBytes(bytes);
      if (memory.getTenantLimitPermille() > 0) {
        pinnedBytes += bytes;
      } else {
        memory.addTableBytes(-bytes);
      }
    }
    assertThat(pools.modules().getCapacity() * 5 / 4).isLessThan(pinnedBytes * 7 / 8);
    long messageBytes = Math.min(memory.getMaxMessageOutputBytes(), 32 * MIB);
    long loopBytes =
        LoopServices.getMaxExecutionBytes(engine.memoryBudgetBytes())
            + LoopServices.getMaxQueuedBytes(engine.memoryBudgetBytes())
            + QueueBudget.FULL_FACTOR * engine.queueBudgetBytes()
            + ForwardBudget.getArrivalLimitBytes(engine.memoryBudgetBytes());
    return fillClientPools(pools)
        + pinnedBytes
        + Math.max(memory.getInstanceBytes(), engine.loopCount() * MemoryBudget.MIN_BYTES)
        + memory.getRebuildPool().getCapacity()
        + engine.loopCount() * loopBytes
        + plan.loopCount() * plan.getEntryCacheBytes()
        + 9 * messageBytes;
  }
}
