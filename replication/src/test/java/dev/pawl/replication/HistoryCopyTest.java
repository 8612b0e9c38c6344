package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.LogEntry;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCopyTest {
  @Test
  void historyKeepsItsInputsAndItsAgeWhenEveryReplicaMoves() {
    TestCluster cluster = new TestCluster(1, 6, TestCluster.SMALL_CONFIG);
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofMinutes(2), 256 << 20));
      node.restart();
      node.getHost().setHistoryCopyEnabled(true);
    }
    cluster.bootstrap(GROUP, cluster.getNodes().subList(0, 3));
    cluster.commitCommands(500);
    long lastIndex = cluster.waitForLeader().getStatus(GROUP).commitIndex();
    cluster.runFor(60_000);

    for (int version = 1; version <= 3; version++) {
      List<TestNode> voters = cluster.getNodes().subList(version, version + 3);
      cluster.move(voters, version);
      cluster.waitUntil(
          "the history is copied", () -> !voters.getLast().getStatus(GROUP).isCopyingHistory());
      cluster.getNode(version).kill();
    }
    TestNode newest = cluster.getNode(6);
    assertThat(newest.getCreatedMachineCount())
        .as("state machines, one for the snapshot")
        .isEqualTo(2);
    newest.restart();
    cluster.runFor(1_000);

    for (long index = 1; index <= lastIndex; index++) {
      assertThat(newest.readEntry(GROUP, index))
          .as("entry %d", index)
          .extracting(LogEntry::type)
          .isNotEqualTo(LogEntry.COMMAND_WITHOUT_INPUTS);
    }
    cluster.runFor(60_000);
    assertThat(newest.readEntry(GROUP, 10)).isNull();
  }
}
