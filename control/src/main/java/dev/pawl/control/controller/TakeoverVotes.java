package dev.pawl.control.controller;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.EpochStart;
import dev.pawl.control.catalog.Row.TakeoverRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.quorum.Arbiter;
import dev.pawl.replication.quorum.TakeoverRequest;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog's votes, with which one of a partition's two voters continues without the other. */
public final class TakeoverVotes {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverVotes.class);

  /** With so many voters, the catalog outlasts the two faults that need a takeover. */
  private static final int MIN_LASTING_VOTER_COUNT = 5;

  private TakeoverVotes() {}

  /**
   * Returns the nodes that leaders demote late. While one is absent, the catalog may not survive
   * the further fault after which a takeover would undo that demotion.
   */
  public static List<Integer> getLateDemotionIds(Catalog catalog) {
    if (!catalog.isEnabled(ClusterFeature.PROVEN_RESTARTS)) {
      return List.of();
    }
    List<Integer> voterIds = catalog.getAssignment(Routing.CATALOG_GROUP).settled();
    return voterIds.size() < MIN_LASTING_VOTER_COUNT ? voterIds : List.of();
  }

  /**
   * A cluster that has never had a node beside a partition's replicas has no takeovers, and so can
   * lose none. Neither has a partition whose voters an override has replaced, until it moves.
   */
  public static Arbiter getArbiter(Catalog catalog, int partition) {
    Assignment assignment = catalog.getAssignment(partition);
    boolean hasTakeovers =
        catalog.isEnabled(ClusterFeature.TAKEOVERS)
            && catalog.countNodesEverAdded() > assignment.settled().size();
    long epochStart = EpochStart.getEpochOfVersion(catalog.getVersion()) << Integer.SIZE;
    return new Arbiter(
        catalog.getLastVote(partition),
        assignment.settled(),
        assignment.target(),
        hasTakeovers && catalog.getCounters().lossIdFloor() > 0 ? epochStart : 0,
        hasTakeovers && !assignment.abandoned().containsAll(assignment.settled()));
  }

  static void castVotes(Transaction transaction, List<TakeoverRequest> requests) {
    for (TakeoverRequest request : requests) {
      Catalog catalog = transaction.getCatalog();
      if (request.partition() <= catalog.getPartitionCount()
          && getArbiter(catalog, request.partition()).grants(request)) {
        LOG.info(
            "Voting for node {} in term {} of partition {}, instead of the silent node {}",
            request.candidateId(),
            request.term(),
            request.partition(),
            request.silentId());
        transaction.put(new TakeoverRow(request.partition(), request.toVote()));
      }
    }
  }
}
