package dev.pawl.replication;

import dev.pawl.replication.host.ReplicaHost;

/**
 * Timeouts and bounds of one {@link ReplicaHost}.
 *
 * @param heartbeatIntervalMillis the time between two heartbeats to a peer
 * @param electionTimeoutMillis the silence after which a leader or a follower counts as failed
 * @param flushIntervalMillis the age at which applied entries are flushed to the store
 * @param flushThresholdBytes the bytes of one group's applied entries that start a flush earlier
 * @param windowBytes the bound on one group's uncommitted bytes, and on the bytes in flight to one
 *     follower; a quarter of it is the size of a log read
 * @param entryCacheBytes the bound on the host's cache of committed entries
 * @param catchUpBytesPerSecond the host's highest rate of old entries and snapshots
 * @param maxClockSkewMillis the largest difference between two wall clocks that agree
 * @param markerLifetimeMillis the longest downtime after which a restart can be proven. Overrides
 *     wait that long, so all nodes of a cluster must have the same value
 */
public record ReplicationConfig(
    long heartbeatIntervalMillis,
    long electionTimeoutMillis,
    long flushIntervalMillis,
    long flushThresholdBytes,
    int windowBytes,
    long entryCacheBytes,
    long catchUpBytesPerSecond,
    long maxClockSkewMillis,
    long markerLifetimeMillis) {

  /** Uncommitted entries may exceed {@code entryCacheBytes} by this many windows. */
  public static final int MAX_EXCESS_WINDOWS = 4;

  /** Half of the time for which an override is in force. */
  private static final int MAX_MARKER_LIFETIME_IN_ELECTION_TIMEOUTS = 30;

  public static final ReplicationConfig DEFAULT =
      new ReplicationConfig(200, 1_000, 30_000, 256 << 20, 4 << 20, 32 << 20, 128 << 20, 5_000);

  public ReplicationConfig {
    if (heartbeatIntervalMillis <= 0 || electionTimeoutMillis < 3 * heartbeatIntervalMillis) {
      throw new IllegalArgumentException(
          "electionTimeoutMillis %d must be at least 3 times a positive heartbeatIntervalMillis %d"
              .formatted(electionTimeoutMillis, heartbeatIntervalMillis));
    }
    if (markerLifetimeMillis > MAX_MARKER_LIFETIME_IN_ELECTION_TIMEOUTS * electionTimeoutMillis) {
      throw new IllegalArgumentException(
          "markerLifetimeMillis %d must be at most %d times electionTimeoutMillis %d"
              .formatted(
                  markerLifetimeMillis,
                  MAX_MARKER_LIFETIME_IN_ELECTION_TIMEOUTS,
                  electionTimeoutMillis));
    }
  }

  /** Has the highest {@code markerLifetimeMillis}. */
  public ReplicationConfig(
      long heartbeatIntervalMillis,
      long electionTimeoutMillis,
      long flushIntervalMillis,
      long flushThresholdBytes,
      int windowBytes,
      long entryCacheBytes,
      long catchUpBytesPerSecond,
      long maxClockSkewMillis) {
    this(
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        flushIntervalMillis,
        flushThresholdBytes,
        windowBytes,
        entryCacheBytes,
        catchUpBytesPerSecond,
        maxClockSkewMillis,
        MAX_MARKER_LIFETIME_IN_ELECTION_TIMEOUTS * electionTimeoutMillis);
  }

  /**
   * Returns the time by which another machine's marker has expired, even if its clock is 6% slow.
   */
  public long getMarkerExpiryWaitMillis() {
    return Math.ceilDiv(markerLifetimeMillis * 16, 15);
  }

  public ReplicationConfig withMarkerLifetime(long markerLifetimeMillis) {
    return new ReplicationConfig(
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        flushIntervalMillis,
        flushThresholdBytes,
        windowBytes,
        entryCacheBytes,
        catchUpBytesPerSecond,
        maxClockSkewMillis,
        markerLifetimeMillis);
  }

  public ReplicationConfig withMemoryBounds(int windowBytes, long entryCacheBytes) {
    return new ReplicationConfig(
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        flushIntervalMillis,
        flushThresholdBytes,
        windowBytes,
        entryCacheBytes,
        catchUpBytesPerSecond,
        maxClockSkewMillis,
        markerLifetimeMillis);
  }
}
