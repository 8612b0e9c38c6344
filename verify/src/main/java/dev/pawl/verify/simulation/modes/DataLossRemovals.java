package dev.pawl.verify.simulation.modes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.ReadLedger;
import dev.pawl.protocol.CatalogRequest.RemoveModule;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.Ledger.ErasedKey;
import dev.pawl.protocol.Ledger.KeyDigest;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Removes streams and erases keys just before the loss that ends a {@link DataLossRun}. A removal
 * must afterwards hold in all partitions or in none, and every erasure in the ledger must hold.
 */
final class DataLossRemovals {
  private static final String TENANT = "removals";
  private static final String REMOVED_TENANT = "removals-of-tenant";
  private static final String MODULE = "m";
  private static final String KEPT_STREAM = "kept";
  private static final String ERASED_STREAM = "erased";
  private static final long MAX_DELAY_MILLIS = 1_000;

  private final Client client;
  private final Client removalClient;
  private final Waiter waiter;
  private final Routings routings;
  private final List<StreamDefinition> streams;

  /** Creates the streams, each with one instance in each of its partitions. */
  DataLossRemovals(Environment environment, Cluster cluster, Waiter waiter) {
    this.waiter = waiter;
    client = new Client(environment, cluster);
    removalClient = new Client(environment, cluster);
    routings = cluster.getRoutings();
    callCatalog(new CreateTenant(TENANT));
    callCatalog(new CreateTenant(REMOVED_TENANT));
    for (String name : List.of(KEPT_STREAM, ERASED_STREAM, "removed", "emptied", "reset")) {
      callCatalog(createDeploy(TENANT, name, /* resetsState= */ false));
    }
    callCatalog(createDeploy(REMOVED_TENANT, "s", /* resetsState= */ false));
    streams = listStreams();
    for (StreamDefinition stream : streams) {
      for (int partition : routings.listPartitions(stream.id())) {
        InstanceState state = new InstanceState(findKey(stream, partition), new byte[1]);
        client.callAndWait(
            partition, new PutInstances(stream.id(), MODULE, List.of(state), null), waiter);
      }
    }
  }

  /** Sends each request at a random time, and awaits none. */
  void startRemovals() {
    scheduleCall(Routing.CATALOG_GROUP, new RemoveTenant(REMOVED_TENANT));
    scheduleCall(Routing.CATALOG_GROUP, new RemoveStream(TENANT, "removed"));
    scheduleCall(Routing.CATALOG_GROUP, new RemoveModule(TENANT, "emptied", MODULE));
    scheduleCall(Routing.CATALOG_GROUP, createDeploy(TENANT, "reset", /* resetsState= */ true));
    StreamDefinition erased = getStream(ERASED_STREAM);
    for (int partition : routings.listPartitions(erased.id())) {
      scheduleCall(partition, new EraseKey(erased.id(), findKey(erased, partition)));
    }
  }

  void stopRemovals() {
    removalClient.close();
  }

  /** Checks the instances once the cluster has recovered. */
  void audit() {
    List<StreamDefinition> surviving = listStreams();
    if (surviving.stream().noneMatch(stream -> stream.name().equals(KEPT_STREAM))) {
      return;
    }
    // The others had no surviving replica.
    Set<Integer> survivingPartitions = findPartitionsWithInstance(getStream(KEPT_STREAM));
    for (StreamDefinition stream : surviving) {
      if (stream.name().equals(ERASED_STREAM)) {
        checkErasures(stream);
      } else if (!stream.modules().isEmpty()) {
        Set<Integer> partitions = findPartitionsWithInstance(stream);
        Set<Integer> expected = new HashSet<>(routings.listPartitions(stream.id()));
        expected.retainAll(survivingPartitions);
        // The catalog still has the module that the instances belong to.
        boolean isUnchanged =
            stream.modules().getFirst().id() == getStream(stream.name()).modules().getFirst().id();
        Invariant.REMOVALS_SURVIVE_LOSS.require(
            isUnchanged ? partitions.containsAll(expected) : partitions.isEmpty(),
            "stream %s has instances in partitions %s of %s",
            stream.name(),
            partitions,
            expected);
      }
    }
  }

  private void checkErasures(StreamDefinition stream) {
    Partitioner partitioner =
        client.callAndWait(Frames.NO_GROUP, new GetRouting(), waiter).partitioner();
    List<KeyDigest> digests =
        callCatalog(new ReadLedger("")).part().entries().stream()
            .filter(ErasedKey.class::isInstance)
            .map(entry -> ((ErasedKey) entry).digest())
            .toList();
    for (int partition : findPartitionsWithInstance(stream)) {
      String key = findKey(stream, partition);
      Invariant.REMOVALS_SURVIVE_LOSS.require(
          !digests.contains(KeyDigest.compute(partitioner, stream.id(), key.getBytes(UTF_8))),
          "the ledger has the erasure of key %s, and partition %s has its instance",
          key,
          partition);
    }
  }

  private Set<Integer> findPartitionsWithInstance(StreamDefinition stream) {
    Set<Integer> partitions = new HashSet<>();
    for (int partition : routings.listPartitions(stream.id())) {
      ListInstances request = new ListInstances(stream.id(), MODULE, Bytes.EMPTY);
      if (!client.callAndWait(partition, request, waiter).instances().isEmpty()) {
        partitions.add(partition);
      }
    }
    return partitions;
  }

  private String findKey(StreamDefinition stream, int partition) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(Integer::toString)
        .filter(key -> routings.getPartition(stream.id(), key) == partition)
        .findFirst()
        .orElseThrow();
  }

  private void scheduleCall(int groupId, Request<?> request) {
    removalClient.scheduleWithin(
        MAX_DELAY_MILLIS, () -> removalClient.callUntilSuccess(groupId, request, _ -> {}));
  }

  private static DeployModule createDeploy(String tenant, String stream, boolean resetsState) {
    return new DeployModule(tenant, stream, MODULE, DataLossPipeline.GUEST, resetsState);
  }

  private StreamDefinition getStream(String name) {
    return streams.stream().filter(stream -> stream.name().equals(name)).findFirst().orElseThrow();
  }

  private List<StreamDefinition> listStreams() {
    return callCatalog(new ListStreams(null)).streams().stream()
        .filter(stream -> stream.tenant().startsWith(TENANT))
        .toList();
  }

  private <R extends Record> R callCatalog(Request<R> request) {
    return client.callAndWait(Routing.CATALOG_GROUP, request, waiter);
  }
}
