package dev.pawl.replication.group;

import dev.pawl.replication.EntryTypes;
import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.election.Ballot;
import dev.pawl.replication.election.Election;
import dev.pawl.replication.election.QuorumRules;
import dev.pawl.replication.election.Takeover;
import dev.pawl.replication.log.SnapshotMetadata;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.Role;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.recovery.LineageExchange;
import dev.pawl.replication.recovery.Recovery;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.snapshot.FetchService;
import dev.pawl.replication.snapshot.HistoryCopy;
import dev.pawl.replication.snapshot.SnapshotReceiver;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.Append;
import dev.pawl.replication.transport.Message.AppendAccepted;
import dev.pawl.replication.transport.Message.AppendRejected;
import dev.pawl.replication.transport.Message.FetchRequest;
import dev.pawl.replication.transport.Message.FetchResponse;
import dev.pawl.replication.transport.Message.KeepAlive;
import dev.pawl.replication.transport.Message.KeepAliveResponse;
import dev.pawl.replication.transport.Message.PollRequest;
import dev.pawl.replication.transport.Message.PollResponse;
import dev.pawl.replication.transport.Message.RecoveryTarget;
import dev.pawl.replication.transport.Message.SnapshotChunk;
import dev.pawl.replication.transport.Message.SnapshotResponse;
import dev.pawl.replication.transport.Message.TimeoutNow;
import dev.pawl.replication.transport.Message.VolumeStatus;
import dev.pawl.replication.transport.Message.VoteRequest;
import dev.pawl.replication.transport.Message.VoteResponse;
import dev.pawl.replication.transport.Peer;
import dev.pawl.storage.SnapshotStore;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one group. It owns the term and the role, and routes events to the parts that
 * implement the protocol. Events only record what happened; {@link #process} acts on it, once per
 * turn.
 *
 * <pre>
 * follower  -> candidate  a pre-vote succeeds, or the leader hands over
 * candidate -> leader     the {@link Ballot} is won
 * any       -> follower   a higher term is seen
 * candidate -> follower   this term's leader is heard from
 * leader    -> follower   a quorum has been silent for the election timeout, or by the {@link StepDownRule}
 * </pre>
 */
public final class Group extends LocalReplica {
  public final QuorumRules quorumRules;
  public final DemotionRules demotionRules;
  public final Recovery recovery;
  public final Election election;
  public final LineageExchange lineages;
  public final Takeover takeover;
  public final PlannedStop plannedStop;
  private final SnapshotReceiver snapshotReceiver;
  private final FetchService fetchService = new FetchService(this);
  private HistoryCopy historyCopy;
  private @Nullable Leader leader;
  private @Nullable Follower follower;
  private @Nullable Applier applier;
  public final RebuildPoll rebuildPoll = new RebuildPoll(this);
  private @Nullable Membership targetMembership;
  private int leaderId = Replica.NO_NODE;
  private int announcedLeaderId = Replica.NO_NODE;
  private long announcedTerm;
  private Membership announcedMembership = Membership.EMPTY;

  /** False while the store is read or replaced, and once closed. Messages are then dropped. */
  private boolean isRunning;

  private boolean isApplierObsolete;

  public Group(HostContext host, int id, long bootId) {
    super(host, id, bootId);
    demotionRules = new DemotionRules(this);
    plannedStop = new PlannedStop(this);
    takeover = new Takeover(this, this::onCatalogVote);
    quorumRules = new QuorumRules(this, takeover);
    election = new Election(this, host, quorumRules, takeover, this::becomeLeader);
    lineages = new LineageExchange(this, plannedStop::onPeerReady);
    recovery = new Recovery(this, quorumRules, election, takeover, lineages);
    snapshotReceiver = new SnapshotReceiver(this);
    historyCopy = new HistoryCopy(this);
    recovery.applyDiskEvidence();
    load(false, recovery::onLoaded);
  }

  @Override
  public int getLeaderId() {
    return leaderId;
  }

  /** Returns the node at which a client should retry a request that this replica refuses. */
  public int getLeaderHint() {
    if (leader != null) {
      return leader.getHandover().getLeaderHint();
    }
    return leaderId == Replica.NO_NODE ? election.getExpectedWinnerId() : leaderId;
  }

  @Override
  public boolean isLeader() {
    return leader != null;
  }

  @Override
  public boolean isNormal() {
    return recovery.isNormal();
  }

  @Override
  public boolean mayVote(Electorate electorate, LogPosition candidateLast) {
    return recovery.mayVote(electorate, candidateLast);
  }

  @Override
  public VoterState getVoterState(LogPosition candidateLast) {
    return recovery.getVoterState(candidateLast);
  }

  @Override
  public List<Integer> getSettledVoters() {
    return demotionRules.getSettledVoters();
  }

  @Override
  public void onSnapshotRequestAnswered() {
    recovery.onSnapshotRequestAnswered();
  }

  @Override
  public void requestEntryAfter(long index) {
    Objects.requireNonNull(leader).requestEntryAfter(index);
  }

  private void onCatalogVote(boolean isUsable) {
    election.onCatalogVote(isUsable);
  }

  public @Nullable Leader getLeader() {
    return leader;
  }

  /** Returns whether the state machine has been told that it leads. */
  boolean isServing() {
    return applier != null && applier.isLeading();
  }

  /** See {@link Applier#pollWarm}. */
  @Override
  public boolean isWarm() {
    return applier != null && applier.pollWarm();
  }

  /** Returns whether this replica follows a leader, and is not warm yet. */
  public boolean isWarmingUp() {
    return follower != null && applier != null && !applier.pollWarm();
  }

  /**
   * Returns whether a warm follower could serve sooner than this replica, which has been elected.
   */
  public boolean isSlowToLead() {
    return applier != null && !(applier.pollWarm() && applier.hasAppliedRecentEntries());
  }

  boolean isReceivingSnapshot() {
    return snapshotReceiver.isInProgress();
  }

  public boolean isStuck() {
    return applier != null && applier.isStuck();
  }

  /** Returns the target, unless it is older than the one behind the current membership. */
  public @Nullable Membership findTargetMembership() {
    return targetMembership != null && targetMembership.version() >= log.getMembership().version()
        ? targetMembership
        : null;
  }

  public void setTargetMembership(Membership membership) {
    if (!membership.equals(targetMembership)) {
      targetMembership = membership;
      activate();
    }
  }

  public void onMessage(Envelope envelope) {
    Message message = envelope.message();
    if (!isRunning
        || (message.predatesMembership(log.getHardState().joinVersion())
            && !isConsultation(message))
        || (message.isBoundToReceiverBoot() && envelope.receiverBootId() != bootId)) {
      return;
    }
    if (!message.isKeepAlive()) {
      activate();
    }
    if (envelope.term() > getTerm() && carriesTerm(message)) {
      adoptTerm(envelope.term());
    }
    switch (message) {
      case PollRequest request -> onPollRequest(envelope, request);
      case PollResponse response when response.round() == Message.PollRequest.REBUILD_ROUND ->
          rebuildPoll.onPollResponse(envelope.senderId(), response);
      case PollResponse response -> recovery.onPollResponse(envelope, response);
      case Message.LineageRequest request -> lineages.onRequest(envelope, request);
      case Message.LineageResponse response -> lineages.onResponse(envelope.senderId(), response);
      case Message.LineageReset reset -> lineages.onReset(envelope, reset);
      case Message.FreeSpaceReport report ->
          host.peers.get(envelope.senderId()).freeBytes = report.freeBytes();
      case Message.MemoryReport report -> {
        Peer peer = host.peers.get(envelope.senderId());
        peer.memoryLimitPermille = report.limitPermille();
        peer.memoryReportExpiryNanos = host.getNowNanos() + host.electionTimeoutNanos;
      }
      case FetchRequest request -> fetchService.onRequest(envelope, request);
      case Message.HistoryRequest request -> onHistoryRequest(envelope, request);
      case Message.HistoryResponse response ->
          historyCopy.onResponse(envelope.senderId(), response);
      case VoteRequest request -> election.onVoteRequest(envelope, request);
      case VoteResponse response -> election.onVoteResponse(envelope, response);
      case Append _, KeepAlive _, SnapshotChunk _, TimeoutNow _ -> onLeaderMessage(envelope);
      case AppendAccepted _,
          AppendRejected _,
          KeepAliveResponse _,
          VolumeStatus _,
          Message.ApplyLag _,
          SnapshotResponse _,
          FetchResponse _ -> {
        if (leader != null && envelope.term() == getTerm()) {
          leader.onResponse(envelope);
        }
      }
    }
  }

  public void onPeerDisconnected(int nodeId) {
    if (leader == null) {
      election.onNodeLost(nodeId);
    } else {
      leader.onPeerDisconnected(nodeId);
    }
    activate();
  }

  public void onStall(long stallNanos) {
    if (leader != null) {
      leader.getHandover().onStall(stallNanos);
      activate();
    }
  }

  public void onHeartbeatInterval() {
    if (!isRunning) {
      return;
    }
    recovery.onHeartbeatInterval();
    lineages.onHeartbeatInterval();
    rebuildPoll.onHeartbeatInterval();
    snapshotReceiver.onHeartbeatInterval();
    historyCopy.onHeartbeatInterval();
    if (applier != null) {
      applier.onHeartbeatInterval();
    }
    if (follower != null) {
      follower.onHeartbeatInterval();
    }
    if (isIdle()) {
      if (leader != null) {
        leader.onIdleInterval();
      }
      return;
    }
    activate();
    if (leader == null) {
      return;
    }
    if (leader.getStepDownRule().pollDue()) {
      reportEvent(
          ReplicaEvent.UNFIT_LEADER_STEPPED_DOWN, "steps down, because " + Handover.UNFIT_REASON);
      leader.getStepDownRule().notifyFollowers();
      stepDown();
      election.deferCampaign();
    } else if (log.getMembership().hasQuorum(leader::isResponsive)) {
      leader.onHeartbeatInterval();
    } else {
      reportEvent(
          ReplicaEvent.QUORUM_LOST,
          "steps down, because a quorum of nodes "
              + log.getMembership().getAllVoters()
              + " is silent");
      stepDown();
    }
  }

  /** Does this turn's work, and applies about {@code applyBudgetBytes} of committed entries. */
  @Override
  public void process(int applyBudgetBytes) {
    isQueued = false;
    if (!isRunning) {
      return;
    }
    takeover.process();
    recovery.process(getMatchIndex());
    if (!isRunning) {
      return; // It has begun a salvage.
    }
    lineages.process();
    if (leader == null) {
      election.process();
    }
    if (leader != null) {
      leader.advanceCommitIndex();
    }
    if (isApplierObsolete && applier != null) {
      applier.endLeadership();
      closeApplier();
    }
    if (applier == null) {
      isApplierObsolete = false;
      applier = new Applier(this);
    }
    Applier current = applier;
    current.process(applyBudgetBytes);
    if (isClosed) {
      return;
    }
    current.getBacklog().update(current.getAppliedIndex());
    long unneededIndex = Math.min(current.getAppliedIndex(), log.getRecentDemotionIndex());
    if (leader != null) {
      leader.process();
      unneededIndex = Math.min(unneededIndex, leader.getUnneededIndex());
    } else if (follower != null) {
      follower.process(current);
    }
    // The WAL holds an unsynced entry in memory anyway, and only the cache counts its size.
    log.getCache().evict(unneededIndex, Math.min(log.getCommitIndex(), log.getDurableIndex()));
    announceChanges();
  }

  /** Becomes a follower, with no leader, in a higher term. */
  @Override
  public void adoptTerm(long term) {
    stepDown();
    if (HistoryEpochs.getEpochOfTerm(term) != HistoryEpochs.getEpochOfTerm(getTerm())) {
      recovery.onEpochChanged();
    }
    log.saveHardState(log.getHardState().withTerm(term));
    follower = null;
    leaderId = Replica.NO_NODE;
    election.onTermChanged();
    recovery.onTermChanged();
    snapshotReceiver.onTermChanged();
  }

  private void becomeLeader(Ballot ballot) {
    leaderId = host.nodeId;
    leader = new Leader(this, ballot);
    host.handoverPacer.onElectionWon();
    reportEvent(
        ReplicaEvent.ELECTION_WON,
        ballot.hasCatalogVote() ? "leads with the catalog's vote" : "leads");
    recovery.onTarget(createRecoveryTarget());
    recovery.onCaughtUp();
  }

  @Override
  public void onLeaderLost(String reason) {
    if (leaderId != Replica.NO_NODE) {
      reportEvent(ReplicaEvent.LEADER_LOST, "has lost leader " + leaderId + ", which " + reason);
    }
    leaderId = Replica.NO_NODE;
  }

  public RecoveryTarget createRecoveryTarget() {
    return new RecoveryTarget(log.getMembership().getElectorate(), log.getLastIndex());
  }

  public void proposePending() {
    if (applier != null) {
      applier.proposePending();
    }
  }

  @Override
  public void requestFlush() {
    Objects.requireNonNull(applier).requestFlush();
  }

  void proposeMembership(Membership membership) {
    if (isServing()) {
      Objects.requireNonNull(applier).proposeMembership(membership);
    } else {
      Objects.requireNonNull(leader).append(EntryTypes.MEMBERSHIP, membership.encode());
    }
  }

  /** Discards the state machine if it reflects entries from {@code index}, which are replaced. */
  void onOverwrite(long index) {
    if (applier != null && applier.getAppliedIndex() >= index) {
      closeApplier();
    }
  }

  /** Replaces a state machine that cannot flush, because its own proposals have not committed. */
  @Override
  public void discardSpeculativeState() {
    if (applier != null && applier.getAppliedIndex() > log.getCommitIndex()) {
      isApplierObsolete = true;
      activate();
    }
  }

  /** Replaces the store, the log and the state machine with a fully staged snapshot. */
  @Override
  public void installSnapshot(SnapshotStore.SnapshotSink sink, Runnable onInstalled) {
    beginStoreReplacement();
    reportEvent(ReplicaEvent.SNAPSHOT_INSTALLED, "installs a snapshot from node " + leaderId);
    sink.commit(() -> load(true, onInstalled));
  }

  /**
   * Starts a group again of which no replica has an entry: from this replica's quarantined store if
   * that is intact, or else empty. Its election needs this replica, so it waits for the salvage.
   */
  @Override
  public void restartAfterLoss(Electorate electorate, long epoch) {
    if (!host.isSalvageEnabled || !store.maySalvage()) {
      log.saveRestartMembership(electorate.incomingVoters(), electorate.version());
      return;
    }
    beginStoreReplacement();
    store.salvage(
        row -> SnapshotMetadata.editForSalvage(row, electorate, host.nodeId, epoch),
        isSalvaged -> {
          if (!isClosed) {
            log.saveRestartMembership(electorate.incomingVoters(), electorate.version());
            load(isSalvaged, () -> {});
          }
        });
  }

  private void beginStoreReplacement() {
    isRunning = false;
    follower = null;
    closeApplier();
    historyCopy.close();
    historyCopy = new HistoryCopy(this);
  }

  public ReplicaStatus getStatus() {
    Role role =
        leader != null ? Role.LEADER : election.isCandidate() ? Role.CANDIDATE : Role.FOLLOWER;
    return new ReplicaStatus(
        id,
        role,
        getTerm(),
        leaderId,
        !recovery.isNormal(),
        log.getHardState().hasLostData(),
        log.getMembership().awaitsPromotion(host.nodeId),
        isWarm(),
        log.getMembership(),
        log.isMembershipCommitted(),
        applier == null ? log.getStoredCut().position().index() : applier.getAppliedIndex(),
        log.getCommitIndex(),
        log.getLastIndex(),
        leader == null ? List.of() : leader.getFollowerStatuses(),
        unite(recovery.getAwaitedNodeIds(), election.getAwaitedNodeIds()),
        unite(recovery.getBlockingFlaggedIds(), election.getBlockingFlaggedIds()),
        leader != null && leader.isSuspended(),
        leader != null && leader.needsSecondVoter(),
        host.walSyncer.getPendingNanos() >= host.maxStallNanos,
        historyCopy.isPending(),
        isStuck(),
        historyCopy.isRestoring(),
        applier == null ? 0 : applier.getBacklog().getLagMillis(),
        !log.getWal().hasSpaceForHistory(),
        historyCopy.isDeferred());
  }

  public void close() {
    stepDown();
    closeApplier();
    historyCopy.close();
    snapshotReceiver.abort();
    log.getCache().clear();
    isRunning = false;
    isClosed = true;
  }

  private static List<Integer> unite(List<Integer> nodeIds, List<Integer> otherIds) {
    return Stream.concat(nodeIds.stream(), otherIds.stream()).distinct().toList();
  }

  /** Returns whether this replica has no work, and no timeout before the next heartbeat. */
  private boolean isIdle() {
    if (isQueued || applier == null || !applier.isIdle() || !recovery.isNormal()) {
      return false;
    }
    return leader != null
        ? leader.isIdle()
        : follower != null && follower.isIdle() && election.hasIncumbent();
  }

  /**
   * Returns whether a candidate under an override asks only whether this log is newer than its own.
   */
  private boolean isConsultation(Message message) {
    return message instanceof VoteRequest request && !request.electorate().isReplica(host.nodeId);
  }

  /** A poll or a pre-vote may come from a removed node, so its term must not depose a leader. */
  private static boolean carriesTerm(Message message) {
    return !(message instanceof PollRequest
        || message instanceof Message.LineageRequest
        || message instanceof Message.LineageResponse
        || message instanceof Message.LineageReset
        || message instanceof Message.HistoryRequest
        || message instanceof Message.HistoryResponse
        || (message instanceof VoteRequest request
            && request.phase() == Message.VotePhase.PRE_VOTE));
  }

  private void load(boolean isSnapshot, Runnable onLoaded) {
    if (isClosed) {
      return;
    }
    store.read(
        SnapshotMetadata::readFrom,
        cut -> {
          if (isClosed) {
            return;
          }
          if (!log.canResolveReferences(cut)) {
            log.getWal().reportMissingEntries(cut.releasableIndex() + 1, cut.position().index());
            return;
          }
          log.load(cut, isSnapshot);
          if (cut.currentTerm() > getTerm()) {
            adoptTerm(cut.currentTerm());
          }
          isRunning = true;
          activate();
          onLoaded.run();
        });
  }

  private void onPollRequest(Envelope envelope, PollRequest request) {
    if (follower != null && follower.isFromRestartedLeader(envelope)) {
      election.onNodeLost(envelope.senderId());
    }
    if (request.round() != Message.PollRequest.REBUILD_ROUND
        || rebuildPoll.onPollRequest(envelope.senderId())) {
      recovery.onPollRequest(envelope, request);
    }
  }

  private void onHistoryRequest(Envelope envelope, Message.HistoryRequest request) {
    if (leader != null) {
      leader.requestEntryAfter(request.successor().index() - 1);
    }
    if (applier != null) {
      fetchService.onHistoryRequest(
          envelope, request, historyCopy, applier.getProposalTimeReader());
    }
  }

  private void onLeaderMessage(Envelope envelope) {
    if (envelope.term() < getTerm()) {
      reply(envelope, new AppendRejected(Long.MAX_VALUE, LogPosition.ZERO, LogPosition.ZERO));
      return;
    }
    if (leader != null) {
      throw new IllegalStateException(
          "group %d: nodes %d and %d both lead term %d"
              .formatted(id, host.nodeId, envelope.senderId(), getTerm()));
    }
    if (follower == null) {
      follower = new Follower(this, envelope.senderId(), envelope.senderBootId());
    }
    if (leaderId != envelope.senderId()) {
      leaderId = envelope.senderId();
      activate();
    }
    election.supportIncumbent(leaderId);
    if (envelope.message() instanceof Append append) {
      follower.onAppend(envelope, append);
    } else if (envelope.message() instanceof KeepAlive keepAlive) {
      election.backdateTimeout(host.peers.get(leaderId).frameAgeNanos);
      follower.onKeepAlive(keepAlive);
    } else if (envelope.message() instanceof SnapshotChunk chunk) {
      snapshotReceiver.onChunk(envelope, chunk, follower.getVerifiedIndex());
    } else {
      election.onTimeoutNow();
    }
  }

  private long getMatchIndex() {
    if (leader != null) {
      return log.getDurableIndex();
    }
    return follower == null ? 0 : follower.getMatchIndex();
  }

  private void stepDown() {
    Leader deposed = leader;
    if (deposed == null) {
      return;
    }
    deposed.advanceCommitIndex();
    leaderId = Replica.NO_NODE;
    if (applier != null) {
      applier.endLeadership();
    }
    deposed.close();
    leader = null;
    election.onSteppedDown();
  }

  private void closeApplier() {
    if (applier != null) {
      applier.close();
      applier = null;
    }
  }

  private void announceChanges() {
    if (leaderId != announcedLeaderId
        || (leaderId != Replica.NO_NODE && getTerm() != announcedTerm)) {
      announcedLeaderId = leaderId;
      announcedTerm = getTerm();
      host.listener.onLeaderChanged(id, leaderId, announcedTerm);
    }
    Membership membership = log.getMembership();
    if (!isClosed
        && recovery.isNormal()
        && log.isMembershipCommitted()
        && !membership.equals(announcedMembership)) {
      announcedMembership = membership;
      host.listener.onMembershipCommitted(id, membership);
    }
  }
}
