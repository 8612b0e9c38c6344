package dev.pawl.control.node;

import dev.pawl.control.ControlConfig;
import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.controller.TakeoverVotes;
import dev.pawl.control.placement.Loops;
import dev.pawl.control.rpc.ControlMessage;
import dev.pawl.control.rpc.ControlMessage.Lateness;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.quorum.DiskEvidence;
import dev.pawl.replication.quorum.OperatorOverride;
import dev.pawl.replication.quorum.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Makes one partition loop's replicas match the catalog's assignments. Only that loop calls it. */
public final class Reconciler {
  /** A handover stalls its partition briefly, so a loop starts only a few per report. */
  private static final int MAX_TRANSFERS_PER_REPORT = 8;

  private static final long MAX_RETURN_DELAY_MILLIS = 300_000;
  private static final double GOLDEN_RATIO = 1.618_033_988_75;

  /** A partition that this node hosts. */
  private static final class Hosted {
    Assignment assignment;
    long intakeBytes;

    /** For how long the preferred leader has been able to take over from this node. */
    long readyMillis;

    long returnDelayMillis;
    long millisSinceReturn;

    Hosted(Assignment assignment) {
      this.assignment = assignment;
    }
  }

  private final int nodeId;
  private final int loopIndex;
  private final int loopCount;
  private final ControlConfig config;
  private final ReplicaHost host;
  private final Set<Integer> recoveredGroupIds;
  private final Map<Integer, Hosted> hostedByPartition = new TreeMap<>();
  private boolean hasOpenedRecovered;
  private long reconciledRoutingRevision;
  private Catalog currentCatalog = Catalog.EMPTY;
  private Lateness lateness = Lateness.NONE;

  public Reconciler(
      int nodeId,
      int loopIndex,
      int loopCount,
      ControlConfig config,
      ReplicaHost host,
      Set<Integer> recoveredGroupIds) {
    this.nodeId = nodeId;
    this.loopIndex = loopIndex;
    this.loopCount = loopCount;
    this.config = config;
    this.host = host;
    this.recoveredGroupIds = recoveredGroupIds;
    host.applyDiskEvidence(DiskEvidence.PENDING);
    host.setArbiters(_ -> null);
  }

  /**
   * Replicas on the disk open with any copy of the catalog, so that they can rejoin their groups
   * while it has no leader. Only a current copy may create or delete one, or change or confirm a
   * membership.
   *
   * @param isInitialBoot see {@link IdentityStore#isInitialBoot}
   */
  public void onCatalog(Catalog catalog, boolean isCurrent, boolean isInitialBoot) {
    host.setFreeSpaceReportEnabled(catalog.isEnabled(ClusterFeature.FREE_SPACE_REPORTS));
    host.setHistoryCopyEnabled(catalog.isEnabled(ClusterFeature.HISTORY_COPIES));
    host.setHistoryCompletionStored(catalog.isEnabled(ClusterFeature.RETAINED_REPLICAS));
    host.setSalvageEnabled(catalog.isEnabled(ClusterFeature.SALVAGED_STORES));
    host.setDemotionEnabled(catalog.isEnabled(ClusterFeature.DEMOTION));
    if (catalog.isEnabled(ClusterFeature.PROVEN_RESTARTS)) {
      host.enableProvenRestarts();
    }
    host.deferDemotions(TakeoverVotes.getLateDemotionIds(catalog));
    if (!hasOpenedRecovered) {
      hasOpenedRecovered = true;
      getAssignments(catalog)
          .filter(assignment -> recoveredGroupIds.contains(assignment.groupId()))
          .forEach(this::openReplica);
      // This copy may predate an added partition. Higher ids are the node's own logs.
      recoveredGroupIds.stream()
          .filter(id -> id > catalog.getPartitionCount() && id <= InitCluster.MAX_PARTITION_COUNT)
          .filter(this::isOnThisLoop)
          .sorted()
          .forEach(host::openGroup);
    }
    if (isCurrent) {
      int knownCount = currentCatalog.getPartitionCount();
      currentCatalog = catalog;
      if (reconciledRoutingRevision != catalog.getCounters().routingRevision()) {
        host.getGroupIds().stream().filter(this::isOfLostPartition).forEach(this::removeReplica);
        getAssignments(catalog).forEach(this::reconcile);
        host.setArbiters(partition -> TakeoverVotes.getArbiter(currentCatalog, partition));
        if (isInitialBoot && reconciledRoutingRevision == 0) {
          host.getGroupIds().forEach(host::markIntact);
        } else if (knownCount > 0) {
          // These were added during this boot, so the node has had no replica of them.
          host.getGroupIds().stream()
              .filter(id -> id > knownCount && catalog.getAssignment(id).isNew())
              .forEach(host::markIntact);
        }
        reconciledRoutingRevision = catalog.getCounters().routingRevision();
      }
    }
  }

