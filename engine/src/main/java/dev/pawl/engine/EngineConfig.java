package dev.pawl.engine;

/**
 * The settings of one event loop's engine.
 *
 * @param memoryBudgetBytes what the instances of all its partitions may take
 */
public record EngineConfig(long memoryBudgetBytes) {}
