package dev.pawl.storage.simulated;

/** The simulation's event queue. */
public interface Scheduler {
  /** Runs {@code task} after {@code delayNanos} of simulated time, never inside this call. */
  void schedule(long delayNanos, Runnable task);
}
