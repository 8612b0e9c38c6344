package dev.pawl.client.internal.transport;

import static dev.pawl.client.internal.transport.Futures.await;
import static dev.pawl.client.internal.transport.Futures.collectResults;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.CatalogRequest.Streams;
import dev.pawl.protocol.CatalogRequest.TenantPartitions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.Operation;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.ChangeId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Routes and retries the calls of one token. Thread-safe. {@code PawlClient} documents the methods
 * that it exposes.
 */
public final class ClusterClient implements AutoCloseable {
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(1);
  private static final long STATUS_WAIT_MILLIS = 2_000;
  private static final Failure CLOSED = Failure.of(ErrorCode.UNAVAILABLE, "the client is closed");

  private final Duration timeout;
  private final Router router;
  private final StreamLookups streamLookups;
  private final StreamFinder streamFinder;
  private final StreamResolver streamResolver;
  private final ClusterBinding binding;
  private final Scheduler scheduler;
  private final Set<Call<?>> activeCalls;
  private final AtomicBoolean isClosed;
  private final @Nullable DelegatedToken delegation;

  private ClusterClient(ConnectionOptions options, boolean requiresCluster) {
    timeout = options.timeout();
    binding = new ClusterBinding();
    scheduler = new Scheduler();
    activeCalls = ConcurrentHashMap.newKeySet();
    isClosed = new AtomicBoolean();
    delegation = null;
    streamLookups = new StreamLookups();
    streamFinder = new StreamFinder(this, streamLookups, timeout);
    router =
        new Router(
            options,
            new RoutingRefresher(this::fetchRouting),
            requiresCluster ? binding::checkNode : welcome -> {});
    streamResolver = new StreamResolver(this, router);
  }

  private ClusterClient(ClusterClient shared, DelegatedToken delegation) {
    timeout = shared.timeout;
    binding = shared.binding;
    scheduler = shared.scheduler;
    activeCalls = shared.activeCalls;
    isClosed = shared.isClosed;
    router = shared.router;
    streamResolver = shared.streamResolver;
    this.delegation = delegation;
    streamLookups = shared.streamLookups;
    streamFinder = new StreamFinder(this, streamLookups, timeout);
  }

