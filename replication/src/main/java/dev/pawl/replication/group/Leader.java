package dev.pawl.replication.group;

import dev.pawl.replication.EntryTypes;
import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.election.Ballot;
import dev.pawl.replication.election.QuorumRules;
import dev.pawl.replication.log.EntryCache;
import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.log.UncommittedEntries;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.snapshot.HistoryCopy;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.ApplyLag;
import dev.pawl.replication.transport.Peer;
import dev.pawl.storage.LogEntry;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A replica's leadership of one term: appends entries, and counts the followers' responses. */
public final class Leader {
  private final Group group;
  private final HostContext host;
  private final ReplicaLog log;
  private final Map<Integer, Replicator> replicatorsByNodeId = new LinkedHashMap<>();
  private final Handover handover;
  private final StepDownRule stepDownRule;
  private final MembershipChange membershipChange;
  private final EntryFetcher fetcher;
  private final long firstIndex;

  /** Present while a partition has three voters, this replica among them. */
  private @Nullable Deferral deferral;

  private final UncommittedEntries uncommitted;
  private long lastCommitNanos;

  /** The time of the last commit, or of the last heartbeat at which it was not stalled. */
  private long lastProgressNanos;

  private long confirmationRound;
  private boolean isConfirmationDue;
  private boolean isAwaitingApply;
  private boolean hasQuorumWithSpace = true;
  private long tenantLimitBytes = Long.MAX_VALUE;

  /** The commit index at the last heartbeat, and at the one before. */
  private long recentCommitIndex;

  private long caughtUpIndex;

  /** See {@link #requestEntryAfter}. */
  private long requestedIndex;

  /** Appends the term's first entry: the membership of a new group or of survivors, or a marker. */
  Leader(Group group, Ballot ballot) {
    this.group = group;
    host = group.host;
    log = group.log;
    firstIndex = log.getLastIndex() + 1;
    recentCommitIndex = firstIndex;
    caughtUpIndex = firstIndex;
    lastProgressNanos = host.getNowNanos();
    uncommitted = new UncommittedEntries(host.config.windowBytes());
    handover = new Handover(group, this);
    stepDownRule = new StepDownRule(group, this);
    fetcher = new EntryFetcher(group, replicatorsByNodeId.values());
    membershipChange = new MembershipChange(group, this);
    updateReplicators(firstIndex);
    QuorumRules rules = group.quorumRules;
    Electorate electorate = ballot.getElectorate();
    if (ballot.hasCatalogVote()) {
      append(EntryTypes.MEMBERSHIP, group.takeover.createMembership().encode());
    } else if (rules.isSubstitute(electorate)
        || (rules.isOverrideTerm() && rules.isMajorityGone(electorate))) {
      appendAt(firstIndex, EntryTypes.MEMBERSHIP, createSurvivorMembership(electorate).encode());
    } else if (firstIndex == 1) {
      appendAt(firstIndex, EntryTypes.MEMBERSHIP, log.getMembership().encode());
    } else {
      appendAt(firstIndex, EntryTypes.TERM_START, new byte[0]);
    }
  }

  /** Returns whether this term's first entry is committed, and this replica has recovered. */
  public boolean isEstablished() {
    return log.getCommitIndex() >= firstIndex && group.recovery.isNormal();
  }

  /**
   * Returns whether the state machine must not lead. This replica keeps its term, because the
   * followers that could end that state may need its log.
   */
  boolean isSuspended() {
    return host.getNowNanos() - lastProgressNanos >= host.maxStallNanos || needsSecondVoter();
  }

  /**
   * Returns whether an accepted loss has left a replicated partition with one voter. The catalog
   * continues with one, since it assigns the other replicas.
   */
  boolean needsSecondVoter() {
    return group.id != Replica.CATALOG_GROUP_ID && membershipChange.isReducedToOneVoter();
  }

  boolean hasCapacity() {
    return uncommitted.hasRoom(host.cachedBytes - host.config.entryCacheBytes())
        && host.walSyncer.hasRoomToPropose()
        && !handover.isInProgress()
        && !isAwaitingApply
        && hasSpace();
  }

  long getTenantLimitBytes() {
    return tenantLimitBytes;
  }

  /** Returns the least free space among the followers that receive new entries. */
  long getMinFollowerFreeBytes() {
    long freeBytes = Long.MAX_VALUE;
    for (Replicator replicator : replicatorsByNodeId.values()) {
      if (replicator.isStreaming()) {
        freeBytes = Math.min(freeBytes, host.peers.get(replicator.nodeId).freeBytes);
      }
    }
    return freeBytes;
  }

