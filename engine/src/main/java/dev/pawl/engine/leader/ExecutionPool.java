package dev.pawl.engine.leader;

import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.SuspendedWork;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.sandbox.GuestRuntime;
import java.util.ArrayList;
import java.util.List;

/**
 * One event loop's {@link Execution}s: the one in which callbacks start, and those that suspended
 * callbacks hold. The {@link Scheduler} bounds their count.
 */
public final class ExecutionPool {
  /** A guest's memory and stack, the frame of its message, and the outputs of all its modules. */
  private static final long MAX_EXECUTION_BYTES = 64 << 20;

  private final GuestRuntime runtime;
  private final Scheduler scheduler;
  private final StreamDirectory directory;
  private final List<Execution> available = new ArrayList<>();

  ExecutionPool(GuestRuntime runtime, Scheduler scheduler, StreamDirectory directory) {
    this.directory = directory;
    this.runtime = runtime;
    this.scheduler = scheduler;
  }

  /** Returns how many executions a loop with this budget for its instances may have. */
  static int getMaxCount(long memoryBudgetBytes) {
    return Math.clamp(memoryBudgetBytes / 4 / MAX_EXECUTION_BYTES, 2, 8);
  }

  /** Returns the execution for a callback of a tenant for which {@link Scheduler#canRun} holds. */
  Execution getCurrent() {
    if (available.isEmpty()) {
      available.add(
          new Execution(
              new CallbackContext(runtime.createExecutor()), new ExecutionRouter(directory)));
    }
    return available.getLast();
  }

  /**
   * Reserves the current execution for {@code work}, which precedes all other work of the tenant.
   */
  void suspendCurrent(Tenant tenant, SuspendedWork work) {
    Execution execution = available.removeLast();
    scheduler.suspend(
        tenant,
        () -> {
          boolean hasEnded = work.runSlice();
          if (hasEnded) {
            available.add(execution);
          }
          return hasEnded;
        });
  }
}