  /** Connects, and waits up to {@code connectTimeout} for the routing table. */
  public static ClusterClient connect(ConnectionOptions options, Duration connectTimeout) {
    ClusterClient client = new ClusterClient(options, /* requiresCluster= */ true);
    try {
      client.router.updateRouting(client.fetchFirstRouting(connectTimeout));
      return client;
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  public static <R extends Record> R callOnce(ConnectionOptions options, NodeRequest<R> request) {
    try (ClusterClient client = new ClusterClient(options, /* requiresCluster= */ false)) {
      return await(client.callAnyNode(request));
    }
  }

  public ClusterClient delegate(DelegatedToken delegation) {
    return new ClusterClient(this, delegation);
  }

  public long getClusterId() {
    return binding.getClusterId();
  }

  public boolean isSuperseded() {
    return binding.isSuperseded();
  }

  public StreamResolver getStreamResolver() {
    return streamResolver;
  }

  /** Sends a request to the leader of a group, and waits for the reply. */
  public <R extends Record> R callAndWait(int groupId, Request<R> request) {
    return await(call(groupId, request));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public Routing getRouting() {
    return router.getRouting();
  }

  public Routing refreshRouting() {
    return await(streamResolver.fetchTable(/* needsEveryPartition= */ false));
  }

  public int fetchPartitionCount() {
    return await(streamResolver.fetchTable(/* needsEveryPartition= */ true)).getPartitionCount();
  }

  public StreamRouting getStreamRouting(int streamId) {
    return streamResolver.getRouting(streamId);
  }

  public CompletableFuture<StreamRouting> fetchStreamRouting(int streamId) {
    return streamResolver.fetchRouting(streamId);
  }

  public List<Integer> listPartitions(int streamId) {
    return await(streamResolver.fetchPartitions(streamId));
  }

  public TenantPartitions findTenantPartitions(String tenant) {
    return streamFinder.findTenantPartitions(tenant, streamResolver);
  }

  public StreamDefinition findStream(String tenant, String stream) {
    return streamFinder.findStream(tenant, stream);
  }

  /** See {@link StreamFinder#readStream}. */
  public <T> T readStream(String tenant, String stream, IntFunction<T> read) {
    return streamFinder.readStream(tenant, stream, read);
  }

  public <R extends Record> CompletableFuture<R> call(int groupId, Request<R> request) {
    return call(groupId, request, timeout);
  }

  public <R extends Record> CompletableFuture<R> call(
      int groupId, Request<R> request, Duration timeout) {
    int groupCount = getRouting().replicaIdsByGroup().size();
    if (groupId < 0 || groupId >= groupCount) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "group " + groupId + " is not in 0.." + (groupCount - 1));
    }
    return startCall(
        groupId, () -> router.routeToGroup(groupId), request, timeout, getOverdueMillis(request));
  }

  public <R extends Record> CompletableFuture<R> callReplica(
      int nodeId, int groupId, Request<R> request) {
    return startCall(
        groupId, () -> router.routeToNode(nodeId), request, timeout, Connection.NEVER_OVERDUE);
  }

  public <R extends Record> CompletableFuture<R> callNode(int nodeId, Request<R> request) {
    return callNode(nodeId, request, timeout);
  }

  public <R extends Record> CompletableFuture<R> callNode(
      int nodeId, Request<R> request, Duration timeout) {
    return startCall(
        Frames.NO_GROUP,
        () -> router.routeToNode(nodeId),
        request,
        timeout,
        Connection.NEVER_OVERDUE);
  }

  public <R extends Record> CompletableFuture<R> callAnyNode(NodeRequest<R> request) {
    return callAnyNode(request, timeout);
  }

  public <R extends Record> CompletableFuture<R> callAnyNode(
      NodeRequest<R> request, Duration timeout) {
    return startCall(
        Frames.NO_GROUP, router::routeToAnyNode, request, timeout, getOverdueMillis(request));
  }

  public <R extends Record> CompletableFuture<List<R>> callPartitions(Request<R> request) {
    return callPartitions(PartitionRequest.ALL_STREAMS, request);
  }

  public <R extends Record> CompletableFuture<List<R>> callPartitions(
      int streamId, Request<R> request) {
    return streamResolver
        .fetchPartitions(streamId)
        .thenCompose(partitions -> collectResults(startCalls(partitions, request)));
  }

  public <R extends Record> List<CompletableFuture<R>> startCalls(
      List<Integer> partitions, Request<R> request) {
    return partitions.stream().map(partition -> call(partition, request)).toList();
  }

  @Override
  public void close() {
    isClosed.set(true);
    activeCalls.forEach(call -> call.abort(CLOSED));
    scheduler.close();
    router.close();
  }

  public Duration extendTimeout(Duration localTimeout) {
    return router.getLinkQuality().extendTimeout(localTimeout);
  }

  public boolean isClosed() {
    return isClosed.get();
  }

  public @Nullable DelegatedToken findDelegation() {
    return delegation;
  }

  /** Sends a change under an id that its group issued earlier. See {@link Call#setChangeId}. */
  public <R extends Record> CompletableFuture<R> callWithChangeId(
      int groupId, Request<R> request, ChangeId changeId, boolean isShared) {
    Call<R> call =
        createCall(groupId, () -> router.routeToGroup(groupId), request, Connection.OVERDUE_MILLIS);
    call.setChangeId(changeId, isShared);
    return startCall(call, timeout);
  }

  private <R extends Record> Call<R> createCall(
      int groupId, Supplier<Router.Route> routeSupplier, Request<R> request, long overdueMillis) {
    return new Call<>(
        new RoutedCallEnvironment(
            router, scheduler, groupId, routeSupplier, delegation, overdueMillis),
        request);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private <R extends Record> CompletableFuture<R> startCall(Call<R> call, Duration timeout) {
    activeCalls.add(call);
    if (isClosed()) {
      call.abort(CLOSED);
    }
    CompletableFuture<R> result = call.start(timeout);
    result.whenComplete((value, error) -> activeCalls.remove(call));
    return result;
  }

  private <R extends Record> CompletableFuture<R> startCall(
      int groupId,
      Supplier<Router.Route> routeSupplier,
      Request<R> request,
      Duration timeout,
      long overdueMillis) {
    CompletableFuture<R> result =
        startCall(createCall(groupId, routeSupplier, request, overdueMillis), timeout);
    return request instanceof DescribeStream
            || request instanceof FindStream
            || request instanceof ListStreams
        ? result.thenCompose(reply -> learnOrigins(listStreams(reply)).thenApply(done -> reply))
        : result;
  }

  /** Adds the time for which a healthy node may hold {@code request}. */
  private static long getOverdueMillis(Request<?> request) {
    if (request instanceof ReadOutputs read) {
      return Connection.OVERDUE_MILLIS + read.waitMillis();
    } else if (request instanceof WatchOutputs watch) {
      return Connection.OVERDUE_MILLIS + watch.waitMillis();
    } else if (request instanceof NodeRequest.GetClusterStatus) {
      return Connection.OVERDUE_MILLIS + STATUS_WAIT_MILLIS;
    }
    boolean changesANode =
        request instanceof NodeRequest && request.getOperation().effect() != Operation.Effect.NONE;
    return changesANode ? Connection.NEVER_OVERDUE : Connection.OVERDUE_MILLIS;
  }

  private static List<StreamDefinition> listStreams(Record reply) {
    return reply instanceof Streams list ? list.streams() : List.of((StreamDefinition) reply);
  }

  public CompletableFuture<?> learnOrigins(List<StreamDefinition> streams) {
    return streamResolver.addStreams(streams);
  }

  /** A node that has completed its handshake is worth the time that a distant one needs. */
  private Routing fetchFirstRouting(Duration connectTimeout) {
    try {
      return await(callAnyNode(new GetRouting(), connectTimeout));
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE
          || connectTimeout.compareTo(timeout) >= 0
          || router.getReadyConnections().isEmpty()) {
        throw e;
      }
      return await(callAnyNode(new GetRouting(), extendTimeout(REFRESH_TIMEOUT)));
    }
  }

  private CompletableFuture<?> fetchRouting() {
    return callAnyNode(new GetRouting(), extendTimeout(REFRESH_TIMEOUT))
        .thenAccept(router::updateRouting);
  }
}
