package dev.pawl.control.service;

import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.catalog.VersionRetention;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.RetireVersions;
import dev.pawl.protocol.PartitionRequest.VersionsInUse;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Drops old versions of modules, during one term of the catalog's leader. For each module, it has
 * one partition after another convert its idle instances and report the versions that remain.
 *
 * <p>An instance moves only to a version that {@link VersionRetention} keeps for it. So the reports
 * hold for as long as the module's versions are the same as at the start.
 */
final class VersionCollector {
  private static final long CHECK_INTERVAL_MILLIS = 1_000;
  private static final long CALL_TIMEOUT_MILLIS = 40_000;

  /** A module whose collection has failed waits this long, so that it delays no other. */
  private static final long RETRY_DELAY_MILLIS = 30_000;

  private final CatalogWriter writer;
  private final Clock clock;
  private final Timers timers;
  private final PeerMessenger peers;
  private final RetentionClock retentionClock = new RetentionClock();
  private final CollectionSchedule schedule =
      new CollectionSchedule(ModuleCommands::computeModuleBytes);

  VersionCollector(CatalogWriter writer, Clock clock, Timers timers, PeerMessenger peers) {
    this.writer = writer;
    this.clock = clock;
    this.timers = timers;
    this.peers = peers;
  }

  void start() {
    timers.repeatWhile(CHECK_INTERVAL_MILLIS, writer::isOpen, this::startCollections);
  }

  private void startCollections() {
    for (CollectionSchedule.Job job :
        schedule.startJobs(
            writer.getCatalog(), retentionClock.readMillis(clock, writer.isClockTrusted()))) {
      new Collection(job).askPartition(Bytes.EMPTY, 0);
    }
  }

  private final class Collection {
    private final CollectionSchedule.Job job;
    private final ModuleDefinition module;
    private final Set<Integer> usedNumbers = new HashSet<>();
    private final BitSet partitions;
    private int partition;

    Collection(CollectionSchedule.Job job) {
      this.job = job;
      module = job.module();
      partitions = writer.getCatalog().getStreamPartitions(job.streamId());
      partition = partitions.nextSetBit(0);
    }

    /** Tries the partition's hosts in turn, since only its leader answers. */
    void askPartition(byte[] pageToken, int hostIndex) {
      if (!writer.isOpen()) {
        return;
      }
      List<Integer> hostIds = writer.getCatalog().getAssignment(partition).getHostIds();
      if (hostIndex >= hostIds.size()) {
        schedule.finishJob(job);
        timers.schedule(RETRY_DELAY_MILLIS, () -> schedule.markUncollected(job));
        return;
      }
      peers.call(
          hostIds.get(hostIndex),
          partition,
          new RetireVersions(
              job.streamId(),
              module.id(),
              module.getCurrentVersion().number(),
              job.firstKept(),
              pageToken),
          CALL_TIMEOUT_MILLIS,
          reply -> onReply(reply, hostIndex),
          _ -> askPartition(pageToken, hostIndex + 1));
    }

    private void onReply(VersionsInUse reply, int hostIndex) {
      if (!writer.isOpen()) {
        return;
      } else if (reply.nextPageToken().length > 0) {
        askPartition(reply.nextPageToken(), hostIndex);
        return;
      }
      usedNumbers.addAll(reply.numbers());
      partition = partitions.nextSetBit(partition + 1);
      if (partition > 0) {
        askPartition(Bytes.EMPTY, 0);
      } else {
        schedule.finishJob(job);
        // If the writer cannot take it now, or the module has changed, the next check starts again.
        schedule.markUncollected(job);
        writer.update(this::dropVersions);
      }
    }

    private void dropVersions(Transaction transaction) {
      StreamRow stream = transaction.getCatalog().findStreamRow(job.streamId());
      int index = stream == null ? -1 : stream.definition().modules().indexOf(module);
      if (stream != null && index >= 0) {
        schedule.markCollected(job);
        List<ModuleDefinition> modules = new ArrayList<>(stream.definition().modules());
        modules.set(
            index,
            module.withVersions(VersionRetention.dropUnused(module, job.firstKept(), usedNumbers)));
        if (!modules.get(index).equals(module)) {
          transaction.put(stream.withModules(modules));
        }
      }
    }
  }
}
