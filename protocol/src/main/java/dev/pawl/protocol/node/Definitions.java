package dev.pawl.protocol.node;

import dev.pawl.protocol.Ledger;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.CatalogLoss;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.PartitionLoss;
import dev.pawl.protocol.values.Removal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An immutable view of the committed catalog: what partitions need of it. Thread-safe. */
public interface Definitions {
  /** The streams and tenants that were added, changed or removed, by ascending id. */
  record Changes(Set<Integer> streamIds, Set<Integer> tenantIds, boolean hasRemoval) {}

  /** Returns a number that rises when another answer here changes, or a token is revoked. */
  long getRevision();

  /**
   * Returns what has changed since {@code earlier}, or null if anything may have. Its cost follows
   * the number of changes.
   */
  default @Nullable Changes findChangesSince(@Nullable Definitions earlier) {
    return null;
  }

  boolean isEnabled(ClusterFeature feature);

  Partitioner getPartitioner();

  /** Returns the present count, which includes added partitions. */
  int getPartitionCount();

  /** Returns how many partitions have a slice of one of the tenant's streams, and at least 1. */
  int countTenantPartitions(int tenantId);

  /** Also takes the id of a removed stream. */
  default StreamRouting getStreamRouting(int streamId) {
    StreamDefinition stream = findStream(streamId);
    return stream == null
        ? StreamRouting.ofOriginalSlices(getPartitioner(), streamId)
        : StreamRouting.of(getPartitioner(), stream);
  }

  @Nullable StreamDefinition findStream(int streamId);

  @Nullable StreamDefinition findStream(String tenant, String name);

  default @Nullable ModuleDefinition findModule(PartitionRequest.ModuleId id) {
    StreamDefinition stream = findStream(id.streamId());
    return stream == null
        ? null
        : stream.modules().stream()
            .filter(module -> module.id() == id.moduleId())
            .findAny()
            .orElse(null);
  }

  /** Returns the highest stream id ever assigned; a missing stream at or below it was removed. */
  int getLastStreamId();

  Quotas getQuotas(int tenantId);

  boolean hasTenant(int tenantId);

  /** Returns the subscriptions that cover every stream of every tenant. */
  List<Subscription> getClusterSubscriptions();

  /** Returns a stream id up to which every restore has finished. */
  int getFinishedStreamId();

  /** Returns a number that rises with each finished restore, and is 0 before the first. */
  long getRestoreEpoch();

  /** Returns the history epoch in which a partition's group started, which is no loss. */
  default long getFirstHistoryEpoch(int partition) {
    return 0;
  }

  /**
   * Returns the history epoch from which a new partition counts, so that it reuses no restored id.
   */
  default long getFirstCounterEpoch() {
    return 0;
  }

  /** Returns an entry for each partition, from 1, or none until cluster version 4 checks losses. */
  default List<PartitionLoss> getLosses() {
    return List.of();
  }

  /** Returns the catalog's own loss, unless that is checked. */
  default @Nullable CatalogLoss findCatalogLoss() {
    return null;
  }

  /** Returns whether no partition has yet to be searched for the traces of a loss. */
  default boolean areLossesChecked() {
    return findCatalogLoss() == null && getLosses().stream().allMatch(PartitionLoss::isChecked);
  }

  /** Returns the ledger's erasures, which a partition repeats if it has lost them. */
  default List<Ledger.ErasedKey> listErasedKeys() {
    return List.of();
  }

  /** Returns the removals that partitions note when they confirm this revision. */
  default List<Removal> listPendingRemovals() {
    return List.of();
  }

  /**
   * Returns how far the start of a partition's {@code historyEpoch} has been checked, or the
   * catalog's own loss if that is less far.
   */
  default PartitionLoss.Stage getLossStage(int partition, long historyEpoch) {
    CatalogLoss catalogLoss = findCatalogLoss();
    PartitionLoss.Stage maxStage =
        catalogLoss == null ? PartitionLoss.Stage.CHECKED : catalogLoss.stage();
    if (historyEpoch == 0 || partition > getLosses().size()) {
      return maxStage;
    }
    PartitionLoss loss = getLosses().get(partition - 1);
    if (loss.historyEpoch() != historyEpoch) {
      return PartitionLoss.Stage.UNCHECKED;
    }
    return loss.stage().compareTo(maxStage) < 0 ? loss.stage() : maxStage;
  }

  /** Returns whether {@code partition} is known to have lost the entry of {@code position}. */
  default boolean isPositionLost(int partition, long position) {
    return partition <= getLosses().size() && getLosses().get(partition - 1).isLost(position);
  }

  default boolean isRestoring(int streamId) {
    return streamId > getFinishedStreamId() && getPartitioner().findOrigin(streamId) != null;
  }
}
