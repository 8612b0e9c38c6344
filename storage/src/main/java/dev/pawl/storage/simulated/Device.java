package dev.pawl.storage.simulated;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The timing of a simulated disk: random latencies, slowness and hangs. */
final class Device {
  private final RandomGenerator random;
  private final Scheduler scheduler;
  private final List<Runnable> stalledTasks = new ArrayList<>();
  private long extraLatencyNanos;
  private boolean hung;
  private int bootNumber;

  Device(RandomGenerator random, Scheduler scheduler) {
    this.random = random;
    this.scheduler = scheduler;
  }

  RandomGenerator getRandom() {
    return random;
  }

  int getBootNumber() {
    return bootNumber;
  }

  /** Runs {@code task} after about {@code typicalNanos}, unless the node crashes first. */
  void schedule(long typicalNanos, Runnable task) {
    long maxNanos = typicalNanos * (random.nextInt(50) == 0 ? 10 : 2);
    int scheduledBootNumber = bootNumber;
    scheduler.schedule(
        random.nextLong(typicalNanos / 4, maxNanos) + extraLatencyNanos,
        () -> {
          if (scheduledBootNumber != bootNumber) {
            return;
          }
          if (hung) {
            stalledTasks.add(task);
          } else {
            task.run();
          }
        });
  }

  void setExtraLatencyNanos(long extraLatencyNanos) {
    this.extraLatencyNanos = extraLatencyNanos;
  }

  void setHung(boolean hung) {
    this.hung = hung;
    if (!hung) {
      stalledTasks.forEach(task -> schedule(100_000, task));
      stalledTasks.clear();
    }
  }

  void dropPendingTasks() {
    bootNumber++;
    stalledTasks.clear();
  }
}
