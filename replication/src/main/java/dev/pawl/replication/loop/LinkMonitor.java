package dev.pawl.replication.loop;

import java.util.HashMap;
import java.util.Map;

/**
 * Measures the round trips of a host's leaders to their followers, through the queues in which
 * entries wait. If even the shortest is long, this node's own link is slow. See
 * journal/degraded-nodes.md.
 */
public final class LinkMonitor {
  /** A round trip counts as a sync of this fraction of its duration, since distance adds to it. */
  private static final int ROUND_TRIP_DIVISOR = 5;

  /** A node that leads nothing cannot measure its link, so it assumes for this long the worst. */
  private static final int HOLD_OFF_IN_ELECTION_TIMEOUTS = 30;

  private static final long NONE = Long.MAX_VALUE;

  private static final class Link {
    long lastRoundTripNanos;

    /** The first heartbeat at which a probe was pending, since the last answer. */
    long pendingSinceNanos = NONE;

    boolean hasProbe;
  }

  private final Scheduler scheduler;
  private final long electionTimeoutNanos;
  private final Map<Integer, Link> linksByNodeId = new HashMap<>();
  private long roundTripNanos;
  private long holdOffEndNanos;

  public LinkMonitor(Scheduler scheduler, long electionTimeoutNanos) {
    this.scheduler = scheduler;
    this.electionTimeoutNanos = electionTimeoutNanos;
  }

  /** Call it at each heartbeat for each probe that {@code nodeId} has not answered. */
  public void onProbePending(int nodeId) {
    Link link = linksByNodeId.computeIfAbsent(nodeId, _ -> new Link());
    link.hasProbe = true;
    link.pendingSinceNanos = Math.min(link.pendingSinceNanos, scheduler.getNowNanos());
  }

  public void onProbeAnswered(int nodeId, long sendNanos) {
    Link link = linksByNodeId.get(nodeId);
    if (link != null) {
      link.lastRoundTripNanos = scheduler.getNowNanos() - sendNanos;
      link.pendingSinceNanos = NONE;
    }
  }

  /** Call it before the groups' heartbeats. It forgets the links without a probe in the last. */
  public void onHeartbeatInterval() {
    linksByNodeId.values().removeIf(link -> !link.hasProbe);
    roundTripNanos = linksByNodeId.isEmpty() ? 0 : Long.MAX_VALUE;
    for (Link link : linksByNodeId.values()) {
      link.hasProbe = false;
      long pendingNanos = Math.max(0, scheduler.getNowNanos() - link.pendingSinceNanos);
      roundTripNanos = Math.min(roundTripNanos, Math.max(link.lastRoundTripNanos, pendingNanos));
    }
  }

  /** Returns whether no follower answers within half an election timeout. */
  public boolean isSlow() {
    return roundTripNanos >= electionTimeoutNanos / 2;
  }

  /** Keeps {@link #getDelayNanos} high, so that no peer hands a leadership back at once. */
  public void startHoldOff() {
    holdOffEndNanos =
        scheduler.getNowNanos() + HOLD_OFF_IN_ELECTION_TIMEOUTS * electionTimeoutNanos;
  }

  /** Returns the equivalent of {@link WalSyncer#getDelayNanos} for the link. */
  public long getDelayNanos() {
    long minDelayNanos = scheduler.getNowNanos() < holdOffEndNanos ? electionTimeoutNanos : 0;
    return Math.max(minDelayNanos, roundTripNanos / ROUND_TRIP_DIVISOR);
  }
}
