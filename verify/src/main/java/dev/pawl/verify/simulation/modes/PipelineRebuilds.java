package dev.pawl.verify.simulation.modes;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.CatalogRequest.SetModuleConfig;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.workload.RebuildCall;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Rebuilds a {@link PipelineRun}'s instances, one rebuild at a time, and gives each stream a
 * configuration at some point. The guest counts the messages that ran with one, so from then on a
 * rebuild must raise that count to all messages since the last put.
 */
final class PipelineRebuilds {
  private static final long MAX_INTERVAL_MILLIS = 300;
  private static final double CONFIGURE_PROBABILITY = 0.15;

  private final Environment environment;
  private final Cluster cluster;
  private final Client client;
  private final PipelineHistory history;
  private final Routings routings;
  private final Map<String, Integer> streamIdsByName;
  private final Set<String> reconfiguredInstanceNames = new HashSet<>();
  private boolean isStopped;
  private boolean isPending;

  PipelineRebuilds(
      Environment environment,
      Cluster cluster,
      PipelineHistory history,
      Map<String, Integer> streamIdsByName) {
    this.environment = environment;
    this.cluster = cluster;
    this.history = history;
    routings = cluster.getRoutings();
    this.streamIdsByName = streamIdsByName;
    client = new Client(environment, cluster);
  }

  void scheduleNext() {
    isPending = false;
    client.scheduleWithin(MAX_INTERVAL_MILLIS, this::startOperation);
  }

  void stop(Waiter waiter) {
    isStopped = true;
    waiter.waitUntil(() -> !isPending, () -> "a rebuild is pending");
  }

  private void startOperation() {
    if (isStopped) {
      return;
    }
    isPending = true;
    String stream = environment.drawElement(PipelineHistory.STREAMS);
    if (environment.drawBoolean(CONFIGURE_PROBABILITY)) {
      client.callUntilSuccess(
          Routing.CATALOG_GROUP,
          new SetModuleConfig(PipelineRun.TENANT, stream, PipelineRun.MODULE, new byte[1]),
          _ -> scheduleNext());
      return;
    }
    int streamId = requireNonNull(streamIdsByName.get(stream));
    String key = history.drawKey();
    int partition = routings.getPartition(streamId, key);
    new RebuildCall(
            cluster, client, partition, rebuilt -> checkResult(stream, rebuilt), this::scheduleNext)
        .requestPages(
            new RebuildInstances(
                    streamId,
                    PipelineRun.MODULE,
                    environment.drawBoolean(0.5) ? key : null,
                    /* isDryRun= */ false)
                .withConfig(RebuildConfig.CURRENT));
  }

  private void checkResult(String stream, Rebuilt rebuilt) {
    String instanceName = stream + "/" + rebuilt.after().key();
    int oldCount = Bytes.getInt(rebuilt.before().state(), 0);
    int newCount = Bytes.getInt(rebuilt.after().state(), 0);
    Invariant.REBUILD_MATCHES.require(
        newCount == oldCount,
        "a rebuild changed the count of %s from %d to %d",
        instanceName,
        oldCount,
        newCount);
    checkState(instanceName, rebuilt.before().state());
    if (rebuilt.after().moduleVersion() > 1) {
      reconfiguredInstanceNames.add(instanceName);
    }
    checkState(instanceName, rebuilt.after().state());
  }

  /** Checks that a state reflects every rebuild that was answered before it was read. */
  void checkState(String instanceName, byte[] state) {
    int count = Bytes.getInt(state, 0) % PipelinePuts.COUNT_STEP;
    int configuredCount = Bytes.getInt(state, Integer.BYTES);
    Invariant.REBUILD_MATCHES.require(
        configuredCount == count || !reconfiguredInstanceNames.contains(instanceName),
        "%s was rebuilt with a configuration, but only %d of its %d messages ran with one",
        instanceName,
        configuredCount,
        count);
  }
}
