package dev.pawl.replication;

import dev.pawl.replication.quorum.Arbiter;
import dev.pawl.replication.quorum.CatalogVote;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.TakeoverRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The catalog's votes: a register that never fails, and that each node reads when it is told to.
 */
public final class TestArbiter {
  private final IntFunction<TestPlacement> placements;
  private final Map<Integer, CatalogVote> votesByGroupId = new HashMap<>();
  private long minKnownVersion;

  public TestArbiter(IntFunction<TestPlacement> placements) {
    this.placements = placements;
  }

  /** Returns whether the catalog has voted. */
  public boolean castVote(TakeoverRequest request) {
    boolean isGranted = getArbiter(request.partition(), votesByGroupId).grants(request);
    if (isGranted) {
      votesByGroupId.put(request.partition(), request.toVote());
    }
    return isGranted;
  }

  /** Forgets every vote, as an accepted loss of the catalog may. */
  public void loseVotes(long historyEpoch) {
    votesByGroupId.clear();
    minKnownVersion = HistoryEpochs.getFirstTerm(historyEpoch);
  }

  public void publishTo(TestNode node) {
    Map<Integer, CatalogVote> votes = Map.copyOf(votesByGroupId);
    node.getHost().setArbiters(groupId -> getArbiter(groupId, votes));
  }

  private Arbiter getArbiter(int groupId, Map<Integer, CatalogVote> votes) {
    TestPlacement placement = placements.apply(groupId);
    return new Arbiter(
        votes.getOrDefault(groupId, CatalogVote.NONE),
        placement.voters(),
        placement.targetVoters(),
        minKnownVersion,
        groupId != Replica.CATALOG_GROUP_ID);
  }
}
