package dev.pawl.replication.quorum;

import dev.pawl.replication.election.Takeover;

/** The catalog's last vote in a partition, for one boot of a candidate. See {@link Takeover}. */
public record CatalogVote(long term, int candidateId, long candidateBootId) {
  public static final CatalogVote NONE = new CatalogVote(0, /* candidateId= */ 0, 0);
}
