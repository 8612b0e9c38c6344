package dev.pawl.replication.loop;

import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.FrameReader;
import dev.pawl.replication.transport.Peer;
import dev.pawl.replication.transport.PeerTransport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A host's peers: batches the messages to each into frames, and tracks their health. */
public final class Peers {
  /** Leaves room in a frame for one more message of the largest chunk size. */
  private static final int FULL_FRAME_BYTES = PeerTransport.MAX_FRAME_BYTES / 2;

  private static final long MAX_SILENCE_BEFORE_STOP_MILLIS = 3_000;

  private final int localNodeId;
  private final Clock clock;
  private final PeerTransport transport;
  private final Scheduler scheduler;
  private final WalSyncer walSyncer;
  private final LinkMonitor linkMonitor;
  private final HandoverPacer handoverPacer;
  private final long maxClockSkewMillis;
  private final Map<Integer, Peer> peersById = new HashMap<>();
  private final List<Peer> peersWithMessages = new ArrayList<>();
  private boolean isLocalNodeStopping;
  private long stopStartMillis;

  public Peers(
      int localNodeId,
      Clock clock,
      PeerTransport transport,
      Scheduler scheduler,
      WalSyncer walSyncer,
      LinkMonitor linkMonitor,
      HandoverPacer handoverPacer,
      long maxClockSkewMillis) {
    this.localNodeId = localNodeId;
    this.clock = clock;
    this.transport = transport;
    this.scheduler = scheduler;
    this.walSyncer = walSyncer;
    this.linkMonitor = linkMonitor;
    this.handoverPacer = handoverPacer;
    this.maxClockSkewMillis = maxClockSkewMillis;
  }

  public Peer get(int nodeId) {
    return peersById.computeIfAbsent(nodeId, Peer::new);
  }

  /** Makes every later frame say that this node has begun a planned stop. */
  public void markStopping() {
    if (!isLocalNodeStopping) {
      stopStartMillis = getMonotonicMillis();
    }
    isLocalNodeStopping = true;
  }

  /** Call it only while this node is stopping. */
  public long getStopDurationMillis() {
    return getMonotonicMillis() - stopStartMillis;
  }

  /** Returns whether {@code nodeId}, which may be the local node, has begun a planned stop. */
  public boolean isStopping(int nodeId) {
    return nodeId == localNodeId ? isLocalNodeStopping : get(nodeId).isStopping;
  }

  /**
   * Returns whether the peer {@code nodeId} was sending frames when this node's planned stop began,
   * and has neither disconnected nor begun a stop since. Followers send one another nothing.
   */
  public boolean isRunningDuringStop(int nodeId) {
    Peer peer = get(nodeId);
    return peer.isConnected
        && !peer.isStopping
        && peer.clockReadAtMillis >= stopStartMillis - MAX_SILENCE_BEFORE_STOP_MILLIS;
  }

  public boolean hasSentFrameWithin(int nodeId, long durationMillis) {
    Peer peer = get(nodeId);
    return peer.hasSentClock && getMonotonicMillis() - peer.clockReadAtMillis <= durationMillis;
  }

  public void send(int nodeId, Envelope envelope) {
    Peer peer = get(nodeId);
    if (peer.outbox.getSizeBytes() == 0) {
      peersWithMessages.add(peer);
    } else if (peer.outbox.getSizeBytes() >= FULL_FRAME_BYTES) {
      sendFrame(peer);
    }
    peer.outbox.add(envelope);
  }

  public void sendFrames() {
    peersWithMessages.forEach(this::sendFrame);
    peersWithMessages.clear();
  }

  /** See {@link PeerTransport#resetConnection}. The groups of one heartbeat share a reset. */
  public void resetConnection(int nodeId) {
    Peer peer = get(nodeId);
    if (peer.resetNanos != scheduler.getNowNanos()) {
      peer.resetNanos = scheduler.getNowNanos();
      transport.resetConnection(nodeId);
    }
  }

  /** Returns the delay of this node's disk or link, whichever is higher. Every frame carries it. */
  public long getLocalDelayNanos() {
    return Math.max(walSyncer.getDelayNanos(), linkMonitor.getDelayNanos());
  }

  public void onFrame(int senderId, FrameReader.Frame frame, long ageNanos) {
    Peer peer = get(senderId);
    peer.isConnected = true;
    peer.frameAgeNanos = ageNanos;
    peer.hasSentClock = true;
    peer.clockReadAtMillis = getMonotonicMillis();
    peer.clockVotedAtNanos = scheduler.getNowNanos();
    peer.clockOffsetMillis = frame.epochMillis() - peer.clockReadAtMillis;
    peer.syncDelayNanos = TimeUnit.MILLISECONDS.toNanos(frame.syncDelayMillis());
    peer.stallStatus = frame.stallStatus();
    peer.loadPercent = frame.loadPercent();
    if (frame.isStopping() && !peer.isStopping) {
      peer.stoppingSinceNanos = scheduler.getNowNanos();
    }
    peer.isStopping = frame.isStopping();
    peer.excludedUntilNanos = 0;
    peer.isHistoryLost = false;
  }

  /**
   * Returns whether the wall clock of {@code nodeId}, which may be the local node, is close to
   * those of a quorum. Peers' clocks are extrapolated on the monotonic clock, so a local jump shows
   * at once.
   */
  public boolean isClockTrusted(int nodeId, Membership membership) {
    long nowMillis = getMonotonicMillis();
    long localOffsetMillis = clock.getEpochMillis() - nowMillis;
    if (nodeId == localNodeId) {
      return renewLocalClockTrust(membership, localOffsetMillis);
    }
    if (!hasRecentClock(nodeId, nowMillis)) {
      return false;
    }
    long offsetMillis = getClockOffsetMillis(nodeId, localOffsetMillis);
    return membership.hasQuorum(
        voterId ->
            hasRecentClock(voterId, nowMillis)
                && isClose(getClockOffsetMillis(voterId, localOffsetMillis), offsetMillis));
  }

