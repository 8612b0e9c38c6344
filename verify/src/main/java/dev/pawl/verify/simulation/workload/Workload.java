package dev.pawl.verify.simulation.workload;

import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Scenario;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.History;
import dev.pawl.verify.simulation.model.Topology;
import java.util.HashSet;
import java.util.Set;

/** What the simulated clients of one run share, once the setup has created the streams. */
public final class Workload {
  public final Environment environment;
  public final Cluster cluster;
  final Scenario scenario;
  public final Topology topology;
  final History history;

  /** The streams that are outside the topology and the history, and are never removed. */
  public final Set<Integer> probeStreamIds = new HashSet<>();

  private boolean isStopped;

  public Workload(Environment environment, Cluster cluster, Topology topology, History history) {
    this.environment = environment;
    this.cluster = cluster;
    this.scenario = cluster.getScenario();
    this.topology = topology;
    this.history = history;
  }

  public Client createClient() {
    return new Client(environment, cluster);
  }

  /** Clients finish what they have started, and start nothing more. */
  public void stop() {
    isStopped = true;
  }

  public boolean isStopped() {
    return isStopped;
  }

  /** Runs {@code task} after a random delay, unless the workload has stopped by then. */
  void scheduleWithin(long maxDelayMillis, Runnable task) {
    environment.scheduleWithin(
        maxDelayMillis,
        () -> {
          if (!isStopped) {
            task.run();
          }
        });
  }

  void repeat(long maxIntervalMillis, Runnable task) {
    scheduleWithin(
        maxIntervalMillis,
        () -> {
          task.run();
          repeat(maxIntervalMillis, task);
        });
  }
}
