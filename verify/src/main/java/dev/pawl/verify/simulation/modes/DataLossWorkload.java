package dev.pawl.verify.simulation.modes;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.GuestVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The clients of a {@link DataLossRun}. They keep creating streams, and keep using every stream id
 * and cursor that they have ever been given, whether or not the cluster has lost it since.
 */
final class DataLossWorkload {
  static final String MODULE = "only";
  private static final String TENANT = "tenant";
  private static final int KEY_COUNT = 3;
  private static final long MAX_CREATE_INTERVAL_MILLIS = 2_500;
  private static final long MAX_SEND_INTERVAL_MILLIS = 100;
  private static final GuestVersion VERSION = GuestVersion.FIRST;

  private final Environment environment;
  private final Cluster cluster;
  private final Client client;
  private final DataLossHistory history = new DataLossHistory();
  private final Map<Integer, String> namesByStreamId = new HashMap<>();
  private final Map<Integer, String> namesByModuleId = new HashMap<>();
  private final List<DataLossProbe> probes = new ArrayList<>();
  private int streamCount;
  private boolean isStopped;

  DataLossWorkload(Environment environment, Cluster cluster) {
    this.environment = environment;
    this.cluster = cluster;
    client = new Client(environment, cluster);
  }

  DataLossHistory getHistory() {
    return history;
  }

  void start() {
    client.callUntilSuccess(Routing.CATALOG_GROUP, new CreateTenant(TENANT), _ -> createStream());
    sendMessage();
  }

  /** Stops creating streams and sending messages. */
  void stop() {
    isStopped = true;
  }

  List<DataLossProbe> getProbes() {
    return probes;
  }

  private void createStream() {
    if (isStopped) {
      return;
    }
    String name = "stream-" + ++streamCount;
    long startNanos = environment.getNowNanos();
    client.call(
        Routing.CATALOG_GROUP,
        new DeployModule(TENANT, name, MODULE, VERSION.getWasm(), false)
            .withSliceCount(cluster.drawSliceCount()),
        _ ->
            client.call(
                Routing.CATALOG_GROUP,
                new DescribeStream(TENANT, name),
                stream -> addStream(stream, startNanos),
                failure -> onFailure(name, failure)),
        failure -> onFailure(name, failure));
    client.scheduleWithin(MAX_CREATE_INTERVAL_MILLIS, this::createStream);
  }

  private void addStream(StreamDefinition stream, long startNanos) {
    environment.addTrace("created %s with id %d".formatted(stream.name(), stream.id()));
    requireNewId("stream", namesByStreamId, stream.id(), stream.name());
    requireNewId("module", namesByModuleId, stream.modules().getFirst().id(), stream.name());
    if (isStopped) {
      return;
    }
    for (int index = 0; index < KEY_COUNT; index++) {
      DataLossProbe probe =
          new DataLossProbe(environment, cluster, history, stream, startNanos, "key-" + index);
      probes.add(probe);
      probe.start();
    }
  }

  /** Prefers the newest streams, which a loss is most likely to take. */
  private void sendMessage() {
    if (isStopped) {
      return;
    }
    if (!probes.isEmpty()) {
      probes.get(probes.size() - (int) environment.drawLogUniform(1, probes.size())).sendMessage();
    }
    client.scheduleWithin(MAX_SEND_INTERVAL_MILLIS, this::sendMessage);
  }

  private static void requireNewId(String kind, Map<Integer, String> names, int id, String name) {
    Invariant.NOTHING_REUSED_AFTER_LOSS.require(
        names.putIfAbsent(id, name) == null,
        "the %s id %d was given to %s and to %s",
        kind,
        id,
        String.valueOf(names.get(id)),
        name);
  }

  private static void onFailure(String stream, Failure failure) {
    Client.requireExpected("the creation of " + stream, failure, ErrorCode.NOT_FOUND);
  }
}
