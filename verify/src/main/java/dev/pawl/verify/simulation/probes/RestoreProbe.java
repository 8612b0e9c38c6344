package dev.pawl.verify.simulation.probes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListTokens;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.TokenSecrets;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Routings;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Creates and erases keys, and creates and revokes tokens, in its own tenant while backups are
 * taken. Some erased keys are created again.
 */
public final class RestoreProbe {
  private static final String TENANT = "restored";
  private static final String STREAM = "p";
  private static final String MODULE = "copy";
  private static final int LANE_COUNT = 4;
  private static final int MAX_OBJECT_COUNT = 500;
  private static final long MAX_PAUSE_MILLIS = 2_000;

  /** The last creation of a key or token, unless it has been deleted since. */
  private record Creation(long startNanos, long endNanos) {}

  private static final Creation DELETED = new Creation(Long.MAX_VALUE, Long.MAX_VALUE);

  private final Environment environment;
  private final Waiter waiter;
  private final Client client;
  private final Routings routings;
  private final int streamId;
  private final Map<String, Creation> creationsByName = new TreeMap<>();
  private int activeLaneCount = LANE_COUNT;
  private int lastKeyNumber;
  private boolean isStopped;

  public RestoreProbe(Environment environment, Cluster cluster, Waiter waiter) {
    this.environment = environment;
    this.waiter = waiter;
    client = new Client(environment, cluster);
    routings = cluster.getRoutings();
    callCatalog(new CreateTenant(TENANT));
    callCatalog(
        new DeployModule(TENANT, STREAM, MODULE, ErasureProbe.GUEST, false)
            .withSliceCount(cluster.drawSliceCount()));
    streamId = callCatalog(new DescribeStream(TENANT, STREAM)).id();
  }

  public void start() {
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      createObject();
    }
  }

  /** Call it once the faults have ended. */
  public void stopAndRemoveTenant() {
    isStopped = true;
    waiter.waitUntil(() -> activeLaneCount == 0, () -> "a call of the restore probe is pending");
    callCatalog(new RemoveTenant(TENANT));
  }

  /** Checks the tenant after the restore of a backup that ran between these times. */
  public void checkRestored(long startNanos, long endNanos) {
    Set<String> restored = listRestoredNames();
    creationsByName.forEach(
        (name, creation) ->
            Invariant.RESTORE_APPLIES_LEDGER.require(
                restored.contains(name)
                    ? creation.startNanos() <= endNanos
                    : creation.endNanos() >= startNanos,
                "%s is %s after a backup from %d to %d ns, but its last creation is %s",
                name,
                restored.contains(name) ? "restored" : "missing",
                startNanos,
                endNanos,
                creation.equals(DELETED) ? "deleted" : creation));
  }

  private Set<String> listRestoredNames() {
    Set<String> names = new HashSet<>();
    for (Token token : callCatalog(new ListTokens(TENANT)).tokens()) {
      Invariant.RESTORE_APPLIES_LEDGER.require(
          !token.isSuspended(), "%s is suspended, although the ledger is complete", token);
      names.add(token.id());
    }
    int restoredId = callCatalog(new DescribeStream(TENANT, STREAM)).id();
    for (int partition : routings.listPartitions(restoredId)) {
      byte[] pageToken = Bytes.EMPTY;
      do {
        InstancePage page =
            client.callAndWait(partition, new ListInstances(restoredId, MODULE, pageToken), waiter);
        page.instances().forEach(instance -> names.add(instance.key()));
        pageToken = page.nextPageToken();
      } while (pageToken.length > 0);
    }
    return names;
  }

  private void createObject() {
    if (isStopped || creationsByName.size() >= MAX_OBJECT_COUNT) {
      activeLaneCount--;
    } else if (environment.drawBoolean(0.8)) {
      putKey("key-" + ++lastKeyNumber);
    } else {
      createToken();
    }
  }

  private void putKey(String key) {
    long startNanos = environment.getNowNanos();
    int partition = routings.getPartition(streamId, key);
    InstanceState state = new InstanceState(key, key.getBytes(UTF_8));
    Runnable next = environment.drawBoolean(0.4) ? () -> putKey(key) : this::createObject;
    client.callUntilSuccess(
        partition,
        new PutInstances(streamId, MODULE, List.of(state), null),
        _ -> onCreated(key, startNanos, partition, new EraseKey(streamId, key), next));
  }

  private void createToken() {
    long startNanos = environment.getNowNanos();
    String secret = TokenSecrets.generateSecret(environment.getRandom());
    client.callUntilSuccess(
        Routing.CATALOG_GROUP,
        new CreateToken(TENANT, Principal.Role.SEND, secret),
        token ->
            onCreated(
                token.id(),
                startNanos,
                Routing.CATALOG_GROUP,
                new RevokeToken(token.id()),
                this::createObject));
  }

  private void onCreated(
      String name, long startNanos, int groupId, Request<?> deletion, Runnable onDeleted) {
    creationsByName.put(name, new Creation(startNanos, environment.getNowNanos()));
    Runnable delete =
        () ->
            client.callUntilSuccess(
                groupId,
                deletion,
                _ -> {
                  creationsByName.put(name, DELETED);
                  onDeleted.run();
                });
    client.scheduleWithin(
        MAX_PAUSE_MILLIS, environment.drawBoolean(0.7) ? delete : this::createObject);
  }

  private <R extends Record> R callCatalog(Request<R> request) {
    return client.callAndWait(Routing.CATALOG_GROUP, request, waiter);
  }
}
