package dev.pawl.server.core;

import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.ReplicationConfig;
import dev.pawl.replication.transport.PeerTransport;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.server.query.QueryWorkers;
import dev.pawl.storage.blob.BlobStore;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;

/** One boot of a {@link Node}, on simulated loops. */
final class TestProcess implements NodeEnvironment {
  private static final GuestRuntime RUNTIME = new WasmRuntime();
  private static final long TURN_DELAY_NANOS = 20_000;
  private static final long NETWORK_DELAY_NANOS = 200_000;

  final Node node;
  final Set<Integer> contactedPeerIds = new TreeSet<>();
  final Pool modulePool;
  int revocationCount;

  /** While set, a request that throws fails as in production, instead of failing the test. */
  boolean toleratesRequestErrors;

  /** While set, each reading of the process's usage throws. */
  boolean isUsageBroken;

  boolean hasQuarantinedData;
  boolean hasRecovered;

  /** While set, background tasks never run. */
  boolean isBackgroundHung;

  private final TestCluster cluster;
  private final int nodeId;
  private final String address;
  private final Map<Integer, String> addressesByPeer = new HashMap<>();
  private final int loopCount;
  private boolean isRunning = true;
  private long backgroundEndNanos;
  private long clockSkewMillis;

  TestProcess(TestCluster cluster, NodeSpec spec, int loopCount, SimulatedDisk disk) {
    this.cluster = cluster;
    this.nodeId = spec.id();
    this.address = spec.address();
    this.loopCount = loopCount;
    modulePool = new Pool("module_bytes", cluster.modulePoolBytes);
    List<LoopResources> loops = new ArrayList<>();
    for (int index = 0; index < loopCount; index++) {
      Loop loop = new Loop(index);
      loops.add(
          new LoopResources(loop, disk.createLoopStorage(loop), loop, cluster.random.split()));
    }
    NodeSettings settings =
        new NodeSettings(
            spec,
            List.of(TestCluster.OPERATOR_TOKEN),
            64 << 20,
            ReplicationConfig.DEFAULT,
            cluster.getControlConfig(nodeId),
            TickConfig.DEFAULT);
    node = new Node(settings, cluster.random.nextLong(), this, loops);
  }

  void stop() {
    isRunning = false;
  }

  void onPeerDisconnected(int peerId) {
    for (int index = 0; index < loopCount; index++) {
      int loopIndex = index;
      cluster.events.schedule(
          NETWORK_DELAY_NANOS, () -> node.onPeerDisconnected(loopIndex, peerId));
    }
  }

  @Override
  public Clock getClock() {
    if (cluster.clocksByNode.containsKey(nodeId)) {
      return cluster.clocksByNode.get(nodeId);
    }
    return new Clock() {
      @Override
      public long getMonotonicNanos() {
        return cluster.events.getMonotonicNanos();
      }

      @Override
      public long getEpochMillis() {
        return cluster.events.getEpochMillis() + clockSkewMillis;
      }
    };
  }

  void setClockSkewMillis(long skewMillis) {
    clockSkewMillis = skewMillis;
  }

  @Override
  public GuestRuntime getGuestRuntime() {
    return RUNTIME;
  }

  @Override
  public QueryEvaluator createQueryEvaluator(Executor loop) {
    return new QueryWorkers(getBackgroundExecutor(), getClock()).createEvaluator(loop);
  }

  @Override
  public Executor getBackgroundExecutor() {
    return task -> {
      if (isBackgroundHung) {
        return;
      }
      long nowNanos = cluster.events.getMonotonicNanos();
      backgroundEndNanos = Math.max(backgroundEndNanos, nowNanos) + cluster.backgroundTaskNanos;
      cluster.events.schedule(backgroundEndNanos - nowNanos + TURN_DELAY_NANOS, task);
    };
  }

  @Override
  public BlobStore openBlobStore(Executor loop) {
    return cluster.getDisk(nodeId).getStorage().openBlobStore(loop);
  }

  @Override
  public int getBlobChunkBytes() {
    return cluster.blobChunkBytes;
  }

  @Override
  public Pool getModulePool() {
    return modulePool;
  }

  @Override
  public ProcessUsage getProcessUsage() {
    if (isUsageBroken) {
      throw new IllegalStateException("injected");
    }
    return new ProcessUsage(nodeId, 0, 0);
  }

  @Override
  public void setPeerAddress(int peerId, String address) {
    addressesByPeer.put(peerId, address);
  }

  @Override
  public Set<Integer> getConfiguredPeerIds() {
    cluster.configuredPeerIds.forEach(id -> setPeerAddress(id, TestCluster.getSpec(id).address()));
    return cluster.configuredPeerIds;
  }

  @Override
  public void removePeer(int peerId) {
    addressesByPeer.remove(peerId);
  }

  @Override
  public void onTokensRevoked() {
    revocationCount++;
  }

  @Override
  public void onRequestError(RuntimeException error) {
    if (!toleratesRequestErrors) {
      throw error;
    }
  }

  @Override
  public boolean hasQuarantinedData() {
    return hasQuarantinedData;
  }

  @Override
  public void onRecovered() {
    hasRecovered = true;
  }

  private final class Loop implements Executor, PeerTransport {
    private final int index;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long nextTurnNanos = Long.MAX_VALUE;

    Loop(int index) {
      this.index = index;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      scheduleTurn(0);
    }

    @Override
    public void send(int peerId, byte[] frame) {
      contactedPeerIds.add(peerId);
      TestProcess peer = cluster.findProcess(peerId);
      if (peer != null
          && cluster.isConnected(nodeId, peerId)
          && peer.address.equals(addressesByPeer.get(peerId))) {
        long clusterId = node.getClusterId();
        cluster.events.schedule(
            NETWORK_DELAY_NANOS, () -> peer.node.onPeerFrame(index, nodeId, clusterId, frame));
      }
    }

    private void scheduleTurn(long deadlineNanos) {
      long nowNanos = cluster.events.getMonotonicNanos();
      long turnNanos = Math.max(deadlineNanos, nowNanos + TURN_DELAY_NANOS);
      if (turnNanos < nextTurnNanos) {
        nextTurnNanos = turnNanos;
        cluster.events.schedule(turnNanos - nowNanos, this::runTurn);
      }
    }

    private void runTurn() {
      if (isRunning && cluster.events.getMonotonicNanos() == nextTurnNanos) {
        nextTurnNanos = Long.MAX_VALUE;
        while (!tasks.isEmpty()) {
          tasks.remove().run();
        }
        node.getLoop(index).endTurn();
        scheduleTurn(node.getLoop(index).getNextDeadlineNanos());
      }
    }
  }
}
