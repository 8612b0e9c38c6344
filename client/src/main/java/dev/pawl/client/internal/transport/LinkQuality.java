package dev.pawl.client.internal.transport;

import java.time.Duration;

/**
 * What a client has measured of its network, so that its timeouts suit a distant cluster as well as
 * a near one. On a local network it changes nothing. Only the I/O thread writes.
 */
public final class LinkQuality {
  /** A new connection, a wrong guess of the leader, and the same again. */
  private static final int ROUND_TRIPS_PER_CALL = 8;

  private static final int SLOW_TRANSFER_MEMORY_MILLIS = 3_000;

  private volatile long roundTripMillis = -1;
  private volatile long slowTransferEndMillis = Long.MIN_VALUE;

  boolean hasRoundTrip() {
    return roundTripMillis >= 0;
  }

  /** Returns the shortest round trip to any node, or 0 before the first. */
  long getRoundTripMillis() {
    return Math.max(roundTripMillis, 0);
  }

  void recordRoundTrip(long millis) {
    long shortestMillis = roundTripMillis;
    roundTripMillis = shortestMillis < 0 ? millis : Math.min(shortestMillis, millis);
  }

  /** Adds the network's time to a timeout that was chosen for a node's own work. */
  public Duration extendTimeout(Duration timeout) {
    return timeout.plusMillis(ROUND_TRIPS_PER_CALL * getRoundTripMillis());
  }

  /** Reports bytes of a frame that has been arriving for a long time. */
  void recordSlowTransfer(long nowMillis) {
    slowTransferEndMillis = nowMillis + SLOW_TRANSFER_MEMORY_MILLIS + 4 * getRoundTripMillis();
  }

  /** Returns whether replies are arriving, but may wait behind others for the link. */
  boolean isTransferSlow() {
    return Threads.getMonotonicMillis() < slowTransferEndMillis;
  }
}
