package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.ModuleProvider;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.ExecutionPool;
import dev.pawl.engine.log.CompressedInputs;
import dev.pawl.engine.log.EditFinder;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.schedule.GuardContext;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.memory.MemoryBudget;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.engine.state.memory.QueueBudget;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.protocol.time.Clock;
import dev.pawl.sandbox.api.GuestRuntime;
import java.util.random.RandomGenerator;

/** What all partitions of one event loop share. Only the classes that wire others see it. */
public record LoopServices(
    Clock clock,
    RandomGenerator random,
    ExecutionPool executions,
    Scheduler scheduler,
    GuardContext guards,
    StreamDirectory directory,
    MemoryBudget budget,
    QueueBudget queueBudget,
    EditFinder editFinder,
    TimerTick timerTick,
    ForwardBudget forwardBudget,
    NodeMemory memory,
    EngineMetrics metrics,
    RefusalNotices notices,
    ForwardTransport transport,
    QueryEvaluator queryEvaluator) {
  public static LoopServices create(
      Clock clock,
      RandomGenerator random,
      GuestRuntime runtime,
      ModuleProvider modules,
      ForwardTransport transport,
      QueryEvaluator queryEvaluator,
      RequestErrors errors,
      EngineConfig config) {
    long memoryBudgetBytes = config.memoryBudgetBytes();
    Scheduler scheduler =
        new Scheduler(clock, ExecutionPool.getMaxCount(memoryBudgetBytes) - 1, memoryBudgetBytes);
    CompressedInputs.initialize();
    EngineMetrics metrics = new EngineMetrics();
    StreamDirectory directory = new StreamDirectory(modules, metrics, scheduler);
    MemoryBudget instanceBudget = new MemoryBudget(memoryBudgetBytes);
    GuardContext guards = new GuardContext(errors);
    return new LoopServices(
        clock,
        random,
        new ExecutionPool(runtime, scheduler, guards, directory, config.memory()),
        scheduler,
        guards,
        directory,
        instanceBudget,
        new QueueBudget(config.queueBudgetBytes(), instanceBudget),
        new EditFinder(),
        new TimerTick(),
        new ForwardBudget(memoryBudgetBytes, config.memory().getOutboxBytes() / config.loopCount()),
        config.memory(),
        metrics,
        new RefusalNotices(),
        transport,
        queryEvaluator);
  }

  public static long getMaxExecutionBytes(long memoryBudgetBytes) {
    return ExecutionPool.getMaxCount(memoryBudgetBytes) * ExecutionPool.MAX_EXECUTION_BYTES;
  }

  /** Returns the most that a loop's queued work and its forwarded messages in flight take. */
  public static long getMaxQueuedBytes(long memoryBudgetBytes) {
    return Scheduler.getMaxQueuedBytes(memoryBudgetBytes)
        + ForwardBudget.getLimitBytes(memoryBudgetBytes);
  }
}