  long getMemoryLimitPermille() {
    long limitPermille = Long.MAX_VALUE;
    for (Replicator replicator : replicatorsByNodeId.values()) {
      Peer peer = host.peers.get(replicator.nodeId);
      if (host.getNowNanos() < peer.memoryReportExpiryNanos) {
        limitPermille = Math.min(limitPermille, peer.memoryLimitPermille);
      }
    }
    return limitPermille;
  }

  boolean hasSpace() {
    return hasQuorumWithSpace && host.storage.hasFreeSpace();
  }

  /** Returns whether entries commit without the followers that pass {@code isExcluded}. */
  private boolean hasQuorumWithout(Predicate<Replicator> isExcluded) {
    return log.getMembership()
        .hasQuorum(
            id -> matches(id, it -> it.isNormal() && it.isResponsive() && !isExcluded.test(it)));
  }

  /** If the quorum needs an exhausted follower, a lagging one would fill its volume to catch up. */
  private boolean needsFewerEntries(Replicator follower, Replicator other) {
    return other.getMatchIndex() < Math.min(caughtUpIndex, follower.getMatchIndex());
  }

  boolean isCongested() {
    return !handover.isInProgress() && uncommitted.isCongested(host.getNowNanos());
  }

  /** See {@link Replica#isStalled}. */
  boolean isStalled() {
    return getCommitWaitNanos() >= host.electionTimeoutNanos / 2 || !hasQuorumWithout(_ -> false);
  }

  /** Returns for how long entries have waited with no commit, or 0 if none waits. */
  private long getCommitWaitNanos() {
    long nowNanos = host.getNowNanos();
    return Math.min(uncommitted.getOldestAgeNanos(nowNanos), nowNanos - lastCommitNanos);
  }

  EntryFetcher getFetcher() {
    return fetcher;
  }

  StepDownRule getStepDownRule() {
    return stepDownRule;
  }

  public Handover getHandover() {
    return handover;
  }

  public @Nullable Replicator getReplicator(int nodeId) {
    return replicatorsByNodeId.get(nodeId);
  }

  LogEntry append(byte type, byte[] payload) {
    return appendAt(log.getLastIndex() + 1, type, payload);
  }

  private LogEntry appendAt(long index, byte type, byte[] payload) {
    LogEntry entry = new LogEntry(index, group.getTerm(), type, payload);
    log.append(entry);
    uncommitted.add(index, EntryCache.getSizeBytes(entry), host.getNowNanos());
    if (type == EntryTypes.MEMBERSHIP) {
      updateReplicators(index + 1);
    }
    return entry;
  }

  /**
   * Repeats the membership entry if the log ends at {@code snapshotIndex}. A {@link HistoryCopy}
   * starts from the entry after the snapshot, which an idle group would never append.
   */
  public void requestEntryAfter(long snapshotIndex) {
    if (snapshotIndex == log.getLastIndex()) {
      requestedIndex = snapshotIndex + 1;
    }
  }

  /** Returns a round of heartbeats that has not been sent yet, and sends it in this turn. */
  public long requestConfirmation() {
    isConfirmationDue = true;
    return confirmationRound + 1;
  }

  /** Returns the latest round in which a quorum of normal voters has followed this leader. */
  long getConfirmedRound() {
    return getQuorumValue(confirmationRound, Replicator::getConfirmedRound);
  }

  /** Commits what a quorum holds durably, which need not include this replica. */
  void advanceCommitIndex() {
    long index = getQuorumValue(log.getDurableIndex(), Replicator::getMatchIndex);
    if (index < firstIndex || index <= log.getCommitIndex()) {
      return;
    }
    long committedBytes = uncommitted.removeThrough(index);
    lastCommitNanos = host.getNowNanos();
    lastProgressNanos = lastCommitNanos;
    log.advanceCommitIndex(index);
    if (deferral != null) {
      deferral.onCommitAdvanced(committedBytes);
    }
  }

  /** Returns whether {@code nodeId} receives new entries, and lags by less than two heartbeats. */
  public boolean isCaughtUp(int nodeId) {
    return matches(
        nodeId, it -> it.isStreaming() && it.isResponsive() && it.getMatchIndex() >= caughtUpIndex);
  }

  /** Returns whether {@code index} is old, and commits do not need {@code nodeId} to have it. */
  boolean mayThrottle(int nodeId, long index) {
    return index < caughtUpIndex
        && group.id != Replica.CATALOG_GROUP_ID
        && log.getMembership().hasQuorum(id -> id != nodeId && isNormal(id) && isCaughtUp(id));
  }

