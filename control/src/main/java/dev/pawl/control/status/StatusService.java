package dev.pawl.control.status;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.control.node.NodeReplicas;
import dev.pawl.control.node.PartitionLoops;
import dev.pawl.control.recovery.DiskRollbackDetector;
import dev.pawl.control.recovery.EpochFence;
import dev.pawl.control.recovery.MembershipCheck;
import dev.pawl.control.recovery.OverrideStore;
import dev.pawl.control.recovery.StatusSummary;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.RelayedPoll;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.NodeStatus.BlobStatus;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.quorum.Role;
import dev.pawl.storage.Storage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers the operator's status requests, on the control loop. */
public final class StatusService {
  private static final long POLL_TIMEOUT_MILLIS = 1_000;
  private static final long FORWARD_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_FORWARD_COUNT = 3;

  private record LoopStatus(List<ReplicaStatus> replicas, List<Integer> recentSenderIds) {}

  private final NodeSpec self;
  private final IdentityStore identities;
  private final OverrideStore overrides;
  private final CatalogCopy catalogCopy;
  private final ReplicaHost catalogHost;
  private final MembershipCheck membershipCheck;
  private final EpochFence fence;
  private final DiskRollbackDetector diskRollbackDetector;
  private final PartitionLoops loops;
  private final PeerMessenger peers;
  private final Timers timers;
  private final Supplier<ProcessUsage> processUsage;
  private final Storage storage;
  private final Clock clock;
  private final boolean hasQuarantinedData;
  private final int maxClusterVersion;
  private final Supplier<BlobStatus> blobStatus;
  private final Supplier<List<String>> oldClients;
  private final RequestErrors errors;

  public StatusService(
      NodeSpec self,
      IdentityStore identities,
      OverrideStore overrides,
      CatalogCopy catalogCopy,
      ReplicaHost catalogHost,
      MembershipCheck membershipCheck,
      EpochFence fence,
      DiskRollbackDetector diskRollbackDetector,
      PartitionLoops loops,
      PeerMessenger peers,
      Timers timers,
      Supplier<ProcessUsage> processUsage,
      Storage storage,
      Clock clock,
      boolean hasQuarantinedData,
      int maxClusterVersion,
      Supplier<BlobStatus> blobStatus,
      Supplier<List<String>> oldClients,
      RequestErrors errors) {
    this.errors = errors;
    this.blobStatus = blobStatus;
    this.oldClients = oldClients;
    this.maxClusterVersion = maxClusterVersion;
    this.self = self;
    this.identities = identities;
    this.overrides = overrides;
    this.catalogCopy = catalogCopy;
    this.catalogHost = catalogHost;
    this.membershipCheck = membershipCheck;
    this.fence = fence;
    this.diskRollbackDetector = diskRollbackDetector;
    this.loops = loops;
    this.peers = peers;
    this.timers = timers;
    this.processUsage = processUsage;
    this.storage = storage;
    this.clock = clock;
    this.hasQuarantinedData = hasQuarantinedData;
  }

  public void getNodeStatus(Responder responder) {
    List<Integer> nodeIds = identities.findIdentity() == null ? List.of() : getNodeIds();
    loops.gather(
        loop ->
            new LoopStatus(
                loop.getReplicaStatuses(),
                nodeIds.stream()
                    .filter(id -> loop.hasSentFrameWithin(id, NodeStatus.RECENT_FRAME_MILLIS))
                    .toList()),
        statuses -> replyOrFail(responder, () -> mergeStatuses(nodeIds, statuses)));
  }

  private NodeStatus mergeStatuses(List<Integer> nodeIds, List<LoopStatus> statuses) {
    return createNodeStatus(
        NodeReplicas.collect(catalogHost, statuses.stream().map(LoopStatus::replicas).toList()),
        nodeIds.stream()
            .filter(
                id ->
                    catalogHost.hasSentFrameWithin(id, NodeStatus.RECENT_FRAME_MILLIS)
                        || statuses.stream().anyMatch(loop -> loop.recentSenderIds().contains(id)))
            .toList());
  }

