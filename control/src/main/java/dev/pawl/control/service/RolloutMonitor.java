package dev.pawl.control.service;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.revisions.PartitionPoller;
import dev.pawl.control.revisions.RevisionBarrier;
import dev.pawl.control.revisions.RevisionRounds;
import dev.pawl.control.rpc.Timers;
import dev.pawl.protocol.CatalogRequest.AbortRollout;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.GetModuleUsage;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.ModuleUsage;
import dev.pawl.protocol.PartitionRequest.ModuleUsages;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.time.Clock;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the rollouts that {@link RolloutHealth} rejects, during one term of the catalog's leader.
 * It sends nothing while no rollout is running.
 */
final class RolloutMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(RolloutMonitor.class);
  private static final long POLL_INTERVAL_MILLIS = 500;
  private static final long HEDGE_INTERVAL_MILLIS = 250;
  private static final long POLL_TIMEOUT_MILLIS = RevisionBarrier.TIMEOUT_MILLIS;

  /** A stop that fails has held its stream, which then gets this long to catch up. */
  private static final long RETRY_DELAY_MILLIS = 2_000;

  private static final class MonitoredRollout {
    final ModuleId module;
    final int version;
    final RolloutHealth health;
    boolean isStopping;

    MonitoredRollout(ModuleId module, Rollout rollout) {
      this.module = module;
      version = rollout.version();
      health = new RolloutHealth(rollout);
    }
  }

  private final CatalogWriter writer;
  private final Clock clock;
  private final Timers timers;
  private final PartitionPoller poller;
  private final RevisionRounds rounds;

  /** The least recently polled is first. */
  private final SequencedMap<Integer, MonitoredRollout> rolloutsByModuleId = new LinkedHashMap<>();

  private @Nullable Catalog scannedCatalog;
  private boolean isPolling;

  RolloutMonitor(
      CatalogWriter writer,
      Clock clock,
      Timers timers,
      PartitionPoller poller,
      RevisionRounds rounds) {
    this.writer = writer;
    this.clock = clock;
    this.timers = timers;
    this.poller = poller;
    this.rounds = rounds;
  }

  void start() {
    timers.repeatWhile(POLL_INTERVAL_MILLIS, writer::isOpen, this::pollPartitions);
  }

  private void pollPartitions() {
    if (isPolling) {
      return;
    }
    scanCatalog();
    List<MonitoredRollout> polled =
        rolloutsByModuleId.values().stream().limit(GetModuleUsage.MAX_COUNT).toList();
    if (polled.isEmpty()) {
      return;
    }
    polled.forEach(rollout -> rolloutsByModuleId.putLast(rollout.module.moduleId(), rollout));
    isPolling = true;
    BitSet partitions = new BitSet();
    polled.forEach(rollout -> partitions.or(getPartitions(rollout)));
    poller.poll(
        partitions,
        new GetModuleUsage(polled.stream().map(rollout -> rollout.module).toList()),
        HEDGE_INTERVAL_MILLIS,
        POLL_TIMEOUT_MILLIS,
        this::onReply,
        silentPartitions -> {
          isPolling = false;
          // Without one of its partitions, a stop would only hold the stream in the others.
          polled.stream()
              .filter(rollout -> silentPartitions.stream().noneMatch(getPartitions(rollout)::get))
              .forEach(this::stopIfUnhealthy);
        });
  }

  private BitSet getPartitions(MonitoredRollout rollout) {
    return writer.getCatalog().getStreamPartitions(rollout.module.streamId());
  }

  private void scanCatalog() {
    Collection<StreamRow> changedStreams =
        writer.getCatalog().getStreamsChangedSince(scannedCatalog);
    scannedCatalog = writer.getCatalog();
    rolloutsByModuleId.values().removeIf(rollout -> !isRunning(rollout));
    for (StreamRow stream : changedStreams) {
      for (ModuleDefinition module : stream.definition().modules()) {
        Rollout rollout = module.findRunningRollout();
        if (rollout != null) {
          rolloutsByModuleId.computeIfAbsent(
              module.id(),
              id -> new MonitoredRollout(new ModuleId(stream.definition().id(), id), rollout));
        }
      }
    }
  }

  private boolean isRunning(MonitoredRollout rollout) {
    ModuleDefinition module = writer.getCatalog().findModule(rollout.module);
    Rollout running = module == null ? null : module.findRunningRollout();
    return running != null && running.version() == rollout.version;
  }

  private void onReply(int partition, ModuleUsages reply) {
    for (ModuleUsage usage : reply.modules()) {
      requireNonNull(rolloutsByModuleId.get(usage.moduleId())).health.addReport(partition, usage);
    }
  }

  private void stopIfUnhealthy(MonitoredRollout rollout) {
    String reason = rollout.health.findStopReason();
    if (reason == null
        || rollout.isStopping
        || !isRunning(rollout)
        || !writer.hasCapacity()
        || !writer.isClockTrusted()) {
      return;
    }
    rollout.isStopping = true;
    rounds.changeWhileHeld(
        rollout.module.streamId(),
        _ -> timers.schedule(RETRY_DELAY_MILLIS, () -> rollout.isStopping = false),
        () -> {
          if (!writer.isClockTrusted()) {
            rollout.isStopping = false;
          } else if (isRunning(rollout)) {
            writer.update(transaction -> stopRollout(transaction, rollout, reason));
          }
        });
  }

  private void stopRollout(Transaction transaction, MonitoredRollout rollout, String reason) {
    ModuleId id = rollout.module;
    StreamDefinition stream = requireNonNull(writer.getCatalog().findStream(id.streamId()));
    String module = requireNonNull(writer.getCatalog().findModule(id)).name();
    LOG.info(
        "Stopping the rollout of {}/{}/{}: {}", stream.tenant(), stream.name(), module, reason);
    new ModuleCommands(transaction, Principal.OPERATOR)
        .abortRollout(
            new AbortRollout(stream.tenant(), stream.name(), module, rollout.version),
            reason,
            clock.getEpochMillis());
  }
}