  public boolean hasAppliedRecentEntries(int nodeId) {
    return matches(nodeId, Replicator::hasAppliedRecentEntries);
  }

  public boolean isWarm(int nodeId) {
    return matches(nodeId, Replicator::isWarm);
  }

  public boolean hasConfirmed(int nodeId, long round) {
    return matches(nodeId, it -> it.getConfirmedRound() >= round);
  }

  public boolean isNormal(int nodeId) {
    return matches(nodeId, Replicator::isNormal);
  }

  public boolean isResponsive(int nodeId) {
    return matches(nodeId, Replicator::isResponsive);
  }

  void onResponse(Envelope envelope) {
    Replicator replicator = replicatorsByNodeId.get(envelope.senderId());
    if (envelope.message() instanceof Message.FetchResponse response) {
      fetcher.onResponse(envelope.senderId(), response);
    } else if (replicator != null) {
      replicator.onResponse(envelope);
    }
  }

  void onPeerDisconnected(int nodeId) {
    Replicator replicator = replicatorsByNodeId.get(nodeId);
    if (replicator != null) {
      replicator.onDisconnected();
    }
  }

  /** Returns whether a turn would do nothing but send heartbeats. */
  boolean isIdle() {
    if (caughtUpIndex != log.getLastIndex()
        || !group.isServing()
        || !fetcher.isIdle()
        || !membershipChange.isFinished()) {
      return false;
    }
    for (Replicator replicator : replicatorsByNodeId.values()) {
      if (!replicator.isIdle(confirmationRound) || !host.peers.isClockClose(replicator.nodeId)) {
        return false;
      }
    }
    return handover.isIdle();
  }

  void onIdleInterval() {
    lastProgressNanos = host.getNowNanos();
    replicatorsByNodeId.values().forEach(Replicator::sendKeepAlive);
    endRetention();
    handover.markFit();
    stepDownRule.markFit();
  }

  void onHeartbeatInterval() {
    if (!isStalled()) {
      lastProgressNanos = host.getNowNanos();
    }
    if (log.getLastIndex() > log.getCommitIndex() || getConfirmedRound() < confirmationRound) {
      long round = requestConfirmation();
      replicatorsByNodeId.values().forEach(it -> it.probeRoundTrip(round));
    }
    caughtUpIndex = recentCommitIndex;
    recentCommitIndex = Math.max(firstIndex, log.getCommitIndex());
    replicatorsByNodeId.values().forEach(Replicator::onHeartbeatInterval);
    endRetention();
    handover.onHeartbeatInterval();
  }

  void process() {
    if ((group.isServing() || (needsSecondVoter() && isEstablished()))
        && !handover.isInProgress()) {
      membershipChange.process();
      if (log.getLastIndex() < requestedIndex && log.isMembershipCommitted()) {
        group.proposeMembership(log.getMembership());
      }
    }
    handover.process();
    if (isConfirmationDue) {
      isConfirmationDue = false;
      confirmationRound++;
      requestVoterHeartbeats();
    }
    if (deferral != null) {
      deferral.process();
    }
    boolean hasPauseRequest = false;
    boolean hasFullFollower = false;
    long localLimitBytes = host.storage.getTenantLimitBytes();
    boolean hasLowVolume = localLimitBytes != Long.MAX_VALUE;
    for (Replicator replicator : replicatorsByNodeId.values()) {
      hasPauseRequest |= replicator.getApplyLag().isPauseRequested();
      hasFullFollower |= replicator.isVolumeFull();
      hasLowVolume |= replicator.isVolumeLow();
      replicator.setPaused(
          replicator.isVolumeExhausted()
              && group.id != Replica.CATALOG_GROUP_ID
              && hasQuorumWithout(
                  it -> it.isVolumeExhausted() && !needsFewerEntries(it, replicator)));
      long lastIndex =
          deferral == null || handover.isInProgress()
              ? log.getLastIndex()
              : deferral.getLastSendableIndex(replicator);
      replicator.process(confirmationRound, lastIndex);
    }
    isAwaitingApply = hasPauseRequest && isPauseRequestedBySuccessor();
    hasQuorumWithSpace = !hasFullFollower || hasQuorumWithout(Replicator::isVolumeFull);
    tenantLimitBytes =
        hasLowVolume
            ? getQuorumValue(localLimitBytes, Replicator::getTenantLimitBytes)
            : Long.MAX_VALUE;
    fetcher.process();
  }

