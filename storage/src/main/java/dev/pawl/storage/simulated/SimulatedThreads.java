package dev.pawl.storage.simulated;

import dev.pawl.storage.disk.Threads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;
import org.jspecify.annotations.Nullable;

/**
 * The storage threads of one process. Each is a continuation that the simulation's thread resumes
 * from its event queue, so blocking code runs unchanged and interleaves, by seed, wherever it
 * blocks. Virtual threads would do the same, but their scheduler cannot be replaced.
 */
final class SimulatedThreads implements Threads {
  private static final ContinuationScope SCOPE = new ContinuationScope("storage");
  private static final long MAX_WAKE_UP_NANOS = 50_000;

  private final RandomGenerator random;
  private final Scheduler scheduler;
  private @Nullable Continuation current;
  private boolean isStopped;

  SimulatedThreads(RandomGenerator random, Scheduler scheduler) {
    this.random = random;
    this.scheduler = scheduler;
  }

  /** Ends the process: no thread runs again. */
  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Returns false for the simulation's own code, which opens the storage and cannot block. */
  boolean canBlock() {
    return current != null;
  }

  /** Blocks the calling thread until the task that it passes to {@code onBlocked} is run, later. */
  void block(Consumer<Runnable> onBlocked) {
    Continuation thread = current;
    if (thread == null) {
      throw new IllegalStateException("only a storage thread can block in a simulation");
    }
    onBlocked.accept(() -> resume(thread));
    Continuation.yield(SCOPE);
  }

  @Override
  public int getProcessorCount() {
    return 2;
  }

  @Override
  public Pool createPool(String name, int threadCount) {
    return new SimulatedPool(threadCount);
  }

  @Override
  public Signal createSignal() {
    return new SimulatedSignal();
  }

  @Override
  public void sleep(Duration duration) {
    // Recovery runs outside the threads, in no time.
    if (current != null) {
      block(wakeUp -> scheduler.schedule(duration.toNanos(), wakeUp));
    }
  }

  private void resume(Continuation thread) {
    if (!isStopped) {
      current = thread;
      try {
        thread.run();
      } finally {
        current = null;
      }
    }
  }

  private long drawWakeUpNanos() {
    return random.nextLong(1, MAX_WAKE_UP_NANOS);
  }

  private final class SimulatedPool implements Pool {
    private final Queue<Runnable> dueTasks = new ArrayDeque<>();
    private int idleThreadCount;

    SimulatedPool(int threadCount) {
      idleThreadCount = threadCount;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      scheduler.schedule(delay.toNanos() + drawWakeUpNanos(), () -> onDue(task));
    }

    @Override
    public boolean hasQueuedTasks() {
      return !dueTasks.isEmpty();
    }

    /** A simulated process closes its storage only after a failed start, and then ends. */
    @Override
    public void close() {
      stop();
    }

    private void onDue(Runnable task) {
      dueTasks.add(task);
      if (idleThreadCount > 0) {
        idleThreadCount--;
        resume(new Continuation(SCOPE, this::runDueTasks));
      }
    }

    private void runDueTasks() {
      while (!dueTasks.isEmpty() && !isStopped) {
        dueTasks.remove().run();
      }
      idleThreadCount++;
    }
  }

  private final class SimulatedSignal implements Signal {
    private @Nullable Runnable waiter;
    private long waitCount;
    private boolean isRaised;

    @Override
    public void raise() {
      if (!isRaised && waiter != null) {
        scheduleWakeUp(drawWakeUpNanos());
      }
      isRaised = true;
    }

    @Override
    public void await(Duration timeout) {
      if (!isRaised) {
        block(
            wakeUp -> {
              waiter = wakeUp;
              scheduleWakeUp(timeout.toNanos());
            });
        waiter = null;
        waitCount++;
      }
      isRaised = false;
    }

    private void scheduleWakeUp(long delayNanos) {
      long waitNumber = waitCount;
      scheduler.schedule(
          delayNanos,
          () -> {
            if (waitCount == waitNumber) {
              Objects.requireNonNull(waiter).run();
            }
          });
    }
  }
}
