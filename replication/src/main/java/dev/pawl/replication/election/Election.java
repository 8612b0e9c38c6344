package dev.pawl.replication.election;

import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.election.QuorumRules.Verdict;
import dev.pawl.replication.log.HardState;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message.TakeoverBound;
import dev.pawl.replication.transport.Message.VotePhase;
import dev.pawl.replication.transport.Message.VoteRequest;
import dev.pawl.replication.transport.Message.VoteResponse;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in elections: when it campaigns, and for whom it votes.
 *
 * <p>A campaign starts with a pre-vote, which a replica that hears from a leader refuses. So a
 * campaign is harmless, and can start as soon as a connection closes and be retried quickly.
 */
public final class Election {
  private static final int MAX_BACKOFF_DOUBLINGS = 4;

  private final LocalReplica group;
  private final QuorumRules quorumRules;
  private final Takeover takeover;
  private final Consumer<Ballot> onElectionWon;
  private final HostContext host;
  private int votedForId;

  /** The recipient of this replica's vote, until that campaign ends or times out. */
  private int expectedWinnerId;

  private @Nullable Ballot preVoteBallot;
  private @Nullable Ballot ballot;

  /** A granted vote whose response waits until the term is durable. */
  private @Nullable Runnable pendingGrant;

  /** When the most preferred voter campaigns; each of the others waits a little longer. */
  private long deadlineNanos;

  /** The last leader, or recipient of a vote. Others' pre-votes are refused for a while. */
  private int incumbentId;

  private long incumbentUntilNanos;
  private long minCampaignNanos;
  private int attemptCount;
  private boolean hasDeferred;

  /** Whether a candidate needs this replica's log, so that it campaigns even if it is no voter. */
  private boolean hasRefusedOlderLog;

  public Election(
      LocalReplica group,
      HostContext host,
      QuorumRules quorumRules,
      Takeover takeover,
      Consumer<Ballot> onElectionWon) {
    this.group = group;
    this.quorumRules = quorumRules;
    this.takeover = takeover;
    this.onElectionWon = onElectionWon;
    this.host = host;
  }

  public boolean isCandidate() {
    return ballot != null;
  }

  public boolean hasIncumbent() {
    return host.getNowNanos() < incumbentUntilNanos;
  }

  public int getExpectedWinnerId() {
    return expectedWinnerId;
  }

  public void onTermChanged() {
    votedForId = Replica.NO_NODE;
    pendingGrant = null;
    cancelCampaign();
  }

  /** Restarts the election timeout in favor of {@code nodeId}, which leads or is about to. */
  public void supportIncumbent(int nodeId) {
    cancelCampaign();
    takeover.onAnswer(nodeId);
    incumbentId = nodeId;
    incumbentUntilNanos = host.getNowNanos() + host.electionTimeoutNanos / 2;
    deadlineNanos = host.getNowNanos() + host.electionTimeoutNanos;
    attemptCount = 0;
    hasDeferred = false;
    hasRefusedOlderLog = false;
  }

  /** Counts the timeout from the arrival of a message that then waited for {@code ageNanos}. */
  public void backdateTimeout(long ageNanos) {
    deadlineNanos -= ageNanos;
  }

  /**
   * Starts an election at once if {@code nodeId}, which has failed or stepped down, was the leader.
   */
  public void onNodeLost(int nodeId) {
    if (nodeId == incumbentId && host.getNowNanos() < deadlineNanos && attemptCount == 0) {
      incumbentUntilNanos = 0;
      deadlineNanos = host.getNowNanos();
      group.onLeaderLost("has disconnected or stopped leading");
    }
  }

  /** Campaigns at once: if another leader exists, the pre-vote fails. */
  public void onSteppedDown() {
    incumbentUntilNanos = 0;
    deadlineNanos = host.getNowNanos();
  }

  /** Lets the others elect a leader first. This replica's log is the newest, so it would win. */
  public void deferCampaign() {
    minCampaignNanos = host.getNowNanos() + 2 * host.electionTimeoutNanos;
  }

  /** Gives the first voter of a new group one election timeout to become its leader. */
  public void onGroupCreated() {
    List<Integer> voters = group.log.getMembership().voters();
    if (!voters.isEmpty() && voters.getFirst() != host.nodeId) {
      supportIncumbent(voters.getFirst());
    }
  }

  public void onPollCompleted() {
    if (votedForId == Replica.NO_NODE) {
      // An earlier boot may have voted in this term.
      votedForId = host.nodeId;
    }
    if (!hasIncumbent() && ballot == null) {
      deadlineNanos = host.getNowNanos();
      attemptCount = 0;
    }
  }

  /**
   * The catalog has voted in the current term.
   *
   * @param isUsable whether that was for this boot, with the log that it has now
   */
  public void onCatalogVote(boolean isUsable) {
    if (votedForId != Replica.NO_NODE) {
      return;
    }
    votedForId = host.nodeId;
    if (isUsable && group.getLeaderId() == Replica.NO_NODE) {
      expectedWinnerId = host.nodeId;
      preVoteBallot = null;
      deadlineNanos = host.getNowNanos() + host.electionTimeoutNanos;
      ballot = new Ballot(group, quorumRules);
      ballot.addCatalogVote();
    }
  }