  public void recordIntake(int partition, int byteCount) {
    Hosted hosted = hostedByPartition.get(partition);
    if (hosted != null) {
      hosted.intakeBytes += byteCount;
    }
  }

  /** Takes the time from a sampled batch's arrival to its answer. */
  public void recordLatency(long latencyNanos) {
    Lateness sample = Lateness.ofSample(latencyNanos);
    lateness = lateness.plus(sample);
    if (sample.lateCount() > 0) {
      host.onLateAnswer();
    }
  }

  public List<ReplicaStatus> getReplicaStatuses() {
    return host.getGroupIds().stream().map(host::getStatus).toList();
  }

  public boolean hasSentFrameWithin(int peerId, long durationMillis) {
    return host.hasSentFrameWithin(peerId, durationMillis);
  }

  /** See {@link ReplicaHost#prepareStop}. */
  public boolean prepareStop() {
    return host.prepareStop();
  }

  /** See {@link ReplicaHost#setLeadershipDeclined}. */
  public void setLeadershipDeclined(boolean isDeclined) {
    host.setLeadershipDeclined(isDeclined);
  }

  /** Returns whether every stored replica is open, and its lost-data flag is durable. */
  public boolean applyDiskEvidence(DiskEvidence evidence) {
    return host.applyDiskEvidence(evidence) && hasOpenedRecovered;
  }

  public void applyOverride(OperatorOverride override) {
    host.applyOverride(override);
  }

  /** Returns this loop's part of the node's report, and gives leadership back where it is due. */
  ControlMessage.Report createReport(long elapsedMillis) {
    host.drainRequestedGroupIds().forEach(this::openIfReissued);
    hostedByPartition.values().stream()
        .map(hosted -> hosted.assignment)
        .filter(assignment -> assignment.isReissued() && !isNeeded(assignment))
        .toList()
        .forEach(this::reconcile);
    List<ControlMessage.Arrival> arrivals = new ArrayList<>();
    List<ControlMessage.Load> loads = new ArrayList<>();
    List<Integer> reducedPartitions = new ArrayList<>();
    int transferCount = 0;
    boolean hasUncheckedLoss = false;
    for (Hosted hosted : hostedByPartition.values()) {
      Assignment assignment = hosted.assignment;
      hosted.millisSinceReturn += elapsedMillis;
      if (assignment.isFinished() && !host.isLeader(assignment.groupId())) {
        hosted.intakeBytes = 0;
        hosted.readyMillis = 0;
        continue;
      }
      ReplicaStatus status = host.getStatus(assignment.groupId());
      if (!assignment.isFinished()
          && (assignment.isSettled() ? !status.isRecovering() : assignment.isReachedBy(status))) {
        arrivals.add(
            new ControlMessage.Arrival(
                assignment.groupId(),
                assignment.version(),
                status.isCopyingHistory(),
                status.lacksSpaceForHistory(),
                status.isHistoryCopyDeferred()));
      }
      hasUncheckedLoss |=
          status.role() == Role.LEADER
              && currentCatalog.getLossStage(assignment.groupId(), status.getHistoryEpoch())
                  == PartitionLoss.Stage.UNCHECKED;
      if (status.role() == Role.LEADER && hosted.intakeBytes > 0) {
        loads.add(new ControlMessage.Load(assignment.groupId(), hosted.intakeBytes));
      }
      if (status.role() == Role.LEADER
          && status.membership().voters().size() + status.membership().demoted().size()
              < assignment.settled().size()) {
        reducedPartitions.add(assignment.groupId());
      }
      hosted.intakeBytes = 0;
      hosted.readyMillis =
          isPreferredLeaderReady(assignment, status) ? hosted.readyMillis + elapsedMillis : 0;
      if (transferCount < MAX_TRANSFERS_PER_REPORT && returnLeadership(hosted)) {
        transferCount++;
      }
    }
    Lateness reportedLateness = lateness;
    lateness = Lateness.NONE;
    return new ControlMessage.Report(
        currentCatalog.getVersion(),
        arrivals,
        loads,
        reducedPartitions,
        reportedLateness,
        config.maxClusterVersion(),
        hasUncheckedLoss,
        "",
        host.pollTakeoverRequests(),
        /* mayHoldBlobs= */ false);
  }

