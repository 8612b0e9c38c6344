package dev.pawl.engine.schedule;

import dev.pawl.protocol.Failure;

/** Work that waits in a {@link WorkQueue}. */
public interface Task {
  /** The result of a step. */
  enum Progress {
    DONE,
    /** The task has more steps, and can take the next at once. */
    YIELDED,
    /** The task waits for a load, a compilation, a decision of the catalog or room in the log. */
    BLOCKED
  }

  /** Takes one step, which runs at most one callback of each module. */
  Progress run();

  /** Requests the instances that {@link #run} will need, while an earlier task is blocked. */
  default void prefetchInstances() {}

  /** Ends a task that will not run. */
  void fail(Failure failure);

  /** Returns the memory that the task holds while it waits. */
  int getSizeBytes();
}
