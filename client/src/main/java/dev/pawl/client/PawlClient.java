package dev.pawl.client;

import dev.pawl.client.internal.consumer.SharedWatch;
import dev.pawl.client.internal.producer.SourceEpochs;
import dev.pawl.client.internal.transport.Call;
import dev.pawl.client.internal.transport.ClusterBinding;
import dev.pawl.client.internal.transport.Connection;
import dev.pawl.client.internal.transport.LinkQuality;
import dev.pawl.client.internal.transport.RecentStreamIds;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.RoutedCallEnvironment;
import dev.pawl.client.internal.transport.Router;
import dev.pawl.client.internal.transport.RoutingRefresher;
import dev.pawl.client.internal.transport.Scheduler;
import dev.pawl.client.internal.transport.StreamFinder;
import dev.pawl.client.internal.transport.StreamResolver;
import dev.pawl.client.internal.transport.Threads;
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
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Pawl cluster, and the factory of producers and consumers. Thread-safe: one
 * client per process and token is enough. Failures are {@link PawlException}s.
 *
 * <pre>{@code
 * try (PawlClient client = PawlClient.connect(ClientOptions.of(addresses, token));
 *     Producer producer = client.createProducer()) {
 *   EphemeralSource source = producer.createSource(client.findStream("acme", "gps").id());
 *   SendResult result = source.send("truck-7", payload).join();
 * }
 * }</pre>
 */
public final class PawlClient implements AutoCloseable {
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(1);
  private static final long STATUS_WAIT_MILLIS = 2_000;
  private static final Failure CLOSED = Failure.of(ErrorCode.UNAVAILABLE, "the client is closed");

  private final Duration timeout;
  private final Router router;
  private final RecentStreamIds recentIds;
  private final StreamFinder streamFinder;
  private final StreamResolver streamResolver;
  private final ClusterBinding binding;
  private final SourceEpochs sourceEpochs;
  private final Scheduler scheduler;
  private final Set<Call<?>> activeCalls;
  private final AtomicBoolean isClosed;
  private final @Nullable Delegation delegation;

  private PawlClient(ClientOptions options, boolean requiresCluster) {
    timeout = options.timeout();
    binding = new ClusterBinding();
    sourceEpochs = new SourceEpochs(this);
    scheduler = new Scheduler();
    activeCalls = ConcurrentHashMap.newKeySet();
    isClosed = new AtomicBoolean();
    delegation = null;
    recentIds = new RecentStreamIds(System::nanoTime);
    streamFinder = new StreamFinder(this, recentIds, timeout);
    router =
        new Router(
            options,
            new RoutingRefresher(this::fetchRouting),
            requiresCluster ? binding::checkNode : welcome -> {});
    streamResolver = new StreamResolver(this, router);
  }

  private PawlClient(PawlClient shared, Delegation delegation) {
    timeout = shared.timeout;
    binding = shared.binding;
    sourceEpochs = shared.sourceEpochs;
    scheduler = shared.scheduler;
    activeCalls = shared.activeCalls;
    isClosed = shared.isClosed;
    router = shared.router;
    streamResolver = shared.streamResolver;
    this.delegation = delegation;
    recentIds = shared.recentIds;
    streamFinder = new StreamFinder(this, recentIds, timeout);
  }

  /** Connects, and waits until one of the addresses has answered with the routing table. */
  public static PawlClient connect(ClientOptions options) {
    return connect(options, options.timeout());
  }

