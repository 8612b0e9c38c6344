package dev.pawl.verify.simulation.cluster;

import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.transport.PeerTransport;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.server.core.LoopResources;
import dev.pawl.server.core.Node;
import dev.pawl.server.core.NodeEnvironment;
import dev.pawl.server.core.NodeLoop;
import dev.pawl.server.core.NodeSettings;
import dev.pawl.server.core.TickConfig;
import dev.pawl.server.query.QueryWorkers;
import dev.pawl.storage.Storage;
import dev.pawl.storage.blob.BlobStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One boot of a {@link Machine}: a production {@link Node} on simulated loops. */
public final class NodeProcess implements NodeEnvironment, Clock {
  private static final GuestRuntime GUEST_RUNTIME = new WasmRuntime();
  private static final long MAX_BACKGROUND_DELAY_MILLIS = 20;
  private static final long MAX_IDLE_NANOS = Environment.toNanos(60_000);

  /** Reaches its longest interval at the rates of a simulation. */
  private static final TickConfig EAGER_TICK =
      new TickConfig(TickConfig.DEFAULT.maxIntervalMillis(), 500, 10);

  private final Environment environment;
  private final Machine machine;
  private long monotonicOriginNanos;
  private long stoppedClockNanos = Environment.NEVER;
  private final List<SimulatedLoop> loops = new ArrayList<>();
  private final BitSet addressedPeerIds = new BitSet();
  private final Map<Integer, String> tracedStatuses = new HashMap<>();
  private final Node node;
  private boolean isRunning = true;
  private long minRequestArrivalNanos;

  NodeProcess(Environment environment, Cluster cluster, Machine machine) {
    this.environment = environment;
    this.machine = machine;
    RandomGenerator random = environment.getRandom();
    this.monotonicOriginNanos = random.nextLong(-1L << 50, 1L << 50);
    Scenario scenario = cluster.getScenario();
    List<LoopResources> resources = new ArrayList<>();
    for (int index = 0; index < scenario.loopCount(); index++) {
      int loopIndex = index;
      SimulatedLoop loop =
          new SimulatedLoop(environment, scenario.turnDelayNanos(), () -> endTurn(loopIndex));
      loops.add(loop);
      Storage storage = machine.getDisk().createLoopStorage(loop);
      resources.add(
          new LoopResources(
              loop,
              cluster.getDurability().monitor(machine.getId(), storage),
              createTransport(cluster, loopIndex),
              new SplittableRandom(random.nextLong())));
    }
    NodeSettings settings =
        new NodeSettings(
            machine.getSpec(),
            List.of("operator-token"),
            scenario.memoryBudgetBytes(),
            scenario.replication(),
            cluster.getControlConfig(),
            monotonicOriginNanos % 2 == 0 ? TickConfig.DEFAULT : EAGER_TICK);
    this.node = new Node(settings, random.nextLong(), this, resources);
  }

  public Node getNode() {
    return node;
  }

  public boolean isRunning() {
    return isRunning;
  }

  public long getMinRequestArrivalNanos() {
    return minRequestArrivalNanos;
  }

  /** Delays the client requests that are sent from now on, until {@code timeNanos}. */
  public void setMinRequestArrivalNanos(long timeNanos) {
    minRequestArrivalNanos = timeNanos;
  }

  public void pause(boolean stopsClock) {
    loops.forEach(loop -> loop.setPaused(true));
    if (stopsClock) {
      stoppedClockNanos = getMonotonicNanos();
    }
  }

  public void pauseLoop(int loopIndex) {
    loops.get(loopIndex).setPaused(true);
  }

  public void resume() {
    monotonicOriginNanos = getMonotonicNanos() - environment.getNowNanos();
    stoppedClockNanos = Environment.NEVER;
    loops.forEach(loop -> loop.setPaused(!isRunning));
  }

  void skipMonotonicTime(long millis) {
    monotonicOriginNanos += Environment.toNanos(millis);
  }

  void stop() {
    isRunning = false;
    pause(false);
  }

  void onPeerDisconnected(int peerId) {
    for (int loopIndex = 0; loopIndex < loops.size(); loopIndex++) {
      node.onPeerDisconnected(loopIndex, peerId);
    }
  }

