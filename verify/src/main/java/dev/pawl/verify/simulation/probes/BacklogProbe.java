package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.CatalogRequest.SetQuotas;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Scenario;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.Message;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fills a tenant's backlog in one partition after another, so that each tries to borrow the whole
 * quota. Nothing consumes the outputs, so the partitions' final sum is the highest of the run.
 */
public final class BacklogProbe {
  private static final String TENANT = "backlogged";
  private static final long SHARE_BYTES = 1_000;
  private static final long MAX_INTERVAL_MILLIS = 60;

  /** Exceeds the output by which a partition may overshoot its limit. */
  private static final long MAX_OUTPUT_BYTES = 200;

  private final Environment environment;
  private final Scenario scenario;
  private final Client client;
  private final ProbeStream stream;
  private final long quotaBytes;

  public BacklogProbe(Environment environment, Cluster cluster, Waiter waiter) {
    this.environment = environment;
    scenario = cluster.getScenario();
    client = new Client(environment, cluster);
    stream = new ProbeStream(client, waiter, TENANT);
    quotaBytes = SHARE_BYTES * scenario.partitionCount();
  }

  /** Sends for the duration of the scenario. */
  public void startSending() {
    Quotas.Limit limit = new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, quotaBytes);
    stream.callAndWait(Routing.CATALOG_GROUP, new SetQuotas(TENANT, List.of(limit)));
    sendMessages(environment.getNowNanos());
  }

  public void checkTotal() {
    long totalBytes =
        IntStream.rangeClosed(1, scenario.partitionCount())
            .mapToObj(partition -> stream.callAndWait(partition, new GetUsage(stream.getId())))
            .flatMap(usage -> usage.streams().stream())
            .mapToLong(usage -> usage.backlogBytes())
            .sum();
    Invariant.QUOTAS_ARE_BOUNDED.require(
        totalBytes <= 2 * quotaBytes + MAX_OUTPUT_BYTES * scenario.partitionCount(),
        "the partitions hold a backlog of %d bytes for a quota of %d",
        totalBytes,
        quotaBytes);
  }

  private void sendMessages(long startNanos) {
    long phaseNanos = Environment.toNanos(scenario.durationMillis()) / scenario.partitionCount();
    int partition = 1 + (int) ((environment.getNowNanos() - startNanos) / phaseNanos);
    if (partition <= scenario.partitionCount()) {
      sendMessage(partition);
      client.scheduleWithin(MAX_INTERVAL_MILLIS, () -> sendMessages(startNanos));
    }
  }

  private void sendMessage(int partition) {
    long sourceId = Sources.getEphemeralId(environment.getRandom().nextLong());
    Message message = stream.createMessage(partition, sourceId, 0, GuestInput.Action.UPDATE);
    client.call(
        partition,
        new GetSourceEpoch(),
        issued ->
            stream.sendMessage(
                message,
                issued.elapsedMillis(),
                () -> {},
                failure -> Client.requireExpected(message, failure, ErrorCode.SOURCE_EXPIRED)),
        failure -> Client.requireExpected(message, failure));
  }
}
