package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.storage.simulated.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower that lags yields to intake, unless commits need it. */
class CatchUpTest {
  /** Catch-up runs at 256 to 8,192 bytes a second, in chunks of 256 bytes. */
  private static final ReplicationConfig CONFIG =
      new ReplicationConfig(200, 1_000, 3_600_000, Long.MAX_VALUE, 1_024, 2_048, 8_192, 5_000);

  private final TestCluster cluster = createClusterWithLaggingFollower();

  @Test
  void lateAnswersSlowACatchUpButDoNotStopIt() {
    long usualMillis = measureCatchUpMillis(createClusterWithLaggingFollower(), false);

    assertThat(measureCatchUpMillis(cluster, true)).isGreaterThan(2 * usualMillis);
  }

  @Test
  void followerThatCommitsNeedIsNotThrottled() {
    long usualMillis = measureCatchUpMillis(createClusterWithLaggingFollower(), false);

    cluster.getNode(2).kill();

    assertThat(measureCatchUpMillis(cluster, true)).isLessThan(usualMillis / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {160, 280})
  void followerGainsOnALogThatGrowsByMoreThanAChunkDuringEachRead(int commandsPerTurn) {
    TestCluster hot =
        new TestCluster(
            1,
            3,
            new ReplicationConfig(
                200, 1_000, 3_600_000, Long.MAX_VALUE, 4_096, 8_192, 128 << 20, 5_000));
    for (TestNode node : hot.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withLogBytes(256 << 20));
      node.restart();
    }
    hot.bootstrap(GROUP, hot.getNodes());
    hot.commitCommands(1);
    hot.runFor(1_000);
    TestNode leader = hot.waitForLeader();
    hot.network.isolate(hot.getNode(3));
    for (int turn = 0; turn < 600; turn++) {
      if (turn == 50) {
        hot.network.heal();
      }
      for (int command = 1; command <= commandsPerTurn; command++) {
        leader.getMachine(GROUP).stageCommand();
        if (command % 20 == 0) {
          leader.getMachine(GROUP).proposePending();
        }
      }
      // A busy loop runs a turn only every few milliseconds.
      int turnCount = leader.getTurnCount();
      leader.setPaused(false);
      hot.waitUntil("a turn has run", () -> leader.getTurnCount() > turnCount);
      leader.setPaused(true);
      hot.runFor(10);
    }

    assertThat(
            hot.getNode(1).getStatus(GROUP).lastIndex()
                - hot.getNode(3).getStatus(GROUP).lastIndex())
        .as("the follower's lag")
        .isLessThan(100);
  }

  /** Node 3 has missed 40 commands, and is connected again. */
  private static TestCluster createClusterWithLaggingFollower() {
    TestCluster cluster = new TestCluster(1, 3, CONFIG);
    cluster.bootstrap(GROUP, cluster.getNodes());
    cluster.commitCommands(1);
    cluster.runFor(1_000);
    cluster.network.isolate(cluster.getNode(3));
    cluster.commitCommands(40);
    cluster.runFor(450);
    cluster.network.heal();
    return cluster;
  }

  private static long measureCatchUpMillis(TestCluster cluster, boolean hasLateAnswers) {
    ReplicaHost leader = cluster.getNode(1).getHost();
    long lastIndex = leader.getStatus(GROUP).lastIndex();
    return cluster.waitUntil(
        "node 3 has caught up",
        () -> {
          if (hasLateAnswers) {
            leader.onLateAnswer();
          }
          return cluster.getNode(3).getStatus(GROUP).lastIndex() >= lastIndex;
        });
  }
}
