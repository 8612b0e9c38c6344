package dev.pawl.verify.simulation;

import java.util.HashSet;
import java.util.Set;

/** What the simulated clients of one run share, once the setup has created the streams. */
final class Workload {
  final Environment environment;
  final Cluster cluster;
  final Scenario scenario;
  final Topology topology;
  final History history;

  /** The streams that are outside the topology and the history, and are never removed. */
  final Set<Integer> probeStreamIds = new HashSet<>();

  private boolean isStopped;

  Workload(Environment environment, Cluster cluster, Topology topology, History history) {
    this.environment = environment;
    this.cluster = cluster;
    this.scenario = cluster.getScenario();
    this.topology = topology;
    this.history = history;
  }

  Client createClient() {
    return new Client(environment, cluster);
  }

  /** Clients finish what they have started, and start nothing more. */
  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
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
