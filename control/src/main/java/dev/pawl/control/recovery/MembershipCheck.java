package dev.pawl.control.recovery;

import static dev.pawl.protocol.Routing.CATALOG_GROUP;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.control.rpc.ControlMessage.MembershipNotice;
import dev.pawl.control.rpc.ControlMessage.MembershipRequest;
import dev.pawl.control.rpc.ControlMessage.MembershipResponse;
import dev.pawl.control.rpc.ControlMessage.MembershipView;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.quorum.SettledMembership;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.Storage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the catalog's membership when most of its voters have restarted, on the control loop.
 * They may be former voters on old disks, and no catalog is above this one to say so. So each asks
 * every node that has a replica of any group, and adopts the newest answer.
 *
 * <p>Old disks may list only nodes that have all been removed. So the catalog's leader keeps
 * notifying removed nodes, and a voter listens for one election timeout before it confirms.
 *
 * <p>If five or more voters have answered its poll, or five nodes that have a catalog have answered
 * this check, it confirms without one node that stays silent.
 */
public final class MembershipCheck {
  /** The log whose hard state is the newest settled membership that a peer has named. */
  private static final int LOG_ID = Integer.MAX_VALUE - 1;

  private static final int TICKS_PER_ELECTION_TIMEOUT = 4;
  private static final int MAX_NOTICES_PER_TICK = 8;

  private static final int MIN_ANSWER_COUNT_WITH_SILENT_NODE = 5;
  private static final int SILENT_NODE_TIMEOUT_TICKS = 2 * TICKS_PER_ELECTION_TIMEOUT;

  private final NodeSpec self;
  private final IdentityStore identities;
  private final CatalogCopy catalogCopy;
  private final EpochFence fence;
  private final ReplicaHost host;
  private final PeerMessenger peers;
  private final Storage storage;
  private final GroupLog log;
  private final Set<Integer> respondedIds = new HashSet<>();
  private MembershipView view = new MembershipView(SettledMembership.INITIAL, 0, List.of());
  private long tickCount;

  /** Counts this node, and those of {@link #respondedIds} that know of a catalog. */
  private int catalogAnswerCount = 1;

  /** The consecutive ticks for which the confirmation has lacked one node's response. */
  private int silentTickCount;

  public MembershipCheck(
      NodeSpec self,
      IdentityStore identities,
      CatalogCopy catalogCopy,
      EpochFence fence,
      ReplicaHost host,
      PeerMessenger peers,
      Storage storage) {
    this.self = self;
    this.identities = identities;
    this.catalogCopy = catalogCopy;
    this.fence = fence;
    this.host = host;
    this.peers = peers;
    this.storage = storage;
    log = storage.openLog(LOG_ID);
    if (log.getHardState().length > 0) {
      view = view.withSettled(decode(log.getHardState()));
      fence.recordVersion(view.settled().version());
    }
  }

  public void start(Timers timers, long electionTimeoutMillis) {
    timers.repeatWhile(
        Math.ceilDiv(electionTimeoutMillis, TICKS_PER_ELECTION_TIMEOUT), () -> true, this::onTick);
  }

  public void onRequest(int fromNodeId, MembershipRequest request) {
    identities.suggestAddress(fromNodeId, request.senderAddress());
    adoptView(request.view());
    if (identities.findIdentity() == null || catalogCopy.isLoaded()) {
      peers.send(fromNodeId, new MembershipResponse(request.bootId(), refreshView()));
    }
  }

  public void onResponse(int fromNodeId, MembershipResponse response) {
    adoptView(response.view());
    if (response.requestBootId() == identities.getBootId() && respondedIds.add(fromNodeId)) {
      catalogAnswerCount += response.view().catalogVersion() > 0 ? 1 : 0;
      confirmIfComplete();
    }
  }

  public void onNotice(MembershipNotice notice) {
    adoptSettled(notice.settled());
  }

  /** Returns the nodes without whose responses this node's replica of the catalog cannot vote. */
  public List<Integer> getAwaitedNodeIds() {
    List<Integer> silentIds = getSilentNodeIds();
    return isDispensable(silentIds) ? List.of() : silentIds;
  }

  /** Returns the catalog's newest settled membership that a peer has named, or an older one. */
  public SettledMembership getSettledMembership() {
    return view.settled();
  }

  private boolean isDispensable(List<Integer> silentIds) {
    return silentIds.size() == 1
        && Math.max(Set.copyOf(getUnconfirmedVoterIds()).size(), catalogAnswerCount)
            >= MIN_ANSWER_COUNT_WITH_SILENT_NODE;
  }

  private List<Integer> getSilentNodeIds() {
    List<Integer> voterIds = getUnconfirmedVoterIds();
    if (voterIds.isEmpty()) {
      return List.of();
    }
    List<Integer> hostIds = refreshView().hosts().stream().map(NodeSpec::id).toList();
    return Stream.of(voterIds, hostIds, identities.getUnlistedPeerIds())
        .flatMap(List::stream)
        .distinct()
        .filter(id -> id != self.id() && !respondedIds.contains(id) && !host.isExcluded(id))
        .toList();
  }

