package dev.pawl.storage.simulated;

import dev.pawl.protocol.time.Clock;

/** The simulation's event queue, and the time in it. */
public interface Scheduler extends Clock {
  /** Runs {@code task} after {@code delayNanos} of simulated time, never inside this call. */
  void schedule(long delayNanos, Runnable task);
}
