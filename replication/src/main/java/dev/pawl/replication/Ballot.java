package dev.pawl.replication;

import dev.pawl.replication.QuorumRules.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The votes of one pre-vote or election. {@link QuorumRules} says which are a quorum.
 *
 * <p>A voter may lose its disk after voting, and learns the term again only from voters that have
 * it by then. So the votes of a quorum must all have been in force at one moment. That holds for
 * the candidate and any single other voter. Several others must first confirm, after all have
 * voted, that they are still in the same boot.
 */
final class Ballot {
  private record Vote(long bootId, VoterState state) {}

  private final int candidateId;
  private final QuorumRules rules;
  private final Electorate electorate;
  private final Map<Integer, Vote> votesByNodeId = new HashMap<>();
  private final Set<Integer> askedToConfirmIds = new HashSet<>();
  private final Set<Integer> confirmedIds = new HashSet<>();

  Ballot(Group group) {
    candidateId = group.host.nodeId;
    rules = group.quorumRules;
    electorate = rules.getCampaignElectorate();
  }

  Electorate getElectorate() {
    return electorate;
  }

  void addVote(int nodeId, long bootId, VoterState state) {
    votesByNodeId.putIfAbsent(nodeId, new Vote(bootId, state));
  }

  void removeVote(int nodeId) {
    votesByNodeId.remove(nodeId);
  }

  Verdict judgeAllVotes() {
    return judgeVotes(_ -> true);
  }

  /** Returns true once, when there is a quorum of votes that can be asked to confirm. */
  boolean tryStartConfirmation() {
    return askedToConfirmIds.isEmpty()
        && isQuorum(_ -> true)
        && askedToConfirmIds.addAll(votesByNodeId.keySet());
  }

  void addConfirmation(int nodeId, long bootId) {
    Vote vote = votesByNodeId.get(nodeId);
    if (vote != null && vote.bootId() == bootId && askedToConfirmIds.contains(nodeId)) {
      confirmedIds.add(nodeId);
    }
  }

  boolean isWon() {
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
    Map<Integer, VoterState> states = new HashMap<>();
    votesByNodeId.forEach(
        (nodeId, vote) -> {
          if (isCounted.test(nodeId)) {
            states.put(nodeId, vote.state());
          }
        });
    return rules.judgeElection(electorate, states);
  }
}
