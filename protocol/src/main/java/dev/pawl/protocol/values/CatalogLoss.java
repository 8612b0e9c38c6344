package dev.pawl.protocol.values;

/**
 * An accepted loss of the catalog, until every partition has reported what it knows of the lost
 * changes. Meanwhile no partition is further than {@code stage}.
 *
 * @param survivingEpoch the history epoch of the last version that survived
 * @param lostStreamIds those that only the lost changes can have allocated
 */
public record CatalogLoss(
    long survivingEpoch, PartitionLoss.Range lostStreamIds, PartitionLoss.Stage stage) {
  public CatalogLoss withStage(PartitionLoss.Stage newStage) {
    return new CatalogLoss(survivingEpoch, lostStreamIds, newStage);
  }
}
