package dev.pawl.client.internal.transport;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.NodeRequest.Welcome;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the connection for each request, from the routing table and the leader hints of earlier
 * answers. Thread-safe, and no method blocks.
 */
public final class Router {
  /** A ready connection to a node, or else the reason that there is none. */
  public record Route(int nodeId, @Nullable Connection connection, @Nullable Failure failure) {}

  private record Table(Routing routing, Map<Integer, String> addressesByNodeId) {}

  private static final int UNKNOWN_NODE_ID = 0;
  private static final long AVOIDANCE_MILLIS = 30_000;

  private final ConnectionOptions options;
  private final Dialer dialer;
  private final IoLoop loop;
  private final RoutingRefresher refresher;
  private final Consumer<Welcome> nodeCheck;
  private final AtomicReference<@Nullable SignedEpoch> newestEpoch = new AtomicReference<>();
  private final Map<String, Endpoint> endpointsByAddress = new ConcurrentHashMap<>();
  private final Map<Integer, Integer> leaderIdsByGroup = new ConcurrentHashMap<>();
  private final StreamCache streamCache = new StreamCache();
  private final LeaderProbes probes = new LeaderProbes();
  private final AtomicInteger rotation = new AtomicInteger();
  private final DialOrder dialOrder = new DialOrder(RandomIds.createLong());
  private volatile @Nullable Table table;
  private volatile boolean isClosed;

  /** {@code nodeCheck} throws for a node that must not be used. */
  public Router(
      ConnectionOptions options, RoutingRefresher refresher, Consumer<Welcome> nodeCheck) {
    this.options = options;
    this.dialer = new Dialer(options.caCertificate());
    this.refresher = refresher;
    this.nodeCheck = nodeCheck;
    loop = IoLoop.start();
  }

  public LinkQuality getLinkQuality() {
    return loop.getLinkQuality();
  }

  public StreamCache getStreamCache() {
    return streamCache;
  }

  public Routing getRouting() {
    return requireNonNull(table).routing();
  }

  /** Adopts {@code routing}, unless it comes from a node whose catalog is behind. */
  public synchronized void updateRouting(Routing routing) {
    Table current = table;
    if (current == null || routing.revision() >= current.routing().revision()) {
      Map<Integer, String> addresses = new HashMap<>();
      routing.nodes().forEach(node -> addresses.put(node.nodeId(), node.address()));
      table = new Table(routing, addresses);
    }
  }

  /** Routes to the presumed leader of a group or, if that is unreachable, to another replica. */
  public Route routeToGroup(int groupId) {
    List<Integer> replicaIds = getRouting().replicaIdsByGroup().get(groupId);
    int leaderId = leaderIdsByGroup.getOrDefault(groupId, replicaIds.get(0));
    Route route = routeToNode(leaderId);
    Endpoint endpoint = findEndpoint(leaderId);
    if (route.connection() != null || (endpoint != null && endpoint.isConnecting())) {
      return route;
    }
    int leaderIndex = replicaIds.indexOf(leaderId);
    for (int step = 1; step <= replicaIds.size(); step++) {
      Route fallback = routeToNode(replicaIds.get((leaderIndex + step) % replicaIds.size()));
      if (fallback.connection() != null) {
        leaderIdsByGroup.put(groupId, fallback.nodeId());
        return fallback;
      }
    }
    refresher.onUnreachableLeader();
    return route;
  }

  public Route routeToNode(int nodeId) {
    Endpoint endpoint = findEndpoint(nodeId);
    if (endpoint == null) {
      refresher.onStaleTable();
      String message = "node " + nodeId + " is not in the routing table";
      return new Route(nodeId, null, Failure.of(ErrorCode.UNAVAILABLE, message));
    }
    return routeToEndpoint(nodeId, endpoint);
  }

  /** Routes to each connected node in turn. With none, it connects to some known addresses. */
  public Route routeToAnyNode() {
    List<Connection> connections = getReadyConnections();
    if (!connections.isEmpty()) {
      dialOrder.onConnected();
      List<Connection> preferred = connections.stream().filter(Router::isPreferred).toList();
      connections = preferred.isEmpty() ? connections : preferred;
      int index = Math.floorMod(rotation.getAndIncrement(), connections.size());
      return new Route(UNKNOWN_NODE_ID, connections.get(index), null);
    }
    return dialAnyNode();
  }

  private Route dialAnyNode() {
    Set<String> addresses = new LinkedHashSet<>(options.addresses());
    Table current = table;
    if (current != null) {
      addresses.addAll(current.addressesByNodeId().values());
    }
    Route best = null;
    for (String address : dialOrder.chooseAddresses(addresses, Threads.getMonotonicMillis())) {
      Route route = routeToEndpoint(UNKNOWN_NODE_ID, getEndpoint(address));
      if (best == null || route.failure() == null || !Retries.isRetriable(route.failure().code())) {
        best = route;
      }
    }
    return requireNonNull(best);
  }

