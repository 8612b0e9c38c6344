package dev.pawl.bench.run;

import dev.pawl.bench.support.Concurrently;
import dev.pawl.bench.workload.Workload;
import dev.pawl.client.Admin;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Subscription;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tenants that one client owns, and its subscription to all tenants' outputs.
 *
 * <p>Their names share a random prefix, so a run touches nothing that the cluster already has. For
 * the same reason, only their own {@code default} subscriptions are deleted.
 */
public final class Tenants {
  public static final String STREAM = "telemetry";

  /** Of all clients together. More would only wait for the validation of their modules. */
  private static final int CATALOG_CONCURRENCY = 64;

  /** With this many slices for a partition's share of the keys, the partitions fill evenly. */
  private static final int SLICES_PER_PARTITION_SHARE = 4;

  private final Admin admin;
  private final Workload workload;
  private final List<Integer> ownedTenants;
  private final int[] streamIds;
  private final int concurrency;
  private final String prefix = "bench-%08x".formatted(ThreadLocalRandom.current().nextInt());
  private final Set<String> createdNames = ConcurrentHashMap.newKeySet();
  private boolean hasSubscription;
  private int @Nullable [] sliceCounts;

  public Tenants(Admin admin, Workload workload, int clientIndex, int clientCount) {
    this.admin = admin;
    this.workload = workload;
    concurrency = Math.ceilDiv(CATALOG_CONCURRENCY, clientCount);
    streamIds = new int[workload.getStreamCount()];
    ownedTenants =
        IntStream.iterate(
                clientIndex,
                tenant -> tenant < workload.getTenantCount(),
                tenant -> tenant + clientCount)
            .boxed()
            .toList();
  }

  /** Makes {@link #deploy} give each stream slices in proportion to its keys. */
  void narrowStreams(int partitionCount) {
    long[] keyCounts = new long[workload.getStreamCount()];
    IntStream.range(0, workload.getKeyCount()).forEach(key -> keyCounts[workload.getStream(key)]++);
    long totalCount = (long) SLICES_PER_PARTITION_SHARE * partitionCount;
    sliceCounts =
        Arrays.stream(keyCounts)
            .map(keyCount -> Math.ceilDiv(keyCount * totalCount, workload.getKeyCount()))
            .mapToInt(sliceCount -> Math.clamp(sliceCount, 1, partitionCount))
            .toArray();
  }

  /** Creates the tenants, their modules and the subscription. */
  public void deploy() {
    admin.createSubscription(
        PartitionRequest.ALL_STREAMS, getSubscriptionName(), /* replacesDefault= */ false);
    hasSubscription = true;
    Concurrently.forEach(ownedTenants, concurrency, this::deployTenant);
  }

  private void deployTenant(int tenant) {
    String name = createTenant(Integer.toString(tenant));
    if (workload.hasDepots()) {
      Depots.deployModule(admin, name);
      deleteDefaultSubscription(admin.describeStream(name, Depots.STREAM).id());
    }
    for (int stream : workload.listStreams(tenant)) {
      for (int index = 0; index < workload.getModuleCount(stream); index++) {
        deployModule(tenant, stream, index, workload.createModule(stream, index));
      }
      streamIds[stream] = admin.describeStream(name, getStreamName(tenant, stream)).id();
      deleteDefaultSubscription(streamIds[stream]);
    }
  }

  void deployModule(int tenant, int stream, int moduleIndex, byte[] file) {
    var request =
        new DeployModule(
            getName(tenant),
            getStreamName(tenant, stream),
            workload.getModuleNames().get(moduleIndex),
            file,
            /* resetState= */ false);
    admin.deployVersion(request.withSliceCount(sliceCounts == null ? null : sliceCounts[stream]));
  }

  private String getStreamName(int tenant, int stream) {
    return workload.listStreams(tenant).size() == 1 ? STREAM : STREAM + "-" + stream;
  }

  private void deleteDefaultSubscription(int streamId) {
    admin.deleteSubscription(streamId, Subscription.DEFAULT_NAME, /* discardsUnread= */ true);
  }

  /** Creates a tenant that {@link #removeAll} removes, and returns its full name. */
  String createTenant(String suffix) {
    String name = admin.createTenant(prefix + "-" + suffix).name();
    createdNames.add(name);
    return name;
  }

  void removeTenant(String name) {
    admin.removeTenant(name, /* discardsUnread= */ true);
    createdNames.remove(name);
  }

  /** Removes everything that this object created. */
  void removeAll() {
    if (hasSubscription) {
      admin.deleteSubscription(
          PartitionRequest.ALL_STREAMS, getSubscriptionName(), /* discardsUnread= */ true);
    }
    Concurrently.forEach(List.copyOf(createdNames), concurrency, this::removeTenant);
  }

  public List<Integer> getOwnedTenants() {
    return ownedTenants;
  }

  /** Returns whether {@link #deploy} has created {@code stream}. Stream ids start at 1. */
  boolean isOwned(int stream) {
    return streamIds[stream] != 0;
  }

  public String getName(int tenant) {
    return prefix + "-" + tenant;
  }

  public String getSubscriptionName() {
    return prefix;
  }

  public int getStreamId(int stream) {
    return streamIds[stream];
  }
}
