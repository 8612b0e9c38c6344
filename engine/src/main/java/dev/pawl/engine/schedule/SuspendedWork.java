package dev.pawl.engine.schedule;

/** The rest of a step whose callbacks took more than one slice of fuel. It waits for nothing. */
public interface SuspendedWork {
  /** Runs the next slice, and returns whether the work is finished or abandoned. */
  boolean runSlice();
}
