package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.control.ControlConfig;
import dev.pawl.control.blob.NodeBlobs;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.CreateToken;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.NodeRequest.GetClusterStatus;
import dev.pawl.protocol.NodeRequest.InitCluster;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.TokenSecrets;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Whole nodes on simulated time, disks and network, with a client that needs no socket. */
final class TestCluster {
  static final String OPERATOR_TOKEN = "operator-token";
  static final int LOOP_COUNT = 3;

  private static final long CALL_TIMEOUT_MILLIS = 30_000;
  private static final long POLL_INTERVAL_MILLIS = 250;

  final EventQueue events = new EventQueue();
  final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, SimulatedDisk> disksByNode = new HashMap<>();
  private final Set<Integer> isolatedIds = new HashSet<>();
  private final Set<List<Integer>> cutLinks = new HashSet<>();
  private final TreeMap<Integer, TestProcess> processesByNode = new TreeMap<>();
  final Map<Integer, Integer> maxClusterVersionsByNode = new HashMap<>();
  final Map<Integer, String> zonesByNode = new HashMap<>();

  /** The addresses at which nodes start, where they differ from those of {@link #getSpec}. */
  final Map<Integer, String> addressesByNode = new HashMap<>();

  /** How long each task takes on a node's one background thread. */
  long backgroundTaskNanos;

  /** That of the processes that start later. */
  int blobChunkBytes = NodeBlobs.DEFAULT_CHUNK_BYTES;

  /** That of the processes that start later. */
  long modulePoolBytes = 1L << 40;

  final Set<Integer> configuredPeerIds = new HashSet<>();

  /** The clocks that replace the plain one, by node. They outlast restarts. */
  final Map<Integer, Clock> clocksByNode = new HashMap<>();

  private int lastBinaryIndex;

  /** Starts nodes 1 to {@code nodeCount}, which have no cluster yet. */
  TestCluster(int nodeCount) {
    IntStream.rangeClosed(1, nodeCount).forEach(this::start);
  }

  static TestCluster createHealthy(int nodeCount, int partitionCount) {
    return createHealthy(nodeCount, partitionCount, ClusterFeature.LATEST_VERSION);
  }

