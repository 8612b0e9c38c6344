package dev.pawl.backup;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedBody;
import dev.pawl.protocol.BackupItem.SavedForward;
import dev.pawl.protocol.BackupItem.SavedForwardMark;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.BackupItem.SavedMark;
import dev.pawl.protocol.BackupItem.SavedSequences;
import dev.pawl.protocol.BackupItem.SavedTotals;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

/** Gives the items of a backup the ids and the partitions of the cluster that restores them. */
final class ItemTranslator {
  /**
   * Replaces the id of a module that was reset or removed. It precedes the id of every module,
   * since a tenant takes an id first, so a partition can still tell a later reset from a removal.
   */
  private static final int EARLIER_MODULE_ID = 1;

  private final BackupScan scan;
  private final IdMapping ids;
  private final Set<Integer> restoredStreamIds;
  private final int sourcePartitionCount;
  private final Partitioner partitioner;
  private final boolean keepsOutputIds;

  /** {@code streams} have the backup's ids, and {@code partitioner} takes the new ones. */
  ItemTranslator(
      BackupScan scan,
      IdMapping ids,
      List<StreamDefinition> streams,
      int sourcePartitionCount,
      Partitioner partitioner,
      boolean keepsOutputIds) {
    this.keepsOutputIds = keepsOutputIds;
    this.scan = scan;
    this.ids = ids;
    this.sourcePartitionCount = sourcePartitionCount;
    this.partitioner = partitioner;
    restoredStreamIds = streams.stream().map(StreamDefinition::id).collect(Collectors.toSet());
  }

  /** Passes the translation to {@code sink} with each partition that needs it, if any does. */
  void translateItem(int sourcePartition, BackupItem anyItem, ObjIntConsumer<BackupItem> sink) {
    Integer streamId = ids.streamIds().get(anyItem.streamId());
    if (streamId == null
        || !(anyItem instanceof SavedTotals || restoredStreamIds.contains(anyItem.streamId()))) {
      return;
    }
    switch (anyItem) {
      case SavedForwardMark _ -> {}
      case SavedMark item -> translateMark(sourcePartition, streamId, item, sink);
      case SavedTotals item ->
          sink.accept(
              new SavedTotals(
                  streamId,
                  requireNonNull(ids.tenantIds().get(item.tenantId())),
                  item.messageCount(),
                  item.fuel()),
              partitioner.getPartition(getFirstKeyHash(sourcePartition)));
      case SavedInstance item -> {
        // A partition drops the instances of a removed module some time after the catalog does.
        Integer moduleId = ids.moduleIds().get(item.moduleId());
        if (moduleId != null) {
          sink.accept(
              new SavedInstance(
                  streamId,
                  moduleId,
                  item.key(),
                  item.version(),
                  item.attemptedVersion(),
                  item.state(),
                  item.timers()),
              partitioner.getPartition(streamId, item.key()));
        }
      }
      case SavedSequences item ->
          sink.accept(
              new SavedSequences(streamId, item.digest(), item.ranges(), item.isErased()),
              partitioner.getPartition(item.getKeyHash()));
      case SavedBody item ->
          sink.accept(
              new SavedBody(
                  streamId,
                  item.isDeadLetter(),
                  translateModuleId(item),
                  item.key(),
                  item.body(),
                  keepsOutputIds ? item.outputId() : ""),
              partitioner.getPartition(streamId, item.key()));
      case SavedForward item when scan.isApplied(sourcePartition, item) -> {}
      case SavedForward item ->
          sink.accept(
              translateForward(streamId, item),
              partitioner.getPartition(streamId, item.senderKey()));
    }
  }

  private int translateModuleId(SavedBody item) {
    int moduleId = item.moduleId();
    return moduleId == 0 || moduleId == SavedBody.REMOVED_MODULE_ID
        ? moduleId
        : ids.moduleIds().getOrDefault(moduleId, EARLIER_MODULE_ID);
  }

  /**
   * With other partitions, a mark becomes a filter and an empty mark in each one that shares keys
   * with its own.
   */
  private void translateMark(
      int sourcePartition, int streamId, SavedMark item, ObjIntConsumer<BackupItem> sink) {
    int lastPartition = partitioner.getPartition(getFirstKeyHash(sourcePartition + 1) - 1);
    for (int partition = partitioner.getPartition(getFirstKeyHash(sourcePartition));
        partition <= lastPartition;
        partition++) {
      if (item.isFilter() || sourcePartitionCount == partitioner.partitionCount()) {
        sink.accept(
            new SavedMark(
                streamId,
                item.sourceId(),
                item.sequence(),
                item.checksum(),
                item.isFilter(),
                item.gaps()),
            partition);
        continue;
      }
      sink.accept(
          new SavedMark(streamId, item.sourceId(), Sources.NO_SEQUENCE, 0, false), partition);
      if (item.sequence() != Sources.NO_SEQUENCE) {
        long filterId = Sources.getFilterId(item.sourceId(), sourcePartitionCount, sourcePartition);
        sink.accept(
            new SavedMark(streamId, filterId, item.sequence(), item.checksum(), true, item.gaps()),
            partition);
      }
    }
  }

  /** Returns the lowest unsigned key hash of a partition, which wraps to 0 after the last one. */
  private long getFirstKeyHash(int sourcePartition) {
    return Math.ceilDiv((sourcePartition - 1L) << 32, sourcePartitionCount) << 32;
  }

  private SavedForward translateForward(int streamId, SavedForward item) {
    int destinationStreamId = requireNonNull(ids.streamIds().get(item.destinationStreamId()));
    return new SavedForward(
        streamId,
        item.senderKey(),
        destinationStreamId,
        partitioner.getPartition(destinationStreamId, item.key()),
        0,
        item.hopCount(),
        item.key(),
        item.payload());
  }
}
