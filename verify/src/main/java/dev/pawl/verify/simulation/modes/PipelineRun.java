package dev.pawl.verify.simulation.modes;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Scenario;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.FaultInjector;
import dev.pawl.verify.simulation.driver.Operator;
import dev.pawl.verify.simulation.driver.ReplicaComparison;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestVersion;
import dev.pawl.verify.simulation.probes.BacklogProbe;
import dev.pawl.verify.simulation.probes.ErasureProbe;
import dev.pawl.verify.simulation.probes.RestoreProbe;
import dev.pawl.verify.simulation.probes.SkippingProducer;
import dev.pawl.verify.simulation.workload.ReplayCoverage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The phases of a run in which sequenced messages enter three streams that forward to each other.
 * Most seeds have cycles, and a backlog quota of a few messages.
 *
 * <p>With a restore, backups are taken under the faults, and nothing is read meanwhile. The tenant
 * is then replaced by one of its backups, and that by its own in more partitions, and every message
 * is sent again. The results must be those of a run with no restore.
 */
public final class PipelineRun {
  static final String TENANT = "tenant";
  static final String MODULE = "relay";
  private static final byte[] GUEST =
      GuestVersion.compile(GuestVersion.readResource("pipeline.wat"));
  private static final long QUIET_PERIOD_MILLIS = 2_000;

  /** Exceeds what one callback of the guest adds to a backlog, besides padding. */
  private static final long MAX_CALLBACK_BYTES = 800;

  private static final int MAX_PADDING_BYTES = 4_000;
  private static final int UNREACHED_SHARE_BYTES = 1 << 26;

  private final Environment environment;
  private final Cluster cluster;
  private final Operator operator;
  private final FaultInjector faults;
  private final Waiter waiter;
  private final Client client;
  private final boolean hasRestore;
  private final int shareBytes;
  private final int maxPaddingBytes;
  private final PipelineHistory history;
  private final Map<String, Integer> streamIdsByName = new HashMap<>();
  private final List<PipelineReader> readers = new ArrayList<>();
  private @Nullable Gateways gateways;
  private boolean isStopped;

  public PipelineRun(
      Environment environment,
      Cluster cluster,
      Operator operator,
      FaultInjector faults,
      Waiter waiter,
      boolean hasRestore) {
    this.hasRestore = hasRestore;
    this.environment = environment;
    this.cluster = cluster;
    this.operator = operator;
    this.faults = faults;
    this.waiter = waiter;
    client = new Client(environment, cluster);
    int drawnShareBytes =
        environment.drawBoolean(0.75) ? (int) environment.drawLogUniform(600, 6_000) : 1 << 20;
    shareBytes = hasRestore ? UNREACHED_SHARE_BYTES : drawnShareBytes;
    maxPaddingBytes = Math.min(drawnShareBytes, MAX_PADDING_BYTES);
    history =
        new PipelineHistory(
            environment,
            environment.drawBoolean(0.6),
            (int) environment.drawLogUniform(2, 20),
            maxPaddingBytes);
  }

  public long getAcknowledgedCount() {
    return gateways == null ? 0 : gateways.countAcknowledged();
  }

  public void run() {
    createStreams();
    new OutboxMonitor(environment, cluster, streamIdsByName.values(), getMaxOutboxBytes())
        .checkRepeatedly();
    BacklogProbe backlog = hasRestore ? null : new BacklogProbe(environment, cluster, waiter);
    if (backlog != null) {
      backlog.startSending();
    }
    ErasureProbe erasures =
        !hasRestore && environment.drawBoolean(0.5)
            ? new ErasureProbe(environment, cluster, operator, waiter)
            : null;
    if (erasures != null) {
      erasures.start();
    }

    SkippingProducer skipping =
        hasRestore ? null : new SkippingProducer(environment, cluster, waiter);
    if (skipping != null) {
      skipping.openSource();
    }
    Gateways senders = new Gateways(environment, cluster, history, streamIdsByName);
    gateways = senders;
    long durationMillis = cluster.getScenario().durationMillis();
    sendBursts(senders, environment.drawLogUniform(durationMillis / 200, durationMillis / 20));
    if (hasRestore) {
      replaceByBackup(senders, durationMillis);
    }
    PipelinePuts puts = new PipelinePuts(environment, cluster, history, streamIdsByName);
    PipelineRebuilds rebuilds =
        new PipelineRebuilds(environment, cluster, history, streamIdsByName);
    readers.forEach(PipelineReader::startRound);
    if (!hasRestore) {
      puts.scheduleNext();
      rebuilds.scheduleNext();
      faults.injectFor(durationMillis);
      isStopped = true;
      waitUntilSettled();
    }

    if (skipping != null) {
      skipping.stop();
    }
    puts.stop(waiter);
    rebuilds.stop(waiter);
    waitForResults(senders);
    environment.runFor(QUIET_PERIOD_MILLIS);
    long quietAtNanos = environment.getNowNanos();
    for (PipelineReader reader : readers) {
      waiter.waitUntil(() -> reader.hasDrainedSince(quietAtNanos), () -> "not drained: " + reader);
    }
    waitForResults(senders);
    history.checkResults();
    senders.checkResults();
    for (PipelineMessage message : history.listInstances()) {
      rebuilds.checkState(message.getInstanceName(), puts.readFinalState(message, waiter));
    }
    history.listInstances().stream().limit(6).forEach(this::checkReplay);
    if (backlog != null) {
      backlog.checkTotal();
    }
    if (erasures != null) {
      erasures.stopAndCheck();
    }
    environment.runFor(cluster.getScenario().replication().flushIntervalMillis());
    listPartitions().forEach(new ReplicaComparison(environment, cluster, operator)::checkPartition);
  }

