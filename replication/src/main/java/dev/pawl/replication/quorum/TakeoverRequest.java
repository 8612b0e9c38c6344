package dev.pawl.replication.quorum;

/**
 * One of a partition's two voters asks the catalog to vote for it in {@code term}, instead of the
 * other voter.
 *
 * @param partnerId the demoted replica, which would replace {@code silentId} as a voter
 */
public record TakeoverRequest(
    int partition,
    long term,
    long lastEntryTerm,
    long membershipVersion,
    int candidateId,
    long candidateBootId,
    int partnerId,
    int silentId) {
  public CatalogVote toVote() {
    return new CatalogVote(term, candidateId, candidateBootId);
  }
}
