package dev.pawl.replication.recovery;

import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaEvent;
import dev.pawl.replication.election.Election;
import dev.pawl.replication.election.QuorumRules;
import dev.pawl.replication.election.QuorumRules.Verdict;
import dev.pawl.replication.election.Takeover;
import dev.pawl.replication.log.HardState;
import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.quorum.DiskEvidence;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.SettledMembership;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.snapshot.HistoryCopy;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.PollRequest;
import dev.pawl.replication.transport.Message.PollResponse;
import dev.pawl.replication.transport.Message.RecoveryTarget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a replica from recovering to normal. Every start counts as a return with an old disk, which
 * may have forgotten terms, votes and acknowledged entries.
 *
 * <ol>
 *   <li>It may vote, and only in a unanimous election, after a {@link TermPoll} of the candidate's
 *       voters. It never votes in the term that it has when a poll completes.
 *   <li>It is normal after a poll of its leader's voters, once it durably holds that leader's log
 *       up to where it ended at some moment after this boot, and its lost-data flag is cleared.
 * </ol>
 *
 * <p>If most of the polled voters are recovering too, all of those may have forgotten that the
 * group has moved away from them. Such a poll completes only with a {@link SettledMembership} from
 * outside the group that does not supersede it.
 *
 * <p>A replica with a {@link RestartProof} is instead normal as soon as peers confirm that. Its
 * requests ask for confirmations, and count toward no poll. It gives the proof up only once the
 * answers show that a poll would complete.
 */
public final class Recovery {
  private final LocalReplica group;
  private final QuorumRules rules;
  private final Election election;
  private final Takeover takeover;
  private final LineageExchange lineages;
  private final ReplicaLog log;
  private final long startNanos;
  private final TermPoll poll = new TermPoll();
  private final Set<Electorate> pendingPolls = new LinkedHashSet<>();
  private final Set<Electorate> completedPolls = new HashSet<>();
  private final Set<Integer> normalNodeIds = new HashSet<>();
  private @Nullable SettledMembership settledMembership;
  private @Nullable RecoveryTarget target;
  private @Nullable RestartProof proof;
  private boolean isNormal;
  private boolean isBehindAfterProof;
  private boolean isRoundDue;
  private boolean isDiskOld;
  private boolean isSnapshotRequestAnswered;

  /** See {@link #succeedNormalReplica}. */
  private @Nullable LogPosition predecessorLastPosition;

  /** The epoch of the override under which the poll's answers were collected, or 0. */
  private long overrideEpoch;

  public Recovery(
      LocalReplica group,
      QuorumRules rules,
      Election election,
      Takeover takeover,
      LineageExchange lineages) {
    this.group = group;
    this.rules = rules;
    this.election = election;
    this.takeover = takeover;
    this.lineages = lineages;
    log = group.log;
    startNanos = group.host.getNowNanos();
    if (log.getWal().hasLostCommits()) {
      log.setLostDataFlag();
    }
  }

  /** Call it once, when the replica has read its store. */
  public void onLoaded() {
    Lineage lineage = log.findLineage();
    if (isNormal || lineage == null) {
      return;
    }
    Electorate electorate = log.getMembership().getElectorate();
    Long clockOffsetMillis = lineage.trustedClockOffsetMillis();
    if (clockOffsetMillis != null) {
      group.host.scheduler.readClock();
      group.host.peers.resumeClockTrust(electorate.getReplicas(), clockOffsetMillis);
    }
    if (electorate.isVoterOfEachHalf(group.host.nodeId)) {
      proof = new RestartProof(group.host.nodeId, electorate);
      requirePoll(electorate);
    } else {
      log.saveLineage(null);
    }
  }

  public boolean isNormal() {
    return isNormal;
  }

  /** Returns whether this replica is normal, and has had all committed entries since its start. */
  public boolean hasCaughtUp() {
    return isNormal && !isBehindAfterProof;
  }

  public void onCaughtUp() {
    isBehindAfterProof = false;
  }