  /** The delay doubles with each recent return, so that a slow node cannot make leadership flap. */
  private boolean returnLeadership(Hosted hosted) {
    if (hosted.returnDelayMillis == 0 || hosted.millisSinceReturn > 2 * MAX_RETURN_DELAY_MILLIS) {
      hosted.returnDelayMillis = computeFirstReturnDelayMillis(hosted.assignment.groupId());
    }
    if (hosted.readyMillis <= hosted.returnDelayMillis
        || !host.transferLeadership(
            hosted.assignment.groupId(), hosted.assignment.target().getFirst())) {
      return false;
    }
    hosted.returnDelayMillis = Math.min(2 * hosted.returnDelayMillis, MAX_RETURN_DELAY_MILLIS);
    hosted.millisSinceReturn = 0;
    hosted.readyMillis = 0;
    return true;
  }

  /**
   * Spreads partitions over one to two times {@code leaderReturnMillis}. A node that has not led
   * yet runs uncompiled code, and would stall if it gained many partitions in the same turn.
   */
  private long computeFirstReturnDelayMillis(int partition) {
    double fraction = (partition * GOLDEN_RATIO) % 1;
    return (long) (config.leaderReturnMillis() * (1 + fraction));
  }

  private static boolean isPreferredLeaderReady(Assignment assignment, ReplicaStatus status) {
    int preferredId = assignment.target().getFirst();
    return status.membership().isVoter(preferredId)
        && status.followers().stream()
            .anyMatch(
                follower ->
                    follower.nodeId() == preferredId
                        && follower.isNormal()
                        && follower.isResponsive());
  }

  private void reconcile(Assignment assignment) {
    int partition = assignment.groupId();
    if (!isNeeded(assignment)) {
      removeReplica(partition);
      return;
    }
    if (assignment.isNew()) {
      host.bootstrapGroup(partition, assignment.target(), assignment.firstEpoch());
    } else if (!host.hasGroup(partition)) {
      openReplica(assignment);
    }
    host.confirmMembership(partition, assignment.getSettledMembership());
    host.setSettledVoters(partition, assignment.settled());
    List<Integer> learnerIds =
        currentCatalog.isEnabled(ClusterFeature.RETAINED_REPLICAS)
            ? assignment.getFormerHostIds()
            : List.of();
    host.setTargetMembership(partition, assignment.target(), learnerIds, assignment.version());
    Hosted hosted = hostedByPartition.computeIfAbsent(partition, _ -> new Hosted(assignment));
    if (!hosted.assignment.target().getFirst().equals(assignment.target().getFirst())) {
      hosted.returnDelayMillis = 0;
    }
    hosted.assignment = assignment;
  }

  private void removeReplica(int partition) {
    hostedByPartition.remove(partition);
    if (host.hasGroup(partition)) {
      host.removeGroup(partition);
    }
  }

  /** An accepted loss of the catalog can lose an added partition, whose id is then used again. */
  private boolean isOfLostPartition(int partition) {
    if (partition > currentCatalog.getPartitionCount()) {
      return true;
    }
    ReplicaStatus status = host.getStatus(partition);
    return status.term() > 0
        && status.getHistoryEpoch() < currentCatalog.getAssignment(partition).firstEpoch();
  }

  /** A replica that a lost move has put here may be needed to move the group back. */
  private boolean isNeeded(Assignment assignment) {
    if (assignment.getHostIds().contains(nodeId)) {
      return true;
    }
    if (!assignment.isReissued() || !host.hasGroup(assignment.groupId())) {
      return false;
    }
    ReplicaStatus status = host.getStatus(assignment.groupId());
    return status.hasLostData()
        || status.membership().voters().isEmpty()
        || status.membership().version() >= assignment.settledVersion();
  }

  /** A lost move may have made this node a voter, without whose answer the group cannot recover. */
  private void openIfReissued(int partition) {
    if (partition > currentCatalog.getPartitionCount() || host.hasGroup(partition)) {
      return;
    }
    Assignment assignment = currentCatalog.getAssignment(partition);
    if (assignment.isReissued()) {
      openReplica(assignment);
      reconcile(assignment);
    }
  }

  private void openReplica(Assignment assignment) {
    if ((assignment.isNew() ? assignment.target() : assignment.settled()).contains(nodeId)) {
      host.openGroup(assignment.groupId());
    } else {
      host.joinGroup(assignment.groupId(), assignment.settledVersion());
    }
  }

  private Stream<Assignment> getAssignments(Catalog catalog) {
    return catalog.getAssignments().stream()
        .filter(assignment -> isOnThisLoop(assignment.groupId()));
  }

  private boolean isOnThisLoop(int groupId) {
    return Loops.getLoopIndex(groupId, loopCount) == loopIndex;
  }
}
