package dev.pawl.replication.election;

import dev.pawl.replication.election.QuorumRules.Verdict;
import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Message.TakeoverBound;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The votes of one pre-vote or election. {@link QuorumRules} says which are a quorum.
 *
 * <p>A voter may lose its disk after voting, and learns the term again only from voters that have
 * it by then. So the votes of a quorum must all have been in force at one moment. That holds for
 * the candidate and any single other voter. Several others must first confirm, after all have
 * voted, that they are still in the same boot.
 */
public final class Ballot {
  private record Vote(long bootId, VoterState state, @Nullable TakeoverBound bound) {}

  private final int candidateId;
  private final ReplicaLog log;
  private final QuorumRules rules;
  private final Electorate electorate;
  private final Map<Integer, Vote> votesByNodeId = new HashMap<>();
  private final Set<Integer> askedToConfirmIds = new HashSet<>();
  private final Set<Integer> confirmedIds = new HashSet<>();
  private final Set<Integer> answeredIds = new HashSet<>();
  private boolean hasCatalogVote;

  public Ballot(LocalReplica group, QuorumRules rules) {
    candidateId = group.host.nodeId;
    log = group.log;
    this.rules = rules;
    electorate = rules.getCampaignElectorate();
  }

  public Electorate getElectorate() {
    return electorate;
  }

  public void addVote(int nodeId, long bootId, VoterState state, @Nullable TakeoverBound bound) {
    votesByNodeId.putIfAbsent(nodeId, new Vote(bootId, state, bound));
  }

  /** With it, the candidate's own vote wins a {@link Takeover}. */
  public void addCatalogVote() {
    hasCatalogVote = true;
  }

  public boolean hasCatalogVote() {
    return hasCatalogVote;
  }

  /** Notes that {@code nodeId} has granted or refused its vote. */
  public void addAnswer(int nodeId) {
    answeredIds.add(nodeId);
  }

  /** Returns the silent replicas that may have the entries of a takeover. */
  public List<Integer> getAwaitedNodeIds() {
    List<Integer> missingIds =
        getTakeoverReplicaIds().stream().filter(id -> !votesByNodeId.containsKey(id)).toList();
    return missingIds.stream().anyMatch(answeredIds::contains) ? List.of() : missingIds;
  }

  /**
   * Returns the flagged ones of those replicas, if too few of the others have voted. Returns the
   * flagged voters if the override must be repeated, since a node that it consults does not answer.
   */
  public List<Integer> getBlockingFlaggedIds() {
    List<Integer> replicaIds = getTakeoverReplicaIds();
    Map<Integer, VoterState> states = getStates(_ -> true);
    if (rules.isAnyHolderOverdue(electorate, answeredIds)) {
      return rules.getBlockingFlaggedIds(electorate, states);
    }
    if (QuorumRules.coversTakeover(replicaIds, states, _ -> false)
        || replicaIds.stream()
            .anyMatch(id -> answeredIds.contains(id) && !states.containsKey(id))) {
      return List.of();
    }
    return replicaIds.stream()
        .filter(QuorumRules.matchState(states, VoterState::hasLostData)::test)
        .toList();
  }

  public void removeVote(int nodeId) {
    votesByNodeId.remove(nodeId);
  }

  public Verdict judgeAllVotes() {
    return judgeVotes(_ -> true);
  }

  /** Returns true once, when there is a quorum of votes that can be asked to confirm. */
  public boolean tryStartConfirmation() {
    return askedToConfirmIds.isEmpty()
        && isQuorum(_ -> true)
        && askedToConfirmIds.addAll(votesByNodeId.keySet());
  }

  public void addConfirmation(int nodeId, long bootId) {
    Vote vote = votesByNodeId.get(nodeId);
    if (vote != null && vote.bootId() == bootId && askedToConfirmIds.contains(nodeId)) {
      confirmedIds.add(nodeId);
    }
  }

  public boolean isWon() {
    if (hasCatalogVote) {
      return votesByNodeId.containsKey(candidateId);
    }
    return isQuorum(nodeId -> nodeId == candidateId || confirmedIds.contains(nodeId))
        || votesByNodeId.keySet().stream()
            .anyMatch(otherId -> isQuorum(nodeId -> nodeId == candidateId || nodeId == otherId));
  }

  /** An election that needs the override must take place in the override's epoch. */
  private boolean isQuorum(IntPredicate isCounted) {
    return switch (judgeVotes(isCounted)) {
      case INSUFFICIENT -> false;
      case SUFFICIENT -> true;
      case OVERRIDDEN -> rules.isOverrideTerm();
    };
  }

  private Verdict judgeVotes(IntPredicate isCounted) {
    return rules.judgeElection(electorate, getStates(isCounted), getTakeoverReplicaIds());
  }

  /** Returns the replicas of each takeover that the voters know of, and that this log precedes. */
  private List<Integer> getTakeoverReplicaIds() {
    return votesByNodeId.values().stream()
        .flatMap(vote -> Stream.ofNullable(vote.bound()))
        .filter(bound -> log.getLastPosition().term() < bound.term())
        .flatMap(bound -> bound.replicaIds().stream())
        .distinct()
        .toList();
  }

  private Map<Integer, VoterState> getStates(IntPredicate isCounted) {
    Map<Integer, VoterState> states = new HashMap<>();
    votesByNodeId.forEach(
        (nodeId, vote) -> {
          if (isCounted.test(nodeId)) {
            states.put(nodeId, vote.state());
          }
        });
    return states;
  }
}
