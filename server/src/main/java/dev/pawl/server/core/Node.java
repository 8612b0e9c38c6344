package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.placement.Loops;
import dev.pawl.control.recovery.EpochFence;
import dev.pawl.control.rpc.Responder;
import dev.pawl.control.service.Checks;
import dev.pawl.control.status.ReplicaEventLog;
import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.engine.Engine;
import dev.pawl.engine.forwarding.ForwardFrames;
import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.ForwardBudget;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.NodeRequest.StageHistogram;
import dev.pawl.protocol.NodeStatus;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.node.RequestErrors;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.sandbox.api.GuestRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole node, deterministic given its environment. Loop 0 hosts the catalog and the controller,
 * and partition p lives on loop 1 + (p - 1) % (loop count - 1). Every method is thread-safe.
 */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final Executor controlExecutor;
  private final ControlLoop controlLoop;
  private final PartitionLoopSet partitionLoops;
  private final int id;
  private final ModuleCache modules;
  private final NodeMemory memory;
  private final Authenticator authenticator;
  private final ReplicaEventLog eventLog = new ReplicaEventLog();
  private final RequestErrors requestErrors;
  private volatile boolean isStopping;

  /**
   * Creates a node, and queues its start on loop 0.
   *
   * @param bootId a random value that is new for each start of the process
   * @param loops at least 2, and as many on every node of a cluster
   * @throws IllegalStateException if the storage was written with another node id
   */
  public Node(
      NodeSettings settings, long bootId, NodeEnvironment environment, List<LoopResources> loops) {
    if (loops.size() < 2) {
      throw new IllegalArgumentException("a node needs at least 2 loops, but has " + loops.size());
    }
    Clock clock = environment.getClock();
    requestErrors = new RequestErrors(environment::onRequestError);
    GuestRuntime runtime = environment.getGuestRuntime();
    modules =
        new ModuleCache(
            environment.getModulePool(),
            new ModuleLoader(
                runtime,
                this::readBinary,
                loops.getFirst().executor(),
                new TenantExecutor(environment.getBackgroundExecutor(), clock)),
            clock,
            this::isFetchingBlobs);
    id = settings.spec().id();
    EngineConfig engineConfig =
        environment.createEngineConfig(
            settings.memoryBudgetBytes() / (loops.size() - 1), modules::getResidentBytes);
    memory = engineConfig.memory();
    IntakeTick tick =
        new IntakeTick(settings.tick(), settings.spec().id(), clock.getMonotonicNanos());
    StageLatencies stageLatencies = new StageLatencies();
    controlExecutor = loops.getFirst().executor();
    List<PartitionLoop> hostingLoops = new ArrayList<>();
    for (int loopIndex = 1; loopIndex < loops.size(); loopIndex++) {
      LoopResources resources = loops.get(loopIndex);
      int nodeId = settings.spec().id();
      LoopForwarding forwarding =
          new LoopForwarding(
              nodeId, clock, resources.transport(), frame -> onForwardFrame(nodeId, frame));
      Engine engine =
          new Engine(
              engineConfig,
              clock,
              resources.random(),
              runtime,
              modules,
              forwarding,
              environment.createQueryEvaluator(resources.executor()),
              requestErrors);
      hostingLoops.add(
          new PartitionLoop(
              loopIndex,
              loops.size(),
              settings,
              bootId,
              clock,
              resources,
              engine,
              forwarding,
              new IntakeQueue(
                  clock,
                  tick,
                  resources.executor(),
                  ForwardBudget.getArrivalLimitBytes(engineConfig.memoryBudgetBytes())),
              new ChangeReporter(engine, controlExecutor, this::getControlLoop),
              new HistoryRedactor(controlExecutor, this::getControlLoop),
              stageLatencies,
              eventLog));
    }
    partitionLoops = new PartitionLoopSet(hostingLoops, controlExecutor, stageLatencies);
    controlLoop =
        new ControlLoop(
            settings,
            bootId,
            environment,
            loops.getFirst(),
            partitionLoops,
            modules,
            eventLog,
            requestErrors);
    authenticator =
        new Authenticator(
            settings.operatorTokens(),
            environment.getClock(),
            controlLoop.getCatalogCopy(),
            controlExecutor);
    controlExecutor.execute(controlLoop::start);
  }

  public NodeLoop getLoop(int loopIndex) {
    return loopIndex == Loops.CONTROL_LOOP_INDEX ? controlLoop : partitionLoops.getLoop(loopIndex);
  }

  /** Returns what the loops have charged to {@code part} at the ends of their last turns. */
  public long getUsedBytes(HeapUsage.Part part) {
    return switch (part) {
      case MODULES -> modules.getResidentBytes();
      case TABLES -> memory.getTableBytes();
      case REBUILDS -> memory.getRebuildPool().getUsedAmount();
      default ->
          IntStream.range(1, partitionLoops.getLoopCount())
                  .mapToLong(index -> partitionLoops.getLoop(index).getUsedBytes(part))
                  .sum()
              + (part == HeapUsage.Part.LOG_ENTRIES ? controlLoop.getCachedEntryBytes() : 0);
    };
  }

  /** Lets the cached modules take half of the free memory, and evicts them if none is free. */
  public void resizeModuleCache() {
    long freeBytes = memory.getFreePinnedBytes();
    modules.setAvailableBytes(modules.getResidentBytes() + Math.min(freeBytes, freeBytes / 2));
  }

  public RequestErrors getRequestErrors() {
    return requestErrors;
  }

  public ReplicaEventLog getEventLog() {
    return eventLog;
  }

  /**
   * Hands over this node's leaderships, and has its replicas demoted. The result completes when the
   * process can exit without a stall. Under other faults it may never, so wait with a timeout.
   */
  public CompletableFuture<@Nullable Void> prepareStop() {
    isStopping = true;
    CompletableFuture<@Nullable Void> prepared = new CompletableFuture<>();
    controlExecutor.execute(() -> controlLoop.prepareStop(() -> prepared.complete(null)));
    return prepared;
  }

  /** While no client can connect, the node hands over its leaderships, and still votes. */
  public void setCertificateExpired(boolean isExpired) {
    controlLoop.setCertificateExpired(isExpired);
  }

  private ControlLoop getControlLoop() {
    return controlLoop;
  }

  private void readBinary(String sha256, Consumer<byte @Nullable []> onRead) {
    controlLoop
        .getBlobs()
        .read(getCatalog(), sha256, bytes -> onRead.accept(bytes), _ -> onRead.accept(null));
  }

  private boolean isFetchingBlobs() {
    return controlLoop.getBlobs().isFetching();
  }

  EpochFence getFence() {
    return controlLoop.getFence();
  }

  public boolean isStopping() {
    return isStopping;
  }

  /** Returns the hosts of the cluster's other nodes. */
  public List<String> listOtherHosts() {
    if (!(findDefinitions() instanceof Catalog catalog)) {
      return List.of();
    }
    return catalog.getNodes().stream()
        .filter(row -> row.getId() != getId())
        .map(row -> row.spec().address().replaceFirst(":\\d+$", ""))
        .distinct()
        .toList();
  }

  public int getId() {
    return id;
  }

  /** Returns {@link NodeStatus#NO_CLUSTER} until the node has joined one. */
  public long getClusterId() {
    return controlLoop.getClusterId();
  }

  /** Returns this node's copy, which may be empty or outdated. */
  public Catalog getCatalog() {
    return controlLoop.getCatalogCopy().getCatalog();
  }

  /** Returns this node's copy of the catalog, or null if it has none yet. */
  public @Nullable Definitions findDefinitions() {
    Catalog catalog = controlLoop.getCatalogCopy().getCatalog();
    return catalog.isEmpty() ? null : catalog;
  }

  public List<StageHistogram> getStageHistograms() {
    return partitionLoops.getStageLatencies().getHistograms();
  }

  /** Returns whether this node has every change to the catalog from before its start. */
  public boolean isCatalogCurrent() {
    return controlLoop.getCatalogCopy().isCurrent() && !controlLoop.getFence().isClosed();
  }

  /** Returns null until the node has a catalog. */
  public @Nullable ClusterEpoch findClusterEpoch() {
    return controlLoop.getFence().findEpoch();
  }

  /** Takes an epoch that a node of this cluster has signed, before that client's first frame. */
  public void onClusterEpoch(ClusterEpoch epoch) {
    if (controlLoop.getFence().recordVersion(epoch.version())) {
      controlExecutor.execute(() -> controlLoop.onClusterEpoch(epoch));
    }
  }

  /**
   * Checks the token of a {@code Hello}, which the caller answers. A known token completes at once,
   * if the node has caught up with the catalog since it started. Any other completes later, on loop
   * 0, and may fail with a {@link PawlException}: {@code UNAUTHENTICATED}, or {@code UNAVAILABLE}
   * if the catalog cannot be asked.
   */
  public CompletableFuture<Authentication> authenticate(String token) {
    return authenticator.authenticate(token);
  }

  /**
   * Returns whether a token is still accepted. Ask once a session is registered, and again on
   * {@link NodeEnvironment#onTokensRevoked}.
   */
  public boolean isValid(Authentication authentication) {
    return authenticator.isValid(authentication);
  }

  /** Returns the token with this id, or null if this node cannot tell that it is valid. */
  public @Nullable Authentication findToken(String tokenId) {
    return authenticator.findToken(tokenId);
  }

  /**
   * Looks a stream up in this node's copy of the catalog, which may lack the latest changes. Throws
   * a {@link PawlException} if the copy has none that {@code principal} reaches, or is not trusted.
   */
  public StreamDefinition getStream(Principal principal, String tenant, String stream) {
    Catalog catalog = controlLoop.getCatalogCopy().getTrustedCatalog();
    return Checks.getStream(catalog, principal, tenant, stream).definition();
  }

  /**
   * Completes with whether this node's copy has every change that was committed before this call.
   * Concurrent callers share one request to the catalog's leader.
   */
  public CompletableFuture<Boolean> syncCatalog() {
    CompletableFuture<Boolean> isCaughtUp = new CompletableFuture<>();
    controlExecutor.execute(() -> controlLoop.getCatalogCopy().sync(isCaughtUp::complete));
    return isCaughtUp;
  }

  /** See {@link dev.pawl.control.node.RefusalNotifier#reportRefusal}. */
  public void reportRefusal(Principal sender, int streamId) {
    controlLoop.getRefusalNotifier().reportRefusal(sender, streamId);
  }

  /**
   * Counts a gateway's refusal of messages for {@code tenant}, if {@code sender} may send to it.
   */
  public void countRefusals(Principal sender, String tenant, Failure refusal, int messageCount) {
    TenantRow row = getCatalog().findTenant(tenant);
    if (row != null && sender.hasRole(Principal.Role.SEND) && sender.canReach(row.id())) {
      partitionLoops.getLoop(1).postRefusals(row.id(), refusal, messageCount);
    }
  }

  /** Returns the index of the loop that handles frames with {@code groupId}, valid or not. */
  public int getLoopIndex(int groupId) {
    return Loops.getLoopIndex(groupId, partitionLoops.getLoopCount());
  }

  /**
   * Takes ownership of a frame that follows the {@code Hello}, and queues it for its loop. A
   * malformed body is answered with a failure.
   *
   * @param frame at least {@link Frames#HEADER_BYTES} long
   */
  public void onClientFrame(ClientSession session, byte[] frame) {
    if (Frames.getGroupId(frame) != Frames.NO_GROUP && controlLoop.getFence().isClosed()) {
      session.releaseFrame(frame);
      Responder.of(session, frame)
          .fail(
              ErrorCode.UNAVAILABLE,
              "the node lacks a change of the catalog's voters; if this persists, its cluster has"
                  + " restarted from obsolete disks");
    } else if (getLoopIndex(Frames.getGroupId(frame)) == Loops.CONTROL_LOOP_INDEX) {
      controlExecutor.execute(() -> controlLoop.onClientFrame(session, frame));
    } else {
      partitionLoops.postClientFrame(session, frame);
    }
  }

  /** Queues a frame from an authenticated peer, unless that peer belongs to another cluster. */
  public void onPeerFrame(int loopIndex, int fromNodeId, long fromClusterId, byte[] frame) {
    if (loopIndex == Loops.CONTROL_LOOP_INDEX) {
      controlExecutor.execute(
          dropIfMalformed(
              fromNodeId, () -> controlLoop.onPeerFrame(fromNodeId, fromClusterId, frame)));
    } else if (loopIndex < partitionLoops.getLoopCount()
        && fromClusterId != NodeStatus.NO_CLUSTER
        && fromClusterId == getClusterId()) {
      if (ForwardFrames.isForwardFrame(frame)) {
        onForwardFrame(fromNodeId, frame);
        return;
      }
      PartitionLoop loop = partitionLoops.getLoop(loopIndex);
      dropIfMalformed(fromNodeId, () -> postPeerFrame(loop, fromNodeId, frame)).run();
    }
  }

  /** Queues a frame for the loop of its partition, whichever loop has sent it. */
  private void onForwardFrame(int fromNodeId, byte[] frame) {
    int loopIndex = getLoopIndex(Frames.getGroupId(frame));
    if (loopIndex != Loops.CONTROL_LOOP_INDEX) {
      partitionLoops.getLoop(loopIndex).postForwardFrame(fromNodeId, frame);
    }
  }

  /** Reports that the connection that carries a loop's frames from a peer has closed. */
  public void onPeerDisconnected(int loopIndex, int peerNodeId) {
    if (loopIndex == Loops.CONTROL_LOOP_INDEX) {
      controlExecutor.execute(() -> controlLoop.getHost().onPeerDisconnected(peerNodeId));
    } else if (loopIndex < partitionLoops.getLoopCount()) {
      PartitionLoop loop = partitionLoops.getLoop(loopIndex);
      loop.post(() -> loop.getHost().onPeerDisconnected(peerNodeId));
    }
  }

  private static void postPeerFrame(PartitionLoop loop, int fromNodeId, byte[] frame) {
    if (!loop.getHost().tryDeferFrame(fromNodeId, frame)) {
      loop.post(dropIfMalformed(fromNodeId, () -> loop.getHost().onFrame(fromNodeId, frame)));
    }
  }

  private static Runnable dropIfMalformed(int fromNodeId, Runnable handler) {
    return () -> {
      try {
        handler.run();
      } catch (MalformedDataException e) {
        LOG.warn("Dropped a malformed frame from node {}: {}", fromNodeId, e.getMessage());
      }
    };
  }
}