  /**
   * Returns whether to request a snapshot instead of appending an entry without its inputs. This
   * replica may have lost one of their two copies, which a {@link HistoryCopy} then restores.
   */
  public boolean needsSnapshotForInputs() {
    return group.host.isHistoryCopyEnabled
        && log.getHardState().hasLostData()
        && !isSnapshotRequestAnswered;
  }

  /** This term's leader has sent a snapshot, or has started to send its whole log instead. */
  public void onSnapshotRequestAnswered() {
    isSnapshotRequestAnswered = true;
  }

  VoterState getVoterState() {
    return createVoterState(isNormal);
  }

  /**
   * Returns the state of a vote for a candidate whose log ends at {@code candidateLast}. If that
   * precedes the term's history epoch, an override may have replaced this voter.
   */
  public VoterState getVoterState(LogPosition candidateLast) {
    boolean isEpochKnown =
        HistoryEpochs.getEpochOfTerm(candidateLast.term())
                == HistoryEpochs.getEpochOfTerm(group.getTerm())
            || rules.getOverrideEpoch() != 0;
    return createVoterState(isEpochKnown && isNormalVoterFor(candidateLast));
  }

  /**
   * Takes the term of the normal replica that this empty one replaces in the same process. It then
   * needs no poll, and is a normal voter for each candidate that its predecessor could have voted
   * for: such a log has every entry that was committed with the predecessor.
   */
  public void succeedNormalReplica(long term, LogPosition lastPosition) {
    predecessorLastPosition = lastPosition;
    group.adoptTerm(term);
    election.onPollCompleted();
  }

  private boolean isNormalVoterFor(LogPosition candidateLast) {
    return isNormal
        || (predecessorLastPosition != null && !candidateLast.isBefore(predecessorLastPosition));
  }

  private VoterState createVoterState(boolean isNormalVoter) {
    HardState hardState = log.getHardState();
    return new VoterState(
        isNormalVoter,
        hardState.hasLostData(),
        log.getLastIndex() == 0,
        !hardState.initialVoters().isEmpty(),
        rules.getOverrideEpoch());
  }

  /** Skips the recovery of a replica that has never existed before, and so has lost nothing. */
  public void markIntact() {
    log.clearLostDataFlag();
    isNormal = true;
  }

  /**
   * Flags this replica if its disk is proven to be old. Polls that counted it as intact are void.
   */
  public void applyDiskEvidence() {
    if (!isNormal && !isDiskOld && group.host.diskEvidence.isOldGroup().test(group.id)) {
      isDiskOld = true;
      log.setLostDataFlag();
      dropProof();
      completedPolls.clear();
    }
  }

  /**
   * Returns whether a witness that is running may be about to prove this replica's disk old. A
   * proven replica does not wait for one that it cannot reach.
   */
  private boolean isAwaitingDiskEvidence() {
    DiskEvidence evidence = group.host.diskEvidence;
    return !isNormal
        && !log.getHardState().hasLostData()
        && (evidence.isPending()
            || evidence.silentWitnessIds().stream()
                .anyMatch(
                    id ->
                        proof == null
                            && group.host.peers.hasSentFrameWithin(
                                id, group.host.config.electionTimeoutMillis())));
  }

  public @Nullable SettledMembership getSettledMembership() {
    return settledMembership;
  }

  public void confirmMembership(SettledMembership settled) {
    settledMembership = settled;
    group.activate();
  }

  public long getSettledVersion() {
    return settledMembership == null ? 0 : settledMembership.version();
  }

  /**
   * Returns the voters of the polls that this replica needs to vote, and that lack only a
   * confirmation.
   */
  public List<Integer> getUnconfirmedVoterIds() {
    return pendingPolls.stream()
        .filter(electorate -> settledMembership == null && !isConfirmed(electorate))
        .filter(it -> it.isReplica(group.host.nodeId) || rules.isAnyLossAccepted(it))
        .filter(electorate -> getMissingNodeIds(electorate).isEmpty())
        .flatMap(electorate -> electorate.getVoters().stream())
        .toList();
  }

