package dev.pawl.protocol;

/** The source of time, which the simulator replaces. */
public interface Clock {
  /** Returns a time for timeouts, which never decreases and has no fixed origin. */
  long getMonotonicNanos();

  /** Returns the wall-clock time, which may jump in either direction. */
  long getEpochMillis();

  /** Returns by how much the machine's clock is ahead of {@link #getEpochMillis}, or 0. */
  default long getIgnoredJumpMillis() {
    return 0;
  }

  /** Follows the jump of {@link #getIgnoredJumpMillis} from now on. */
  default void acceptJump() {}

  /** Returns whether the machine has rebooted, so that it may have missed a jump of its clock. */
  default boolean isProvisional() {
    return false;
  }

  /** Reports a peer's {@link #getEpochMillis} and its positive {@link #getIgnoredJumpMillis}. */
  default void onPeerJump(long epochMillis, long ignoredJumpMillis) {}

  /** Ends {@link #isProvisional}, once the peers' clocks have been reported. */
  default void confirmTime() {}

  /** Reports a time that {@link #getEpochMillis} has returned on another node. */
  default void onPeerTime(long epochMillis) {}

  /**
   * Returns the CPU time of the calling thread. By default, as in a simulation, work takes none.
   */
  default long getThreadCpuNanos() {
    return 0;
  }
}
