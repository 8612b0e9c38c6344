package dev.pawl.replication.election;

import dev.pawl.replication.loop.Overrides;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.OperatorOverride;
import dev.pawl.replication.quorum.SettledMembership;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Message;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whose answers complete a term poll, and whose votes win an election. {@link
 * dev.pawl.replication.recovery.TermPoll} and {@link Ballot} collect them, and make sure that they
 * were all valid at one moment.
 *
 * <p>A majority of normal voters wins an election. Any other election, and every poll, needs a
 * <em>restart quorum</em>:
 *
 * <ol>
 *   <li>Every voter takes part, since one of them may have an old disk without knowing it. Of six,
 *       five suffice.
 *   <li>The voters that are not flagged as having lost data intersect every majority of each half
 *       of the membership. Otherwise, an entry may have been committed on the flagged voters alone.
 *       A group that has never started has no such entry.
 *   <li>If demotion has left two or four voters, and fewer than half of them are normal, the
 *       demoted replicas vote too. The voters' disks may be from before their promotion. Of six
 *       replicas, five suffice here too.
 *   <li>If the candidate's log precedes the last {@link Takeover}, all of its replicas vote, and at
 *       most one is flagged. If the catalog may have lost a takeover, they all answer a poll too.
 * </ol>
 *
 * <p>An {@link OperatorOverride} waives rules 1, 3 and 4 for the nodes that are down, and rule 2
 * for those whose data it gives up. The group then continues in the override's history epoch.
 */
public final class QuorumRules {
  /** Whether some voters suffice. */
  public enum Verdict {
    INSUFFICIENT,
    SUFFICIENT,
    /** They suffice only under the override, so committed entries may be lost. */
    OVERRIDDEN
  }

  private static final int LEARNER_DELAY_IN_ELECTION_TIMEOUTS = 2;

  private final LocalReplica group;
  private final Takeover takeover;
  private final Overrides overrides;
  private SettledMembership settled = SettledMembership.INITIAL;

  public QuorumRules(LocalReplica group, Takeover takeover) {
    this.group = group;
    this.takeover = takeover;
    overrides = group.host.overrides;
  }

  /** Returns the epoch of the override in force, or 0 if there is none or the group is past it. */
  public long getOverrideEpoch() {
    long epoch = overrides.getEpoch(group.id);
    return epoch < HistoryEpochs.getEpochOfTerm(group.getTerm()) ? 0 : epoch;
  }

  /** Returns whether the current term belongs to the epoch of the override in force. */
  public boolean isOverrideTerm() {
    long epoch = getOverrideEpoch();
    return epoch != 0 && epoch == HistoryEpochs.getEpochOfTerm(group.getTerm());
  }

  public void recordSettledMembership(SettledMembership known) {
    if (known.version() >= settled.version()) {
      settled = known;
    }
  }

  /**
   * Returns the electorate in which this replica campaigns. A log that ends before the group's last
   * move elects nobody with its own membership. After an accepted loss it may be the newest that
   * survives, so the settled voters decide.
   */
  public Electorate getCampaignElectorate() {
    Electorate logged = group.log.getMembership().getElectorate();

    long joinVersion = group.log.getHardState().joinVersion();
    if (group.log.getLastIndex() == 0
        || (!settled.supersedes(logged) && logged.version() >= joinVersion)) {
      return logged;
    }
    Electorate substitute =
        new Electorate(
            settled.voters(), List.of(), List.of(), Math.max(settled.version(), joinVersion));
    return isAnyLossAccepted(substitute) ? substitute : logged;
  }

  /** Returns whether a campaign in {@code electorate} bypasses the membership of this log. */
  public boolean isSubstitute(Electorate electorate) {
    return !electorate.equals(group.log.getMembership().getElectorate());
  }

  /** Returns the replicas that a restart quorum needs. */
  public List<Integer> getRequiredVoterIds(Electorate electorate) {
    return (takeover.mayBeLost(electorate) ? electorate.getReplicas() : electorate.getVoters())
        .stream().filter(id -> !isExcluded(id)).toList();
  }