  /** Returns whether this replica may vote in {@code electorate}; if not, it starts to poll it. */
  public boolean mayVote(Electorate electorate, LogPosition candidateLast) {
    return isNormalVoterFor(candidateLast) || requirePoll(electorate);
  }

  /** Accepts a target that the current term's leader set after it learned of this boot. */
  public void onTarget(RecoveryTarget newTarget) {
    if (target == null || !target.electorate().equals(newTarget.electorate())) {
      target = newTarget;
    }
  }

  /** The group has continued under an override, so no peer knows what it has done since. */
  public void onEpochChanged() {
    dropProof();
    log.forgetLineages(_ -> true);
  }

  public void onTermChanged() {
    isSnapshotRequestAnswered = false;
    target = null;
  }

  public void onPollRequest(Envelope envelope, PollRequest request) {
    if (isAwaitingDiskEvidence()) {
      return;
    }
    if (request.lineageId() == Lineage.NO_ID
        && request.round() != Message.PollRequest.REBUILD_ROUND) {
      lineages.forgetPeer(envelope.senderId());
    }
    Electorate confirmation =
        lineages.isCurrent(envelope.senderId(), request.lineageId())
            ? log.getMembership().getElectorate()
            : null;
    group.reply(
        envelope,
        new PollResponse(
            request.round(), getVoterState(), group.store.hasLatentDamage(), confirmation));
    // The sender may have been down, or still loading, when this replica last asked it.
    isRoundDue |= !poll.hasAnswered(envelope.senderId()) && isAwaited(envelope.senderId());
  }

  public void onPollResponse(Envelope envelope, PollResponse response) {
    if (response.state().isNormal()) {
      normalNodeIds.add(envelope.senderId());
    }
    if (proof != null && response.confirmation() != null) {
      proof.addConfirmation(envelope.senderId(), response.confirmation(), group.host.getNowNanos());
    }
    isRoundDue |= poll.recordAnswer(envelope.senderId(), envelope.senderBootId(), response);
  }

  public void onHeartbeatInterval() {
    isRoundDue = true;
  }

  /** {@code matchIndex} is the end of the current leader's entries that are durable here. */
  public void process(long matchIndex) {
    if (isNormal) {
      return;
    }
    if (isProofConfirmed()) {
      election.onPollCompleted();
      isBehindAfterProof = true;
      finish("has resumed from a proven restart");
      return;
    }
    if (overrideEpoch != rules.getOverrideEpoch()) {
      restartPolls();
    }
    Electorate electorate = target == null ? findSettledElectorate() : target.electorate();
    if (electorate != null) {
      requirePoll(electorate);
    }
    List.copyOf(pendingPolls).forEach(this::tryCompletePoll);
    if (target != null
        && (predecessorLastPosition != null || completedPolls.contains(target.electorate()))
        && matchIndex >= target.lastIndex()) {
      log.clearLostDataFlag();
      pendingPolls.clear();
      if (!log.isFlaggedOnDisk()) {
        finish("has recovered");
      }
    } else if (isRoundDue) {
      sendRound();
    }
  }

  private void finish(String description) {
    isNormal = true;
    proof = null;
    pendingPolls.clear();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(group.host.getNowNanos() - startNanos);
    group.reportEvent(ReplicaEvent.RECOVERED, description + " in " + elapsedMillis + " ms");
  }

  /**
   * Replicas that an accepted loss has given up, or whose markers have all stayed behind, confirm
   * one another. So restarted replicas alone first let the witnesses and the other voters object,
   * and those of a partition also the catalog.
   */
  private boolean isProofConfirmed() {
    if (proof == null || !proof.isConfirmed(log.getMembership().getElectorate())) {
      return false;
    }
    Electorate electorate = proof.getStartElectorate();
    return normalNodeIds.stream().anyMatch(proof::hasConfirmationOf)
        || (!isAwaitingDiskEvidence()
            && (group.id == Replica.CATALOG_GROUP_ID || isConfirmed(electorate))
            && (findMissingNodeIds(electorate.getVoters()).isEmpty()
                || group.host.getNowNanos() - proof.getLastConfirmationNanos()
                    >= group.host.electionTimeoutNanos / 2));
  }

