package dev.pawl.control.service;

import dev.pawl.control.catalog.Assignment;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.EpochStart;
import dev.pawl.control.catalog.Row.LossesRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.placement.Candidate;
import dev.pawl.control.placement.ReplicaPlanner;
import dev.pawl.protocol.CatalogRequest.PartitionsAdded;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.PartitionLoss;
import java.util.ArrayList;
import java.util.List;

/** Adds empty partitions to a running cluster. See journal/added-partitions.md. */
final class PartitionGrowth {
  private PartitionGrowth() {}

  /** Adds partitions on the available {@code nodes} until there are {@code totalCount}. */
  static PartitionsAdded addPartitions(
      Transaction transaction, int totalCount, List<Candidate> nodes) {
    Catalog catalog = transaction.getCatalog();
    int previousCount = catalog.getPartitionCount();
    requireValidCount(catalog, totalCount);
    if (totalCount == previousCount) {
      return new PartitionsAdded(previousCount, totalCount);
    }
    requireReadyCluster(catalog, nodes);
    List<List<Integer>> layout =
        ReplicaPlanner.planAddedPartitions(
            nodes,
            catalog.getAssignments().stream().skip(1).map(Assignment::target).toList(),
            totalCount,
            catalog.getCluster().loopCount());

    // A catalog that has begun a history epoch may have lost a partition with one of these ids.
    // That one's terms are at most in the catalog's epoch, so these start above it.
    long catalogEpoch = EpochStart.getEpochOfVersion(catalog.getVersion());
    long firstEpoch = catalogEpoch == 0 ? 0 : catalogEpoch + 1;
    List<PartitionLoss> losses = new ArrayList<>(catalog.getLosses());
    for (int partition = previousCount + 1; partition <= totalCount; partition++) {
      transaction.put(
          Assignment.ofNewPartition(
              partition, transaction.getVersion(), layout.get(partition - 1), firstEpoch));
      losses.add(PartitionLoss.createChecked(firstEpoch));
    }
    transaction.put(new LossesRow(losses, transaction.getVersion(), catalog.findCatalogLoss()));
    return new PartitionsAdded(previousCount, totalCount);
  }

  private static void requireValidCount(Catalog catalog, int totalCount) {
    if (!catalog.isEnabled(ClusterFeature.SLICES)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "adding partitions needs cluster version %d; run 'pawl cluster upgrade'"
              .formatted(ClusterFeature.SLICES.getVersion()));
    }
    if (totalCount < catalog.getPartitionCount() || totalCount > InitCluster.MAX_PARTITION_COUNT) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "the total of %d partitions must be between the present %d and %d"
              .formatted(totalCount, catalog.getPartitionCount(), InitCluster.MAX_PARTITION_COUNT));
    }
  }

  private static void requireReadyCluster(Catalog catalog, List<Candidate> nodes) {
    int requiredCount = Math.min(ReplicaPlanner.REPLICA_COUNT, nodes.size());
    long availableCount = nodes.stream().filter(Candidate::isAvailable).count();
    if (availableCount < requiredCount) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "a new partition needs %d nodes that are up and not drained, but there are %d"
              .formatted(requiredCount, availableCount));
    }
    if (catalog.getLosses().isEmpty()) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "the partitions have not reported their history epochs yet");
    }
  }
}
