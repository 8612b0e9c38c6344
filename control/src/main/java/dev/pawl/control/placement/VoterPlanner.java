package dev.pawl.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the catalog's voters. */
public final class VoterPlanner {
  /** Five and six voters both tolerate two failures, but only six can restart with one missing. */
  private static final int MAX_VOTER_COUNT = 6;

  private static final int MIN_LARGE_VOTER_COUNT = 5;

  private VoterPlanner() {}

  /**
   * Returns five or six voters if that many nodes can serve, and otherwise up to three, across
   * zones. It returns fewer if only those keep a majority after the loss of any zone. Of two zones,
   * one gets two of five. Current voters stay where they can; an evicted one stays only if there
   * would be fewer than three.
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
    // Each prefix is spread over the zones as evenly as possible.
    List<Candidate> chosen =
        Stream.of(MAX_VOTER_COUNT, MIN_LARGE_VOTER_COUNT, ReplicaPlanner.REPLICA_COUNT)
            .filter(count -> count <= voterCount)
            .map(count -> voters.subList(0, count))
            .filter(VoterPlanner::survivesEachZoneLoss)
            .findFirst()
            .orElse(
                voterCount == MAX_VOTER_COUNT
                        && countZoneVoters(voters, voters.getLast()) == MAX_VOTER_COUNT / 2
                    ? voters.subList(0, MIN_LARGE_VOTER_COUNT)
                    : voters);
    return chosen.stream().map(Candidate::id).toList();
  }

  private static boolean survivesEachZoneLoss(List<Candidate> voters) {
    return voters.stream().allMatch(voter -> 2 * countZoneVoters(voters, voter) < voters.size());
  }

  private static long countZoneVoters(List<Candidate> voters, Candidate voter) {
    return voters.stream().filter(voter::sharesZoneWith).count();
  }
}
