package dev.pawl.verify.simulation.driver;

import dev.pawl.verify.simulation.cluster.Cluster;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.NodeProcess;
import dev.pawl.verify.simulation.cluster.Scenario;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks that all replicas of an idle partition come to store the same state. Clients read only
 * leaders, so they miss a follower that applied an entry wrongly and never led afterwards.
 */
public final class ReplicaComparison {
  private static final long RETRY_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Environment environment;
  private final Cluster cluster;
  private final Operator operator;

  public ReplicaComparison(Environment environment, Cluster cluster, Operator operator) {
    this.environment = environment;
    this.cluster = cluster;
    this.operator = operator;
  }

  /** Waits for the replicas' next flushes, if they differ. */
  public void checkPartition(int partition) {
    for (long waitedMillis = 0; ; waitedMillis += RETRY_MILLIS) {
      Map<Integer, Set<String>> rowsByNodeId = readReplicas(partition);
      Set<String> common = new TreeSet<>(rowsByNodeId.values().iterator().next());
      rowsByNodeId.values().forEach(common::retainAll);
      rowsByNodeId.values().forEach(rows -> rows.removeAll(common));
      if (rowsByNodeId.size() >= Scenario.REPLICA_COUNT
          && !common.isEmpty()
          && rowsByNodeId.values().stream().allMatch(Set::isEmpty)) {
        return;
      }
      Invariant.REPLICAS_AGREE.require(
          waitedMillis < TIMEOUT_MILLIS,
          "the replicas of partition %d differ in these rows: %s",
          partition,
          rowsByNodeId);
      environment.runFor(RETRY_MILLIS);
    }
  }

  /** A replica that does not answer in time has no rows. A removed node keeps obsolete ones. */
  private Map<Integer, Set<String>> readReplicas(int partition) {
    Map<Integer, Set<String>> rowsByNodeId = new TreeMap<>();
    for (Machine machine : cluster.getMachines()) {
      NodeProcess process = machine.findProcess();
      if (process != null
          && !operator.hasRemoved(machine.getId())
          && process.getReplicaStatuses().stream()
              .anyMatch(status -> status.groupId() == partition)) {
        Set<String> rows = new TreeSet<>();
        rowsByNodeId.put(machine.getId(), rows);
        cluster
            .getDurability()
            .getStore(machine.getId(), partition)
            .read(ReplicatedRows::readRows, rows::addAll);
      }
    }
    environment.runUntil(
        () -> rowsByNodeId.values().stream().noneMatch(Set::isEmpty), RETRY_MILLIS);
    return rowsByNodeId;
  }
}
