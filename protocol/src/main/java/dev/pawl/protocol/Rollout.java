package dev.pawl.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A deploy that gives a new version to a share of a module's keys.
 *
 * @param previousVersion what the other keys run
 * @param percent the share that it has or, once it has ended, that it had reached
 * @param stopReason why the cluster stopped it, or null
 */
public record Rollout(
    int version, int previousVersion, int percent, State state, @Nullable String stopReason) {
  public static final int FULL_PERCENT = 100;

  /** Only a running rollout changes its state. */
  public enum State {
    RUNNING,
    COMPLETED,
    /** Ended by a request, with a rollback to the previous version. */
    ABORTED,
    /** Ended by the cluster, with the same rollback. */
    STOPPED
  }

  /**
   * Returns the lowest share that includes a key, from 1 to 100. It depends on nothing else, so
   * every rollout of every module starts with the same keys.
   */
  public static int computeKeyPercent(byte[] key, int offset, int length) {
    return 1 + Math.floorMod(Partitioner.computeHash(0, 0, key, offset, length), FULL_PERCENT);
  }

  public boolean isRunning() {
    return state == State.RUNNING;
  }

  public boolean isRolledBack() {
    return state == State.ABORTED || state == State.STOPPED;
  }

  public Rollout withPercent(int newPercent) {
    State newState = newPercent == FULL_PERCENT ? State.COMPLETED : State.RUNNING;
    return new Rollout(version, previousVersion, newPercent, newState, null);
  }

  /** {@code reason} is null if a request has ended the rollout. */
  public Rollout toRolledBack(@Nullable String reason) {
    State newState = reason == null ? State.ABORTED : State.STOPPED;
    return new Rollout(version, previousVersion, percent, newState, reason);
  }
}
