package dev.pawl.verify.simulation;

import dev.pawl.protocol.NodeSpec;
import dev.pawl.storage.simulated.Scheduler;
import dev.pawl.storage.simulated.SimulatedDisk;
import org.jspecify.annotations.Nullable;

/** What outlasts a node's process: its identity, disk and wall clock. */
final class Machine implements Scheduler {
  static final int MAX_CLOCK_OFFSET_MILLIS = 100;

  private final Environment environment;
  private final Cluster cluster;
  private final NodeSpec spec;
  private final SimulatedDisk disk;
  private final int clockOffsetMillis;
  private long clockJumpMillis;
  private @Nullable NodeProcess process;

  Machine(Environment environment, Cluster cluster, int id) {
    this.environment = environment;
    this.cluster = cluster;
    this.spec = new NodeSpec(id, "node-" + id + ":1", "");
    this.disk = new SimulatedDisk(environment.getRandom(), this);
    this.clockOffsetMillis =
        environment.getRandom().nextInt(-MAX_CLOCK_OFFSET_MILLIS, MAX_CLOCK_OFFSET_MILLIS);
  }

  int getId() {
    return spec.id();
  }

  NodeSpec getSpec() {
    return spec;
  }

  SimulatedDisk getDisk() {
    return disk;
  }

  @Nullable NodeProcess findProcess() {
    return process;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    environment.schedule(delayNanos, task);
  }

  @Override
  public long getMonotonicNanos() {
    return environment.getNowNanos();
  }

  @Override
  public long getEpochMillis() {
    return environment.getEpochMillis() + clockOffsetMillis + clockJumpMillis;
  }

  void setClockJumpMillis(long clockJumpMillis) {
    this.clockJumpMillis = clockJumpMillis;
  }

  void start() {
    if (process == null) {
      environment.addTrace("start " + this);
      process = new NodeProcess(environment, cluster, this);
    }
  }

  /** Loses unsynced writes. Peers see their connections close, or else only silence. */
  void crash() {
    if (process != null) {
      process.stop();
      process = null;
      disk.crash();
      boolean closesConnections = environment.drawBoolean(0.5);
      environment.addTrace("crash " + this + (closesConnections ? "" : " silently"));
      if (closesConnections) {
        cluster.getMachines().forEach(peer -> cluster.reportDisconnect(this, peer));
      }
    }
  }

  @Override
  public String toString() {
    return "node " + getId();
  }
}