  /** Like {@link #connect(ClientOptions)}, with its own timeout for that first answer. */
  public static PawlClient connect(ClientOptions options, Duration connectTimeout) {
    PawlClient client = new PawlClient(options, /* requiresCluster= */ true);
    try {
      client.router.updateRouting(client.fetchFirstRouting(connectTimeout));
      return client;
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /**
   * Sends one request to any of the addresses, without fetching the routing table, and waits for
   * the reply. This reaches a node that has no cluster yet.
   */
  public static <R extends Record> R callOnce(ClientOptions options, NodeRequest<R> request) {
    try (PawlClient client = new PawlClient(options, /* requiresCluster= */ false)) {
      return await(client.callAnyNode(request));
    }
  }

  /** Waits for a future of this library, and throws its {@link PawlException} unwrapped. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw Threads.handleInterrupt();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(e.getCause());
    }
  }

  /**
   * Returns a view of this client whose calls have the rights of another token, and count against
   * its tenant. It shares all threads and connections, so it need not be closed. This client must
   * have {@code operator-token}. For sends, see {@link Producer#delegate}.
   */
  public PawlClient delegate(Delegation delegation) {
    return new PawlClient(this, delegation);
  }

  public Admin getAdmin() {
    return new Admin(this);
  }

  public Producer createProducer() {
    return createProducer(ProducerOptions.DEFAULT);
  }

  public Producer createProducer(ProducerOptions options) {
    if (delegation != null) {
      throw new IllegalStateException("a delegated client sends through Producer.delegate");
    }
    return new Producer(this, streamResolver, sourceEpochs, options);
  }

  public OutputConsumer createConsumer(ConsumerOptions options) {
    return new OutputConsumer(this, streamResolver, scheduler, options);
  }

  /** Creates a watcher for {@link ConsumerOptions#withWatcher}, which many consumers can share. */
  public OutputWatcher createWatcher() {
    return new OutputWatcher(new SharedWatch(this, scheduler));
  }

  /**
   * Returns the id of the cluster that this client connected to. Requests to a node of any other
   * fail with {@link ErrorCode#CLUSTER_MISMATCH}.
   */
  public long getClusterId() {
    return binding.getClusterId();
  }

  /**
   * Returns whether an accepted loss has given up the catalog that this client used, so that its
   * requests fail with {@link ErrorCode#CLUSTER_MISMATCH}, and a new client must take its place.
   */
  public boolean isSuperseded() {
    return binding.isSuperseded();
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns the routing table that this client last fetched. */
  public Routing getRouting() {
    return router.getRouting();
  }

  /** Fetches the routing table now. The client also does so by itself when requests fail. */
  public Routing refreshRouting() {
    return await(streamResolver.fetchTable(/* needsEveryPartition= */ false));
  }

  /** Like {@link #refreshRouting}, from a node that has caught up. Returns the partition count. */
  public int fetchPartitionCount() {
    return await(streamResolver.fetchTable(/* needsEveryPartition= */ true)).getPartitionCount();
  }

  /**
   * Returns where the keys of a stream belong. It asks a node, unless this client has found or
   * listed the stream.
   */
  public StreamRouting getStreamRouting(int streamId) {
    return streamResolver.getRouting(streamId);
  }

  /** Like {@link #getStreamRouting}, without blocking. */
  public CompletableFuture<StreamRouting> fetchStreamRouting(int streamId) {
    return streamResolver.fetchRouting(streamId);
  }

  /** Returns the partitions of a stream, or all for {@link PartitionRequest#ALL_STREAMS}. */
  public List<Integer> listPartitions(int streamId) {
    return await(streamResolver.fetchPartitions(streamId));
  }

  TenantPartitions findTenantPartitions(String tenant) {
    return streamFinder.findTenantPartitions(tenant, streamResolver);
  }

  /** Looks a stream up. This also works while the catalog has no leader, if a partition has one. */
  public StreamDefinition findStream(String tenant, String stream) {
    return streamFinder.findStream(tenant, stream);
  }

  /** See {@link StreamFinder#readStream}. */
  <T> T readStream(String tenant, String stream, IntFunction<T> read) {
    return streamFinder.readStream(tenant, stream, read);
  }

  /**
   * Sends a request to the leader of a group, and retries it until the client's timeout.
   *
   * <p>The future fails with {@link ErrorCode#OUTCOME_UNKNOWN} if an attempt may have taken effect
   * without an answer, and with {@link ErrorCode#UNAVAILABLE} if it timed out with no effect.
   *
   * @param groupId a partition, or {@link Routing#CATALOG_GROUP}
   */
  public <R extends Record> CompletableFuture<R> call(int groupId, Request<R> request) {
    return call(groupId, request, timeout);
  }

  /** Like {@link #call(int, Request)}, with its own timeout. */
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

  /** Sends a request to one replica of a group, and retries it until the client's timeout. */
  public <R extends Record> CompletableFuture<R> callReplica(
      int nodeId, int groupId, Request<R> request) {
    return startCall(
        groupId, () -> router.routeToNode(nodeId), request, timeout, Connection.NEVER_OVERDUE);
  }

  /** Sends a request that one node answers by itself, and retries it until the client's timeout. */
  public <R extends Record> CompletableFuture<R> callNode(int nodeId, Request<R> request) {
    return callNode(nodeId, request, timeout);
  }

  /** Like {@link #callNode(int, Request)}, with its own timeout. */
  public <R extends Record> CompletableFuture<R> callNode(
      int nodeId, Request<R> request, Duration timeout) {
    return startCall(
        Frames.NO_GROUP,
        () -> router.routeToNode(nodeId),
        request,
        timeout,
        Connection.NEVER_OVERDUE);
  }

  /** Sends a request to whichever node answers, and retries it until the client's timeout. */
  public <R extends Record> CompletableFuture<R> callAnyNode(NodeRequest<R> request) {
    return callAnyNode(request, timeout);
  }

  /** Like {@link #callAnyNode(NodeRequest)}, with its own timeout. */
  public <R extends Record> CompletableFuture<R> callAnyNode(
      NodeRequest<R> request, Duration timeout) {
    return startCall(
        Frames.NO_GROUP, router::routeToAnyNode, request, timeout, getOverdueMillis(request));
  }

  /** Sends a request to every partition. Index 0 of the result is from partition 1. */
  public <R extends Record> CompletableFuture<List<R>> callPartitions(Request<R> request) {
    return callPartitions(PartitionRequest.ALL_STREAMS, request);
  }

  /** Sends a request to each of {@link #listPartitions}, and returns the results in that order. */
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

  /** Closes all connections and fails pending calls. Close producers first, to flush them. */
  @Override
  public void close() {
    isClosed.set(true);
    activeCalls.forEach(call -> call.abort(CLOSED));
    scheduler.close();
    router.close();
  }

  /** See {@link LinkQuality#extendTimeout}. */
  public Duration extendTimeout(Duration localTimeout) {
    return router.getLinkQuality().extendTimeout(localTimeout);
  }

  public boolean isClosed() {
    return isClosed.get();
  }

  public @Nullable Delegation findDelegation() {
    return delegation;
  }

  /** Completes once all {@code futures} have, with their results in order or with a failure. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Like {@link #collectResults}, for calls with an effect. It fails with {@link
   * ErrorCode#OUTCOME_UNKNOWN} and {@code partialEffect}, unless all succeeded or none had an
   * effect.
   */
  public static <T> CompletableFuture<List<T>> collectEffects(
      List<CompletableFuture<T>> calls, String partialEffect) {
    return collectResults(calls)
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    error.getCause() instanceof PawlException cause
                            && calls.stream().anyMatch(PawlClient::mayHaveEffect)
                        ? cause.toUnknownOutcome(partialEffect)
                        : error));
  }

  /** Waits for {@code call}, and returns false if it was refused. */
  public static boolean mayHaveEffect(CompletableFuture<?> call) {
    try {
      await(call);
      return true;
    } catch (PawlException e) {
      return Retries.isIndefinite(e.getCode());
    }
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

  /**
   * Completes once this client can route the keys of {@code streams}. It also records their
   * tenants, among which producers divide their buffers. This client does so by itself for the
   * streams that it finds or lists.
   */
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