  /** Learns from a retriable failure that {@code nodeId} gave, or caused, for a group. */
  public void onFailure(int groupId, int nodeId, Failure failure) {
    List<Integer> replicaIds = getRouting().replicaIdsByGroup().get(groupId);
    int hintedId = failure.leaderId();
    int nextId =
        hintedId != UNKNOWN_NODE_ID
            ? hintedId
            : replicaIds.get((replicaIds.indexOf(nodeId) + 1) % replicaIds.size());
    // A late answer from a node that the group has already left must not move it again.
    leaderIdsByGroup.compute(
        groupId, (id, leaderId) -> leaderId == null || leaderId == nodeId ? nextId : leaderId);
    refreshAfterHint(replicaIds, hintedId);
  }

  /**
   * Leaves a node that does not answer, once another one can serve the group. A leader that is only
   * slow gets no resends.
   */
  private void onOverdueRequest(Connection overdue, int groupId) {
    if (groupId == Frames.NO_GROUP) {
      if (!getLinkQuality().isTransferSlow()) {
        overdue.avoidedUntilMillis = Threads.getMonotonicMillis() + AVOIDANCE_MILLIS;
        if (getReadyConnections().stream().anyMatch(Router::isPreferred)) {
          overdue.abandonRequests(groupId);
        } else {
          dialAnyNode();
        }
      }
      return;
    }
    List<Integer> replicaIds = getRouting().replicaIdsByGroup().get(groupId);
    for (int nodeId : replicaIds) {
      Connection other = routeToNode(nodeId).connection();
      if (other != null && !other.equals(overdue)) {
        probes.probeReplica(
            other,
            groupId,
            () -> {
              leaderIdsByGroup.put(groupId, nodeId);
              overdue.abandonRequests(groupId);
            },
            failure -> refreshAfterHint(replicaIds, failure.leaderId()));
      }
    }
  }

  private static boolean isPreferred(Connection connection) {
    return Threads.getMonotonicMillis() >= connection.avoidedUntilMillis;
  }

  private void refreshAfterHint(List<Integer> replicaIds, int hintedId) {
    if (hintedId == UNKNOWN_NODE_ID) {
      refresher.onUnreachableLeader();
    } else if (!replicaIds.contains(hintedId)) {
      refresher.onStaleTable();
    }
  }

  /** Adds to a follower's answer why the leader that it names cannot be reached. */
  public Failure explainFailure(Failure failure) {
    Endpoint leader =
        failure.leaderId() == UNKNOWN_NODE_ID ? null : findEndpoint(failure.leaderId());
    Failure cause = leader == null ? null : leader.findLastFailure();
    return cause == null
        ? failure
        : new Failure(
            failure.code(),
            "%s, and node %d is unreachable: %s"
                .formatted(failure.message(), failure.leaderId(), cause.message()),
            failure.leaderId());
  }

  public List<Connection> getReadyConnections() {
    return getConnections().filter(Connection::isReady).toList();
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void close() {
    isClosed = true;
    getConnections().forEach(Router::closeConnection);
    loop.stop();
  }

  private static void closeConnection(Connection connection) {
    connection.close(ErrorCode.UNAVAILABLE, "the client is closed");
  }

  private Stream<Connection> getConnections() {
    return endpointsByAddress.values().stream()
        .flatMap(endpoint -> Stream.ofNullable(endpoint.peekConnection()));
  }

  private Route routeToEndpoint(int nodeId, Endpoint endpoint) {
    Connection connection = endpoint.acquireConnection();
    if (isClosed) {
      close();
    }
    return new Route(nodeId, connection, connection == null ? endpoint.getFailure() : null);
  }

  private @Nullable Endpoint findEndpoint(int nodeId) {
    String address = requireNonNull(table).addressesByNodeId().get(nodeId);
    return address == null ? null : getEndpoint(address);
  }

  private Endpoint getEndpoint(String address) {
    return endpointsByAddress.computeIfAbsent(
        address,
        key ->
            new Endpoint(
                failureCount ->
                    Connection.open(
                        key,
                        failureCount,
                        createHello(),
                        dialer,
                        loop,
                        this::onWelcome,
                        this::onOverdueRequest)));
  }

  private Hello createHello() {
    return new Hello(Frames.PROTOCOL_VERSION, options.token(), newestEpoch.get());
  }

  private void onWelcome(Welcome welcome) {
    nodeCheck.accept(welcome);
    SignedEpoch received = welcome.epoch();
    if (received != null) {
      newestEpoch.updateAndGet(
          known ->
              known == null || known.epoch().version() <= received.epoch().version()
                  ? received
                  : known);
    }
  }
}
