package dev.pawl.control.node;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Route;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.NodeRequest.AwaitCatalog;
import dev.pawl.protocol.NodeRequest.CopyStatus;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.Replica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the node's {@link CatalogCopy} up to date while replication does not, on the control loop.
 *
 * <p>That is the case while the catalog's leader is silent, or a peer has announced a newer version
 * and the copy has stopped advancing. The node then asks its peers in turn for their versions, and
 * reads a newer one from whichever has it. Every copy holds only committed versions, so any trusted
 * one will do, also while the catalog has no leader.
 */
public final class CatalogFetcher {
  private static final long POLL_INTERVAL_MILLIS = 250;
  private static final long STALL_TIMEOUT_MILLIS = 1_000;
  private static final long CALL_TIMEOUT_MILLIS = 1_500;

  private final int nodeId;
  private final IdentityStore identities;
  private final CatalogCopy catalogCopy;
  private final PeerMessenger peers;
  private final Timers timers;
  private final Set<Integer> polledIds = new HashSet<>();
  private final IsolationDetector isolation;
  private long announcedVersion;
  private long replicatedVersion;
  private long stalledMillis;
  private int pollCount;
  private boolean isFetching;

  public CatalogFetcher(
      int nodeId,
      IdentityStore identities,
      CatalogCopy catalogCopy,
      PeerMessenger peers,
      Timers timers) {
    this.nodeId = nodeId;
    this.identities = identities;
    this.catalogCopy = catalogCopy;
    this.peers = peers;
    this.timers = timers;
    isolation = new IsolationDetector(nodeId);
  }

  public void start() {
    timers.repeatWhile(POLL_INTERVAL_MILLIS, () -> !catalogCopy.isRemoved(), this::onTick);
  }

  /** See {@link PeerMessenger.Handler#onContact}. */
  public void onContact(int peerId, long catalogVersion) {
    catalogCopy.getLeaderLink().onContact(peerId);
    isolation.onContact(peerId);
    announcedVersion = Math.max(announcedVersion, catalogVersion);
    if (catalogVersion > getVersion() && !isFetching && isReplicationFailing()) {
      pollPeer(peerId);
    }
  }

  private void onTick() {
    isolation.onTick(POLL_INTERVAL_MILLIS, !catalogCopy.getLeaderLink().isSilent());
    boolean isCatchingUp = catalogCopy.isIsolated() && getVersion() < announcedVersion;
    catalogCopy.setIsolated(isCatchingUp || isolation.isIsolated(catalogCopy.getCatalog()));
    long version = catalogCopy.getReplicaVersion();
    boolean isStalled = version < announcedVersion && version == replicatedVersion;
    stalledMillis = isStalled ? stalledMillis + POLL_INTERVAL_MILLIS : 0;
    replicatedVersion = version;
    ClusterIdentity identity = identities.findIdentity();
    if (identity != null && isReplicationFailing()) {
      List<Integer> peerIds = getPeerIds(identity);
      if (!peerIds.isEmpty()) {
        pollPeer(peerIds.get(Math.floorMod(nodeId + pollCount++, peerIds.size())));
      }
    }
  }

  /**
   * Replication cannot fail before the replica is open and loaded. An empty one that hears the
   * leader is installing a snapshot, which may take long.
   */
  private boolean isReplicationFailing() {
    return catalogCopy.isLoaded()
        && (catalogCopy.getLeaderLink().isSilent()
            || (stalledMillis >= STALL_TIMEOUT_MILLIS && getVersion() > 0));
  }

  /** Prefers the nodes that share a partition with this one, since it has connections to them. */
  private List<Integer> getPeerIds(ClusterIdentity identity) {
    List<Integer> peerIds =
        catalogCopy.getCatalog().getAssignments().stream()
            .map(Assignment::getHostIds)
            .filter(hostIds -> hostIds.contains(nodeId))
            .flatMap(List::stream)
            .filter(id -> id != nodeId)
            .distinct()
            .toList();
    return peerIds.isEmpty()
        ? identity.nodes().stream().map(NodeSpec::id).filter(id -> id != nodeId).toList()
        : peerIds;
  }

  private void pollPeer(int peerId) {
    if (polledIds.add(peerId)) {
      peers.call(
          peerId,
          Frames.NO_GROUP,
          new AwaitCatalog(0),
          CALL_TIMEOUT_MILLIS,
          status -> onStatus(peerId, status),
          _ -> polledIds.remove(peerId));
    }
  }

  private void onStatus(int peerId, CopyStatus status) {
    polledIds.remove(peerId);

    if (status.leaderId() != Replica.NO_NODE && status.leaderId() != peerId) {
      catalogCopy.onDetour(new Route(status.leaderId(), peerId));
    }
    if (!status.isTrusted()) {
      return;
    }
    catalogCopy.onTrustedVersion(Math.max(status.version(), announcedVersion));
    if (status.version() > getVersion() && !isFetching) {
      isFetching = true;
      new CatalogDownload(catalogCopy, peers, peerId, () -> isFetching = false)
          .start(status.version());
    }
  }

  private long getVersion() {
    return catalogCopy.getCatalog().getVersion();
  }
}
