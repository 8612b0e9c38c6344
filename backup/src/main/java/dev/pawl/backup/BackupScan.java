package dev.pawl.backup;

import dev.pawl.backup.repository.Manifest;
import dev.pawl.backup.repository.Repository;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedForward;
import dev.pawl.protocol.BackupItem.SavedForwardMark;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.BackupItem.SavedTotals;
import dev.pawl.protocol.PartitionRequest.Pipeline;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Reads and checks every object of a backup, and collects what a restore must know in advance. */
final class BackupScan {
  private record Outbox(
      int streamId, int partition, int destinationStreamId, int destinationPartition) {}

  private final Map<Outbox, Long> appliedSequences = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> tenantIdsByStreamId = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> highestVersionsByModuleId = new ConcurrentHashMap<>();
  private final Set<Pipeline> pipelines = ConcurrentHashMap.newKeySet();
  private final Set<Integer> timerStreamIds = ConcurrentHashMap.newKeySet();

  BackupScan(BackupContext context, Manifest manifest) {
    Repository repository = context.repository();
    BackupProgress progress = context.progress();
    progress.startPhase("verifying", manifest.sizeBytes());
    manifest
        .catalog()
        .streams()
        .forEach(stream -> tenantIdsByStreamId.put(stream.id(), stream.tenantId()));
    context
        .workers()
        .runAll(
            manifest.binaries(), binary -> progress.addBytes(repository.readObject(binary).length));
    context
        .workers()
        .runAll(
            manifest.listPartitions(),
            partition ->
                repository.readItems(
                    manifest,
                    partition,
                    (item, sizeBytes) -> {
                      addItem(partition, item);
                      progress.addBytes(sizeBytes);
                    }));
  }

  private void addItem(int partition, BackupItem anyItem) {
    switch (anyItem) {
      case SavedForwardMark item -> {
        pipelines.add(new Pipeline(item.sendingStreamId(), item.streamId()));
        appliedSequences.put(
            new Outbox(item.sendingStreamId(), item.sendingPartition(), item.streamId(), partition),
            item.sequence());
      }
      case SavedTotals item -> tenantIdsByStreamId.putIfAbsent(item.streamId(), item.tenantId());
      case SavedForward item -> {
        pipelines.add(new Pipeline(item.streamId(), item.destinationStreamId()));
        Integer tenantId = tenantIdsByStreamId.get(item.streamId());
        if (tenantId != null) {
          tenantIdsByStreamId.putIfAbsent(item.destinationStreamId(), tenantId);
        }
      }
      case SavedInstance item -> {
        if (item.timers().length > 0) {
          timerStreamIds.add(item.streamId());
        }
        int version = Math.max(item.version(), item.attemptedVersion());
        if (version > getHighestVersion(item.moduleId())) {
          highestVersionsByModuleId.merge(item.moduleId(), version, Math::max);
        }
      }
      default -> {}
    }
  }

  /** Returns the pairs of streams that have exchanged a message, or are about to, in order. */
  List<Pipeline> listPipelines() {
    return pipelines.stream()
        .sorted(
            Comparator.comparingInt(Pipeline::sendingStreamId)
                .thenComparingInt(Pipeline::destinationStreamId))
        .toList();
  }

  boolean hasTimers(int streamId) {
    return timerStreamIds.contains(streamId);
  }

  /** Returns the highest version number that an instance of {@code moduleId} names, or 0. */
  int getHighestVersion(int moduleId) {
    return highestVersionsByModuleId.getOrDefault(moduleId, 0);
  }

  /** Returns whether the destination's cut has applied a message of {@code partition}'s outbox. */
  boolean isApplied(int partition, SavedForward message) {
    Long appliedSequence =
        appliedSequences.get(
            new Outbox(
                message.streamId(),
                partition,
                message.destinationStreamId(),
                message.destinationPartition()));
    return appliedSequence != null && message.sequence() <= appliedSequence;
  }

  /** Returns the ascending ids that these tenants' items name, those of removed streams too. */
  List<Integer> listStreamIds(Set<Integer> tenantIds) {
    return tenantIdsByStreamId.entrySet().stream()
        .filter(entry -> tenantIds.contains(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
