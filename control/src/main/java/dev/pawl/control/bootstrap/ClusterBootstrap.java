package dev.pawl.control.bootstrap;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.placement.Candidate;
import dev.pawl.control.placement.VoterPlanner;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.control.service.NodeCommands;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.host.ReplicaHost;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a cluster, and brings nodes that have none into one, on the control loop.
 *
 * <p>The listed node with the lowest id coordinates an init, so that concurrent ones cannot split
 * the nodes. It checks that none has a cluster, stores the new identity, and invites the catalog's
 * other voters. The catalog's leader then invites every node that does not report, which is also
 * how a node with an empty disk returns.
 */
public final class ClusterBootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBootstrap.class);
  private static final int MAX_NODE_COUNT = 1_000;
  private static final long PROBE_TIMEOUT_MILLIS = 5_000;
  private static final long INIT_TIMEOUT_MILLIS = 20_000;
  private static final long INVITATION_INTERVAL_MILLIS = 500;

  private record PendingInit(InitCluster request, List<Responder> responders) {}

  private final int nodeId;
  private final IdentityStore identities;
  private final CatalogCopy catalogCopy;
  private final ReplicaHost host;
  private final PeerMessenger peers;
  private final Timers timers;
  private final RandomGenerator random;
  private final Supplier<List<Integer>> membershipAwaitedIds;
  private @Nullable PendingInit pendingInit;

  /** The nodes that invitations have listed since the catalog last had a leader. */
  private final Map<Integer, NodeSpec> invitedNodesById = new TreeMap<>();

  /** Whether an invitation has listed other nodes than this node knew. */
  private boolean isIntroductionDue;

  /** {@code membershipAwaitedIds} lists the nodes that must confirm the catalog's membership. */
  public ClusterBootstrap(
      int nodeId,
      IdentityStore identities,
      CatalogCopy catalogCopy,
      ReplicaHost host,
      PeerMessenger peers,
      Timers timers,
      RandomGenerator random,
      Supplier<List<Integer>> membershipAwaitedIds) {
    this.membershipAwaitedIds = membershipAwaitedIds;
    this.nodeId = nodeId;
    this.identities = identities;
    this.catalogCopy = catalogCopy;
    this.host = host;
    this.peers = peers;
    this.timers = timers;
    this.random = random;
  }

  /** Opens the catalog, if the node has a cluster. */
  public void start() {
    if (identities.findIdentity() != null) {
      identities.publishAddresses();
      openCatalog();
    }
    String registeredAddress = identities.findRegisteredAddress();
    if (registeredAddress != null) {
      LOG.error("{}", identities.describeAddressMismatch(registeredAddress));
    }
  }

  public void onInit(Responder responder, InitCluster request) {
    if (pendingInit != null && pendingInit.request().equals(request)) {
      pendingInit.responders().add(responder);
      return;
    }
    requireValid(request);
    identities.requireDurable();
    requireNoCluster(nodeId, identities.getStoredClusterId());
    if (pendingInit != null) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "an init with other nodes is in progress");
    }
    request.nodes().forEach(node -> identities.suggestAddress(node.id(), node.address()));
    int coordinatorId = request.nodes().stream().mapToInt(NodeSpec::id).min().orElseThrow();
    if (coordinatorId != nodeId) {
      peers.call(
          coordinatorId,
          Frames.NO_GROUP,
          request,
          INIT_TIMEOUT_MILLIS,
          responder::reply,
          responder::fail);
      return;
    }
    PendingInit init = new PendingInit(request, new ArrayList<>(List.of(responder)));
    pendingInit = init;
    Consumer<Failure> onFailure = failure -> finishInit(init, waiting -> waiting.fail(failure));
    probeNodes(request.nodes(), statuses -> createCluster(request, statuses), onFailure);
    String reason = "the catalog elected no leader within " + INIT_TIMEOUT_MILLIS + " ms";
    timers.schedule(
        INIT_TIMEOUT_MILLIS, () -> onFailure.accept(Failure.of(ErrorCode.OUTCOME_UNKNOWN, reason)));
  }

  /** Answers the init that this node coordinates, if any. */
  public void onCatalogExists() {
    if (pendingInit != null) {
      finishInit(pendingInit, responder -> responder.reply(new Done()));
    }
  }

  /** Checks that each node runs with this node's loop count, and has no cluster. */
  public void probeNodes(
      List<NodeSpec> nodes,
      Consumer<Collection<NodeStatus>> onJoinable,
      Consumer<Failure> onFailure) {
    long clusterId = identities.getClusterId();
    nodes.forEach(node -> identities.suggestAddress(node.id(), node.address()));
    peers.callAll(
        nodes.stream().map(NodeSpec::id).toList(),
        new GetNodeStatus(),
        PROBE_TIMEOUT_MILLIS,
        statuses -> {
          try {
            if (identities.getClusterId() != clusterId) {
              requireNoCluster(nodeId, identities.getClusterId());
            }
            statuses.values().forEach(status -> requireJoinable(status, clusterId));
            nodes.forEach(node -> requireAnswer(node, statuses));
            if (clusterId == NodeStatus.NO_CLUSTER) {
              statuses.values().forEach(ClusterBootstrap::requireNoQuarantinedData);
            }
          } catch (PawlException e) {
            onFailure.accept(e.toFailure());
            return;
          }
          onJoinable.accept(statuses.values());
        });
  }

  public void invite(int peerId) {
    if (peerId != nodeId) {
      ClusterIdentity identity = identities.getIdentity().withNodes(getKnownNodes());
      peers.send(peerId, new ControlMessage.Invitation(identity, getRemovedNodeIds(identity)));
    }
  }

  /** After a restart, the catalog's copy may lack a removal that {@code identity} has. */
  private List<Integer> getRemovedNodeIds(ClusterIdentity identity) {
    Catalog catalog = catalogCopy.getCatalog();
    return Stream.concat(catalog.getNodes().stream(), catalog.getRemovedNodes().stream())
        .map(NodeRow::getId)
        .filter(id -> !identity.hasNode(id))
        .toList();
  }

  public void onInvitation(ControlMessage.Invitation invitation) {
    ClusterIdentity invited = invitation.identity();
    ClusterIdentity stored = identities.findStoredIdentity();
    if (stored != null
        && !identities.isRemoved()
        && invited.clusterId() == stored.clusterId()
        && invited.addressRevision() > stored.addressRevision()) {
      if (AddressProposals.hasClusterMoved(stored, invited)
          && !replacesAllAddresses(invitation, stored)) {
        return;
      }
      adoptAddresses(
          stored.withAddresses(
              node -> invited.getAddress(node.id(), node.address()), invited.addressRevision()));
    }
    if (invited.clusterId() == identities.getClusterId()) {
      invited.nodes().forEach(node -> identities.suggestAddress(node.id(), node.address()));
      int knownCount = getKnownNodes().size();
      invited.nodes().forEach(node -> invitedNodesById.put(node.id(), node));
      int mergedCount = getKnownNodes().size();
      isIntroductionDue |= mergedCount > Math.min(knownCount, invited.nodes().size());
    } else if (stored == null && invited.hasNode(nodeId)) {
      if (!identities.hasOwnAddress(invited)) {
        LOG.error("{}", identities.describeAddressMismatch(invited.getAddress(nodeId, "")));
        return;
      }
      if (invited.loopCount() != identities.getLoopCount()) {
        LOG.error(
            "Cannot join: the cluster has {} loops, and this node {}",
            invited.loopCount(),
            identities.getLoopCount());
        return;
      }
      LOG.info("Joining cluster {}", Long.toHexString(invited.clusterId()));
      if (pendingInit != null) {
        Failure failure = createAlreadyExists(nodeId).toFailure();
        finishInit(pendingInit, responder -> responder.fail(failure));
      }
      identities.save(invited, this::openCatalog);
    }
  }

  /**
   * Returns whether {@code invitation} has this process's address, and one for every other node of
   * {@code stored} that is still a member. With one old address left, a copy reaches the original.
   */
  private boolean replacesAllAddresses(
      ControlMessage.Invitation invitation, ClusterIdentity stored) {
    ClusterIdentity invited = invitation.identity();
    return invited.hasNode(nodeId)
        && identities.hasOwnAddress(invited)
        && stored.nodes().stream()
            .map(NodeSpec::id)
            .allMatch(id -> invited.hasNode(id) || invitation.removedNodeIds().contains(id));
  }

  /** Returns the cluster's nodes, and those that an outdated copy of the catalog may lack. */
  public List<NodeSpec> getKnownNodes() {
    Map<Integer, NodeSpec> nodesById = new TreeMap<>(invitedNodesById);
    identities.getIdentity().nodes().forEach(node -> nodesById.put(node.id(), node));
    return List.copyOf(nodesById.values());
  }

  /** Stores newer addresses, and joins the cluster if this node was waiting for its own. */
  void adoptAddresses(ClusterIdentity next) {
    if (identities.findIdentity() != null) {
      identities.save(next, () -> {});
    } else if (identities.hasOwnAddress(next)) {
      LOG.info("The cluster has registered this node's address");
      identities.save(next, this::openCatalog);
    }
  }

  private void createCluster(InitCluster request, Collection<NodeStatus> statuses) {
    int clusterVersion =
        statuses.stream().mapToInt(NodeStatus::maxClusterVersion).min().orElseThrow();
    List<Integer> voterIds =
        VoterPlanner.planVoters(
            request.nodes().stream().map(Candidate::ofAvailable).toList(), List.of(nodeId));
    Partitioner partitioner =
        new Partitioner(random.nextLong(), random.nextLong(), request.partitionCount());
    long clusterId = random.nextLong(1, Long.MAX_VALUE);
    LOG.info(
        "Creating cluster {} with {} nodes", Long.toHexString(clusterId), request.nodes().size());
    identities.save(
        new ClusterIdentity(
            clusterId,
            identities.getLoopCount(),
            request.nodes().stream().sorted(Comparator.comparingInt(NodeSpec::id)).toList(),
            statuses.stream().map(NodeStatus::bootId).toList(),
            new ClusterIdentity.Genesis(partitioner, voterIds, clusterVersion),
            0),
        () -> {
          openCatalog();
          inviteVoters();
        });
  }

  private void openCatalog() {
    ClusterIdentity.Genesis genesis = identities.getIdentity().genesis();
    if (genesis != null && genesis.voterIds().contains(nodeId)) {
      host.bootstrapGroup(Routing.CATALOG_GROUP, genesis.voterIds());
    } else {
      host.openGroup(Routing.CATALOG_GROUP);
    }
    if (identities.isInitialBoot()) {
      host.markIntact(Routing.CATALOG_GROUP);
    }
    timers.repeatWhile(INVITATION_INTERVAL_MILLIS, () -> true, this::inviteVoters);
  }

  /**
   * A voter or demoted replica with an empty disk may be needed to elect a leader, or for the
   * recovery without which that leader commits nothing and starts no controller.
   */
  private void inviteVoters() {
    ReplicaStatus status = host.getStatus(Routing.CATALOG_GROUP);
    if (status.leaderId() != Replica.NO_NODE) {
      invitedNodesById.clear();
      isIntroductionDue = false;
    } else if (status.hasLostData() && isIntroductionDue) {
      // Survivors whose catalogs differ in age may each invite this emptied node, and not know of
      // one another. An operator's override must reach them all, whichever node receives it.
      isIntroductionDue = false;
      getKnownNodes().forEach(node -> invite(node.id()));
    }
    ClusterIdentity.Genesis genesis = identities.getIdentity().genesis();
    List<Integer> voterIds =
        genesis != null ? genesis.voterIds() : status.membership().getAllVoters();
    Set<Integer> invitedIds = new TreeSet<>(status.awaitedNodeIds());
    if (status.leaderId() == Replica.NO_NODE && voterIds.contains(nodeId)) {
      invitedIds.addAll(voterIds);
    }
    // A node that has missed the cluster's move answers nothing until it learns its address.
    invitedIds.addAll(membershipAwaitedIds.get());
    invitedIds.forEach(this::invite);
  }

  private void finishInit(PendingInit init, Consumer<Responder> answer) {
    init.responders().forEach(answer);
    init.responders().clear();
    if (pendingInit != null && pendingInit.responders().isEmpty()) {
      pendingInit = null;
    }
  }

  private void requireValid(InitCluster request) {
    requireRange("partition count", request.partitionCount(), InitCluster.MAX_PARTITION_COUNT);
    requireRange("node count", request.nodes().size(), MAX_NODE_COUNT);
    for (int index = 0; index < request.nodes().size(); index++) {
      NodeCommands.requireNewNode(request.nodes().get(index), request.nodes().subList(0, index));
    }
    if (request.nodes().stream().noneMatch(node -> node.id() == nodeId)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "init was sent to node " + nodeId + ", which it does not list");
    }
  }

  /** A node may already have joined {@code clusterId}, if this is a retry. */
  private void requireJoinable(NodeStatus status, long clusterId) {
    if (status.clusterId() != clusterId) {
      requireNoCluster(status.spec().id(), status.clusterId());
    }
    if (status.loopCount() != identities.getLoopCount()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "node %d has %d loops and node %d has %d; all nodes of a cluster need the same number"
              .formatted(
                  status.spec().id(), status.loopCount(), nodeId, identities.getLoopCount()));
    }
  }

  /** The operator may be trying to bring back the cluster that those files belong to. */
  private static void requireNoQuarantinedData(NodeStatus status) {
    if (status.hasQuarantinedData()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          ("node %d has the damaged data of an earlier cluster, in damaged-N/ of its data directory."
                  + " To recover that cluster, start its other nodes, or replace the directory with a copy. To"
                  + " create an empty cluster instead, move damaged-N/ elsewhere and restart the node")
              .formatted(status.spec().id()));
    }
  }

  private static void requireAnswer(NodeSpec node, Map<Integer, NodeStatus> statuses) {
    if (!statuses.containsKey(node.id())) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "node %d at %s did not answer: it is down, has another id, or belongs to another cluster"
              .formatted(node.id(), node.address()));
    }
  }

  private static void requireNoCluster(int checkedNodeId, long clusterId) {
    if (clusterId != NodeStatus.NO_CLUSTER) {
      throw createAlreadyExists(checkedNodeId);
    }
  }

  private static PawlException createAlreadyExists(int memberId) {
    return new PawlException(
        ErrorCode.ALREADY_EXISTS, "node " + memberId + " already belongs to a cluster");
  }

  private static void requireRange(String name, int value, int max) {
    if (value < 1 || value > max) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "%s %d is not in [1, %d]".formatted(name, value, max));
    }
  }
}
