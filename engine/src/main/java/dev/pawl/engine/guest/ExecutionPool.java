package dev.pawl.engine.guest;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.schedule.GuardContext;
import dev.pawl.engine.schedule.RequestGuard;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.engine.state.memory.PermitQueue;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.values.Limits;
import dev.pawl.sandbox.api.GuestRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * One event loop's {@link Execution}s: the one in which callbacks start, and those that suspended
 * callbacks hold. The {@link Scheduler} bounds their count.
 */
public final class ExecutionPool {
  /** A guest's memory and stack, its message, and the outputs that need no permit. */
  public static final long MAX_EXECUTION_BYTES = 24 << 20;

  private static final long MAX_SUSPENDED_BYTES =
      Limits.MAX_PAYLOAD_BYTES + 2L * Limits.MAX_OUTPUT_BYTES_PER_CALLBACK;

  /** A partition that cannot commit or flush must not stop the large messages of all others. */
  private static final long PERMIT_TIMEOUT_NANOS = 5_000_000_000L;

  /** An execution's permit for large outputs, which lasts until its partition has stored them. */
  private final class OutputPermit implements Runnable {
    private final PartitionState state;
    private long expiryNanos;

    OutputPermit(PartitionState state) {
      this.state = state;
    }

    @Override
    public void run() {
      expiryNanos = scheduler.getNowNanos() + PERMIT_TIMEOUT_NANOS;
      flushingPermits.add(this);
      state.runAfterFlush(this::release);
    }

    void release() {
      flushingPermits.remove(this);
      outputPermits.release(this);
    }
  }

  private final PermitQueue outputPermits;
  private final long maxMessageOutputBytes;
  private final List<OutputPermit> flushingPermits = new ArrayList<>();
  private final GuestRuntime runtime;
  private final Scheduler scheduler;
  private final GuardContext guards;
  private final StreamDirectory directory;
  private final List<CallbackContext> contexts = new ArrayList<>();
  private final List<Execution> available = new ArrayList<>();

  public ExecutionPool(
      GuestRuntime runtime,
      Scheduler scheduler,
      GuardContext guards,
      StreamDirectory directory,
      NodeMemory memory) {
    this.guards = guards;
    outputPermits = memory.getOutputPermits();
    maxMessageOutputBytes = memory.getMaxMessageOutputBytes();
    this.directory = directory;
    this.runtime = runtime;
    this.scheduler = scheduler;
  }

  /** Returns how many executions a loop with this budget for its instances may have. */
  public static int getMaxCount(long memoryBudgetBytes) {
    return Math.clamp(memoryBudgetBytes / 10 / MAX_EXECUTION_BYTES, 2, 8);
  }

  /** Returns the execution for a callback of a tenant for which {@link Scheduler#canRun} holds. */
  public Execution getCurrent() {
    if (available.isEmpty()) {
      contexts.add(new CallbackContext(runtime.createExecutor()));
      available.add(createExecution(contexts.getLast()));
    }
    return available.getLast();
  }

  /**
   * Continues the current execution with {@code work}, which precedes all other work of the tenant.
   * If no suspension slot is free, its callbacks start again once it has one, so that short
   * callbacks of other tenants always find an execution. The work of a request that fails is
   * abandoned.
   *
   * @param onRewound runs if they must start again
   */
  public void suspendCurrent(Tenant tenant, Predicate<Execution> work, Runnable onRewound) {
    Execution execution = available.removeLast();
    if (!scheduler.hasFreeSlot()) {
      available.add(createExecution(execution.rewind()));
      onRewound.run();
    }
    RequestGuard guard = guards.findCurrentGuard();
    scheduler.suspend(
        tenant,
        () -> {
          if (!execution.hasContext()) {
            execution.setContext(getCurrent().getContext());
            available.removeLast().releaseMemory();
          }
          boolean hasEnded =
              guard == null
                  ? work.test(execution)
                  : guard.tryRunStep(() -> work.test(execution), /* fallback= */ true);
          if (hasEnded) {
            available.add(execution);
          }
          return hasEnded;
        });
  }

  private Execution createExecution(CallbackContext context) {
    return new Execution(context, new ExecutionRouter(directory));
  }

  /**
   * Returns whether {@code execution} may start its next callback. The modules of one message may
   * emit 32 MiB, which is copied several times until {@code state} has stored it. So a message that
   * has one callback's limit of outputs continues only with one of the node's permits. If the node
   * is too small for its outputs, it ends instead; see {@link Execution#findRefusal}.
   */
  public boolean tryStartStep(Execution execution, PartitionState state) {
    if (execution.getEffectBytes() < Limits.MAX_OUTPUT_BYTES_PER_CALLBACK) {
      return true;
    }
    if (execution.getEffectBytes() >= maxMessageOutputBytes) {
      execution.refuse(
          Failure.of(
              ErrorCode.QUOTA_EXCEEDED,
              ("the message's modules have emitted %d bytes before the last has run, and this node's memory-mib permits %d;"
                      + " emit less, move modules to another stream, or have an operator raise memory-mib")
                  .formatted(execution.getEffectBytes(), maxMessageOutputBytes)));
      return false;
    }
    if (execution.permitRelease == null) {
      execution.permitRelease = new OutputPermit(state);
    }
    return outputPermits.tryAcquire(execution.permitRelease);
  }

  /** Returns the size of the guests' memories, and of what suspended callbacks may hold. */
  public long getSizeBytes() {
    long sizeBytes = (contexts.size() - available.size()) * MAX_SUSPENDED_BYTES;
    for (CallbackContext context : contexts) {
      sizeBytes += context.getSizeBytes();
    }
    return sizeBytes;
  }

  /** Frees what the executions that ended in this turn still hold. */
  public void endTurn() {
    available.forEach(Execution::releaseMemory);
    while (!flushingPermits.isEmpty()
        && flushingPermits.getFirst().expiryNanos <= scheduler.getNowNanos()) {
      flushingPermits.getFirst().release();
    }
  }
}
