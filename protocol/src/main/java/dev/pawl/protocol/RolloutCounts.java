package dev.pawl.protocol;

/**
 * The callbacks of both versions of a {@link Rollout}, since its start.
 *
 * @param version the rollout's new version, which identifies it within its module
 */
public record RolloutCounts(int version, CallbackCounts previous, CallbackCounts next) {
  public static final RolloutCounts NONE =
      new RolloutCounts(0, CallbackCounts.ZERO, CallbackCounts.ZERO);

  /** The counts of another rollout replace these. */
  public RolloutCounts add(RolloutCounts other) {
    return other.version == version
        ? new RolloutCounts(version, previous.add(other.previous), next.add(other.next))
        : other;
  }

  /** Returns these counts if they are of {@code rollout}, and otherwise zeros. */
  public RolloutCounts selectRollout(Rollout rollout) {
    return add(new RolloutCounts(rollout.version(), CallbackCounts.ZERO, CallbackCounts.ZERO));
  }
}