  static TestCluster createHealthy(int nodeCount, int partitionCount, int clusterVersion) {
    TestCluster cluster = new TestCluster(0);
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      cluster.maxClusterVersionsByNode.put(nodeId, clusterVersion);
      cluster.start(nodeId);
    }
    cluster.callNode(1, createInit(partitionCount, IntStream.rangeClosed(1, nodeCount).toArray()));
    cluster.waitUntilHealthy();
    return cluster;
  }

  static NodeSpec getSpec(int nodeId) {
    return new NodeSpec(nodeId, "node-" + nodeId + ":7000", "");
  }

  NodeSpec getSpecWithZone(int nodeId) {
    return new NodeSpec(
        nodeId,
        addressesByNode.getOrDefault(nodeId, getSpec(nodeId).address()),
        zonesByNode.getOrDefault(nodeId, ""));
  }

  static InitCluster createInit(int partitionCount, int... nodeIds) {
    return new InitCluster(
        Arrays.stream(nodeIds).mapToObj(TestCluster::getSpec).toList(), partitionCount);
  }

  SimulatedDisk getDisk(int nodeId) {
    return disksByNode.computeIfAbsent(nodeId, _ -> new SimulatedDisk(random.split(), events));
  }

  ControlConfig getControlConfig(int nodeId) {
    ControlConfig config = ControlConfig.DEFAULT;
    return new ControlConfig(
        config.replaceAfterMillis(),
        config.leaderReturnMillis(),
        config.maxMovesPerNode(),
        maxClusterVersionsByNode.getOrDefault(nodeId, config.maxClusterVersion()));
  }

  TestProcess findProcess(int nodeId) {
    return processesByNode.get(nodeId);
  }

  /** Unlike a status request, it takes no time. */
  List<ReplicaStatus> getReplicaStatuses() {
    return processesByNode.values().stream()
        .flatMap(process -> IntStream.range(0, LOOP_COUNT).mapToObj(process.node::getLoop))
        .flatMap(loop -> loop.getReplicaStatuses().stream())
        .toList();
  }

  void start(int nodeId) {
    start(nodeId, LOOP_COUNT);
  }

  void start(int nodeId, int loopCount) {
    processesByNode.put(
        nodeId, new TestProcess(this, getSpecWithZone(nodeId), loopCount, getDisk(nodeId)));
  }

  /** Ends a process as a power loss does, so its restart marker is lost. */
  void kill(int nodeId) {
    killProcess(nodeId);
    getDisk(nodeId).crash();
  }

  void killProcess(int nodeId) {
    processesByNode.remove(nodeId).stop();
    getDisk(nodeId).kill();
    processesByNode.values().forEach(process -> process.onPeerDisconnected(nodeId));
  }

  /** Blocks the links between {@code nodeIds} and all other nodes, and unblocks the rest. */
  void isolate(List<Integer> nodeIds) {
    isolatedIds.clear();
    isolatedIds.addAll(nodeIds);
  }

  /** Drops what {@code senderId} sends to {@code receiverId}, until {@link #heal}. */
  void cutDirection(int senderId, int receiverId) {
    cutLinks.add(List.of(senderId, receiverId));
  }

  void cutLink(int firstId, int secondId) {
    cutDirection(firstId, secondId);
    cutDirection(secondId, firstId);
  }

  void heal() {
    cutLinks.clear();
    isolatedIds.clear();
  }

  boolean isConnected(int senderId, int receiverId) {
    return !cutLinks.contains(List.of(senderId, receiverId))
        && isolatedIds.contains(senderId) == isolatedIds.contains(receiverId);
  }

  void wipe(int nodeId) {
    kill(nodeId);
    getDisk(nodeId).wipe();
  }

  /** Makes one attempt of a request, after beginning it if it is a change. */
  <R extends Record> CompletableFuture<R> submit(
      int nodeId, Principal principal, Request<R> request) {
    int groupId = request instanceof CatalogRequest ? Routing.CATALOG_GROUP : Frames.NO_GROUP;
    return request.isChange()
        ? submit(nodeId, principal, request.createBeginRequest())
            .thenCompose(changeId -> submitChange(nodeId, principal, request, changeId))
        : decodeAnswer(
            submitFrame(nodeId, principal, Frames.encodeCall(1, groupId, request)), request);
  }

  <R extends Record> CompletableFuture<R> submitChange(
      int nodeId, Principal principal, Request<R> request, ChangeId changeId) {
    byte[] frame = Frames.encodeChange(1, Routing.CATALOG_GROUP, request, changeId);
    return decodeAnswer(submitFrame(nodeId, principal, frame), request);
  }

  ChangeId beginChange() {
    return callCatalog(new CatalogRequest.BeginCatalogChange());
  }

  /** Makes one attempt of a change that has begun, as the operator. */
  <R extends Record> R attemptChange(CatalogRequest<R> request, ChangeId changeId) {
    return await(submitChange(getCatalogLeaderId(), Principal.OPERATOR, request, changeId));
  }

  CreateToken createTokenRequest(String tenant, Principal.Role role) {
    return new CreateToken(tenant, role, TokenSecrets.generateSecret(random));
  }

  private static <R extends Record> CompletableFuture<R> decodeAnswer(
      CompletableFuture<byte[]> answer, Request<R> request) {
    return answer.thenApply(
        frame -> {
          if (Frames.getType(frame) == Frames.FAILURE) {
            throw Frames.decodeFailure(frame).toException();
          }
          return Frames.decodeReply(frame, request);
        });
  }

  CompletableFuture<byte[]> submitFrame(int nodeId, Principal principal, byte[] frame) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    findProcess(nodeId).node.onClientFrame(new Session(principal, null, answer), frame);
    return answer;
  }

  <R> R await(CompletableFuture<R> future) {
    events.runUntil(future::isDone, CALL_TIMEOUT_MILLIS);
    if (future.isCompletedExceptionally()) {
      throw (RuntimeException) future.exceptionNow();
    }
    return future.resultNow();
  }

  <R extends Record> R callNode(int nodeId, Request<R> request) {
    R answer = await(submit(nodeId, Principal.OPERATOR, request));
    if (request instanceof NodeRequest.ProceedWithout) {
      // As the command does.
      events.runFor(callNode(nodeId, new GetClusterStatus()).overrideDelayMillis());
    }
    return answer;
  }

  /** Calls a node on a connection that was opened with a token of the catalog. */
  <R extends Record> R callNode(int nodeId, Authentication token, NodeRequest<R> request) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    Session session = new Session(token.principal(), token.tokenId(), answer);
    findProcess(nodeId).node.onClientFrame(session, Frames.encodeCall(1, Frames.NO_GROUP, request));
    return await(decodeAnswer(answer, request));
  }

  <R extends Record> R callCatalog(CatalogRequest<R> request) {
    return callNode(getCatalogLeaderId(), request);
  }

  /** Makes one attempt of a request that is not a change. */
  <R extends Record> R callPartition(int nodeId, int partition, PartitionRequest<R> request) {
    byte[] frame = Frames.encodeCall(1, partition, request);
    return await(decodeAnswer(submitFrame(nodeId, Principal.OPERATOR, frame), request));
  }

  /** Returns a deployment of module {@code m} of tenant {@code acme}, with a new binary. */
  DeployModule createDeploy(String stream, boolean resetsState) {
    String wat =
        "(module (memory (export \"memory\") 1) (func (export \"on_message\") (drop (i64.const %d))))"
            .formatted(++lastBinaryIndex);
    return new DeployModule("acme", stream, "m", compile(wat), resetsState);
  }

  static byte[] compile(String wat) {
    try {
      return WatCompiler.compile(wat);
    } catch (InvalidModuleException e) {
      throw new AssertionError(e);
    }
  }

  int getCatalogLeaderId() {
    return waitUntil(status -> status.getCatalogLeaderId() != 0).getCatalogLeaderId();
  }

  ClusterStatus waitUntilHealthy() {
    return waitUntil(status -> status.isHealthy() && status.isEveryReplicaNormal());
  }

  /** Polls the lowest running node that has a catalog, for up to two simulated minutes. */
  ClusterStatus waitUntil(Predicate<ClusterStatus> condition) {
    long deadlineMillis = events.getEpochMillis() + 120_000;
    ClusterStatus status = null;
    while (events.getEpochMillis() < deadlineMillis) {
      var node =
          processesByNode.entrySet().stream()
              .filter(entry -> entry.getValue().node.findDefinitions() != null)
              .findFirst();
      status = node.map(entry -> callNode(entry.getKey(), new GetClusterStatus())).orElse(null);
      if (status != null && condition.test(status)) {
        return status;
      }
      events.runFor(POLL_INTERVAL_MILLIS);
    }
    throw new AssertionError("the condition is still false for " + status);
  }

  static void assertFails(ErrorCode expectedCode, String expectedText, Runnable call) {
    assertThatThrownBy(call::run)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            PawlException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }

  /** The client of one call. Cancelling {@code answer} closes its connection. */
  private record Session(
      Principal getPrincipal, String findTokenId, CompletableFuture<byte[]> answer)
      implements ClientSession {
    @Override
    public void send(byte[] frame) {
      assertThat(answer.complete(frame) || !isOpen()).as("the call has one answer").isTrue();
    }

    @Override
    public boolean isOpen() {
      return !answer.isCancelled();
    }
  }
}
