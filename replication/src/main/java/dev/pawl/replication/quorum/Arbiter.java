package dev.pawl.replication.quorum;

import dev.pawl.replication.election.Takeover;
import java.util.List;
import java.util.Set;

/**
 * One version of the catalog, as the arbiter of a partition's {@link Takeover}s.
 *
 * @param replicaIds the voters with which the partition has last settled
 * @param targetIds the voters toward which it works
 * @param minKnownVersion an accepted loss may have lost the votes for older memberships
 * @param isVoting whether the catalog casts votes in this partition at present
 */
public record Arbiter(
    CatalogVote lastVote,
    List<Integer> replicaIds,
    List<Integer> targetIds,
    long minKnownVersion,
    boolean isVoting) {
  /**
   * The catalog votes once per term, and for no log that may lack an entry of its last candidate.
   * All takeovers between two moves are among the same three replicas, so that an election can ask
   * all who may have taken part.
   */
  public boolean grants(TakeoverRequest request) {
    return isVoting
        && request.term() > lastVote.term()
        && (request.lastEntryTerm() >= lastVote.term()
            || request.candidateId() == lastVote.candidateId())
        && HistoryEpochs.getEpochOfTerm(request.lastEntryTerm())
            == HistoryEpochs.getEpochOfTerm(request.term())
        && request.membershipVersion() >= minKnownVersion
        && Set.copyOf(replicaIds)
            .equals(
                Set.copyOf(List.of(request.candidateId(), request.partnerId(), request.silentId())))
        && (targetIds.contains(request.candidateId()) || targetIds.contains(request.partnerId()));
  }
}
