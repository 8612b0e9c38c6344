package dev.pawl.replication.recovery;

import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message.LineageRequest;
import dev.pawl.replication.transport.Message.LineageReset;
import dev.pawl.replication.transport.Message.LineageResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets normal voters learn one another's {@link Lineage}, so that each can confirm the others'
 * proven restarts.
 *
 * <p>A replica keeps a peer's lineage only while that peer cannot have recovered without it. So it
 * forgets it before it answers that peer's poll, when either of them stops being a voter of each
 * half, and at a snapshot or a new history epoch, which may hide such a change. An answer to a
 * request from before any of those is ignored.
 */
public final class LineageExchange {
  private record Link(int voterId, int followerId) {}

  private final LocalReplica group;
  private final IntConsumer onPeerReady;
  private final HostContext host;
  private final ReplicaLog log;

  /** The boot of a follower for which a voter has answered a {@link LineageReset}. */
  private final Map<Link, Long> resetBootIdsByLink = new HashMap<>();

  private @Nullable Membership askedMembership;
  private long requiredWriteCount;

  public LineageExchange(LocalReplica group, IntConsumer onPeerReady) {
    this.group = group;
    this.onPeerReady = onPeerReady;
    host = group.host;
    log = group.log;
  }

  public void process() {
    if (!host.isProvenRestartEnabled || !group.isNormal()) {
      return;
    }
    if (log.findLineage() == null) {
      long id = host.random.nextLong() | 1;
      log.saveLineage(new Lineage(host.storage.getContinuityId(), id, Map.of(), null));
    }
    if (!log.getMembership().equals(askedMembership)) {
      askedMembership = log.getMembership();
      askedMembership.voters().forEach(this::askIfUnknown);
    }
  }

  public void onHeartbeatInterval() {
    process();
    log.getMembership().voters().forEach(this::askIfUnknown);
    Lineage lineage = log.findLineage();
    if (lineage != null) {
      Long offsetMillis =
          host.peers.findTrustedClockOffset(
              log.getMembership(), lineage.trustedClockOffsetMillis());
      if (!Objects.equals(offsetMillis, lineage.trustedClockOffsetMillis())) {
        log.saveLineage(lineage.withTrustedClockOffset(offsetMillis));
      }
    }
  }

  /** Returns whether {@code lineageId} is the last in which the peer {@code nodeId} was normal. */
  boolean isCurrent(int nodeId, long lineageId) {
    Lineage lineage = log.findLineage();
    return lineage != null
        && lineageId != Lineage.NO_ID
        && lineage.getPeerLineageId(nodeId) == lineageId;
  }

  /** Forgets the lineage of a peer that recovers, so that no later boot of this replica has it. */
  void forgetPeer(int nodeId) {
    log.forgetLineages(id -> id == nodeId);
    if (!log.isLineageDurable() && requiredWriteCount != log.getLineageWriteCount()) {
      requiredWriteCount = log.getLineageWriteCount();
      host.storage.requireSyncForContinuity();
    }
  }

  /**
   * Returns whether {@code voterId} has forgotten the lineage of a follower since that follower's
   * boot {@code bootId} began. If not, it asks that voter to.
   */
  public boolean requireReset(int voterId, int followerId, long bootId) {
    Long resetBootId = resetBootIdsByLink.get(new Link(voterId, followerId));
    if (!host.isProvenRestartEnabled || (resetBootId != null && resetBootId == bootId)) {
      return true;
    }
    group.send(voterId, Envelope.UNKNOWN_BOOT, new LineageReset(followerId, bootId, false));
    return false;
  }

  public void onReset(Envelope envelope, LineageReset reset) {
    if (reset.isDone()) {
      resetBootIdsByLink.put(new Link(envelope.senderId(), reset.nodeId()), reset.bootId());
    } else {
      forgetPeer(reset.nodeId());
      group.reply(envelope, new LineageReset(reset.nodeId(), reset.bootId(), true));
    }
  }

  /** The request shows that the cluster has the feature, even if this node's catalog lags. */
  public void onRequest(Envelope envelope, LineageRequest request) {
    host.isProvenRestartEnabled = true;
    process();
    Lineage lineage = findNormalLineage();
    if (lineage == null) {
      return;
    }
    group.reply(envelope, new LineageResponse(request.round(), lineage.id(), group.isWarm()));
    int peerId = envelope.senderId();
    long storedId = lineage.getPeerLineageId(peerId);
    if (storedId != Lineage.NO_ID && storedId != request.lineageId()) {
      log.forgetLineages(id -> id == peerId);
    }
    if (!request.isCounterRequest()) {
      ask(peerId, true);
    }
  }

  /** Asks {@code peerId} whether it is normal and warm. */
  public void probe(int peerId) {
    ask(peerId, true);
  }

  public void onResponse(int peerId, LineageResponse response) {
    if (response.isWarm()) {
      onPeerReady.accept(peerId);
    }
    Lineage lineage = findNormalLineage();
    if (lineage != null && response.round() == log.getLineageRound() && isUnknown(peerId)) {
      log.saveLineage(lineage.withPeer(peerId, response.lineageId()));
    }
  }

  private void askIfUnknown(int peerId) {
    if (isUnknown(peerId)) {
      ask(peerId, false);
    }
  }

  private void ask(int peerId, boolean isCounterRequest) {
    Lineage lineage = findNormalLineage();
    if (lineage != null) {
      group.send(
          peerId,
          Envelope.UNKNOWN_BOOT,
          new LineageRequest(log.getLineageRound(), lineage.id(), isCounterRequest));
    }
  }

  private boolean isUnknown(int peerId) {
    Lineage lineage = findNormalLineage();
    Membership membership = log.getMembership();
    return lineage != null
        && peerId != host.nodeId
        && lineage.getPeerLineageId(peerId) == Lineage.NO_ID
        && membership.isVoterOfEachHalf(peerId)
        && membership.isVoterOfEachHalf(host.nodeId);
  }

  private @Nullable Lineage findNormalLineage() {
    return group.isNormal() ? log.findLineage() : null;
  }
}
