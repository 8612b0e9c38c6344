package dev.pawl.server;

import dev.pawl.control.ControlConfig;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Secrets;
import dev.pawl.control.node.IdentityStore;
import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.NodeRequest.MachineCounters;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.replication.ReplicationConfig;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.tier.TieredRuntime;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.CertificateValidity;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.Pools;
import dev.pawl.server.config.Resources;
import dev.pawl.server.core.Authentication;
import dev.pawl.server.core.HeapUsage;
import dev.pawl.server.core.LoopResources;
import dev.pawl.server.core.Node;
import dev.pawl.server.core.NodeEnvironment;
import dev.pawl.server.core.NodeLoop;
import dev.pawl.server.core.NodeSettings;
import dev.pawl.server.core.TickConfig;
import dev.pawl.server.heap.MeteredExecutor;
import dev.pawl.server.http.HttpServer;
import dev.pawl.server.loop.EventLoop;
import dev.pawl.server.loop.LoopGroup;
import dev.pawl.server.query.QueryWorkers;
import dev.pawl.server.sizing.HeapPlan;
import dev.pawl.server.transport.FrameHandler;
import dev.pawl.server.transport.RetainedEpochs;
import dev.pawl.server.transport.Transport;
import dev.pawl.server.transport.TransportConfig;
import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.blob.BlobStore;
import dev.pawl.storage.local.LocalPlatform;
import dev.pawl.storage.local.MarkerFile;
import dev.pawl.storage.node.NodeStorage;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link Node} to real threads, sockets and files. */
public final class NodeServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 250;

  private static final long STOP_PREPARATION_TIMEOUT_SECONDS = 13;

  /** Holds the largest peer frame. */
  private static final long MIN_QUEUED_BYTES = 80 * Resources.MIB;

  private static final long MAX_QUEUED_BYTES = 512 * Resources.MIB;

  /** A node with fewer instances saves the warm-up's second of CPU. See journal/queries.md. */
  private static final long QUERY_WARM_UP_INSTANCE_BYTES = 2 * Resources.MIB;

  private final NodeConfig config;
  private final Clock clock;
  private final OpenFiles openFiles = OpenFiles.readLimit();
  private final HeapPlan heapPlan;
  private final Pools pools;
  private final List<LoopGroup> loopGroups;
  private final List<EventLoop> loops;
  private final Transport transport;
  private final @Nullable CertificateValidity certificate;
  private final NodeStorage storage;
  private final @Nullable TieredRuntime nativeTier;
  private final QueryWorkers queryWorkers;
  private final Node node;
  private final RetainedEpochs retainedEpochs;
  private final MeteredExecutor backgroundExecutor;
  private final MeteredExecutor compilerExecutor;
  private final ScheduledExecutorService maintenanceExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pawl-maintenance").daemon().factory());

  /** Recovers the node's storage. */
  public NodeServer(NodeConfig config, Clock clock, Consumer<Throwable> onFatalError)
      throws IOException {
    this.config = config;
    this.clock = clock;
    retainedEpochs = new RetainedEpochs(config.dataDirectory(), config.clusterSecrets());
    heapPlan = HeapPlan.of(config.resources());
    pools = heapPlan.createPools(openFiles);
    queryWorkers =
        new QueryWorkers(
            Executors.newFixedThreadPool(
                config.resources().getIoThreadCount(),
                Thread.ofPlatform().name("pawl-query-", 0).daemon().factory()),
            clock);
    backgroundExecutor = heapPlan.createLoaderThreads();
    compilerExecutor = heapPlan.createCompilerThreads();
    nativeTier = NativeTier.createRuntime(config, clock, compilerExecutor);
    certificate = config.tls() == null ? null : CertificateValidity.read(config.tls());
    // The catalog's long turns, such as a deployment's, must not delay a partition.
    loopGroups =
        List.of(
            new LoopGroup("pawl-control-", 1, onFatalError),
            new LoopGroup("pawl-loop-", config.resources().loopCount() - 1, onFatalError));
    loops = loopGroups.stream().flatMap(group -> group.getLoops().stream()).toList();
    transport = new Transport(createTransportConfig(config), pools, loops);
    config.peers().forEach(transport::setPeerAddress);
    try {
      storage =
          LocalPlatform.openStorage(
              config.dataDirectory(),
              createStorageConfig(config),
              clock,
              MarkerFile.open(
                  config.runtimeDirectory(), config.dataDirectory(), config.address().toString()),
              IdentityStore::checkCatalogCluster,
              onFatalError);
    } catch (IOException e) {
      transport.close();
      throw e;
    }
    try {
      node = createNode();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private Node createNode() {
    SecureRandom secureRandom = new SecureRandom();
    List<LoopResources> resources = new ArrayList<>();
    for (EventLoop loop : loops) {
      int loopIndex = resources.size();
      resources.add(
          new LoopResources(
              loop,
              storage.createLoopStorage(loop),
              transport.createPeerTransport(loopIndex),
              loopIndex == 0 ? secureRandom : new BufferedSecureRandom()));
    }
    return new Node(
        createNodeSettings(config), secureRandom.nextLong(), new Environment(), resources);
  }

  /** Opens the ports and starts the loops. */
  public void start() throws IOException {
    transport.start(new NodeFrameHandler());
    for (int index = 0; index < loops.size(); index++) {
      NodeLoop nodeLoop = node.getLoop(index);
      loops
          .get(index)
          .setTurnHandler(
              () -> {
                nodeLoop.endTurn();
                return nodeLoop.getNextDeadlineNanos();
              });
    }
    loopGroups.forEach(LoopGroup::start);
    if (certificate != null) {
      certificate.startLogging();
    }
    var _ =
        maintenanceExecutor.scheduleWithFixedDelay(
            this::runMaintenance, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    if (openFiles.limit() < OpenFiles.RECOMMENDED_LIMIT) {
      LOG.warn(
          "The limit of {} open files allows {} clients and {} HTTP requests; raise 'ulimit -n' to {}",
          openFiles.limit(),
          pools.connections().getCapacity(),
          pools.httpRequests().getCapacity(),
          OpenFiles.RECOMMENDED_LIMIT);
    }
    if (heapPlan.isOvercommitted()) {
      LOG.info(
          "The memory budgets add up to {} MiB, too much for a heap of {} MiB if tenants fill all of them at once; raise memory-mib to {} for production",
          heapPlan.getTotalBytes() / Resources.MIB,
          heapPlan.heapBytes() / Resources.MIB,
          HeapPlan.MIN_MEMORY_MIB_PER_LOOP * heapPlan.loopCount());
    }
    Address httpAddress = config.httpAddress();
    if (httpAddress != null) {
      new HttpServer(
              config,
              node,
              loops,
              storage,
              pools,
              heapPlan.createAccounts(pools, this::getUsedBytes),
              nativeTier,
              certificate)
          .listen(transport.getSockets(), httpAddress);
    }
    LOG.info(
        "Node {} listens on {} {} TLS, with {} loops, {} MiB of memory and its data in {}",
        config.nodeId(),
        config.bindAddress(),
        config.tls() == null ? "without" : "with",
        loops.size(),
        config.resources().memoryBytes() / Resources.MIB,
        config.dataDirectory());
  }

  private long getUsedBytes(HeapUsage.Part part) {
    return switch (part) {
      case INDEXES -> storage.getIndexBytes();
      case COMPILATIONS -> backgroundExecutor.getUsedBytes() + compilerExecutor.getUsedBytes();
      default -> node.getUsedBytes(part);
    };
  }

  Catalog getCatalog() {
    return node.getCatalog();
  }

  private void runMaintenance() {
    transport.retainEpoch(retainedEpochs);
    if (node.getUsedBytes(HeapUsage.Part.INSTANCES) >= QUERY_WARM_UP_INSTANCE_BYTES) {
      queryWorkers.startWarmUp();
    }
    node.resizeModuleCache();
    // Peer connections outlive the certificate, but no client can connect to this leader anymore.
    if (certificate != null) {
      node.setCertificateExpired(clock.getEpochMillis() > certificate.end().toEpochMilli());
    }
  }

  /** Closes the server once its groups are prepared for that, or after a timeout. */
  void stopGracefully() {
    LOG.info("Node {} hands over its leaderships, and then stops", config.nodeId());
    try {
      node.prepareStop().orTimeout(STOP_PREPARATION_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException _) {
      LOG.warn(
          "Some groups have not completed their handover or demotion within {} s",
          STOP_PREPARATION_TIMEOUT_SECONDS);
    }
    close();
  }

  @Override
  public void close() {
    maintenanceExecutor.close();
    boolean isEveryLoopStopped = true;
    for (LoopGroup group : loopGroups) {
      isEveryLoopStopped &= group.stop();
    }
    // A loop that is still running could use the sockets and files that closing releases.
    if (isEveryLoopStopped) {
      transport.close();
      try {
        storage.close();
      } catch (IOException e) {
        LOG.warn("The storage did not close cleanly, so the next start recovers it", e);
      }
    }
    LOG.info("Node {} has stopped", config.nodeId());
  }

  private static TransportConfig createTransportConfig(NodeConfig config) {
    Resources resources = config.resources();
    return new TransportConfig(
        config.nodeId(),
        config.address(),
        config.bindAddress(),
        config.clusterSecrets(),
        config.tls(),
        resources.getIoThreadCount(),
        Math.clamp(resources.memoryBytes() / 8, MIN_QUEUED_BYTES, MAX_QUEUED_BYTES),
        HANDSHAKE_TIMEOUT_MILLIS);
  }

  private static StorageConfig createStorageConfig(NodeConfig config) {
    Resources resources = config.resources();
    return new StorageConfig(
        Duration.ofHours(resources.historyHours()),
        resources.historyBytes().orElse(StorageConfig.AUTOMATIC),
        resources.logBytes().orElse(StorageConfig.AUTOMATIC));
  }

  private static NodeSettings createNodeSettings(NodeConfig config) {
    Resources resources = config.resources();
    ReplicationConfig replication =
        ReplicationConfig.DEFAULT.withMemoryBounds(
            resources.isSmallHeap() ? 1 << 20 : ReplicationConfig.DEFAULT.windowBytes(),
            HeapPlan.of(resources).getEntryCacheBytes());
    ControlConfig control =
        new ControlConfig(
            TimeUnit.SECONDS.toMillis(config.replaceAfterSeconds()),
            ControlConfig.DEFAULT.leaderReturnMillis(),
            ControlConfig.DEFAULT.maxMovesPerNode(),
            config.maxClusterVersion());
    return new NodeSettings(
        config.toSpec(),
        config.operatorTokens(),
        resources.instanceMemoryBytes(),
        replication,
        control,
        TickConfig.DEFAULT);
  }

  private final class Environment implements NodeEnvironment {
    private final GuestRuntime guestRuntime = nativeTier == null ? new WasmRuntime() : nativeTier;

    @Override
    public Clock getClock() {
      return clock;
    }

    @Override
    public String getCertificateFingerprint() {
      return certificate == null ? "" : certificate.fingerprint();
    }

    @Override
    public GuestRuntime getGuestRuntime() {
      return guestRuntime;
    }

    @Override
    public QueryEvaluator createQueryEvaluator(Executor loop) {
      return queryWorkers.createEvaluator(loop);
    }

    @Override
    public Executor getBackgroundExecutor() {
      return backgroundExecutor;
    }

    @Override
    public EngineConfig createEngineConfig(long loopInstanceBytes, LongSupplier moduleBytes) {
      return heapPlan.createEngineConfig(
          pools, () -> moduleBytes.getAsLong() + storage.getIndexBytes());
    }

    @Override
    public BlobStore openBlobStore(Executor loop) {
      return storage.openBlobStore(loop);
    }

    @Override
    public List<String> listOldClients() {
      return transport.listOldClients();
    }

    @Override
    public void onClusterVersionChanged() {
      transport.closeOldClients();
    }

    @Override
    public Pool getModulePool() {
      return pools.modules();
    }

    @Override
    public ProcessUsage getProcessUsage() {
      return ProcessCounters.readUsage(ProcessHandle.current());
    }

    @Override
    public MachineCounters getMachineCounters() {
      return ProcessCounters.readMachine(storage.getMetrics().fsyncCountsByDuration());
    }

    @Override
    public void setPeerAddress(int nodeId, String address) {
      try {
        transport.setPeerAddress(nodeId, Address.parse(address));
      } catch (IllegalArgumentException e) {
        LOG.warn("Node {} cannot be reached: {}", nodeId, e.getMessage());
      }
    }

    @Override
    public Set<Integer> getConfiguredPeerIds() {
      return config.peers().keySet();
    }

    @Override
    public void removePeer(int nodeId) {
      transport.removePeer(nodeId);
    }

    @Override
    public void onTokensRevoked() {
      transport.closeRevokedSessions();
    }

    @Override
    public void onRequestError(RuntimeException error) {
      LOG.error("A request failed unexpectedly, and was answered with INTERNAL", error);
    }

    @Override
    public boolean hasQuarantinedData() {
      return storage.hasQuarantinedData();
    }

    @Override
    public boolean isQuarantineEmpty() {
      return storage.isQuarantineEmpty();
    }

    @Override
    public void expireQuarantinedData() {
      storage.expireQuarantinedData();
    }

    @Override
    public void onRecovered() {
      backgroundExecutor.execute(storage::deleteQuarantinedData);
    }
  }

  private final class NodeFrameHandler implements FrameHandler {
    /** Hashes are compared, so the time that it takes reveals nothing of a secret. */
    private final Set<String> gatewayHashes =
        config.clusterSecrets().stream()
            .map(HttpServer::deriveGatewayToken)
            .map(Secrets::computeSha256)
            .collect(Collectors.toSet());

    @Override
    public long getClusterId() {
      return node.getClusterId();
    }

    @Override
    public int getClusterVersion() {
      return node.getCatalog().getCluster().clusterVersion();
    }

    @Override
    public List<Incarnation> getIncarnations() {
      return node.getCatalog().getIncarnations();
    }

    @Override
    public List<String> getCertificateFingerprints(int nodeId) {
      return node.getCatalog().getCertificateFingerprints(nodeId);
    }

    @Override
    public @Nullable ClusterEpoch findClusterEpoch() {
      return node.findClusterEpoch();
    }

    @Override
    public void onClusterEpoch(ClusterEpoch epoch) {
      node.onClusterEpoch(epoch);
    }

    @Override
    public CompletableFuture<Authentication> authenticate(String token) {
      return gatewayHashes.contains(Secrets.computeSha256(token))
          ? CompletableFuture.completedFuture(Authentication.OPERATOR)
          : node.authenticate(token);
    }

    @Override
    public @Nullable Authentication findToken(String tokenId) {
      return node.findToken(tokenId);
    }

    @Override
    public boolean isValid(Authentication authentication) {
      return node.isValid(authentication);
    }

    @Override
    public void onSenderRefused(Principal sender) {
      node.reportRefusal(sender, PartitionRequest.ALL_STREAMS);
    }

    @Override
    public void onClientFrame(ClientSession session, byte[] frame) {
      node.onClientFrame(session, frame);
    }

    @Override
    public void onPeerFrame(int loopIndex, int fromNodeId, long fromClusterId, byte[] frame) {
      node.onPeerFrame(loopIndex, fromNodeId, fromClusterId, frame);
    }

    @Override
    public void onPeerDisconnected(int peerNodeId) {
      for (int loopIndex = 0; loopIndex < loops.size(); loopIndex++) {
        node.onPeerDisconnected(loopIndex, peerNodeId);
      }
    }
  }
}
