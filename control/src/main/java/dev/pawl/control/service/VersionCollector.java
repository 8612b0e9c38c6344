package dev.pawl.control.service;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.catalog.VersionRetention;
import dev.pawl.control.catalog.VersionRules;
import dev.pawl.control.rpc.PeerMessenger;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.Clock;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.RetireVersions;
import dev.pawl.protocol.PartitionRequest.VersionsInUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
  private static final int MAX_RUNNING_COUNT = 4;
  private static final int MAX_REPLAYABLE_VERSION_COUNT = 100;

  /** A module whose collection has failed waits this long, so that it delays no other. */
  private static final long RETRY_DELAY_MILLIS = 30_000;

  private final CatalogWriter writer;
  private final Clock clock;
  private final Timers timers;
  private final PeerMessenger peers;

  /** The first kept version of each module's last collection. */
  private Map<Integer, Integer> firstKeptByModuleId = new HashMap<>();

  private int runningCount;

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
    Catalog catalog = writer.getCatalog();
    Map<Integer, Integer> collected = firstKeptByModuleId;
    firstKeptByModuleId = new HashMap<>();
    for (StreamRow stream : catalog.getStreams()) {
      for (ModuleDefinition module : stream.definition().modules()) {
        if (module.versions().size() > VersionRules.RECENT_VERSION_COUNT
            && module.findRunningRollout() == null) {
          int lastKept = collected.getOrDefault(module.id(), module.versions().getFirst().number());
          int firstKept =
              VersionRetention.getFirstKept(
                  module, clock.getEpochMillis(), isShortOfSpace(catalog, stream, module));
          boolean starts = firstKept > lastKept && runningCount < MAX_RUNNING_COUNT;
          firstKeptByModuleId.put(module.id(), starts ? firstKept : lastKept);
          if (starts) {
            runningCount++;
            new Collection(stream.definition().id(), module, firstKept)
                .askPartition(Bytes.EMPTY, 0);
          }
        }
      }
    }
  }

  private static boolean isShortOfSpace(
      Catalog catalog, StreamRow stream, ModuleDefinition module) {
    TenantRow tenant = requireNonNull(catalog.findTenant(stream.definition().tenant()));
    return module.versions().size() > MAX_REPLAYABLE_VERSION_COUNT
        || ModuleCommands.computeModuleBytes(catalog, tenant) > tenant.quotas().moduleBytes() / 4;
  }

  private final class Collection {
    private final int streamId;
    private final ModuleDefinition module;
    private final int firstKept;
    private final Set<Integer> usedNumbers = new HashSet<>();
    private int partition = 1;

    Collection(int streamId, ModuleDefinition module, int firstKept) {
      this.streamId = streamId;
      this.module = module;
      this.firstKept = firstKept;
    }

    /** Tries the partition's hosts in turn, since only its leader answers. */
    void askPartition(byte[] pageToken, int hostIndex) {
      if (!writer.isOpen()) {
        return;
      }
      List<Integer> hostIds = writer.getCatalog().getAssignment(partition).getHostIds();
      if (hostIndex >= hostIds.size()) {
        runningCount--;
        timers.schedule(RETRY_DELAY_MILLIS, () -> firstKeptByModuleId.remove(module.id()));
        return;
      }
      peers.call(
          hostIds.get(hostIndex),
          partition,
          new RetireVersions(
              streamId, module.id(), module.getCurrentVersion().number(), firstKept, pageToken),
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
      if (partition++ < writer.getCatalog().getPartitioner().partitionCount()) {
        askPartition(Bytes.EMPTY, 0);
      } else {
        runningCount--;
        // If the writer cannot take it now, or the module has changed, the next check starts again.
        firstKeptByModuleId.remove(module.id());
        writer.update(this::dropVersions);
      }
    }

    private void dropVersions(Transaction transaction) {
      StreamRow stream = transaction.getCatalog().findStreamRow(streamId);
      int index = stream == null ? -1 : stream.definition().modules().indexOf(module);
      if (stream != null && index >= 0) {
        firstKeptByModuleId.put(module.id(), firstKept);
        List<ModuleDefinition> modules = new ArrayList<>(stream.definition().modules());
        modules.set(
            index,
            module.withVersions(VersionRetention.dropUnused(module, firstKept, usedNumbers)));
        if (!modules.get(index).equals(module)) {
          transaction.put(stream.withModules(modules));
        }
      }
    }
  }
}