  /** Each voter must then answer a request that makes it forget the lineage. */
  private void dropProof() {
    if (proof != null) {
      proof = null;
      log.saveLineage(null);
      poll.clearAnswers();
      isRoundDue = true;
      group.activate();
    }
  }

  /**
   * Returns the nodes that have not answered the poll for the current leader, or else any poll.
   * With no leader, it adds the demoted replicas that an election needs.
   */
  public List<Integer> getAwaitedNodeIds() {
    List<Integer> silentIds = collectFromPolls(this::getMissingNodeIds);
    if (group.getLeaderId() != Replica.NO_NODE) {
      return silentIds;
    }
    Set<Integer> awaitedIds = new LinkedHashSet<>(silentIds);
    Electorate electorate = log.getMembership().getElectorate();
    if (!isNormal && completedPolls.contains(electorate)) {
      awaitedIds.addAll(QuorumRules.getRequiredDemotedIds(electorate, getStates(electorate)));
    }
    awaitedIds.remove(group.host.nodeId);
    return List.copyOf(awaitedIds);
  }

  /** Returns the flagged voters that keep those same polls from completing. */
  public List<Integer> getBlockingFlaggedIds() {
    return collectFromPolls(it -> rules.getBlockingFlaggedIds(it, getStates(it)));
  }

  private List<Integer> collectFromPolls(Function<Electorate, List<Integer>> getNodeIds) {
    if (pendingPolls.isEmpty()) {
      return List.of();
    }
    Stream<Electorate> polls =
        target == null
            ? pendingPolls.stream().filter(electorate -> !isSuperseded(electorate))
            : Stream.of(target.electorate()).filter(pendingPolls::contains);
    return polls.map(getNodeIds).flatMap(List::stream).distinct().toList();
  }

  /**
   * Asks every voter again when an override begins or ends. A group that has found no leader under
   * an override then reports again what it waits for.
   */
  private void restartPolls() {
    overrideEpoch = rules.getOverrideEpoch();
    poll.clearAnswers();
    isRoundDue = true;
    if (group.getLeaderId() == Replica.NO_NODE) {
      completedPolls.clear();
    }
  }

  /**
   * Returns the settled voters of a partition if this replica is one of them, and knows no
   * membership. If all are in that state, no candidate asks them, so they must find out by
   * themselves. The catalog is never started again with an empty log.
   */
  private @Nullable Electorate findSettledElectorate() {
    if (group.id == Replica.CATALOG_GROUP_ID
        || settledMembership == null
        || !settledMembership.voters().contains(group.host.nodeId)
        || !log.getMembership().voters().isEmpty()) {
      return null;
    }
    return new Electorate(
        settledMembership.voters(), List.of(), List.of(), settledMembership.version());
  }

  private boolean isAwaited(int nodeId) {
    return pendingPolls.stream().anyMatch(electorate -> electorate.isVoter(nodeId));
  }

  private boolean requirePoll(Electorate electorate) {
    if (completedPolls.contains(electorate)) {
      return true;
    }
    if (pendingPolls.add(electorate)) {
      isRoundDue = true;
      group.activate();
    }
    return false;
  }

