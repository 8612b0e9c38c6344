package dev.pawl.client;

import dev.pawl.client.internal.consumer.SharedWatch;
import dev.pawl.client.internal.producer.SourceEpochs;
import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.LinkQuality;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.routing.StreamRouting;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
  private final ClusterClient cluster;
  private final SourceEpochs sourceEpochs;

  private PawlClient(ClusterClient cluster, SourceEpochs sourceEpochs) {
    this.cluster = cluster;
    this.sourceEpochs = sourceEpochs;
  }

  /** Connects, and waits until one of the addresses has answered with the routing table. */
  public static PawlClient connect(ClientOptions options) {
    return connect(options, options.timeout());
  }

  /** Like {@link #connect(ClientOptions)}, with its own timeout for that first answer. */
  public static PawlClient connect(ClientOptions options, Duration connectTimeout) {
    ClusterClient cluster = ClusterClient.connect(options, connectTimeout);
    return new PawlClient(cluster, new SourceEpochs(cluster));
  }

  /**
   * Sends one request to any of the addresses, without fetching the routing table, and waits for
   * the reply. This reaches a node that has no cluster yet.
   */
  public static <R extends Record> R callOnce(ClientOptions options, NodeRequest<R> request) {
    return ClusterClient.callOnce(options, request);
  }

  /** Waits for a future of this library, and throws its {@link PawlException} unwrapped. */
  public static <T> T await(CompletableFuture<T> future) {
    return Futures.await(future);
  }

  /**
   * Returns a view of this client whose calls have the rights of another token, and count against
   * its tenant. It shares all threads and connections, so it need not be closed. This client must
   * have {@code operator-token}. For sends, see {@link Producer#delegate}.
   */
  public PawlClient delegate(Delegation delegation) {
    return new PawlClient(cluster.delegate(delegation), sourceEpochs);
  }

  public Admin getAdmin() {
    return new Admin(cluster);
  }

  public Producer createProducer() {
    return createProducer(ProducerOptions.DEFAULT);
  }

  public Producer createProducer(ProducerOptions options) {
    if (cluster.findDelegation() != null) {
      throw new IllegalStateException("a delegated client sends through Producer.delegate");
    }
    return new Producer(cluster, sourceEpochs, options);
  }

  public OutputConsumer createConsumer(ConsumerOptions options) {
    return new OutputConsumer(cluster, options);
  }

  /** Creates a watcher for {@link ConsumerOptions#withWatcher}, which many consumers can share. */
  public OutputWatcher createWatcher() {
    return new OutputWatcher(new SharedWatch(cluster, cluster.getScheduler()));
  }

  /**
   * Returns the id of the cluster that this client connected to. Requests to a node of any other
   * fail with {@link ErrorCode#CLUSTER_MISMATCH}.
   */
  public long getClusterId() {
    return cluster.getClusterId();
  }

  /**
   * Returns whether an accepted loss has given up the catalog that this client used, so that its
   * requests fail with {@link ErrorCode#CLUSTER_MISMATCH}, and a new client must take its place.
   */
  public boolean isSuperseded() {
    return cluster.isSuperseded();
  }

  /** Returns the routing table that this client last fetched. */
  public Routing getRouting() {
    return cluster.getRouting();
  }

  /** Fetches the routing table now. The client also does so by itself when requests fail. */
  public Routing refreshRouting() {
    return cluster.refreshRouting();
  }

  /** Like {@link #refreshRouting}, from a node that has caught up. Returns the partition count. */
  public int fetchPartitionCount() {
    return cluster.fetchPartitionCount();
  }

  /**
   * Returns where the keys of a stream belong. It asks a node, unless this client has found or
   * listed the stream.
   */
  public StreamRouting getStreamRouting(int streamId) {
    return cluster.getStreamRouting(streamId);
  }

  /** Like {@link #getStreamRouting}, without blocking. */
  public CompletableFuture<StreamRouting> fetchStreamRouting(int streamId) {
    return cluster.fetchStreamRouting(streamId);
  }

  /** Returns the partitions of a stream, or all for {@link PartitionRequest#ALL_STREAMS}. */
  public List<Integer> listPartitions(int streamId) {
    return cluster.listPartitions(streamId);
  }

  /** Looks a stream up. This also works while the catalog has no leader, if a partition has one. */
  public StreamDefinition findStream(String tenant, String stream) {
    return cluster.findStream(tenant, stream);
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
    return cluster.call(groupId, request);
  }

  /** Like {@link #call(int, Request)}, with its own timeout. */
  public <R extends Record> CompletableFuture<R> call(
      int groupId, Request<R> request, Duration timeout) {
    return cluster.call(groupId, request, timeout);
  }

  /** Sends a request to one replica of a group, and retries it until the client's timeout. */
  public <R extends Record> CompletableFuture<R> callReplica(
      int nodeId, int groupId, Request<R> request) {
    return cluster.callReplica(nodeId, groupId, request);
  }

  /** Sends a request that one node answers by itself, and retries it until the client's timeout. */
  public <R extends Record> CompletableFuture<R> callNode(int nodeId, Request<R> request) {
    return cluster.callNode(nodeId, request);
  }

  /** Like {@link #callNode(int, Request)}, with its own timeout. */
  public <R extends Record> CompletableFuture<R> callNode(
      int nodeId, Request<R> request, Duration timeout) {
    return cluster.callNode(nodeId, request, timeout);
  }

  /** Sends a request to whichever node answers, and retries it until the client's timeout. */
  public <R extends Record> CompletableFuture<R> callAnyNode(NodeRequest<R> request) {
    return cluster.callAnyNode(request);
  }

  /** Like {@link #callAnyNode(NodeRequest)}, with its own timeout. */
  public <R extends Record> CompletableFuture<R> callAnyNode(
      NodeRequest<R> request, Duration timeout) {
    return cluster.callAnyNode(request, timeout);
  }

  /** Sends a request to every partition. Index 0 of the result is from partition 1. */
  public <R extends Record> CompletableFuture<List<R>> callPartitions(Request<R> request) {
    return cluster.callPartitions(request);
  }

  /** Sends a request to each of {@link #listPartitions}, and returns the results in that order. */
  public <R extends Record> CompletableFuture<List<R>> callPartitions(
      int streamId, Request<R> request) {
    return cluster.callPartitions(streamId, request);
  }

  public <R extends Record> List<CompletableFuture<R>> startCalls(
      List<Integer> partitions, Request<R> request) {
    return cluster.startCalls(partitions, request);
  }

  /** Closes all connections and fails pending calls. Close producers first, to flush them. */
  @Override
  public void close() {
    cluster.close();
  }

  /** See {@link LinkQuality#extendTimeout}. */
  public Duration extendTimeout(Duration localTimeout) {
    return cluster.extendTimeout(localTimeout);
  }

  public boolean isClosed() {
    return cluster.isClosed();
  }

  /** Completes once all {@code futures} have, with their results in order or with a failure. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return Futures.collectResults(futures);
  }

  /**
   * Completes once this client can route the keys of {@code streams}. It also records their
   * tenants, among which producers divide their buffers. This client does so by itself for the
   * streams that it finds or lists.
   */
  public CompletableFuture<?> learnOrigins(List<StreamDefinition> streams) {
    return cluster.learnOrigins(streams);
  }
}
