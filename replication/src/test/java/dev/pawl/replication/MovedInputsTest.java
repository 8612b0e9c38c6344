package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.LogEntry;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the inputs of entries that commit during a move end on two of the new voters. */
class MovedInputsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laggingLearnerGetsTheInputsThatItsPredecessorStored(boolean hasLeaderChanged) {
    TestCluster cluster = createCluster();
    cluster.runFor(2_000);
    cluster.commitCommands(30);
    cluster.runFor(300);
    TestNode leader = cluster.waitForLeader();
    TestNode deferred = findDeferredNode(cluster, leader.getStatus(GROUP).commitIndex());
    TestNode leaving = cluster.getNode(6 - leader.id - deferred.id);
    TestNode added = cluster.getNode(4);
    List<TestNode> voters = List.of(leader, deferred, added);
    // Node 5 never starts, so node 4 remains a learner, and the leaving voter stays the faster one.
    cluster.getNode(5).kill();
    deferred.disk.setExtraLatencyNanos(5_000_000);
    added.getHost().joinGroup(GROUP, 0);
    for (TestNode node : List.of(leader, deferred, leaving, added)) {
      node.getHost()
          .setTargetMembership(GROUP, List.of(leader.id, deferred.id, 4, 5), List.of(), 1);
    }
    cluster.waitUntil("the learner is normal", () -> !added.getStatus(GROUP).isRecovering());

    cluster.network.isolate(added);
    for (int count = 0; count < 20; count++) {
      cluster.commitCommands(1);
      cluster.runFor(30);
    }
    long lastIndex = leader.getStatus(GROUP).commitIndex();
    if (hasLeaderChanged) {
      leader.getHost().transferLeadership(GROUP, deferred.id);
      cluster.waitUntil("the deferred follower leads", () -> deferred.isLeading(GROUP));
    }
    cluster.network.heal();
    cluster.move(voters, 2);
    cluster.runFor(5_000);

    for (long index = 1; index <= lastIndex; index++) {
      assertThat(added.readEntry(GROUP, index).type())
          .as("type of entry %d on the new voter", index)
          .isNotEqualTo(LogEntry.COMMAND_WITHOUT_INPUTS);
    }
  }

  private static TestNode findDeferredNode(TestCluster cluster, long index) {
    return cluster.getNodes().subList(0, 3).stream()
        .filter(it -> it.readEntry(GROUP, index).type() == LogEntry.COMMAND_WITHOUT_INPUTS)
        .findFirst()
        .orElseThrow();
  }

  private static TestCluster createCluster() {
    TestCluster cluster = new TestCluster(1, 5, TestCluster.SMALL_CONFIG);
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofMinutes(2), 256 << 20));
      node.restart();
      node.getHost().setHistoryCopyEnabled(true);
    }
    cluster.bootstrap(GROUP, cluster.getNodes().subList(0, 3));
    return cluster;
  }
}
