package dev.pawl.replication.transport;

import dev.pawl.replication.loop.StallMonitor;

/**
 * What a {@link StallMonitor} has measured. Every frame carries its sender's.
 *
 * @param recentMillis the total length of the loop's stalls, which decays in about 10 s
 * @param isRepeated whether stalls have followed each other closely in the last few seconds
 */
public record StallStatus(int recentMillis, boolean isRepeated) {
  public static final StallStatus NONE = new StallStatus(0, false);

  /** Overload and steal time on all nodes give totals that differ by less than this factor. */
  private static final long WORSE_FACTOR = 4;

  /** Returns whether the node with status {@code other} should lead instead of this one. */
  public boolean isWorseThan(StallStatus other) {
    return isRepeated && recentMillis > WORSE_FACTOR * other.recentMillis;
  }
}
