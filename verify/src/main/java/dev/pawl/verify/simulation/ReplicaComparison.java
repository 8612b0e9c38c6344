package dev.pawl.verify.simulation;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks that all replicas of an idle partition come to store the same state. Clients read only
 * leaders, so they miss a follower that applied an entry wrongly and never led afterwards.
 */
final class ReplicaComparison {
  /**
   * The first bytes of the engine's rows for counters, change results, instances, pages, version
   * and rollout counts, wake-ups, outboxes and erasures. Each replica deletes released outputs at
   * its own pace.
   */
  private static final String COMPARED_TABLES = "hcipvgwqfe";

  /** A row has several marks, in an order that differs between replicas. */
  private static final char MARKS_TABLE = 'm';

  private static final int MARK_BYTES = 32;
  private static final long RETRY_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Environment environment;
  private final Cluster cluster;
  private final Operator operator;

  ReplicaComparison(Environment environment, Cluster cluster, Operator operator) {
    this.environment = environment;
    this.cluster = cluster;
    this.operator = operator;
  }

  /** Waits for the replicas' next flushes, if they differ. */
  void checkPartition(int partition) {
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
            .read(ReplicaComparison::readRows, rows::addAll);
      }
    }
    environment.runUntil(
        () -> rowsByNodeId.values().stream().noneMatch(Set::isEmpty), RETRY_MILLIS);
    return rowsByNodeId;
  }

  private static List<String> readRows(StoreReader.View store) {
    HexFormat hex = HexFormat.of();
    List<String> rows = new ArrayList<>();
    for (int index = 0; index < COMPARED_TABLES.length(); index++) {
      scanTable(store, COMPARED_TABLES.charAt(index))
          .forEach(row -> rows.add(hex.formatHex(row.key()) + "=" + hex.formatHex(row.value())));
    }
    for (KeyValue row : scanTable(store, MARKS_TABLE)) {
      for (int offset = 0; offset < row.value().length; offset += MARK_BYTES) {
        rows.add("mark " + hex.formatHex(row.value(), offset, offset + MARK_BYTES));
      }
    }
    return rows;
  }

  private static List<KeyValue> scanTable(StoreReader.View store, char table) {
    return store.scan(KeyRange.ofPrefix(new byte[] {(byte) table}), Integer.MAX_VALUE);
  }
}