  private void onTick() {
    tickCount++;
    if (host.hasGroup(CATALOG_GROUP)) {
      host.recordSettledMembership(CATALOG_GROUP, refreshView().settled());
    }
    List<Integer> silentIds = getSilentNodeIds();
    silentTickCount = isDispensable(silentIds) ? silentTickCount + 1 : 0;
    for (int nodeId : silentIds) {
      peers.send(nodeId, new MembershipRequest(self.address(), identities.getBootId(), view));
    }
    confirmIfComplete();
    if (catalogCopy.getLeaderId() == self.id()) {
      notifyRemovedNodes(catalogCopy.getCatalog());
    }
    if (fence.isClosed()) {
      // If this node is obsolete, so are its peers.
      getNodesInTurn(catalogCopy.getCatalog().getNodes())
          .forEach(node -> peers.send(node.id(), new MembershipNotice(view.settled())));
    }
  }

  private void confirmIfComplete() {
    if (tickCount >= TICKS_PER_ELECTION_TIMEOUT
        && !getUnconfirmedVoterIds().isEmpty()
        && getAwaitedNodeIds().isEmpty()
        && (getSilentNodeIds().isEmpty() || silentTickCount >= SILENT_NODE_TIMEOUT_TICKS)) {
      host.confirmMembership(CATALOG_GROUP, view.settled());
    }
  }

  private List<Integer> getUnconfirmedVoterIds() {
    return catalogCopy.isLoaded() ? host.getUnconfirmedVoterIds(CATALOG_GROUP) : List.of();
  }

  /** Returns the few of {@code nodes} whose turn is this tick. */
  private List<NodeSpec> getNodesInTurn(List<NodeRow> nodes) {
    return LongStream.range(0, Math.min(MAX_NOTICES_PER_TICK, nodes.size()))
        .map(offset -> (tickCount * MAX_NOTICES_PER_TICK + offset) % nodes.size())
        .mapToObj(index -> nodes.get((int) index).spec())
        .toList();
  }

  /** Skips the removed nodes whose address a member has now. */
  private void notifyRemovedNodes(Catalog catalog) {
    for (NodeSpec removed : getNodesInTurn(catalog.getRemovedNodes())) {
      if (catalog.getNodes().stream()
          .noneMatch(member -> member.spec().address().equals(removed.address()))) {
        identities.suggestAddress(removed.id(), removed.address());
        peers.send(removed.id(), new MembershipNotice(refreshView().settled()));
      }
    }
  }

  /** Merges this node's own copy of the catalog into the view, and returns the view. */
  private MembershipView refreshView() {
    Catalog catalog = catalogCopy.getCatalog();
    ClusterIdentity identity = identities.findIdentity();
    if (catalog.getVersion() > view.catalogVersion()) {
      view =
          new MembershipView(view.settled(), catalog.getVersion(), getHosts(catalog, identity))
              .withSettled(catalog.getAssignment(CATALOG_GROUP).getSettledMembership());
    } else if (view.catalogVersion() == 0 && identity != null) {
      view = new MembershipView(view.settled(), 0, identity.nodes());
    }
    return view;
  }

  private void adoptView(MembershipView other) {
    adoptSettled(other.settled());
    if (identities.findIdentity() != null && other.catalogVersion() > view.catalogVersion()) {
      view = other.withSettled(view.settled());
      view.hosts().forEach(node -> identities.suggestAddress(node.id(), node.address()));
    }
  }

  /** A node with no cluster adopts nothing, since the sender may belong to any. */
  private void adoptSettled(SettledMembership settled) {
    if (identities.findIdentity() != null
        && settled.version() > refreshView().settled().version()) {
      view = view.withSettled(settled);
      fence.recordVersion(settled.version());
      log.saveHardState(encode(settled));
      storage.sync(() -> {});
    }
  }

  /**
   * Omits nodes with no replica, so that a dead node that has been replaced delays no restart. In a
   * cluster that has moved, only {@code identity} has the new addresses until there is a leader.
   */
  private static List<NodeSpec> getHosts(Catalog catalog, @Nullable ClusterIdentity identity) {
    Set<Integer> hostIds =
        catalog.getAssignments().stream()
            .flatMap(assignment -> assignment.getHostIds().stream())
            .collect(Collectors.toSet());
    return catalog.getNodes().stream()
        .map(
            node ->
                identity == null
                    ? node
                    : node.withAddress(identity.getAddress(node.getId(), node.spec().address())))
        .map(NodeRow::spec)
        .filter(node -> hostIds.contains(node.id()))
        .toList();
  }

  /** The stored form is varints: the number of voters, each voter, and the version. */
  private static byte[] encode(SettledMembership settled) {
    WireWriter writer = new WireWriter().writeVarint(settled.voters().size());
    settled.voters().forEach(writer::writeVarint);
    return writer.writeVarint(settled.version()).toByteArray();
  }

  private static SettledMembership decode(byte[] stored) {
    WireReader reader = new WireReader(stored);
    return new SettledMembership(reader.readList(WireReader::readCount), reader.readVarint());
  }
}
