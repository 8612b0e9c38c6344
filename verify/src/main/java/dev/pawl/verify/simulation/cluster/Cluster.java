package dev.pawl.verify.simulation.cluster;

import dev.pawl.control.ControlConfig;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.quorum.Role;
import dev.pawl.storage.GroupLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines of one run and the network between them. Node ids start at 1. */
public final class Cluster {
  private final Scenario scenario;
  private final Routings routings = new Routings();
  private final Network network;
  private final DurabilityMonitor durability;
  private final CommitMonitor commits = new CommitMonitor();
  private final HistoryMonitor historyMonitor = new HistoryMonitor(this);
  private final BlobMonitor blobMonitor = new BlobMonitor(this);
  private final ProbeTimes probeTimes;
  private final Map<Integer, Integer> changeCountsByGroup = new HashMap<>();
  private final List<Machine> machines = new ArrayList<>();
  private final Map<List<Integer>, List<Object>> statesByReplica = new HashMap<>();
  private final Environment environment;
  private long lastChangeNanos;
  private final int firstVersion;
  private boolean isVersionLimited;

  public Cluster(Environment environment, Scenario scenario) {
    this.environment = environment;
    this.scenario = scenario;
    isVersionLimited = scenario.upgradesCluster();
    firstVersion =
        isVersionLimited
            ? environment
                .getRandom()
                .nextInt(ClusterFeature.LAST_AUTOMATIC_VERSION, ClusterFeature.LATEST_VERSION)
            : ClusterFeature.LATEST_VERSION;
    this.network = new Network(environment, scenario);
    this.durability = new DurabilityMonitor(environment, historyMonitor);
    this.probeTimes = new ProbeTimes(environment);
    for (int id = 1; id <= scenario.nodeCount(); id++) {
      Machine machine = new Machine(environment, this, id);
      machine.getDisk().setConfig(scenario.storage());
      machines.add(machine);
    }
  }

  public Scenario getScenario() {
    return scenario;
  }

  public Routings getRoutings() {
    return routings;
  }

  /** Returns the partitions with which the cluster was formed. */
  public List<Integer> listOriginalPartitions() {
    return IntStream.rangeClosed(1, scenario.partitionCount()).boxed().toList();
  }

  /** Draws what a deploy asks of a new stream. */
  public @Nullable Integer drawSliceCount() {
    return scenario.upgradesCluster() || environment.drawBoolean(0.3)
        ? null
        : environment.getRandom().nextInt(1, scenario.partitionCount() + 1);
  }

  public Network getNetwork() {
    return network;
  }

  public DurabilityMonitor getDurability() {
    return durability;
  }

  public HistoryMonitor getHistoryMonitor() {
    return historyMonitor;
  }

  public BlobMonitor getBlobMonitor() {
    return blobMonitor;
  }

  /** Returns the settings of the processes that start now. */
  ControlConfig getControlConfig() {
    ControlConfig config = scenario.control();
    return isVersionLimited
        ? new ControlConfig(
            config.replaceAfterMillis(),
            config.leaderReturnMillis(),
            config.maxMovesPerNode(),
            firstVersion)
        : config;
  }

  /** Lets later processes support the latest cluster version. Returns false if they already do. */
  public boolean removeVersionLimit() {
    boolean wasLimited = isVersionLimited;
    isVersionLimited = false;
    return wasLimited;
  }

  public ProbeTimes getProbeTimes() {
    return probeTimes;
  }

  /** Counts an administrative change that a client sends to {@code groupId}. */
  public void addChange(int groupId) {
    changeCountsByGroup.merge(groupId, 1, Integer::sum);
  }

  public int getChangeCount(int groupId) {
    return changeCountsByGroup.getOrDefault(groupId, 0);
  }

  public CommitMonitor getCommits() {
    return commits;
  }

  public List<Machine> getMachines() {
    return machines;
  }

  public Machine getMachine(int nodeId) {
    return machines.get(nodeId - 1);
  }

  /** Returns the status of each replica that believes it leads. */
  public List<ReplicaStatus> getLeaderStatuses() {
    return streamReplicaStatuses().filter(status -> status.role() == Role.LEADER).toList();
  }

  /** Returns the highest history epoch of a running replica of the catalog. */
  public long getCatalogEpoch() {
    return streamReplicaStatuses()
        .filter(status -> status.groupId() == Routing.CATALOG_GROUP)
        .mapToLong(ReplicaStatus::getHistoryEpoch)
        .max()
        .orElse(0);
  }

  private Stream<ReplicaStatus> streamReplicaStatuses() {
    return machines.stream()
        .flatMap(machine -> Stream.ofNullable(machine.findProcess()))
        .flatMap(process -> process.getReplicaStatuses().stream());
  }

  /** Returns when an inspection last saw a replica start, recover or change its membership. */
  public long getLastChangeNanos() {
    return lastChangeNanos;
  }

  /** Checks and traces the replicas of every running node. */
  public void inspectReplicas() {
    inspectReplicasExcept(0);
  }

  void inspectReplicasExcept(int nodeId) {
    blobMonitor.checkCopies();
    for (Machine machine : machines) {
      NodeProcess process = machine.findProcess();
      if (process != null && machine.getId() != nodeId) {
        for (ReplicaStatus status : process.getReplicaStatuses()) {
          process.traceReplica(status);
          List<Object> state = List.of(status.isRecovering(), status.membership());
          if (!state.equals(
              statesByReplica.put(List.of(machine.getId(), status.groupId()), state))) {
            lastChangeNanos = environment.getNowNanos();
          }
          GroupLog log = durability.getLog(machine.getId(), status.groupId());
          commits.checkReplica(machine.getId(), status, log);
          historyMonitor.checkReplica(machine.getId(), status, log);
        }
      }
    }
  }

  /** Tells {@code observer}, through the network, that its connections from {@code peer} closed. */
  public void reportDisconnect(Machine peer, Machine observer) {
    NodeProcess process = observer.findProcess();
    if (process != null && !peer.equals(observer)) {
      network.send(
          peer.getId(), observer.getId(), 0, 0, () -> process.onPeerDisconnected(peer.getId()));
    }
  }
}
