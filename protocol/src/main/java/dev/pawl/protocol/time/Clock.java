package dev.pawl.protocol.time;

/** The source of time, which the simulator replaces. */
public interface Clock {
  /** Times that differ by at most this much count as equal, and a larger step is a jump. */
  long MAX_STEP_MILLIS = 5_000;

  /** A jump that ends this near a peer's time may be a correction. */
  long MAX_PEER_ERROR_MILLIS = 60_000;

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

  /** Ends {@link #isProvisional}, once a majority has this node's time. */
  default void confirmTime() {}

  /**
   * Returns the CPU time of the calling thread. By default, as in a simulation, work takes none.
   */
  default long getThreadCpuNanos() {
    return 0;
  }
}
