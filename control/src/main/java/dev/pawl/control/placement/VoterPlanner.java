package dev.pawl.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses the catalog's voters. */
public final class VoterPlanner {
  /** Five and six voters both tolerate two failures, but only six can restart with one missing. */
  private static final int MAX_VOTER_COUNT = 6;

  private static final int MIN_LARGE_VOTER_COUNT = 5;

  private VoterPlanner() {}

  /**
   * Returns five or six voters if that many nodes can serve, and otherwise up to three, across
   * zones. Current voters stay where they can; an evicted one stays only if there would be fewer
   * than three.
   */
  public static List<Integer> planVoters(List<Candidate> nodes, List<Integer> currentIds) {
    List<Candidate> remaining = new ArrayList<>(nodes);
    remaining.removeIf(node -> !node.isAvailable() && !currentIds.contains(node.id()));
    long servingCount = remaining.stream().filter(node -> !node.isEvicted()).count();
    int voterCount =
        servingCount >= MIN_LARGE_VOTER_COUNT
            ? (int) Math.min(servingCount, MAX_VOTER_COUNT)
            : Math.min(remaining.size(), ReplicaPlanner.REPLICA_COUNT);
    List<Candidate> voters = new ArrayList<>();
    while (voters.size() < voterCount) {
      Candidate next =
          Collections.min(
              remaining,
              Comparator.comparing(Candidate::isEvicted)
                  .thenComparing(Candidate::isDead)
                  .thenComparingLong(node -> voters.stream().filter(node::sharesZoneWith).count())
                  .thenComparing(node -> !currentIds.contains(node.id()))
                  .thenComparingInt(Candidate::id));
      remaining.remove(next);
      voters.add(next);
    }
    // Five voters survive the loss of a zone that has two, and six not of one that has three.
    if (voterCount == MAX_VOTER_COUNT
        && voters.stream().filter(voters.getLast()::sharesZoneWith).count()
            == MAX_VOTER_COUNT / 2) {
      voters.removeLast();
    }
    return voters.stream().map(Candidate::id).toList();
  }
}