  /** Returns the nodes that a candidate asks. */
  public List<Integer> getAskedNodeIds(Electorate electorate) {
    Message.TakeoverBound bound = takeover.findBound(electorate);
    return Stream.of(
            getConsultedNodeIds(electorate),
            electorate.demoted(),
            bound == null ? List.<Integer>of() : bound.replicaIds())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Returns the demoted replicas whose votes rule 3 requires, given the voters' states. */
  public static List<Integer> getRequiredDemotedIds(
      Electorate electorate, Map<Integer, VoterState> states) {
    return electorate.getCriticalVoters().isEmpty()
            || electorate.lacksOnlySpareReplica(states::containsKey)
            || electorate.intersectsEveryMajority(matchState(states, VoterState::isNormal))
        ? List.of()
        : electorate.demoted();
  }

  /**
   * Returns the nodes that an election under an override needs. A learner may have the newest log,
   * and during a move the survivors' memberships may have no running node in common. So before
   * entries are given up, each running node that holds one must confirm that its log is no newer
   * than the candidate's.
   */
  private List<Integer> getConsultedNodeIds(Electorate electorate) {
    if (!isAnyLossAccepted(electorate)) {
      return electorate.getVoters();
    }
    return Stream.concat(electorate.getVoters().stream(), overrides.getHolderIds(group.id).stream())
        .distinct()
        .toList();
  }

  /** Judges the answers to a term poll, this replica's own among them, by node id. */
  public Verdict judgePoll(Electorate electorate, Map<Integer, VoterState> states) {
    if (electorate.hasRestartQuorum(states::containsKey)
        && (!takeover.mayBeLost(electorate) || states.keySet().containsAll(electorate.demoted()))
        && coversCommittedEntries(electorate, states, _ -> false)) {
      return Verdict.SUFFICIENT;
    }
    return states.keySet().containsAll(getRequiredVoterIds(electorate))
            && isCoveredByOverride(electorate, states)
            && coversCommittedEntries(electorate, states, this::isFlagWaived)
        ? Verdict.OVERRIDDEN
        : Verdict.INSUFFICIENT;
  }

  /**
   * Judges the granted votes of an election or a pre-vote, by node id.
   *
   * @param takeoverIds the replicas of a takeover that the candidate's log precedes, or none
   */
  Verdict judgeElection(
      Electorate electorate, Map<Integer, VoterState> states, List<Integer> takeoverIds) {
    boolean isSubstitute = isSubstitute(electorate);
    if (!isSubstitute && electorate.hasMajority(matchState(states, VoterState::isNormal))) {
      return Verdict.SUFFICIENT;
    }
    Verdict verdict = judgePoll(electorate, states);
    List<Integer> demotedIds = getRequiredDemotedIds(electorate, states);
    if (verdict == Verdict.INSUFFICIENT
        || (verdict == Verdict.SUFFICIENT
            && !isSubstitute
            && states.keySet().containsAll(demotedIds)
            && states.keySet().containsAll(takeoverIds)
            && coversTakeover(takeoverIds, states, _ -> false))) {
      return verdict;
    }
    Predicate<Integer> hasVotedOrIsExcluded = id -> states.containsKey(id) || isExcluded(id);
    return (electorate.hasMajority(states::containsKey) || isMajorityGone(electorate))
            && isCoveredByOverride(electorate, states)
            && getConsultedNodeIds(electorate).stream().allMatch(hasVotedOrIsExcluded)
            && takeoverIds.stream().allMatch(hasVotedOrIsExcluded)
            && coversTakeover(takeoverIds, states, this::isLossAccepted)
            && (isMajorityGone(electorate) ? electorate.demoted() : demotedIds)
                .stream().allMatch(hasVotedOrIsExcluded)
        ? Verdict.OVERRIDDEN
        : Verdict.INSUFFICIENT;
  }

  /**
   * Returns the flagged voters among {@code states} if the group cannot continue with these voters
   * unless the operator accepts a loss, and otherwise none.
   */
  public List<Integer> getBlockingFlaggedIds(
      Electorate electorate, Map<Integer, VoterState> states) {
    if (coversCommittedEntries(electorate, states, _ -> false)) {
      return List.of();
    }
    IntPredicate isFlagged = matchState(states, VoterState::hasLostData);
    return electorate.getVoters().stream().filter(isFlagged::test).toList();
  }

  /**
   * Returns whether the voters that are not {@linkplain #isGone gone} are too few to commit, so
   * that the survivors replace them. Mere exclusion does not suffice: a replaced voter that is
   * still running could elect itself with a survivor that later loses its disk.
   */
  public boolean isMajorityGone(Electorate electorate) {
    return !electorate.hasMajority(id -> !isGone(id));
  }

  /** Returns the voters and demoted replicas that are not {@linkplain #isGone gone}. */
  public List<Integer> getSurvivorIds(Electorate electorate) {
    return electorate.getReplicas().stream().filter(id -> !isGone(id)).toList();
  }

  /** Returns whether the operator has declared that {@code nodeId} is down permanently. */
  private boolean isGone(int nodeId) {
    return isExcluded(nodeId) && isLossAccepted(nodeId);
  }

  public boolean isAnyLossAccepted(Electorate electorate) {
    return electorate.getVoters().stream().anyMatch(this::isLossAccepted);
  }

  /**
   * Returns whether the voters have had their time to elect a leader after an accepted loss. They
   * cannot if all are empty, or if those with data do not know the latest membership.
   */
  public boolean mayLearnerCampaign(Electorate electorate) {
    return isAnyLossAccepted(electorate)
        && overrides.getAgeNanos()
            >= LEARNER_DELAY_IN_ELECTION_TIMEOUTS * group.host.electionTimeoutNanos;
  }

  /**
   * Returns whether an election under an override has waited for a holder that is no voter, and is
   * not among {@code answeredIds}. It may have stopped or deleted its replica since the override.
   */
  boolean isAnyHolderOverdue(Electorate electorate, Set<Integer> answeredIds) {
    return mayLearnerCampaign(electorate)
        && overrides.getHolderIds(group.id).stream()
            .filter(id -> id != group.host.nodeId && !electorate.isVoter(id))
            .anyMatch(id -> !answeredIds.contains(id) && !isExcluded(id));
  }

  /** Returns whether voters have answered, and each of them satisfies {@code predicate}. */
  public static boolean isEveryParticipant(
      Electorate electorate, Map<Integer, VoterState> states, Predicate<VoterState> predicate) {
    List<VoterState> participants = getParticipants(electorate, states);
    return !participants.isEmpty() && participants.stream().allMatch(predicate);
  }

  /** Returns whether all of {@code replicaIds} but one have voted unflagged, or are waived. */
  static boolean coversTakeover(
      List<Integer> replicaIds, Map<Integer, VoterState> states, IntPredicate isWaived) {
    IntPredicate isCovered = matchState(states, state -> !state.hasLostData()).or(isWaived);
    return replicaIds.stream().filter(id -> !isCovered.test(id)).count() <= 1;
  }

  /** Rule 2, in which the voters that satisfy {@code isWaived} count as unflagged. */
  private static boolean coversCommittedEntries(
      Electorate electorate, Map<Integer, VoterState> states, IntPredicate isWaived) {
    IntPredicate isUnflagged = matchState(states, state -> !state.hasLostData());
    return electorate.intersectsEveryMajority(isUnflagged.or(isWaived))
        || isEveryParticipant(electorate, states, VoterState::isUnstarted);
  }

  /**
   * A recovering voter that lacks the override has restarted since, and may have lost entries of
   * the override's own epoch. Those can be given up only by a new override.
   */
  private boolean isCoveredByOverride(Electorate electorate, Map<Integer, VoterState> states) {
    long epoch = getOverrideEpoch();
    return epoch != 0
        && getParticipants(electorate, states).stream()
            .allMatch(state -> state.isNormal() || state.overrideEpoch() == epoch);
  }

  /** A joining replica that has won under the override holds all that the group still has. */
  private boolean isFlagWaived(int nodeId) {
    return isLossAccepted(nodeId)
        || (nodeId == group.host.nodeId && group.isLeader() && isOverrideTerm());
  }

  private boolean isExcluded(int nodeId) {
    return getOverrideEpoch() != 0 && overrides.isExcluded(nodeId);
  }

  private boolean isLossAccepted(int nodeId) {
    return getOverrideEpoch() != 0 && overrides.isLossAccepted(group.id, nodeId);
  }

  private static List<VoterState> getParticipants(
      Electorate electorate, Map<Integer, VoterState> states) {
    return states.entrySet().stream()
        .filter(it -> electorate.isVoter(it.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  static IntPredicate matchState(Map<Integer, VoterState> states, Predicate<VoterState> predicate) {
    return nodeId -> {
      VoterState state = states.get(nodeId);
      return state != null && predicate.test(state);
    };
  }
}
