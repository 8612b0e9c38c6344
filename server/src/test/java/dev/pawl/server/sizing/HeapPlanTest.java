package dev.pawl.server.sizing;

import static dev.pawl.server.config.Resources.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.engine.state.memory.QueueBudget;
import dev.pawl.protocol.node.Pool;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.Pools;
import dev.pawl.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class HeapPlanTest {
  /** One message with the largest outputs on a leader, and one on a follower. */
  private static final long LARGE_MESSAGE_BYTES = 288 * MIB;

  @Test
  void budgetsFitFromTheDocumentedMemoryOn() {
    for (int loopCount = 2; loopCount <= 64; loopCount++) {
      for (long memoryMib = 1024 + 768L * loopCount;
          memoryMib < 1 << 21;
          memoryMib += memoryMib / 20) {
        long heapBytes = memoryMib * MIB * 2 / 3;
        HeapPlan plan = new HeapPlan(heapBytes, loopCount, heapBytes / 2 - 256 * MIB);

        assertThat(sumBudgets(plan)).as("%s", plan).isLessThanOrEqualTo(heapBytes * 9 / 10);
        assertThat(plan.isOvercommitted()).as("%s", plan).isFalse();
        // The sizing rule of the manual.
        assertThat(plan.getInstanceBytes())
            .as("%s", plan)
            .isGreaterThan((memoryMib - 512 - 256L * loopCount) * MIB / 4);
      }
    }
  }

  @Test
  void aLargeInstanceSettingDoesNotRaiseTheSum() {
    long heapBytes = 8192 * MIB;

    assertThat(sumBudgets(new HeapPlan(heapBytes, 4, heapBytes * 3 / 4)))
        .isLessThanOrEqualTo(heapBytes * 9 / 10);
  }

  @Test
  @ExpectedFailure(value = "heap-division", message = "budgets of a node of 1024 MiB")
  void budgetsFitInASmallHeap() {
    HeapPlan plan = new HeapPlan(682 * MIB, 4, 85 * MIB);

    assertThat(sumBudgets(plan)).as("budgets of a node of 1024 MiB").isLessThan(plan.heapBytes());
  }

  @Test
  void aSmallHeapIsReportedAsOvercommitted() {
    assertThat(new HeapPlan(682 * MIB, 4, 85 * MIB).isOvercommitted()).isTrue();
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
    EngineConfig engine = plan.createEngineConfig(pools, pools.modules()::getCapacity);
    NodeMemory memory = engine.memory();
    memory.addReplicas(1);
    long tableBytes = memory.getMarkBytesPerReplica() + memory.getOutboxBytes();
    memory.addTableBytes(tableBytes);
    assertThat(memory.getInstanceBytes()).isPositive();
    long loopBytes =
        LoopServices.getMaxExecutionBytes(engine.memoryBudgetBytes())
            + LoopServices.getMaxQueuedBytes(engine.memoryBudgetBytes())
            + QueueBudget.FULL_FACTOR * engine.queueBudgetBytes()
            + Pools.MAX_FORWARDED_BYTES_PER_LOOP;
    return fillClientPools(pools)
        + pools.modules().getCapacity()
        + tableBytes
        + memory.getInstanceBytes()
        + memory.getRebuildPool().getCapacity()
        + engine.loopCount() * loopBytes
        + plan.loopCount() * plan.getEntryCacheBytes()
        + LARGE_MESSAGE_BYTES;
  }
}