  public List<ReplicaStatus> getReplicaStatuses() {
    return IntStream.range(0, loops.size())
        .mapToObj(node::getLoop)
        .flatMap(loop -> loop.getReplicaStatuses().stream())
        .toList();
  }

  /** Adds a replica to the trace if its role, term, leader or membership has changed. */
  void traceReplica(ReplicaStatus status) {
    String text =
        (status.isRecovering() ? "recovering " : "")
            + status.role()
            + " in term "
            + status.term()
            + ", leader "
            + status.leaderId()
            + ", "
            + status.membership();
    if (!text.equals(tracedStatuses.put(status.groupId(), text))) {
      environment.addTrace(
          "  node %d, group %d: %s, commit index %d of %d"
              .formatted(
                  machine.getId(),
                  status.groupId(),
                  text,
                  status.commitIndex(),
                  status.lastIndex()));
    }
  }

  private long endTurn(int loopIndex) {
    NodeLoop loop = node.getLoop(loopIndex);
    loop.endTurn();
    long nowNanos = getMonotonicNanos();
    return Math.clamp(loop.getNextDeadlineNanos(), nowNanos, nowNanos + MAX_IDLE_NANOS) - nowNanos;
  }

  private PeerTransport createTransport(Cluster cluster, int loopIndex) {
    return new PeerTransport() {
      @Override
      public void send(int peerId, byte[] frame) {
        sendFrame(cluster, loopIndex, peerId, frame);
      }

      @Override
      public void resetConnection(int peerId) {
        environment.addTrace(machine + " resets its connection to node " + peerId);
        cluster.getNetwork().resetRoute(machine.getId(), peerId);
        cluster.reportDisconnect(machine, cluster.getMachine(peerId));
        onPeerDisconnected(peerId);
      }
    };
  }

  private void sendFrame(Cluster cluster, int loopIndex, int peerId, byte[] frame) {
    NodeProcess peer =
        addressedPeerIds.get(peerId) ? cluster.getMachine(peerId).findProcess() : null;
    if (peer != null) {
      int nodeId = machine.getId();
      long clusterId = node.getClusterId();
      cluster
          .getNetwork()
          .send(
              nodeId,
              peerId,
              loopIndex,
              frame.length,
              () -> peer.node.onPeerFrame(loopIndex, nodeId, clusterId, frame));
    }
  }

  @Override
  public long getMonotonicNanos() {
    return Math.min(stoppedClockNanos, monotonicOriginNanos + environment.getNowNanos());
  }

  @Override
  public long getEpochMillis() {
    return machine.getEpochMillis();
  }

  @Override
  public void acceptJump() {
    machine.getWallClock().acceptJump();
  }

  @Override
  public long getIgnoredJumpMillis() {
    return machine.getWallClock().getIgnoredJumpMillis();
  }

  @Override
  public Clock getClock() {
    return this;
  }

  @Override
  public GuestRuntime getGuestRuntime() {
    return new SlicingRuntime(GUEST_RUNTIME, monotonicOriginNanos);
  }

  @Override
  public QueryEvaluator createQueryEvaluator(Executor loop) {
    return new QueryWorkers(getBackgroundExecutor(), getClock()).createEvaluator(loop);
  }

  @Override
  public Executor getBackgroundExecutor() {
    return task -> environment.scheduleWithin(MAX_BACKGROUND_DELAY_MILLIS, task);
  }

  @Override
  public BlobStore openBlobStore(Executor loop) {
    return machine.getDisk().getStorage().openBlobStore(loop);
  }

  /** Most nodes need several chunks for a guest. */
  @Override
  public int getBlobChunkBytes() {
    return 256 << Math.floorMod(monotonicOriginNanos, 5);
  }

  @Override
  public ProcessUsage getProcessUsage() {
    return ProcessUsage.NONE;
  }

  @Override
  public void setPeerAddress(int nodeId, String address) {
    addressedPeerIds.set(nodeId);
  }

  @Override
  public boolean isQuarantineEmpty() {
    return machine.getDisk().getStorage().isQuarantineEmpty();
  }

  @Override
  public void expireQuarantinedData() {
    machine.getDisk().getStorage().expireQuarantinedData();
  }

  @Override
  public void removePeer(int nodeId) {
    addressedPeerIds.clear(nodeId);
  }

  /** Simulated connections stay open, so a call that began before a revocation runs to its end. */
  @Override
  public void onTokensRevoked() {}
}