  /** See {@link Ballot#getAwaitedNodeIds}. */
  public List<Integer> getAwaitedNodeIds() {
    return preVoteBallot == null ? List.of() : preVoteBallot.getAwaitedNodeIds();
  }

  /** See {@link Ballot#getBlockingFlaggedIds}. */
  public List<Integer> getBlockingFlaggedIds() {
    return preVoteBallot == null ? List.of() : preVoteBallot.getBlockingFlaggedIds();
  }

  public void onVoteRequest(Envelope envelope, VoteRequest request) {
    boolean isCurrentTerm = envelope.term() >= group.getTerm();
    // The vote of a learner only says that its log is no newer, for which it needs no poll.
    Electorate electorate = request.electorate();
    boolean mayVote =
        !electorate.isReplica(host.nodeId) || group.mayVote(electorate, request.last());
    boolean isEligible = isCurrentTerm && mayVote && isAcceptableLog(request);
    if (request.phase() == VotePhase.PRE_VOTE) {
      onPreVoteRequest(envelope, request, isEligible);
    } else if (isEligible && (votedForId == Replica.NO_NODE || votedForId == envelope.senderId())) {
      votedForId = envelope.senderId();
      supportIncumbent(votedForId);
      expectedWinnerId = votedForId;
      pendingGrant = () -> respond(envelope, request, true);
    } else {
      respond(envelope, request, false);
    }
  }

  public void onVoteResponse(Envelope envelope, VoteResponse response) {
    takeover.onAnswer(envelope.senderId());
    Ballot current = response.phase() == VotePhase.PRE_VOTE ? preVoteBallot : ballot;
    if (current == null || response.requestTerm() != group.getTerm()) {
      return;
    }
    if (response.phase() == VotePhase.PRE_VOTE) {
      current.removeVote(envelope.senderId());
      current.addAnswer(envelope.senderId());
    }
    if (response.isGranted() && response.phase() == VotePhase.CONFIRMATION) {
      current.addConfirmation(envelope.senderId(), envelope.senderBootId());
    } else if (response.isGranted()) {
      current.addVote(
          envelope.senderId(), envelope.senderBootId(), response.state(), response.bound());
    }
  }

  public void onTimeoutNow() {
    if (group.isNormal() && group.log.getMembership().isVoter(host.nodeId)) {
      startElection(Verdict.SUFFICIENT);
    }
  }

  /** Runs while this replica does not lead. */
  public void process() {
    if (pendingGrant != null && group.log.isTermDurable()) {
      pendingGrant.run();
      pendingGrant = null;
    }
    if (ballot != null && countVotes(ballot)) {
      Ballot won = ballot;
      supportIncumbent(host.nodeId);
      onElectionWon.accept(won);
      return;
    }
    if (host.getNowNanos() >= getCampaignTimeNanos()) {
      group.onLeaderLost("has been silent for the election timeout");
      expectedWinnerId = Replica.NO_NODE;
      scheduleRetry();
      if (mayCampaign()) {
        startPreVote();
      }
    }
    Verdict verdict = preVoteBallot == null ? Verdict.INSUFFICIENT : preVoteBallot.judgeAllVotes();
    if (verdict != Verdict.INSUFFICIENT) {
      startElection(verdict);
    }
    host.scheduler.wakeAt(group, getCampaignTimeNanos());
  }

  private void onPreVoteRequest(Envelope envelope, VoteRequest request, boolean isEligible) {
    int candidateId = envelope.senderId();
    if (candidateId == group.getLeaderId() && envelope.term() >= group.getTerm()) {
      onNodeLost(candidateId);
    }
    if (!group.log.isTermDurable()) {
      // A grant now could overtake the vote in this term, and start a needless election.
      return;
    }
    boolean isVacant = !group.isLeader() && (!hasIncumbent() || candidateId == incumbentId);
    respond(envelope, request, isVacant && isEligible);
    if (isVacant && isEligible) {
      deferTo(candidateId);
    } else if (isVacant && isPreferredToCandidate(request)) {
      hasRefusedOlderLog = true;
      if (attemptCount == 0 && !hasIncumbent()) {
        deadlineNanos = Math.min(deadlineNanos, host.getNowNanos());
      }
    }
  }

  /** Avoids a split vote. It defers once per attempt, since that candidate may be unable to win. */
  private void deferTo(int candidateId) {
    boolean isRivalPreferred = getRank(candidateId) < getRank(host.nodeId);
    if (!hasDeferred && (preVoteBallot == null || isRivalPreferred)) {
      hasDeferred = true;
      preVoteBallot = null;
      deadlineNanos = Math.max(deadlineNanos, host.getNowNanos() + host.heartbeatIntervalNanos / 2);
    }
  }

  private boolean isPreferredToCandidate(VoteRequest request) {
    return request.last().isBefore(group.log.getLastPosition());
  }

