package dev.pawl.protocol;

/** The source of time, which the simulator replaces. */
public interface Clock {
  /** Returns a time for timeouts, which never decreases and has no fixed origin. */
  long getMonotonicNanos();

  /** Returns the wall-clock time, which may jump in either direction. */
  long getEpochMillis();

  /** Reports a time that {@link #getEpochMillis} has returned on another node. */
  default void onPeerTime(long epochMillis) {}

  /**
   * Returns the CPU time of the calling thread. By default, as in a simulation, work takes none.
   */
  default long getThreadCpuNanos() {
    return 0;
  }
}