  /**
   * The catalog's leader polls, because it has a connection to every node. If it does not answer,
   * another voter does. A learner polls only as a last resort: in a large cluster, the handshakes
   * with every node would stall its partitions.
   */
  public void getClusterStatus(Responder responder) {
    Set<Integer> pollerIds = new LinkedHashSet<>();
    if (!responder.isFromPeer()) {
      pollerIds.add(catalogCopy.getLeaderId());
      if (catalogCopy.getCatalog().isEmpty()) {
        pollerIds.addAll(getNodeIds());
      } else {
        List<Integer> voterIds =
            catalogCopy.getCatalog().getAssignment(Routing.CATALOG_GROUP).target();
        if (!voterIds.contains(self.id())) {
          pollerIds.addAll(voterIds);
        }
      }
      pollerIds.removeAll(List.of(Replica.NO_NODE, self.id()));
    }
    forwardOrPoll(responder, pollerIds.stream().limit(MAX_FORWARD_COUNT).toList());
  }

  private void forwardOrPoll(Responder responder, List<Integer> pollerIds) {
    if (!pollerIds.isEmpty()) {
      peers.call(
          pollerIds.getFirst(),
          Frames.NO_GROUP,
          new GetClusterStatus(),
          FORWARD_TIMEOUT_MILLIS,
          responder::reply,
          _ -> forwardOrPoll(responder, pollerIds.subList(1, pollerIds.size())));
    } else if (responder.isFromPeer() && catalogCopy.getCatalog().isEmpty()) {
      responder.fail(ErrorCode.NOT_INITIALIZED, "node " + self.id() + " has no catalog yet");
    } else {
      Catalog catalog =
          catalogCopy.getCatalog().isEmpty() ? createCatalogOfNodes() : catalogCopy.getCatalog();
      new RelayedPoll<>(
              peers,
              catalog.getNodes().stream().map(NodeRow::getId).toList(),
              new GetNodeStatus(),
              statuses ->
                  replyOrFail(
                      responder,
                      () ->
                          StatusSummary.summarize(
                              catalog, membershipCheck.getSettledMembership(), statuses)))
          .start(self.id(), timers, POLL_TIMEOUT_MILLIS);
    }
  }

  private void replyOrFail(Responder responder, Supplier<Record> status) {
    try {
      responder.reply(status.get());
    } catch (RuntimeException e) {
      responder.fail(errors.reportError(e));
    }
  }

  /** Returns what the node's identity tells of the catalog: the nodes, and no partition. */
  private Catalog createCatalogOfNodes() {
    ClusterIdentity identity = identities.getIdentity();
    Transaction transaction = new Transaction(Catalog.EMPTY);
    transaction.put(
        new ClusterRow(
            identity.clusterId(),
            Catalog.EMPTY.getPartitioner(),
            identity.loopCount(),
            identity.addressRevision(),
            0));
    transaction.put(new Assignment(Routing.CATALOG_GROUP, 0, List.of(), List.of(), 0, List.of()));
    identity.nodes().forEach(node -> transaction.put(new NodeRow(node, NodeState.ACTIVE)));
    return transaction.getCatalog();
  }