  private boolean isAcceptableLog(VoteRequest request) {
    HardState hardState = group.log.getHardState();
    return !isPreferredToCandidate(request)
        && (request.last().index() > 0
            || Set.copyOf(request.electorate().getVoters())
                .equals(Set.copyOf(hardState.initialVoters())));
  }

  /** A learner campaigns if it has the newest log, or if the voters that are left elect nobody. */
  private boolean mayCampaign() {
    Electorate electorate = quorumRules.getCampaignElectorate();
    return (electorate.isVoter(host.nodeId)
            || hasRefusedOlderLog
            || quorumRules.mayLearnerCampaign(electorate))
        && !electorate.incomingVoters().isEmpty()
        && electorate.version() >= group.log.getHardState().joinVersion()
        && group.mayVote(electorate, group.log.getLastPosition())
        && group.log.isTermDurable()
        && host.getNowNanos() >= minCampaignNanos
        && host.walSyncer.getPendingNanos() < host.electionTimeoutNanos / 2;
  }

  /** Starts or repeats a pre-vote. Votes in the current term still count meanwhile. */
  private void startPreVote() {
    hasDeferred = false;
    hasRefusedOlderLog = false;
    if (preVoteBallot == null
        || !preVoteBallot.getElectorate().equals(quorumRules.getCampaignElectorate())) {
      preVoteBallot = new Ballot(group, quorumRules);
    }
    takeover.onPreVoteStarted();
    preVoteBallot.removeVote(host.nodeId);
    addOwnVote(preVoteBallot);
    requestVotes(VotePhase.PRE_VOTE, preVoteBallot.getElectorate());
  }

  private void startElection(Verdict preVoteVerdict) {
    long epoch = preVoteVerdict == Verdict.OVERRIDDEN ? quorumRules.getOverrideEpoch() : 0;
    group.adoptTerm(Math.max(group.getTerm(), HistoryEpochs.getFirstTerm(epoch)) + 1);
    votedForId = host.nodeId;
    expectedWinnerId = host.nodeId;
    incumbentUntilNanos = 0;
    ballot = new Ballot(group, quorumRules);
    requestVotes(VotePhase.VOTE, ballot.getElectorate());
    group.reportEvent(
        ReplicaEvent.ELECTION_STARTED,
        epoch == 0 ? "campaigns" : "campaigns under the operator's override");
    attemptCount = Math.max(attemptCount, MAX_BACKOFF_DOUBLINGS - 2);
    scheduleRetry();
  }

  /** Returns whether the election is won. */
  private boolean countVotes(Ballot current) {
    if (group.log.isTermDurable()) {
      addOwnVote(current);
    }
    if (current.isWon()) {
      return true;
    }
    if (current.tryStartConfirmation()) {
      preVoteBallot = null;
      deadlineNanos = host.getNowNanos() + host.electionTimeoutNanos;
      requestVotes(VotePhase.CONFIRMATION, current.getElectorate());
    }
    return false;
  }

  private void addOwnVote(Ballot current) {
    VoterState state = group.getVoterState(group.log.getLastPosition());
    current.addVote(host.nodeId, group.bootId, state, findBound(state, current.getElectorate()));
  }

  private @Nullable TakeoverBound findBound(VoterState state, Electorate electorate) {
    return state.isNormal() ? null : takeover.findBound(electorate);
  }

  private void requestVotes(VotePhase phase, Electorate electorate) {
    VoteRequest request = new VoteRequest(phase, group.log.getLastPosition(), electorate);
    for (int nodeId : quorumRules.getAskedNodeIds(electorate)) {
      if (nodeId != host.nodeId) {
        group.send(nodeId, Envelope.UNKNOWN_BOOT, request);
      }
    }
  }

  private void respond(Envelope envelope, VoteRequest request, boolean isGranted) {
    VoterState state = group.getVoterState(request.last());
    group.reply(
        envelope,
        new VoteResponse(
            request.phase(),
            envelope.term(),
            isGranted,
            state,
            findBound(state, request.electorate())));
  }

  private void cancelCampaign() {
    preVoteBallot = null;
    ballot = null;
    expectedWinnerId = Replica.NO_NODE;
  }

  /** Backs off exponentially with jitter, up to between one and two heartbeat intervals. */
  private void scheduleRetry() {
    long delayNanos = host.heartbeatIntervalNanos >> (MAX_BACKOFF_DOUBLINGS - attemptCount);
    attemptCount = Math.min(attemptCount + 1, MAX_BACKOFF_DOUBLINGS);
    deadlineNanos = host.getNowNanos() + delayNanos + host.random.nextLong(delayNanos);
  }

  private long getCampaignTimeNanos() {
    return host.getNowNanos() < deadlineNanos
        ? deadlineNanos
        : deadlineNanos + getRank(host.nodeId) * (host.heartbeatIntervalNanos / 4);
  }

  /** Returns how many voters, apart from the last leader, are preferred to {@code nodeId}. */
  private long getRank(int nodeId) {
    return group.log.getMembership().getAllVoters().stream()
        .takeWhile(voterId -> voterId != nodeId)
        .filter(voterId -> voterId != incumbentId)
        .count();
  }
}
