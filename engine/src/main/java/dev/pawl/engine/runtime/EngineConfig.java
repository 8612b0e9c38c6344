package dev.pawl.engine.runtime;

import dev.pawl.engine.state.memory.NodeMemory;

/**
 * The settings of one event loop's engine.
 *
 * @param memoryBudgetBytes what the instances of all its partitions may take
 * @param queueBudgetBytes the size of its unflushed outputs, dead letters and timers that starts
 *     flushes
 * @param loopCount how many loops share {@code memory}
 */
public record EngineConfig(
    long memoryBudgetBytes, long queueBudgetBytes, int loopCount, NodeMemory memory) {
  private static final long SIMULATED_REBUILD_BYTES = 40 << 20;

  /** Creates the settings of a simulated node, which has no heap to divide. */
  public EngineConfig(long memoryBudgetBytes) {
    this(
        memoryBudgetBytes,
        memoryBudgetBytes / 4,
        1,
        new NodeMemory(
            new NodeMemory.Capacities(
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Math.max(memoryBudgetBytes / 4, SIMULATED_REBUILD_BYTES),
                1),
            () -> 0));
  }
}