  private NodeStatus createNodeStatus(List<ReplicaStatus> replicas, List<Integer> recentSenderIds) {
    List<NodeStatus.Wait> waits = new ArrayList<>();
    List<NodeStatus.Wait> lossWaits = new ArrayList<>();
    long highestEpoch = overrides.getHistoryEpoch();
    for (ReplicaStatus replica : replicas) {
      highestEpoch = Math.max(highestEpoch, replica.getHistoryEpoch());
      replica
          .blockingFlaggedIds()
          .forEach(nodeId -> lossWaits.add(new NodeStatus.Wait(replica.groupId(), nodeId)));
      replica
          .awaitedNodeIds()
          .forEach(nodeId -> waits.add(new NodeStatus.Wait(replica.groupId(), nodeId)));
    }
    membershipCheck
        .getAwaitedNodeIds()
        .forEach(nodeId -> waits.add(new NodeStatus.Wait(Routing.CATALOG_GROUP, nodeId)));
    return new NodeStatus(
        self,
        identities.getBootId(),
        identities.getStoredClusterId(),
        identities.getLoopCount(),
        catalogCopy.getLeaderId(),
        catalogCopy.isCurrent() && !fence.isClosed(),
        getGroupIds(replicas, _ -> true),
        getGroupIds(replicas, replica -> replica.role() == Role.LEADER),
        getGroupIds(replicas, ReplicaStatus::isRecovering),
        waits,
        processUsage.get(),
        getGroupIds(replicas, ReplicaStatus::hasLostData),
        getGroupIds(replicas, replica -> replica.lastIndex() > 0),
        lossWaits,
        highestEpoch,
        Math.max(overrides.getIdFloor(), catalogCopy.getCatalog().getCounters().getHighestId()),
        !storage.hasFreeSpace(),
        hasQuarantinedData,
        identities.findRegisteredAddress(),
        overrides.getGivenUpNodeIds(),
        replicas.stream().flatMap(StatusService::getPromotionWaits).toList(),
        getReducedGroups(replicas),
        diskRollbackDetector.getMarks(),
        diskRollbackDetector.hasRecovered(),
        maxClusterVersion,
        getGroupIds(replicas, replica -> !replica.isWarm()).size(),
        storage.getTenantLimitBytes() != Long.MAX_VALUE,
        TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos()),
        diskRollbackDetector.getProvenLagMillis(),
        getGroupIds(replicas, replica -> replica.isSuspended() && !replica.needsSecondVoter()),
        getGroupIds(replicas, ReplicaStatus::needsSecondVoter),
        replicas.stream().anyMatch(ReplicaStatus::isDiskStalled),
        catalogHost.isStopping() || (catalogHost.isLeadershipDeclined() && !fence.isClosed()),
        catalogCopy.getLeaderId() == self.id() ? catalogHost.getSkewedClockNodeIds() : List.of(),
        getGroupIds(replicas, ReplicaStatus::isCopyingHistory).size(),
        getGroupIds(replicas, ReplicaStatus::isStuck),
        clock.getEpochMillis(),
        clock.getIgnoredJumpMillis(),
        clock.isProvisional(),
        catalogHost.getOverrideDelayMillis(),
        blobStatus.get(),
        oldClients.get(),
        recentSenderIds,
        getGroupIds(replicas, ReplicaStatus::isHistoryCopyDeferred));
  }

  /** A demoted replica's membership may be outdated, so only the voters report. */
  private List<NodeStatus.ReducedGroup> getReducedGroups(List<ReplicaStatus> replicas) {
    return replicas.stream()
        .filter(replica -> replica.leaderId() == Replica.NO_NODE)
        .filter(replica -> replica.membership().isVoter(self.id()))
        .map(
            replica ->
                new NodeStatus.ReducedGroup(
                    replica.groupId(),
                    replica.membership().getCriticalVoters(),
                    replica.membership().demoted()))
        .filter(group -> !group.voterIds().isEmpty())
        .toList();
  }

  /** A replica may not have learned of its own demotion yet, so the others report it too. */
  private static Stream<NodeStatus.Wait> getPromotionWaits(ReplicaStatus replica) {
    return replica.membership().getAllMembers().stream()
        .filter(replica.membership()::awaitsPromotion)
        .map(nodeId -> new NodeStatus.Wait(replica.groupId(), nodeId));
  }

  private List<Integer> getNodeIds() {
    return identities.getIdentity().nodes().stream().map(NodeSpec::id).toList();
  }

  private static List<Integer> getGroupIds(
      List<ReplicaStatus> replicas, Predicate<ReplicaStatus> filter) {
    return replicas.stream().filter(filter).map(ReplicaStatus::groupId).toList();
  }
}
