package dev.pawl.engine.execution;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.guest.Execution;
import dev.pawl.engine.guest.ExecutionPool;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.InstanceCache;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.replication.Replica;
import dev.pawl.sandbox.api.Trap;
import java.util.random.RandomGenerator;

/** Runs the steps of {@link Execution}s in slices of fuel, and charges their tenants. */
final class ExecutionRunner {
  private static final int NATIVE_STEP_DIVISOR = 4;

  private final Replica replica;
  private final PartitionState state;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final ExecutionPool executions;
  private final InstanceCache instances;
  private final GuestLogs logs;

  ExecutionRunner(
      Replica replica,
      PartitionState state,
      LeaderLog log,
      LeaderReadiness readiness,
      StreamDirectory directory,
      Scheduler scheduler,
      RandomGenerator random,
      ExecutionPool executions,
      GuestLogs logs) {
    this.replica = replica;
    this.state = state;
    this.log = log;
    this.readiness = readiness;
    this.directory = directory;
    this.scheduler = scheduler;
    this.random = random;
    this.executions = executions;
    this.logs = logs;
    instances = state.getInstances();
  }

  /** Runs steps until all have finished, or they have used about one slice of fuel. */
  void runSlice(ActiveStream stream, Execution execution) {
    CallbackContext context = execution.getContext();
    for (long fuel = 0; !execution.isFinished() && fuel < CallbackContext.SLICE_FUEL / 2; ) {
      Execution.Step step = execution.getCurrentStep();
      if (!step.isStarted && !executions.tryStartStep(execution, state)) {
        return;
      }
      ActiveModule module = stream.modules()[step.moduleIndex];
      logs.setCallback(stream, module, execution.getInvocation());
      boolean hasEnded = step.isStarted ? context.resume() : startStep(execution, step, module);
      // Like its slices, the steps of machine code may take longer before they are suspended.
      long elapsedFuel = context.getSliceElapsedFuel();
      fuel +=
          elapsedFuel < context.getSliceFuelUsed()
              ? elapsedFuel / NATIVE_STEP_DIVISOR
              : elapsedFuel;
      scheduler.correctShare(stream.tenant(), elapsedFuel - context.getSliceFuelUsed());
      if (!hasEnded) {
        scheduler.chargeFuel(stream.tenant(), context.getSliceFuelUsed());
        return;
      }
      Trap trap = context.finish(module.getName(), step.checkpoint);
      scheduler.chargeCallback(
          stream.tenant(), context.getSliceFuelUsed(), context.getCheckpointFuel());
      if (trap != null) {
        stream.tenant().getMetrics().traps().add(1);
      }
      execution.finishStep();
    }
  }

  private boolean startStep(Execution execution, Execution.Step step, ActiveModule module) {
    byte[] instance =
        step.retainedInstance == null ? instances.get(step.slot) : step.retainedInstance;
    Invocation invocation = execution.getInvocation();
    // All steps share one time, because a resumed one may find the clock no longer trusted.
    long timeMillis =
        step.retainedInstance == null ? log.readCallbackTimeMillis() : invocation.getTimeMillis();
    invocation.setNewValues(step.version, timeMillis, random);
    step.checkpoint.open(module.getId(), Instances.getGeneration(instance), invocation);
    step.isStarted = true;
    return execution
        .getContext()
        .start(
            requireNonNull(module.findCode(step.version)),
            invocation,
            instance,
            Instances.getStateOffset(instance),
            Instances.getTimersOffset(instance),
            Instances.getEndOffset(instance),
            logs);
  }

  /**
   * Continues an execution that its first slice did not finish, in the tenant's later turns. Only
   * the tenant's own work changes its instances, and all of that waits.
   *
   * @param onFinished may log the execution. It does not run if the leadership or the stream's
   *     modules change first; the task that started the execution then runs again, or fails.
   */
  void suspend(ActiveStream stream, Execution execution, Runnable onFinished) {
    for (int index = 0; index < execution.getStepCount(); index++) {
      Execution.Step step = execution.getStep(index);
      step.retainedInstance = instances.get(step.slot);
    }
    executions.suspendCurrent(
        stream.tenant(),
        _ -> isObsolete(stream) || resume(stream, execution, onFinished),
        () -> {});
  }

  private boolean isObsolete(ActiveStream stream) {
    if (log.isClosed() || replica.isHandingOver()) {
      return true;
    }
    ActiveStream current = directory.find(stream.id());
    return current == null
        || current.isHeld()
        || !readiness.isCatalogCurrent()
        || !current.definition().modules().equals(stream.definition().modules());
  }

  private boolean resume(ActiveStream stream, Execution execution, Runnable onFinished) {
    runSlice(stream, execution);
    if (!execution.isFinished()) {
      return false;
    }
    for (int index = 0; index < execution.getStepCount(); index++) {
      instances.restore(requireNonNull(execution.getStep(index).retainedInstance));
    }
    Slice key = execution.getInvocation().getKey();
    for (int index = 0; execution.isStateOnly() && index < execution.getStepCount(); index++) {
      Execution.Step step = execution.getStep(index);
      step.slot =
          instances.findSlot(instances.computeKeyHash(key), step.checkpoint.getModuleId(), key);
    }
    log.proposeIfFull();
    onFinished.run();
    return true;
  }
}