  /**
   * A peer that falls silent or is demoted keeps its vote while the local clock stays trusted
   * without a gap, and close to that peer's last reading. The time then only continues one that a
   * quorum has confirmed. Leaders call this at each heartbeat, and a pause of this loop is no gap.
   */
  private boolean renewLocalClockTrust(Membership membership, long localOffsetMillis) {
    IntPredicate isVoteValid =
        voterId -> voterId == localNodeId || isClockVoteValid(get(voterId), localOffsetMillis);
    if (!membership.hasQuorum(isVoteValid)
        && (membership.demoted().isEmpty()
            || !Membership.hasMajority(membership.getElectorate().getReplicas(), isVoteValid))) {
      return false;
    }
    renewClockVotes(membership.voters(), isVoteValid);
    renewClockVotes(membership.demoted(), isVoteValid);
    return true;
  }

  /**
   * Returns the local wall clock minus the monotonic one, or null if it is not trusted. It returns
   * {@code storedMillis} while that is nearly the same, so that a stored value seldom changes.
   */
  public @Nullable Long findTrustedClockOffset(Membership membership, @Nullable Long storedMillis) {
    long offsetMillis = clock.getEpochMillis() - getMonotonicMillis();
    if (!renewLocalClockTrust(membership, offsetMillis)) {
      return null;
    }
    return storedMillis != null && Math.abs(storedMillis - offsetMillis) <= maxClockSkewMillis / 4
        ? storedMillis
        : offsetMillis;
  }

  /** Gives each peer that has not been heard yet the vote that it had for the previous process. */
  public void resumeClockTrust(List<Integer> nodeIds, long trustedOffsetMillis) {
    for (int nodeId : nodeIds) {
      if (nodeId != localNodeId && !get(nodeId).hasSentClock) {
        Peer peer = get(nodeId);
        peer.hasResumedClockVote = true;
        peer.clockOffsetMillis = trustedOffsetMillis;
        peer.clockVotedAtNanos = scheduler.getNowNanos();
      }
    }
  }

  private void renewClockVotes(List<Integer> nodeIds, IntPredicate isVoteValid) {
    for (int nodeId : nodeIds) {
      if (nodeId != localNodeId && isVoteValid.test(nodeId)) {
        get(nodeId).clockVotedAtNanos = scheduler.getNowNanos();
      }
    }
  }

  /** Returns the peers whose recent wall clocks are not close to the local one. */
  public List<Integer> getSkewedClockNodeIds() {
    long nowMillis = getMonotonicMillis();
    long localOffsetMillis = clock.getEpochMillis() - nowMillis;
    return peersById.keySet().stream()
        .filter(id -> hasRecentClock(id, nowMillis))
        .filter(id -> !isClose(getClockOffsetMillis(id, localOffsetMillis), localOffsetMillis))
        .sorted()
        .toList();
  }

  private boolean isClockVoteValid(Peer peer, long localOffsetMillis) {
    return (peer.hasSentClock || peer.hasResumedClockVote)
        && TimeUnit.NANOSECONDS.toMillis(scheduler.getNowNanos() - peer.clockVotedAtNanos)
            <= maxClockSkewMillis
        && isClose(peer.clockOffsetMillis, localOffsetMillis);
  }

  /** Returns whether the wall clock of the peer {@code nodeId} is close to the local one. */
  public boolean isClockClose(int nodeId) {
    long nowMillis = getMonotonicMillis();
    return hasRecentClock(nodeId, nowMillis)
        && isClose(get(nodeId).clockOffsetMillis, clock.getEpochMillis() - nowMillis);
  }

  /** Returns the current time on the wall clock of the peer {@code nodeId}, unless it is silent. */
  public OptionalLong findEpochMillis(int nodeId) {
    long nowMillis = getMonotonicMillis();
    return hasRecentClock(nodeId, nowMillis)
        ? OptionalLong.of(nowMillis + get(nodeId).clockOffsetMillis)
        : OptionalLong.empty();
  }

  public boolean isClockCloseOrAhead(int nodeId) {
    long nowMillis = getMonotonicMillis();
    return hasRecentClock(nodeId, nowMillis)
        && clock.getEpochMillis() - nowMillis - get(nodeId).clockOffsetMillis <= maxClockSkewMillis;
  }

  private boolean isClose(long offsetMillis, long otherOffsetMillis) {
    return Math.abs(offsetMillis - otherOffsetMillis) <= maxClockSkewMillis;
  }

  private long getClockOffsetMillis(int nodeId, long localOffsetMillis) {
    return nodeId == localNodeId ? localOffsetMillis : get(nodeId).clockOffsetMillis;
  }

  /** A silent peer's clock may have been corrected since, so it has no vote. */
  private boolean hasRecentClock(int nodeId, long nowMillis) {
    if (nodeId == localNodeId) {
      return true;
    }
    Peer peer = get(nodeId);
    return peer.hasSentClock && nowMillis - peer.clockReadAtMillis <= maxClockSkewMillis;
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }

  private void sendFrame(Peer peer) {
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(getLocalDelayNanos());
    int clampedDelayMillis = Math.clamp(delayMillis, 0, Integer.MAX_VALUE);
    transport.send(
        peer.nodeId,
        peer.outbox.finish(
            clock.getEpochMillis(),
            clampedDelayMillis,
            scheduler.getStallStatus(),
            handoverPacer.getLoadPercent(),
            isLocalNodeStopping));
  }
}
