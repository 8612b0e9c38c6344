package dev.pawl.sandbox.tier;

import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The settings of a {@link TieredRuntime}.
 *
 * @param capacityBytes for machine code, profiles, cached images, and linear memories
 * @param interpretedModuleIds the modules in whose machine code this node has crashed
 * @param compilerQueue runs each task in the background, sharing the time among tenants
 */
public record TierConfig(
    long capacityBytes,
    Set<Long> interpretedModuleIds,
    TaskQueue compilerQueue,
    LongSupplier nanoClock) {
  /** Takes tasks from any thread. */
  public interface TaskQueue {
    void execute(int tenantId, Runnable task);
  }
}
