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
 */
public record ReplicationConfig(
    long heartbeatIntervalMillis,
    long electionTimeoutMillis,
    long flushIntervalMillis,
    long flushThresholdBytes,
    int windowBytes,
    long entryCacheBytes,
    long catchUpBytesPerSecond,
    long maxClockSkewMillis) {

  /** Uncommitted entries may exceed {@code entryCacheBytes} by this many windows. */
  public static final int MAX_EXCESS_WINDOWS = 4;

  public static final ReplicationConfig DEFAULT =
      new ReplicationConfig(200, 1_000, 30_000, 256 << 20, 4 << 20, 32 << 20, 128 << 20, 5_000);

  public ReplicationConfig {
    if (heartbeatIntervalMillis <= 0 || electionTimeoutMillis < 3 * heartbeatIntervalMillis) {
      throw new IllegalArgumentException(
          "electionTimeoutMillis %d must be at least 3 times a positive heartbeatIntervalMillis %d"
              .formatted(electionTimeoutMillis, heartbeatIntervalMillis));
    }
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
        maxClockSkewMillis);
  }
}
