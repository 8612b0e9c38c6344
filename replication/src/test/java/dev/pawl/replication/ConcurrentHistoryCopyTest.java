package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.LogEntry;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two replicas of one group that copy history from the same entry. */
class ConcurrentHistoryCopyTest {
  /** One chunk of history holds all entries of a test. */
  private static final ReplicationConfig LARGE_CHUNK_CONFIG =
      new ReplicationConfig(200, 1_000, 2_000, 4_096, 4 << 20, 2_048, 128 << 20, 5_000);

  @Test
  void copiesDoNotWaitForEachOtherAfterTheirSilentSourcesAreRemoved() {
    TestCluster cluster = createCluster(TestCluster.SMALL_CONFIG);
    cluster.commitCommands(500);
    cluster.runFor(300);
    TestNode kept = findDeferredNode(cluster, getCommitIndex(cluster) - 1);
    List<TestNode> added = cluster.getNodes().subList(3, 5);
    List<TestNode> voters = List.of(kept, added.getFirst(), added.getLast());
    added.forEach(node -> node.getHost().setHistoryCopyEnabled(false));
    cluster.move(voters, 1);
    cluster.runFor(2_000);
    cluster.getNodes().stream().filter(node -> !voters.contains(node)).forEach(TestNode::kill);

    for (TestNode node : added) {
      node.getHost().setSettledVoters(GROUP, List.of(1, 2, 3));
      node.getHost().setHistoryCopyEnabled(true);
      cluster.runFor(1_000);
    }
    voters.forEach(node -> node.getHost().setSettledVoters(GROUP, TestCluster.getIds(voters)));
    cluster.runFor(100_000);

    assertThat(added).noneMatch(node -> node.getStatus(GROUP).isCopyingHistory());
  }

  /** A cut link holds the lagging replica at its first entry, and a slow disk delays each chunk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuiltReplicaGetsTheInputsThatPrecedeTheGapOfALaggingReplica(boolean isLinkCut) {
    TestCluster cluster = createCluster(LARGE_CHUNK_CONFIG);
    cluster.commitCommands(30);
    cluster.runFor(300);
    TestNode rebuilt = cluster.waitForLeader();
    long index = getCommitIndex(cluster);
    TestNode deferred = findDeferredNode(cluster, index);
    TestNode lagging = cluster.getNode(6 - rebuilt.id - deferred.id);
    lagging.kill();
    rebuilt.getHost().transferLeadership(GROUP, deferred.id);
    cluster.waitUntil("the deferred follower leads", () -> deferred.isLeading(GROUP));
    cluster.commitCommands(500);
    // Without a repeated membership entry, both snapshots end at the same index.
    deferred.getHost().setHistoryCopyEnabled(false);
    lagging.start();
    cluster.runFor(5_000);
    rebuilt.loseDisk(GROUP);
    cluster.runFor(5_000);
    cluster.commitCommands(1);
    cluster.runFor(300);
    assertThat(lagging.readEntry(GROUP, index + 10)).as("entry in the gap").isNull();

    lagging.getHost().setHistoryCopyEnabled(true);
    if (isLinkCut) {
      cluster.network.cutLink(lagging, deferred);
      cluster.runFor(500);
    } else {
      lagging.disk.setExtraLatencyNanos(300_000_000);
    }
    rebuilt.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(500);
    cluster.network.heal();
    cluster.runFor(30_000);

    assertThat(List.of(rebuilt, lagging))
        .noneMatch(node -> node.getStatus(GROUP).isCopyingHistory());
    assertThat(rebuilt.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
  }

  private static long getCommitIndex(TestCluster cluster) {
    return cluster.waitForLeader().getStatus(GROUP).commitIndex();
  }

  private static TestNode findDeferredNode(TestCluster cluster, long index) {
    return cluster.getNodes().subList(0, 3).stream()
        .filter(node -> node.readEntry(GROUP, index).type() == LogEntry.COMMAND_WITHOUT_INPUTS)
        .findFirst()
        .orElseThrow();
  }

  private static TestCluster createCluster(ReplicationConfig config) {
    TestCluster cluster = new TestCluster(1, 5, config);
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofHours(24), 256 << 20));
      node.restart();
      node.getHost().setHistoryCopyEnabled(true);
    }
    cluster.network.setInputsOmitted(true);
    cluster.bootstrap(GROUP, cluster.getNodes().subList(0, 3));
    cluster.runFor(2_000);
    return cluster;
  }
}
