package dev.pawl.replication.host;

import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaListener;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.ReplicationConfig;
import dev.pawl.replication.StateMachine;
import dev.pawl.replication.election.QuorumRules;
import dev.pawl.replication.election.Takeover;
import dev.pawl.replication.group.Group;
import dev.pawl.replication.group.Leader;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.loop.Scheduler;
import dev.pawl.replication.quorum.Arbiter;
import dev.pawl.replication.quorum.DiskEvidence;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.OperatorOverride;
import dev.pawl.replication.quorum.SettledMembership;
import dev.pawl.replication.quorum.TakeoverRequest;
import dev.pawl.replication.transport.DeferredFrames;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.FrameReader;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.PeerTransport;
import dev.pawl.storage.Storage;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one event loop, which is the only thread that calls this object, apart from
 * {@link #tryDeferFrame}.
 *
 * <p>The loop passes in frames and disconnects, runs storage callbacks and the state machines' own
 * work, and then calls {@link #endTurn}. It may park until {@link #getNextDeadlineNanos}, or the
 * next event. State machines are created, and the listener is called, only inside {@link #endTurn}.
 */
public final class ReplicaHost {
  /** The committed entries that one turn applies, shared among its active groups. */
  private static final int APPLY_BUDGET_BYTES = 1 << 20;

  private static final int MARKER_RENEWALS_PER_LIFETIME = 30;

  private final HostContext context;
  private final DeferredFrames deferredFrames;
  private final DamagedReplicas damagedReplicas;
  private final Map<Integer, Group> groupsById = new TreeMap<>();
  private final Set<Integer> requestedGroupIds = new TreeSet<>();

  /**
   * Changes when a group is removed: one that is opened again has lost its data, as in a restart.
   */
  private long replicaBootId;

  private long nextMarkerRenewalNanos;

  /**
   * Creates a host with no open group.
   *
   * @param bootId a random value that is new for each start of the process
   */
  public ReplicaHost(
      int nodeId,
      long bootId,
      ReplicationConfig config,
      Clock clock,
      RandomGenerator random,
      Storage storage,
      PeerTransport transport,
      StateMachine.Factory stateMachineFactory,
      ReplicaListener listener) {
    context =
        new HostContext(
            nodeId, config, clock, random, storage, transport, stateMachineFactory, listener);
    deferredFrames = new DeferredFrames(clock);
    damagedReplicas = new DamagedReplicas(this, context, groupsById);
    storage.setDamageListener(damagedReplicas::replaceReplica);
    replicaBootId = bootId;
  }

  /**
   * Opens a group of which this node is already a member: one recovered from the disk, one whose
   * data was lost, or the catalog. An empty replica learns everything from the leader. Does nothing
   * if the group is open.
   */
  public void openGroup(int groupId) {
    getOrOpenGroup(groupId);
  }

  /**
   * Opens a group, or amends an open one, so that it can start with {@code initialVoters}. It
   * starts only once all of them have made this call and none holds an entry, or a majority is
   * {@linkplain #markIntact intact}. So a node that lost its disk may repeat the call. Do not call
   * it once the group's voters are known to have changed: nothing stops a sole initial voter with
   * an empty disk from starting a second history.
   */
  public void bootstrapGroup(int groupId, List<Integer> initialVoters) {
    requireVoters(initialVoters);
    getOrOpenGroup(groupId).log.saveInitialVoters(List.copyOf(initialVoters));
  }

  /** Like {@link #bootstrapGroup(int, List)}, for a group that starts in {@code firstEpoch}. */
  public void bootstrapGroup(int groupId, List<Integer> initialVoters, long firstEpoch) {
    bootstrapGroup(groupId, initialVoters);
    Group group = getGroup(groupId);
    if (group.getTerm() < HistoryEpochs.getFirstTerm(firstEpoch)) {
      group.adoptTerm(HistoryEpochs.getFirstTerm(firstEpoch));
    }
  }

  /**
   * Opens a group to which a target with at least {@code version} adds this node. If the node was a
   * member before, it has deleted what it knew. So the replica ignores every older membership,
   * which could otherwise use it to win an election or a commit. Does nothing if the group is open.
   */
  public void joinGroup(int groupId, long version) {
    if (!hasGroup(groupId)) {
      getOrOpenGroup(groupId).log.saveJoinVersion(version);
    }
  }

  /**
   * Makes a replica that has just been opened normal. Call it only if this node has never had a
   * replica of the group, in this boot or an earlier one; an empty disk is no proof of that.
   */
  public void markIntact(int groupId) {
    context.scheduler.readClock();
    Group group = getGroup(groupId);
    group.recovery.markIntact();
    group.election.onGroupCreated();
  }

  /**
   * Tells a replica what a source outside its group knew at some moment after this boot. Without
   * that, it recovers only while most voters are normal, so a group cannot restart as a whole.
   */
  public void confirmMembership(int groupId, SettledMembership settled) {
    recordSettledMembership(groupId, settled);
    getGroup(groupId).recovery.confirmMembership(settled);
  }

  /**
   * Names the voters that may elect this replica after an accepted loss, if its log predates them.
   * Unlike {@link #confirmMembership}, it does not claim that they are the latest.
   */
  public void recordSettledMembership(int groupId, SettledMembership settled) {
    getGroup(groupId).quorumRules.recordSettledMembership(settled);
  }

  /**
   * Sets the lost-data flag of each recovering replica that {@code evidence} proves to be old, also
   * of those that open later.
   *
   * @return whether the flags of the open replicas are durable
   */
  public boolean applyDiskEvidence(DiskEvidence evidence) {
    context.diskEvidence = evidence;
    groupsById.values().forEach(group -> group.recovery.applyDiskEvidence());
    return groupsById.values().stream()
        .allMatch(group -> !group.log.getHardState().hasLostData() || group.log.isFlaggedOnDisk());
  }

  /** Returns the voters that await {@link #confirmMembership} on this node, if it is among them. */
  public List<Integer> getUnconfirmedVoterIds(int groupId) {
    return getGroup(groupId).recovery.getUnconfirmedVoterIds();
  }

  /** Closes a group and deletes its data. Call it once a membership without this node committed. */
  public void removeGroup(int groupId) {
    Group group = groupsById.remove(groupId);
    if (group != null) {
      group.close();
    }
    context.storage.deleteGroup(groupId);
    // A successor answers polls, after which the deleted replica must confirm no lineage.
    context.storage.requireSyncForContinuity();
    context.overrides.onGroupRemoved(groupId);
    replicaBootId++;
  }

  /** Returns the ids of the open groups, in ascending order. */
  public List<Integer> getGroupIds() {
    return List.copyOf(groupsById.keySet());
  }

  /**
   * Returns the groups that were not open when a peer asked for this voter, since the last call.
   */
  public List<Integer> drainRequestedGroupIds() {
    List<Integer> groupIds = List.copyOf(requestedGroupIds);
    requestedGroupIds.clear();
    return groupIds;
  }

  public boolean hasGroup(int groupId) {
    return groupsById.containsKey(groupId);
  }

  /**
   * Sets the membership toward which the current leader works: it adds learners, lets them catch
   * up, passes through joint consensus, and hands over if it is itself removed. Idempotent. Call it
   * on every member, since only the replica that leads acts on it.
   *
   * @param voters in the order in which they campaign; not empty
   * @param version rises with each new target. A leader ignores a target older than the one behind
   *     its current membership, so a node with an outdated catalog cannot undo a move.
   */
  public void setTargetMembership(
      int groupId, List<Integer> voters, Collection<Integer> learners, long version) {
    requireVoters(voters);
    List<Integer> sortedLearners =
        learners.stream().filter(id -> !voters.contains(id)).distinct().sorted().toList();
    getGroup(groupId)
        .setTargetMembership(new Membership(voters, List.of(), List.of(), sortedLearners, version));
  }

  /**
   * Names the voters with which the group's last move has settled. A leader demotes an absent voter
   * only while its replicas are these, or if the target removes that voter.
   */
  public void setSettledVoters(int groupId, List<Integer> voters) {
    getGroup(groupId).demotionRules.setSettledVoters(voters);
  }

  /** Sets whether this host's leaders may demote voters, which they do by default. */
  public void setDemotionEnabled(boolean isEnabled) {
    context.isDemotionEnabled = isEnabled;
  }

  /**
   * Sets whether replicas that began with a snapshot copy older history, which is off by default.
   */
  public void setHistoryCopyEnabled(boolean isEnabled) {
    context.isHistoryCopyEnabled = isEnabled;
  }

  /**
   * Sets whether a replica stores that its copy of history is complete, which is off by default.
   */
  public void setHistoryCompletionStored(boolean isStored) {
    context.isHistoryCompletionStored = isStored;
  }

  /**
   * Names the nodes that leaders demote only after a long silence, or if another voter is about to
   * need that. A short outage of one then leaves any two replicas a quorum, as in Raft.
   */
  public void deferDemotions(List<Integer> nodeIds) {
    context.lateDemotionIds = nodeIds;
  }

  /**
   * Gives the groups an arbiter for {@link Takeover}s. Call it before any opens, and again whenever
   * an arbiter's last vote or replicas may have changed.
   *
   * @param arbiters returns a group's arbiter, or null until it has every vote that the catalog has
   *     cast before this boot
   */
  public void setArbiters(IntFunction<@Nullable Arbiter> arbiters) {
    context.arbiters = arbiters;
    groupsById.values().forEach(group -> group.takeover.onArbiterChanged());
  }

  /** Returns what to send to the catalog's leader. A request may be lost, delayed or repeated. */
  public List<TakeoverRequest> pollTakeoverRequests() {
    context.scheduler.readClock();
    return groupsById.values().stream()
        .flatMap(group -> Stream.ofNullable(group.takeover.pollRequest()))
        .toList();
  }

  /**
   * Lets replicas resume after a {@linkplain dev.pawl.replication.recovery.RestartProof proven
   * restart}, from now on.
   */
  public void enableProvenRestarts() {
    context.isProvenRestartEnabled = true;
  }

  /** Sets whether an accepted loss may salvage a quarantined store, which is off by default. */
  public void setSalvageEnabled(boolean isEnabled) {
    context.isSalvageEnabled = isEnabled;
  }

  /** Sets whether followers report their free space to their leaders, which is off by default. */
  public void setFreeSpaceReportEnabled(boolean isEnabled) {
    context.isFreeSpaceReportEnabled = isEnabled;
  }

  /** Sets whether followers report their lag in applying, which is off by default. */
  public void setApplyLagReportEnabled(boolean isEnabled) {
    context.isApplyLagReportEnabled = isEnabled;
  }

  /**
   * Begins a planned stop, which lasts until the process exits: the replicas hand over their
   * leaderships, and their leaders demote them. Idempotent.
   *
   * @return whether no more of those steps are to be expected
   */
  public boolean prepareStop() {
    beginEvent();
    context.peers.markStopping();
    groupsById.values().forEach(Group::activate);
    return groupsById.values().stream()
        .map(group -> group.plannedStop.prepare())
        .reduce(true, Boolean::logicalAnd);
  }

  /**
   * Sets whether the replicas hand over their leaderships, and get none by a handover, because
   * clients cannot use this node. They still vote.
   */
  public void setLeadershipDeclined(boolean isDeclined) {
    context.walSyncer.isLeadershipDeclined = isDeclined;
  }

  public boolean isLeadershipDeclined() {
    return context.walSyncer.isLeadershipDeclined;
  }

  /** Returns whether {@link #prepareStop} was called. */
  public boolean isStopping() {
    return context.peers.isStopping(context.nodeId);
  }

  /** Returns the peers whose wall clocks differ from this node's by more than the allowed skew. */
  public List<Integer> getSkewedClockNodeIds() {
    return context.peers.getSkewedClockNodeIds();
  }

  /**
   * Starts to hand leadership to the voter {@code targetNodeId}.
   *
   * @return false if this replica does not lead, or the target is not ready to, or has just gained
   *     other groups
   */
  public boolean transferLeadership(int groupId, int targetNodeId) {
    beginEvent();
    Leader leader = getGroup(groupId).getLeader();
    return leader != null
        && leader.getHandover().tryStartPaced(targetNodeId, "that node is preferred");
  }

  /**
   * Takes the duration of a turn, its state machines' work included. A busy host gains no group.
   */
  public void recordTurn(long durationNanos) {
    context.handoverPacer.onTurnEnded(durationNanos);
  }

  /** Slows the catch-up of followers. Call it when a client has waited too long for an answer. */
  public void onLateAnswer() {
    context.catchUpThrottle.onLateAnswer();
  }

  /**
   * Puts an operator's override in force, after {@link #getOverrideDelayMillis} and until 60
   * election timeouts from now, also for the groups that open meanwhile. Call it on every host of
   * every running node. A group that can continue without the override is not affected; {@link
   * QuorumRules} says what it allows the others.
   */
  public void applyOverride(OperatorOverride override) {
    beginEvent();
    context.overrides.add(override);
    groupsById.values().forEach(Group::activate);
  }

  /** Returns for how much longer the last override waits for restart markers to expire. */
  public long getOverrideDelayMillis() {
    return Math.ceilDiv(context.overrides.getDelayNanos(), TimeUnit.MILLISECONDS.toNanos(1));
  }

  /** Returns whether an override has ended the wait for {@code nodeId}. */
  public boolean isExcluded(int nodeId) {
    return context.overrides.isExcluded(nodeId);
  }

  public boolean hasSentFrameWithin(int nodeId, long durationMillis) {
    return context.peers.hasSentFrameWithin(nodeId, durationMillis);
  }

  /**
   * Has followers report this node's part in {@link Replica#getMemoryLimitPermille}, once every
   * node understands that.
   */
  public void enableMemoryReports(LongSupplier limitPermille) {
    context.memoryLimitPermille = limitPermille;
  }

  /** Returns the size of the entries in memory, with those not yet committed or synced. */
  public long getCachedBytes() {
    return context.cachedBytes;
  }

  /** Returns the size of the changes that flushes have copied, and the store has not written. */
  public long getFlushBytes() {
    return context.flushBytes;
  }

  public boolean isLeader(int groupId) {
    return getGroup(groupId).getLeader() != null;
  }

  /** Returns the status of an open group. */
  public ReplicaStatus getStatus(int groupId) {
    return getGroup(groupId).getStatus();
  }

  /**
   * Handles a frame from the host with the same loop index on {@code fromNodeId}.
   *
   * @throws dev.pawl.protocol.wire.MalformedDataException if the frame cannot be decoded; the host
   *     remains usable
   */
  public void onFrame(int fromNodeId, byte[] frame) {
    FrameReader.Frame decoded = FrameReader.decode(fromNodeId, frame);
    beginEvent();
    dispatchFrame(fromNodeId, decoded, 0);
  }

  /**
   * Keeps {@code frame} for the next turn if it holds only keep-alives. Thread-safe.
   *
   * @return false if the frame must be passed to {@link #onFrame}
   * @throws dev.pawl.protocol.wire.MalformedDataException as {@link #onFrame} does
   */
  public boolean tryDeferFrame(int fromNodeId, byte[] frame) {
    if (!FrameReader.isDeferrable(frame)) {
      return false;
    }
    deferredFrames.add(fromNodeId, FrameReader.decode(fromNodeId, frame));
    return true;
  }

  /** Reports that the connection with a peer has closed, which starts elections in its groups. */
  public void onPeerDisconnected(int peerNodeId) {
    beginEvent();
    context.peers.get(peerNodeId).isConnected = false;
    groupsById.values().forEach(group -> group.onPeerDisconnected(peerNodeId));
  }

  /** Runs due timeouts, applies committed entries, syncs the log and sends this turn's frames. */
  public void endTurn() {
    Scheduler scheduler = context.scheduler;
    beginEvent();
    long stallNanos = scheduler.getStallMonitor().beginTurn(scheduler.getNowNanos());
    if (stallNanos > 0) {
      groupsById.values().forEach(group -> group.onStall(stallNanos));
    }
    if (scheduler.pollHeartbeat()) {
      context.linkMonitor.onHeartbeatInterval();
      List.copyOf(groupsById.values()).forEach(Group::onHeartbeatInterval);
      damagedReplicas.deleteReplacedData();
      checkClock();
      renewRestartMarker();
      context.handoverPacer.setWarmingUp(groupsById.values().stream().anyMatch(Group::isWarmingUp));
    }
    // No acknowledgement waits for a follower to apply, so the sync and the frames go first.
    processActiveGroups(0);
    processActiveGroups(APPLY_BUDGET_BYTES);
    scheduler.endTurn();
  }

  private void renewRestartMarker() {
    if (context.getNowNanos() >= nextMarkerRenewalNanos) {
      long lifetimeMillis = context.config.markerLifetimeMillis();
      context.storage.renewRestartMarker(lifetimeMillis);
      nextMarkerRenewalNanos =
          context.getNowNanos()
              + TimeUnit.MILLISECONDS.toNanos(lifetimeMillis) / MARKER_RENEWALS_PER_LIFETIME;
    }
  }

  /** A follower may hear only from its leader, which leads only with the clock of a quorum. */
  private void checkClock() {
    if (groupsById.isEmpty() || groupsById.values().stream().anyMatch(this::isClockConfirmed)) {
      return;
    }
    groupsById.values().stream()
        .filter(this::hasRemoteLeader)
        .flatMapToLong(group -> context.peers.findEpochMillis(group.getLeaderId()).stream())
        .min()
        .ifPresentOrElse(
            context.storage::reportLeaderTime, context.storage::reportClockDisagreement);
  }

  private boolean isClockConfirmed(Group group) {
    return context.peers.isClockTrusted(context.nodeId, group.log.getMembership())
        || (hasRemoteLeader(group) && context.peers.isClockCloseOrAhead(group.getLeaderId()));
  }

  private boolean hasRemoteLeader(Group group) {
    return group.getLeaderId() != Replica.NO_NODE && group.getLeaderId() != context.nodeId;
  }

  private void processActiveGroups(int applyBudgetBytes) {
    int activeCount = context.scheduler.beginTurn();
    for (int i = 0; i < activeCount; i++) {
      context.scheduler.dequeue().process(Math.ceilDiv(applyBudgetBytes, activeCount));
    }
    context.walSyncer.sync();
    context.peers.sendFrames();
  }

  /**
   * Returns the monotonic time by which {@link #endTurn} must run again; it is not in the future if
   * work is pending.
   */
  public long getNextDeadlineNanos() {
    return context.scheduler.getNextDeadlineNanos();
  }

  /** Closes every group, and keeps their data. */
  public void close() {
    List.copyOf(groupsById.values()).forEach(Group::close);
    groupsById.clear();
  }

  /** Deferred frames go first: they would cancel a later disconnect's election, or an override. */
  private void beginEvent() {
    context.scheduler.readClock();
    deferredFrames.drainTo(this::dispatchFrame);
  }

  /** A frame waits for one heartbeat interval at most, unless this process was paused. */
  private void dispatchFrame(int fromNodeId, FrameReader.Frame frame, long ageNanos) {
    context.peers.onFrame(fromNodeId, frame, Math.min(ageNanos, context.heartbeatIntervalNanos));
    for (Envelope envelope : frame.envelopes()) {
      Group group = groupsById.get(envelope.groupId());
      if (group != null) {
        group.onMessage(envelope);
      } else if (envelope.message() instanceof Message.PollRequest
          || envelope.message() instanceof Message.VoteRequest) {
        requestedGroupIds.add(envelope.groupId());
      }
    }
  }

  private Group getOrOpenGroup(int groupId) {
    return groupsById.computeIfAbsent(groupId, id -> new Group(context, id, replicaBootId));
  }

  private Group getGroup(int groupId) {
    Group group = groupsById.get(groupId);
    if (group == null) {
      throw new IllegalArgumentException(
          "group " + groupId + " is not open on node " + context.nodeId);
    }
    return group;
  }

  private static void requireVoters(List<Integer> voters) {
    if (voters.isEmpty()
        || voters.stream().filter(id -> id > 0).distinct().count() != voters.size()) {
      throw new IllegalArgumentException(
          "voters must be one or more distinct positive node ids, not " + voters);
    }
  }
}
