package dev.pawl.engine.execution;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.guest.ExecutionPool;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Task;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.sandbox.api.GuestModule;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs callbacks of {@link DetachedInstance}s in their tenant's turns, and charges the tenant. */
public record DetachedRunner(
    ExecutionPool executions, Scheduler scheduler, Tenant tenant, ActiveModule module) {
  /**
   * Starts a callback, unless its code is still being compiled. If the callback is suspended,
   * {@code onFinished} runs before the tenant's next step.
   */
  public Task.Progress runCallback(
      DetachedInstance instance,
      Invocation invocation,
      Consumer<DetachedInstance.Result> onFinished) {
    return runCallback(
        module.findCode(invocation.getModuleVersion()), instance, invocation, onFinished);
  }

  /** Like the other {@code runCallback}, with {@code code} in place of the invocation's version. */
  public Task.Progress runCallback(
      @Nullable GuestModule code,
      DetachedInstance instance,
      Invocation invocation,
      Consumer<DetachedInstance.Result> onFinished) {
    if (code == null) {
      return Task.Progress.BLOCKED;
    }
    CallbackContext context = executions.getCurrent().getContext();
    boolean hasEnded = instance.start(context, code, invocation, CallbackContext.LogSink.DISCARD);
    if (!endSlice(instance, context, hasEnded, onFinished)) {
      AtomicBoolean isRewound = new AtomicBoolean();
      executions.suspendCurrent(
          tenant,
          execution -> {
            CallbackContext held = execution.getContext();
            boolean isLastSlice =
                isRewound.getAndSet(false)
                    ? instance.start(held, code, invocation, CallbackContext.LogSink.DISCARD)
                    : held.resume();
            return endSlice(instance, held, isLastSlice, onFinished);
          },
          () -> {
            invocation.rewindSeeds();
            invocation.getRouter().rewindRoutes();
            isRewound.set(true);
          });
    }
    return Task.Progress.YIELDED;
  }

  /** Returns {@code hasEnded}, which says whether the slice was its callback's last. */
  private boolean endSlice(
      DetachedInstance instance,
      CallbackContext context,
      boolean hasEnded,
      Consumer<DetachedInstance.Result> onFinished) {
    long copyFuel = CallbackContext.CHECKPOINT_FUEL + instance.getState().length / Long.BYTES;
    scheduler.chargeFuel(tenant, context.getSliceFuelUsed() + copyFuel);
    if (hasEnded) {
      onFinished.accept(instance.finish(context, module.getName()));
    }
    return hasEnded;
  }
}
