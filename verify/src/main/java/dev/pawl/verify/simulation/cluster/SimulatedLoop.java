package dev.pawl.verify.simulation.cluster;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Stands for an event loop's thread: each turn starts after a random delay and takes no time. */
final class SimulatedLoop implements Executor {
  private static final int MAX_TASKS_PER_TURN = 64;

  private final Environment environment;
  private final long turnDelayNanos;
  private final LongSupplier turnHandler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isTurnScheduled;
  private long deadlineNanos = Environment.NEVER;
  private boolean isPaused;

  /** {@code turnHandler} ends a turn, and returns the nanoseconds until the next is due. */
  SimulatedLoop(Environment environment, long turnDelayNanos, LongSupplier turnHandler) {
    this.environment = environment;
    this.turnDelayNanos = turnDelayNanos;
    this.turnHandler = turnHandler;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleTurn();
  }

  /** A loop of a crashed node stays paused. */
  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    scheduleTurn();
  }

  private void scheduleTurn() {
    if (!isTurnScheduled && !isPaused) {
      long delayNanos = environment.getRandom().nextLong(turnDelayNanos / 10, turnDelayNanos);
      isTurnScheduled = true;
      environment.schedule(delayNanos, this::runTurn);
    }
  }

  private void runTurn() {
    isTurnScheduled = false;
    if (isPaused) {
      return;
    }
    for (int count = Math.min(tasks.size(), MAX_TASKS_PER_TURN); count > 0; count--) {
      tasks.remove().run();
    }
    long idleNanos = turnHandler.getAsLong();
    long nowNanos = environment.getNowNanos();
    if (idleNanos <= 0 || !tasks.isEmpty()) {
      scheduleTurn();
    } else if (deadlineNanos != nowNanos + idleNanos) {
      deadlineNanos = nowNanos + idleNanos;
      environment.schedule(idleNanos, this::onTimeout);
    }
  }

  private void onTimeout() {
    if (deadlineNanos == environment.getNowNanos()) {
      scheduleTurn();
    }
  }
}
