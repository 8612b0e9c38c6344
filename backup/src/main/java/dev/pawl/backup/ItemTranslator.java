package dev.pawl.backup;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedBody;
import dev.pawl.protocol.BackupItem.SavedForward;
import dev.pawl.protocol.BackupItem.SavedForwardMark;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.BackupItem.SavedMark;
import dev.pawl.protocol.BackupItem.SavedPipeline;
import dev.pawl.protocol.BackupItem.SavedSequences;
import dev.pawl.protocol.BackupItem.SavedTotals;
import dev.pawl.protocol.PartitionRequest.Pipeline;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.SliceMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** Gives the items of a backup the ids and the partitions of the cluster that restores them. */
final class ItemTranslator {
  /**
   * Replaces the id of a module that was reset or removed. It precedes the id of every module,
   * since a tenant takes an id first, so a partition can still tell a later reset from a removal.
   */
  private static final int EARLIER_MODULE_ID = 1;

  /** A stream's slices in the backup, and its routing now, which has its new id. */
  record Placement(SliceMap savedSlices, StreamRouting routing) {}

  private final BackupScan scan;
  private final IdMapping ids;
  private final Map<Integer, Placement> placements;
  private final List<Integer> partitions;
  private final OutputIdFilter outputIds;

  /** {@code placements} are by the backup's stream ids, and lie within {@code partitions}. */
  ItemTranslator(
      BackupScan scan,
      IdMapping ids,
      Map<Integer, Placement> placements,
      List<Integer> partitions,
      OutputIdFilter outputIds) {
    this.outputIds = outputIds;
    this.scan = scan;
    this.ids = ids;
    this.placements = placements;
    this.partitions = partitions;
  }

  /** Passes the translation to {@code sink} with each partition that needs it, if any does. */
  void translateItem(int sourcePartition, BackupItem anyItem, ObjIntConsumer<BackupItem> sink) {
    Integer streamId = ids.streamIds().get(anyItem.streamId());
    Placement placement = placements.get(anyItem.streamId());
    if (streamId == null) {
      return;
    }
    if (anyItem instanceof SavedTotals item) {
      // Only their sum counts, so any of the stream's partitions may take them.
      List<Integer> takers =
          placement == null ? partitions : placement.routing().slices().listPartitions();
      sink.accept(
          new SavedTotals(
              streamId,
              requireNonNull(ids.tenantIds().get(item.tenantId())),
              item.messageCount(),
              item.fuel()),
          takers.get(sourcePartition % takers.size()));
    }
    if (placement == null) {
      return;
    }
    StreamRouting routing = placement.routing();
    switch (anyItem) {
      case SavedTotals _ -> {}
      // See translatePipelines.
      case SavedForwardMark _, SavedPipeline _ -> {}
      case SavedMark item ->
          translateMark(getSavedSlice(placement, sourcePartition), routing, item, sink);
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
              routing.getPartition(item.key()));
        }
      }
      case SavedSequences item ->
          sink.accept(
              new SavedSequences(streamId, item.digest(), item.ranges(), item.isErased()),
              routing.slices().getPartition(item.getKeyHash()));
      case SavedBody item ->
          sink.accept(
              new SavedBody(
                  streamId,
                  item.isDeadLetter(),
                  translateModuleId(item),
                  item.key(),
                  item.body(),
                  outputIds.filterId(item.outputId())),
              routing.getPartition(item.key()));
      case SavedForward item when scan.isApplied(sourcePartition, item) -> {}
      case SavedForward item ->
          sink.accept(translateForward(streamId, item), routing.getPartition(item.senderKey()));
    }
  }

  /** Passes each pair of restored streams to {@code sink}, for every slice of both. */
  void translatePipelines(ObjIntConsumer<BackupItem> sink) {
    for (Pipeline pipeline : scan.listPipelines()) {
      Placement sender = placements.get(pipeline.sendingStreamId());
      Placement destination = placements.get(pipeline.destinationStreamId());
      if (sender != null && destination != null) {
        addPipeline(sender.routing(), destination.routing(), /* isSender= */ true, sink);
        addPipeline(destination.routing(), sender.routing(), /* isSender= */ false, sink);
      }
    }
  }

  private static void addPipeline(
      StreamRouting stream,
      StreamRouting other,
      boolean isSender,
      ObjIntConsumer<BackupItem> sink) {
    SavedPipeline item = new SavedPipeline(stream.streamId(), other.streamId(), isSender);
    stream.slices().listPartitions().forEach(partition -> sink.accept(item, partition));
  }

  private int translateModuleId(SavedBody item) {
    int moduleId = item.moduleId();
    return moduleId == 0 || moduleId == SavedBody.REMOVED_MODULE_ID
        ? moduleId
        : ids.moduleIds().getOrDefault(moduleId, EARLIER_MODULE_ID);
  }

  /**
   * With other slices, a mark becomes a filter and an empty mark in each one that shares keys with
   * its own.
   */
  private void translateMark(
      SliceMap.Slice saved,
      StreamRouting routing,
      SavedMark item,
      ObjIntConsumer<BackupItem> sink) {
    int streamId = routing.streamId();
    for (SliceMap.Slice slice : routing.slices().listOverlappingSlices(saved)) {
      int partition = slice.partition();
      if (item.isFilter() || slice.hasSameRange(saved)) {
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
        long filterId = Sources.getFilterId(item.sourceId(), saved.rangeCount(), saved.range() + 1);
        sink.accept(
            new SavedMark(streamId, filterId, item.sequence(), item.checksum(), true, item.gaps()),
            partition);
      }
    }
  }

  private static SliceMap.Slice getSavedSlice(Placement placement, int sourcePartition) {
    return placement.savedSlices().getSlice(placement.savedSlices().findIndex(sourcePartition));
  }

  private SavedForward translateForward(int streamId, SavedForward item) {
    int destinationStreamId = requireNonNull(ids.streamIds().get(item.destinationStreamId()));
    // Any partition refuses a message to a removed stream, which then becomes a dead letter.
    Placement destination = placements.get(item.destinationStreamId());
    return new SavedForward(
        streamId,
        item.senderKey(),
        destinationStreamId,
        destination == null
            ? partitions.getFirst()
            : destination.routing().getPartition(item.key()),
        0,
        item.hopCount(),
        item.key(),
        item.payload());
  }
}