  /**
   * Only the voter that could lead soonest counts, so a slow follower gates nothing. None does if
   * the others could not elect it.
   */
  private boolean isPauseRequestedBySuccessor() {
    Membership membership = log.getMembership();
    return membership.hasQuorum(id -> id != host.nodeId && isNormal(id) && isResponsive(id))
        && replicatorsByNodeId.values().stream()
            .filter(it -> membership.isVoter(it.nodeId) && isCaughtUp(it.nodeId))
            .map(Replicator::getApplyLag)
            .min(Comparator.comparingLong(ApplyLag::lagMillis))
            .filter(ApplyLag::isPauseRequested)
            .isPresent();
  }

  /** Returns the last entry that no follower needs from the cache. */
  long getUnneededIndex() {
    long index = Long.MAX_VALUE;
    for (Replicator replicator : replicatorsByNodeId.values()) {
      index = Math.min(index, replicator.getUnneededIndex());
    }
    return index;
  }

  List<ReplicaStatus.Follower> getFollowerStatuses() {
    return replicatorsByNodeId.values().stream()
        .map(
            it ->
                new ReplicaStatus.Follower(
                    it.nodeId,
                    log.getLastIndex() - it.getMatchIndex(),
                    it.isNormal(),
                    it.isResponsive()))
        .toList();
  }

  void close() {
    replicatorsByNodeId.values().forEach(Replicator::cancelInFlight);
    log.endRetention(_ -> true);
  }

  /** It replaces the lost membership with no joint consensus, which would need the lost voters. */
  private Membership createSurvivorMembership(Electorate electorate) {
    Membership lost = log.getMembership();
    List<Integer> survivorIds = group.quorumRules.getSurvivorIds(electorate);
    List<Integer> voterIds = survivorIds.isEmpty() ? List.of(host.nodeId) : survivorIds;
    return new Membership(
        voterIds,
        List.of(),
        List.of(),
        lost.learners().stream().filter(id -> !voterIds.contains(id)).toList(),
        Math.max(electorate.version(), group.recovery.getSettledVersion()));
  }

  private void endRetention() {
    log.endRetention(id -> isCaughtUp(id) || !replicatorsByNodeId.containsKey(id));
  }

  private void requestVoterHeartbeats() {
    for (int voterId : log.getMembership().getAllVoters()) {
      Replicator replicator = replicatorsByNodeId.get(voterId);
      if (replicator != null && replicator.isResponsive()) {
        replicator.requestHeartbeat();
      }
    }
    if (getConfirmedRound() == confirmationRound) {
      group.activate();
    }
  }

  /** Tests a follower; this replica itself always passes. */
  private boolean matches(int nodeId, Predicate<Replicator> predicate) {
    Replicator replicator = replicatorsByNodeId.get(nodeId);
    return replicator == null ? nodeId == host.nodeId : predicate.test(replicator);
  }

  private long getQuorumValue(long localValue, ToLongFunction<Replicator> valueOfFollower) {
    return log.getMembership()
        .getQuorumValue(
            nodeId -> {
              Replicator replicator = replicatorsByNodeId.get(nodeId);
              if (replicator == null) {
                return group.recovery.isNormal() ? localValue : 0;
              }
              return replicator.isNormal() ? valueOfFollower.applyAsLong(replicator) : 0;
            });
  }

  private void updateReplicators(long nextIndex) {
    Set<Integer> followerIds = new LinkedHashSet<>(log.getMembership().getAllMembers());
    followerIds.remove(host.nodeId);
    for (Replicator replicator : replicatorsByNodeId.values()) {
      if (!followerIds.contains(replicator.nodeId)) {
        replicator.cancelInFlight();
      }
    }
    replicatorsByNodeId.keySet().retainAll(followerIds);
    for (int followerId : followerIds) {
      replicatorsByNodeId.computeIfAbsent(followerId, id -> new Replicator(group, id, nextIndex));
    }
    deferral = createDeferral(log.getMembership());
  }

  private @Nullable Deferral createDeferral(Membership membership) {
    List<Integer> voterIds = membership.voters();
    if (group.id == Replica.CATALOG_GROUP_ID
        || membership.isJoint()
        || voterIds.size() != 3
        || !voterIds.contains(host.nodeId)) {
      return null;
    }
    return new Deferral(
        group,
        voterIds.stream()
            .filter(id -> id != host.nodeId)
            .map(id -> Objects.requireNonNull(getReplicator(id)))
            .toList());
  }
}