  private void replaceByBackup(Gateways senders, long durationMillis) {
    BackupOperator backups = new BackupOperator(environment, cluster, waiter);
    RestoreProbe probe = new RestoreProbe(environment, cluster, waiter);
    probe.start();
    environment.schedule(Environment.toNanos(durationMillis), () -> isStopped = true);
    faults.injectDuring(durationMillis, backups::createBackups);
    waitUntilSettled();
    waiter.waitUntil(() -> senders.getPendingCount() == 0, () -> "sends are pending");
    call(Routing.CATALOG_GROUP, new RemoveTenant(TENANT));
    probe.stopAndRemoveTenant();
    String id = backups.drawBackupId();
    faults.injectDuring(durationMillis / 4, () -> backups.restoreBackup(id, null));
    waitUntilSettled();
    probe.checkRestored(backups.getStartNanos(id), backups.getEndNanos(id));
    restoreIntoMoreSlices(backups, durationMillis / 4);
    findStreams();
    // It has the hash keys of the restored streams.
    call(Routing.CATALOG_GROUP, new ExportCatalog());
    senders.resendAll(backups.getStartNanos(id), waiter);
  }

  /** The backup of a restored tenant must have all that the first backup had. */
  private void restoreIntoMoreSlices(BackupOperator backups, long faultMillis) {
    String id = backups.createOneBackup();
    call(Routing.CATALOG_GROUP, new RemoveTenant(TENANT));
    ClusterStatus status = call(Frames.NO_GROUP, new GetClusterStatus());
    if (status.clusterVersion() >= ClusterFeature.SLICES.getVersion()
        && status.members().stream().filter(member -> !member.isDraining()).count()
            >= Scenario.REPLICA_COUNT) {
      backups.addPartitions(environment.getRandom().nextInt(1, 4));
      waitUntilSettled();
    }
    faults.injectDuring(faultMillis, () -> backups.restoreBackup(id, TENANT));
    waitUntilSettled();
  }

  private void waitUntilSettled() {
    long healedAtNanos = environment.getNowNanos();
    waiter.waitUntil(
        () -> operator.hasSettledSince(healedAtNanos), () -> "the cluster has not settled");
  }

  private List<Integer> listPartitions() {
    return cluster.getRoutings().listPartitions(streamIdsByName.values());
  }

  private void createStreams() {
    call(Routing.CATALOG_GROUP, new CreateTenant(TENANT));
    for (String name : PipelineHistory.STREAMS) {
      call(
          Routing.CATALOG_GROUP,
          new DeployModule(TENANT, name, MODULE, GUEST, false)
              .withSliceCount(cluster.drawSliceCount()));
    }
    findStreams();
    Quotas.Limit backlog =
        new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, (long) shareBytes * listPartitions().size());
    call(Routing.CATALOG_GROUP, new SetQuotas(TENANT, List.of(backlog)));
    // This change is in force everywhere once it succeeds, and with it the streams.
    call(
        Routing.CATALOG_GROUP,
        new SetQuotas(TENANT, List.of(new Quotas.Limit(Quotas.Kind.SOURCE_COUNT, 1))));
  }

  private void findStreams() {
    List<StreamDefinition> streams =
        PipelineHistory.STREAMS.stream()
            .map(name -> call(Routing.CATALOG_GROUP, new DescribeStream(TENANT, name)))
            .toList();
    streams.forEach(stream -> streamIdsByName.put(stream.name(), stream.id()));
    // Outputs may borrow all shares.
    long maxBacklogBytes = (long) listPartitions().size() * shareBytes + getMaxOutboxBytes();
    readers.clear();
    for (StreamDefinition stream : streams) {
      for (int partition : cluster.getRoutings().listPartitions(stream.id())) {
        readers.add(
            new PipelineReader(environment, cluster, history, stream, partition, maxBacklogBytes));
      }
    }
  }

  private long getMaxOutboxBytes() {
    return 2L * shareBytes
        + (long) PipelineHistory.MAX_CHILD_COUNT * maxPaddingBytes
        + MAX_CALLBACK_BYTES;
  }

  private void sendBursts(Gateways senders, long maxIntervalMillis) {
    if (!isStopped) {
      senders.sendBurst();
      environment.scheduleWithin(maxIntervalMillis, () -> sendBursts(senders, maxIntervalMillis));
    }
  }

  /** A small quota makes the whole drain slow, so the timeout applies to each result. */
  private void waitForResults(Gateways senders) {
    Set<PipelineMessage> awaited = history.getAwaitedMessages();
    while (senders.getPendingCount() > 0 || !awaited.isEmpty()) {
      int resultCount = history.getResultCount();
      int pendingCount = senders.getPendingCount();
      waiter.waitUntil(
          () -> history.getResultCount() > resultCount || senders.getPendingCount() < pendingCount,
          () ->
              "%d sends are pending, and %d messages have no result: %s"
                  .formatted(pendingCount, awaited.size(), awaited.stream().limit(3).toList()));
    }
  }

  private void checkReplay(PipelineMessage message) {
    int streamId = requireNonNull(streamIdsByName.get(message.stream));
    ReplayInstance request = new ReplayInstance(streamId, MODULE, message.key);
    new ReplayCoverage(environment, cluster).checkReplay(request, /* mayBeAbsent= */ false);
  }

  private <R extends Record> R call(int groupId, Request<R> request) {
    return client.callAndWait(groupId, request, waiter);
  }
}
