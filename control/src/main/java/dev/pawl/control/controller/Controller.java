package dev.pawl.control.controller;

import static dev.pawl.control.placement.MovePlanner.subtract;
import static java.util.Objects.requireNonNull;

import dev.pawl.control.ControlConfig;
import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.ClusterRow;
import dev.pawl.control.catalog.Row.NodeRow;
import dev.pawl.control.catalog.Row.NodeState;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.placement.Candidate;
import dev.pawl.control.placement.LeaderPlanner;
import dev.pawl.control.placement.MovePlanner;
import dev.pawl.control.placement.RepairForecast;
import dev.pawl.control.placement.ReplicaPlanner;
import dev.pawl.control.placement.VoterPlanner;
import dev.pawl.control.rpc.ClusterIdentity;
import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.quorum.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Heals and balances the cluster during one term of the catalog's leader, on the control loop. It
 * only writes {@link Assignment}s, which each node's reconciler carries out, so the next leader
 * continues from the catalog alone.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
  private static final long TICK_MILLIS = 250;
  private static final long INVITATION_INTERVAL_MILLIS = 1_000;

  /** Nodes that join or leave within this time of the first get one plan. */
  private static final long PLAN_DELAY_MILLIS = 2_000;

  /** Moves that restore no lost replica get this fraction of a node's limit. */
  private static final int REBALANCING_DIVISOR = 4;

  private static final int MIN_COMPLETE_VOTER_COUNT = 2;

  private final CatalogWriter writer;
  private final Timers timers;
  private final Executor planExecutor;
  private final int maxMovesPerNode;
  private final Supplier<ReplicaStatus> catalogStatus;
  private final NodeMonitor monitor;
  private final LeaderBalancer leaderBalancer;
  private List<Candidate> candidates = List.of();
  private @Nullable CompletableFuture<List<List<Integer>>> plan;

  /** Null until a node is found down under the present plan. */
  private @Nullable CompletableFuture<RepairForecast> forecast;

  private long planDueMillis;
  private int partitionCount;

  /**
   * Starts the controller.
   *
   * @param planExecutor runs the planners, which take most of an election timeout for 1,000 nodes
   * @param inviteNode is called for each node that does not report
   */
  public Controller(
      CatalogWriter writer,
      ControlConfig config,
      Timers timers,
      Executor planExecutor,
      Supplier<ReplicaStatus> catalogStatus,
      IntConsumer inviteNode) {
    this.writer = writer;
    this.timers = timers;
    this.planExecutor = planExecutor;
    this.maxMovesPerNode = config.maxMovesPerNode();
    this.catalogStatus = catalogStatus;
    monitor = new NodeMonitor(timers, config.replaceAfterMillis());
    leaderBalancer = new LeaderBalancer(timers, planExecutor, monitor::isUp);
    planDueMillis = timers.getMonotonicMillis() + PLAN_DELAY_MILLIS;
    Runnable inviteSilentNodes =
        () ->
            writer.getCatalog().getNodes().stream()
                .mapToInt(NodeRow::getId)
                .filter(id -> !monitor.isUp(id))
                .forEach(inviteNode);
    inviteSilentNodes.run();
    timers.repeatWhile(INVITATION_INTERVAL_MILLIS, writer::isOpen, inviteSilentNodes);
    timers.repeatWhile(TICK_MILLIS, writer::isOpen, () -> writer.update(this::onTick));
  }

  /** Writes the first version of a new cluster's catalog. */
  public static void createCatalog(Transaction transaction, ClusterIdentity identity) {
    ClusterIdentity.Genesis genesis = requireNonNull(identity.genesis());
    long version = transaction.getVersion();
    transaction.put(
        new ClusterRow(
            identity.clusterId(),
            genesis.partitioner(),
            identity.loopCount(),
            identity.addressRevision(),
            genesis.clusterVersion()));
    identity.nodes().forEach(node -> transaction.put(new NodeRow(node, NodeState.ACTIVE)));
    transaction.put(
        new Assignment(
            Routing.CATALOG_GROUP,
            version,
            genesis.voterIds(),
            genesis.voterIds(),
            version,
            List.of()));
    List<List<Integer>> layout =
        LeaderPlanner.planNewCluster(
            identity.nodes().stream().map(Candidate::ofAvailable).toList(),
            genesis.partitioner().partitionCount(),
            identity.loopCount());
    for (int index = 0; index < layout.size(); index++) {
      transaction.put(Assignment.ofNewPartition(index + 1, version, layout.get(index), 0));
    }
  }

  /** Records what changed while the catalog could have no leader: addresses, and the loop count. */
  public static void adoptIdentity(Transaction transaction, ClusterIdentity identity) {
    Catalog catalog = transaction.getCatalog();
    ClusterRow cluster = catalog.getCluster().withLoopCount(identity.loopCount());
    if (identity.addressRevision() > cluster.addressRevision()) {
      cluster = cluster.withAddressRevision(identity.addressRevision());
      for (NodeRow node : catalog.getNodes()) {
        transaction.put(node.withAddress(identity.getAddress(node.getId(), node.spec().address())));
      }
    }
    if (!cluster.equals(catalog.getCluster())) {
      transaction.put(cluster);
    }
  }

  /** Returns the nodes as placement sees them now. */
  public List<Candidate> classifyNodes() {
    return writer.getCatalog().getNodes().stream().map(monitor::classify).toList();
  }

  public void onReport(int nodeId, ControlMessage.Report report) {
    monitor.onReport(nodeId, report);
    leaderBalancer.onReport(nodeId, report);
    if (!report.takeoverRequests().isEmpty()) {
      writer.update(transaction -> TakeoverVotes.castVotes(transaction, report.takeoverRequests()));
    }
  }

  private void onTick(Transaction transaction) {
    raiseClusterVersion(transaction);
    settleAssignments(transaction);
    removeDrainedNodes(transaction);
    giveUpLostVoters(transaction.getCatalog());
    List<List<Integer>> layout = updatePlan(transaction.getCatalog());
    if (layout == null) {
      return;
    }
    moveCatalogVoters(transaction);
    List<Assignment> partitions = getPartitions(transaction.getCatalog());
    List<Assignment> misplaced =
        partitions.stream()
            .filter(partition -> !partition.hasTargetNodes(layout.get(partition.groupId() - 1)))
            .toList();
    if (!misplaced.isEmpty()) {
      startMoves(transaction, layout, misplaced);
    } else if (partitions.stream().allMatch(this::isStable)) {
      leaderBalancer.balance(transaction, partitions);
      return;
    }
    balanceIfNodeIsDown(transaction);
  }

  private void balanceIfNodeIsDown(Transaction transaction) {
    Catalog catalog = transaction.getCatalog();
    List<Assignment> partitions = getPartitions(catalog);
    if (partitions.stream()
        .allMatch(partition -> partition.settled().stream().allMatch(monitor::isUp))) {
      return;
    }
    if (forecast == null) {
      forecast = startPlanner(catalog, RepairForecast::compute);
    }
    if (forecast.isDone()) {
      leaderBalancer.balanceDuringFault(transaction, partitions, forecast.join());
    }
  }

  private interface Planner<T> {
    T computePlan(List<Candidate> nodes, List<List<Integer>> current, int loopCount);
  }

  private <T> CompletableFuture<T> startPlanner(Catalog catalog, Planner<T> planner) {
    List<Candidate> nodes = candidates;
    List<List<Integer>> current = getPartitions(catalog).stream().map(Assignment::target).toList();
    int loopCount = catalog.getCluster().loopCount();
    return CompletableFuture.supplyAsync(
        () -> planner.computePlan(nodes, current, loopCount), planExecutor);
  }

  private void raiseClusterVersion(Transaction transaction) {
    Catalog catalog = transaction.getCatalog();
    int version =
        catalog.getNodes().stream()
            .mapToInt(node -> monitor.getMaxClusterVersion(node.getId()))
            .min()
            .orElse(0);
    int currentVersion = catalog.getCluster().clusterVersion();
    if (currentVersion <= ClusterFeature.LAST_AUTOMATIC_VERSION) {
      version = Math.min(version, ClusterFeature.LAST_AUTOMATIC_VERSION);
    }
    if (version > currentVersion) {
      LOG.info("Raising the cluster version to {}, which every node supports", version);
      transaction.put(catalog.getCluster().withClusterVersion(version));
    }
  }

  private void settleAssignments(Transaction transaction) {
    Catalog catalog = transaction.getCatalog();
    for (Assignment assignment : catalog.getAssignments()) {
      if (assignment.isSettled() && monitor.hasReducedLeader(assignment)) {
        // Settling again raises the version, which supersedes old disks of the reduced group.
        transaction.put(assignment.unsettle(transaction.getVersion()));
      } else if (assignment.isSettled() || isReached(assignment)) {
        List<Integer> retainedIds = findRetainedIds(catalog, assignment);
        boolean isDue =
            assignment.isSettled()
                ? !retainedIds.equals(assignment.retained())
                : catalog.isEnabled(ClusterFeature.RETAINED_REPLICAS)
                    || !isAnyNewVoterCopying(assignment);
        if (isDue) {
          transaction.put(assignment.settle(transaction.getVersion(), retainedIds));
        }
      }
    }
  }

  /**
   * A former replica stays until no voter has a gap in its history. A dead node that the operator
   * removes goes once two voters have none, or when a loss of its data is accepted. Voters whose
   * volumes defer their copies are awaited only if fewer than two others remain, and only by a
   * former replica that has space for history itself.
   */
  private List<Integer> findRetainedIds(Catalog catalog, Assignment assignment) {
    if (assignment.isFinished()
        || assignment.isNew()
        || assignment.groupId() == Routing.CATALOG_GROUP
        || !catalog.isEnabled(ClusterFeature.RETAINED_REPLICAS)) {
      return List.of();
    }
    long completeCount =
        assignment.target().stream()
            .filter(id -> monitor.isUp(id) && monitor.hasCompleteHistory(id, assignment))
            .count();
    Predicate<Integer> isDispensable =
        id ->
            monitor.isGivenUp(id)
                || (completeCount >= MIN_COMPLETE_VOTER_COUNT
                    && monitor.isDead(id)
                    && catalog.getNodes().stream()
                        .anyMatch(node -> node.getId() == id && node.state() == NodeState.LEAVING));
    if (completeCount == assignment.target().size()) {
      if (!isAwaitingSpace(assignment)) {
        return List.of();
      }
      isDispensable = isDispensable.or(id -> monitor.lacksSpaceForHistory(id, assignment));
    }
    return assignment.getFormerHostIds().stream().filter(isDispensable.negate()).toList();
  }

  /** Returns whether low volumes leave fewer than two voters that can copy the history. */
  private boolean isAwaitingSpace(Assignment assignment) {
    long deferredCount =
        assignment.target().stream()
            .filter(id -> monitor.isHistoryCopyDeferred(id, assignment))
            .count();
    return deferredCount > 0
        && assignment.target().size() - deferredCount < MIN_COMPLETE_VOTER_COUNT;
  }

  /** A node of release 0.2.0 retains no replica, so there the whole move waits for the copy. */
  private boolean isAnyNewVoterCopying(Assignment assignment) {
    return assignment.groupId() != Routing.CATALOG_GROUP
        && !assignment.isNew()
        && subtract(assignment.target(), assignment.settled()).stream()
            .anyMatch(id -> !monitor.hasCompleteHistory(id, assignment) && !monitor.isDead(id));
  }

  /**
   * A move settles when a majority of its voters has caught up, and each of the others is down.
   * Until then, the group cannot demote one that is down.
   */
  private boolean isReached(Assignment assignment) {
    if (assignment.groupId() == Routing.CATALOG_GROUP) {
      return assignment.isReachedBy(catalogStatus.get());
    }
    Predicate<Integer> hasArrived = nodeId -> monitor.hasArrived(nodeId, assignment);
    return assignment.isNew()
        ? assignment.target().stream().anyMatch(hasArrived)
        : 2 * assignment.target().stream().filter(hasArrived).count() > assignment.target().size()
            && assignment.target().stream().allMatch(hasArrived.or(monitor::isSilent));
  }

  private void removeDrainedNodes(Transaction transaction) {
    Catalog catalog = transaction.getCatalog();
    for (NodeRow node : catalog.getNodes()) {
      if (node.state() == NodeState.LEAVING
          && !(catalog.isEnabled(ClusterFeature.BLOBS) && monitor.mayHoldBlobs(node.getId()))
          && catalog.getAssignments().stream()
              .noneMatch(assignment -> assignment.getHostIds().contains(node.getId()))) {
        LOG.info("Removing node {}, which has no replica left", node.getId());
        transaction.put(new NodeRow(node.spec(), NodeState.REMOVED));
      }
    }
  }

  /** A group that an accepted loss has reduced must not wait for the replacement timeout. */
  private void giveUpLostVoters(Catalog catalog) {
    Membership membership = catalogStatus.get().membership();
    for (Assignment assignment : catalog.getAssignments()) {
      Predicate<Integer> isLost =
          assignment.groupId() == Routing.CATALOG_GROUP
              ? id -> !membership.isVoter(id) && !membership.demoted().contains(id)
              : _ -> monitor.hasReducedLeader(assignment);
      assignment.settled().stream()
          .filter(id -> monitor.isSilent(id) && assignment.target().contains(id))
          .filter(isLost)
          .forEach(monitor::markGivenUp);
    }
  }

  /**
   * Returns the planned layout, or null while a change to the nodes or partitions awaits a new one.
   */
  private @Nullable List<List<Integer>> updatePlan(Catalog catalog) {
    List<Candidate> latest = catalog.getNodes().stream().map(monitor::classify).toList();
    boolean hasNewPartitions = partitionCount != catalog.getPartitionCount();
    if (hasNewPartitions) {
      partitionCount = catalog.getPartitionCount();
      leaderBalancer.setPartitionCount(partitionCount);
    }
    if (plan != null && (hasNewPartitions || !latest.equals(candidates))) {
      plan.cancel(false);
      plan = null;
      forecast = null;
      boolean hasNodeDied =
          latest.stream().anyMatch(node -> node.isDead() && !candidates.contains(node));
      planDueMillis = timers.getMonotonicMillis() + (hasNodeDied ? 0 : PLAN_DELAY_MILLIS);
    }
    candidates = latest;
    if (plan == null && timers.getMonotonicMillis() >= planDueMillis) {
      plan = startPlanner(catalog, Controller::planReplicas);
    }
    return plan != null && plan.isDone() ? plan.join() : null;
  }

  private static List<List<Integer>> planReplicas(
      List<Candidate> nodes, List<List<Integer>> current, int loopCount) {
    List<List<Integer>> layout = ReplicaPlanner.planReplicas(nodes, current, loopCount);
    if (!layout.equals(current)) {
      LOG.info(
          "Moving replicas; dead or draining nodes: {}",
          nodes.stream().filter(Candidate::isEvicted).map(Candidate::id).toList());
    }
    return layout;
  }

  private void moveCatalogVoters(Transaction transaction) {
    Assignment assignment = transaction.getCatalog().getAssignment(Routing.CATALOG_GROUP);
    List<Integer> voterIds = VoterPlanner.planVoters(candidates, assignment.target());
    if (!assignment.hasTargetNodes(voterIds)) {
      LOG.info("Changing the catalog's voters from {} to {}", assignment.target(), voterIds);
      transaction.put(assignment.withTarget(voterIds, transaction.getVersion()));
    }
  }

  /**
   * Starts as many moves as the limits per node allow, first those that restore a lost replica. The
   * others are not urgent, so they also spare the sending leader.
   */
  private void startMoves(
      Transaction transaction, List<List<Integer>> layout, List<Assignment> misplaced) {
    Map<Integer, Candidate> nodesById =
        candidates.stream().collect(Collectors.toMap(Candidate::id, node -> node));
    BiPredicate<Integer, Integer> sharesZone =
        (first, second) ->
            requireNonNull(nodesById.get(first))
                .sharesZoneWith(requireNonNull(nodesById.get(second)));
    MoveCounts counts = new MoveCounts();
    getPartitions(transaction.getCatalog()).stream()
        .filter(this::countsTowardMoveLimit)
        .forEach(counts::add);
    for (Assignment assignment :
        misplaced.stream().sorted(Comparator.comparing(this::isTargetUp)).toList()) {
      // A new replica may never catch up on a node that is being drained for that reason.
      boolean isRepair =
          !isTargetUp(assignment)
              || subtract(assignment.target(), assignment.settled()).stream()
                  .anyMatch(id -> requireNonNull(nodesById.get(id)).isEvicted());
      // Another move may be what ends a wait for space.
      boolean isIdle =
          assignment.isFinished() || (assignment.isSettled() && isAwaitingSpace(assignment));
      if (!canProgress(assignment) || !(isRepair || isIdle)) {
        continue;
      }
      List<Integer> planned = layout.get(assignment.groupId() - 1);
      List<Integer> target =
          isRepair
              ? MovePlanner.planRepair(assignment.target(), planned)
              : MovePlanner.planStep(assignment.target(), planned, sharesZone);
      int limit = isRepair ? maxMovesPerNode : Math.ceilDiv(maxMovesPerNode, REBALANCING_DIVISOR);
      // A node that has not seen its last removal from the group would delete the new replica.
      boolean canReceive =
          subtract(target, assignment.target()).stream()
              .allMatch(
                  id -> monitor.hasSeen(id, assignment) && counts.getReceiveCount(id) < limit);
      if (canReceive && (isRepair || counts.getSendCount(assignment) < limit)) {
        Assignment moving = assignment.withTarget(target, transaction.getVersion());
        transaction.put(moving);
        counts.add(moving);
        leaderBalancer.onReplicaMoved();
      }
    }
  }

  /** Returns whether the group has started, and enough of its nodes are up to elect a leader. */
  private boolean canProgress(Assignment assignment) {
    return !assignment.isNew()
        && (isMajorityUp(assignment.settled())
            || isMajorityUp(assignment.target())
            || monitor.hasReducedLeader(assignment));
  }

  /**
   * A reduced group cannot reach a target that has a dead node. Its move would count forever, and
   * keep other partitions from the second voter without which they refuse requests.
   */
  private boolean countsTowardMoveLimit(Assignment assignment) {
    return canProgress(assignment)
        && (isTargetUp(assignment) || isMajorityUp(assignment.settled()));
  }

  private boolean isMajorityUp(List<Integer> nodeIds) {
    return 2 * nodeIds.stream().filter(monitor::isUp).count() > nodeIds.size();
  }

  private boolean isTargetUp(Assignment assignment) {
    return assignment.target().stream().allMatch(monitor::isUp);
  }

  private boolean isStable(Assignment assignment) {
    return assignment.isSettled() && isTargetUp(assignment);
  }

  private static List<Assignment> getPartitions(Catalog catalog) {
    List<Assignment> assignments = catalog.getAssignments();
    return assignments.subList(1, assignments.size());
  }
}