  private void tryCompletePoll(Electorate electorate) {
    if (!isConfirmed(electorate)
        || takeover.isAwaitingArbiter(electorate)
        || (takeover.findBound(electorate) != null && isSuperseded(electorate))
        || !getMissingNodeIds(electorate).isEmpty()
        || (isMajorityRecovering(electorate) && isAwaitingDiskEvidence())) {
      return;
    }
    Map<Integer, VoterState> states = getStates(electorate);
    Verdict verdict = rules.judgePoll(electorate, states);
    if (verdict == Verdict.INSUFFICIENT) {
      return;
    }
    if (proof != null) {
      dropProof();
      return;
    }
    pendingPolls.remove(electorate);
    completedPolls.add(electorate);
    if (verdict == Verdict.OVERRIDDEN && !rules.isOverrideTerm()) {
      group.adoptTerm(HistoryEpochs.getFirstTerm(overrideEpoch));
    }
    if (QuorumRules.isEveryParticipant(electorate, states, VoterState::isUnstarted)
        && getVoterState().isUnstarted()) {
      log.clearLostDataFlag();
    } else if (verdict == Verdict.OVERRIDDEN
        && electorate.equals(findSettledElectorate())
        && group.host.overrides.mayStartEmpty(group.id)
        && QuorumRules.isEveryParticipant(electorate, states, VoterState::isEmpty)) {
      group.restartAfterLoss(electorate, overrideEpoch);
    }
    election.onPollCompleted();
  }

  /** Returns what the poll's participants have answered so far, this replica among them. */
  private Map<Integer, VoterState> getStates(Electorate electorate) {
    Map<Integer, VoterState> states = new HashMap<>();
    for (int voterId : getParticipantIds(electorate)) {
      VoterState state = voterId == group.host.nodeId ? getVoterState() : poll.findState(voterId);
      if (state != null) {
        states.put(voterId, state);
      }
    }
    return states;
  }

  /**
   * Any majority that has replaced {@code electorate} includes a normal voter, who would object.
   */
  private boolean isConfirmed(Electorate electorate) {
    return !isMajorityRecovering(electorate)
        || (settledMembership != null && !isSuperseded(electorate));
  }

  private boolean isMajorityRecovering(Electorate electorate) {
    return electorate.getVoters().stream().filter(id -> !normalNodeIds.contains(id)).count()
        > electorate.getMaxMinorityCount();
  }

  private boolean isSuperseded(Electorate electorate) {
    return settledMembership != null && settledMembership.supersedes(electorate);
  }

  /**
   * Once all voters have answered, a poll waits for their states to change. A silent spare voter
   * must not delay the second round.
   */
  private List<Integer> getPolledNodeIds(Electorate electorate) {
    List<Integer> missingIds = getMissingNodeIds(electorate);
    return missingIds.isEmpty() || !electorate.getSpareVoters().isEmpty()
        ? electorate.getVoters()
        : missingIds;
  }

  private List<Integer> getMissingNodeIds(Electorate electorate) {
    return findMissingNodeIds(getParticipantIds(electorate));
  }

  /** Returns the required voters, less a spare one if only that keeps the poll from completing. */
  private List<Integer> getParticipantIds(Electorate electorate) {
    List<Integer> requiredIds = rules.getRequiredVoterIds(electorate);
    if (findMissingNodeIds(requiredIds).isEmpty()) {
      return requiredIds;
    }
    return electorate.getSpareVoters().stream()
        .map(spareId -> requiredIds.stream().filter(id -> !id.equals(spareId)).toList())
        .filter(
            ids -> electorate.hasRestartQuorum(ids::contains) && findMissingNodeIds(ids).isEmpty())
        .findFirst()
        .orElse(requiredIds);
  }

  private List<Integer> findMissingNodeIds(List<Integer> voterIds) {
    return poll.getMissingNodeIds(voterIds.stream().filter(id -> id != group.host.nodeId).toList());
  }

  private void sendRound() {
    isRoundDue = false;
    long version = pendingPolls.stream().mapToLong(Electorate::version).max().orElse(0);
    Lineage lineage = log.findLineage();
    PollRequest request =
        new PollRequest(poll.startRound(), version, lineage == null ? Lineage.NO_ID : lineage.id());
    pendingPolls.stream()
        .flatMap(electorate -> getPolledNodeIds(electorate).stream())
        .filter(nodeId -> nodeId != group.host.nodeId)
        .distinct()
        .forEach(nodeId -> group.send(nodeId, Envelope.UNKNOWN_BOOT, request));
  }
}
