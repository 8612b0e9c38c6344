package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.transport.Message.KeepAlive;
import dev.pawl.replication.transport.Message.TimeoutNow;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that exchanges only keep-alives. All durations are simulated time. */
class IdleGroupTest {
  private final TestCluster cluster = TestCluster.startGroup(3, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode preferred = cluster.getNode(2);
  private final TestNode other = cluster.getNode(3);
  private final long intervalMillis = cluster.config.heartbeatIntervalMillis();

  @BeforeEach
  void waitForFlushes() {
    cluster.runFor(10_000);
  }

  @Test
  void eachNodeTakesOneTurnPerHeartbeatInterval() {
    List<Integer> turnCounts = cluster.getNodes().stream().map(TestNode::getTurnCount).toList();
    cluster.network.hold(transit -> !transit.envelope().message().isKeepAlive());

    cluster.runFor(100 * intervalMillis);

    assertThat(cluster.network.isHeld(_ -> true)).isFalse();
    assertThat(cluster.getNodes())
        .allMatch(node -> node.getTurnCount() - turnCounts.get(node.id - 1) == 100);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 50, 100, 150})
  void silentLeaderIsReplacedAfterOneElectionTimeout(long delayMillis) {
    waitForKeepAlive();
    cluster.runFor(delayMillis);
    leader.powerOff();

    long failoverMillis = cluster.waitUntil("a follower leads", () -> preferred.isLeading(GROUP));

    long timeoutMillis = cluster.config.electionTimeoutMillis();
    assertThat(delayMillis + failoverMillis).isBetween(timeoutMillis, timeoutMillis + 50);
  }

  @Test
  void deferredKeepAliveDoesNotDelayTheElectionAfterADisconnect() {
    waitForKeepAlive();
    leader.kill();

    assertThat(cluster.commitCommands(1)).isLessThan(intervalMillis);
  }

  @Test
  void leaderThatCannotHearItsFollowersStepsDown() {
    cluster.network.cutLink(preferred, leader);
    cluster.network.cutLink(other, leader);

    cluster.runFor(cluster.config.electionTimeoutMillis() + 2 * intervalMillis);

    assertThat(leader.isLeading(GROUP)).isFalse();
  }

  @Test
  void followerThatMissedTheLastCommitStillLearnsIt() {
    // The leader is idle from the third heartbeat after a commit, if its followers answered lately.
    waitForKeepAlive();
    cluster.runFor(intervalMillis * 3 / 4);
    cluster.commitCommands(1);
    long commitIndex = leader.getStatus(GROUP).commitIndex();
    cluster.network.hold(transit -> transit.isLink(leader, other));
    other.setPaused(true);
    cluster.waitUntil(
        "the leader is idle",
        () -> cluster.network.isHeld(transit -> transit.getMessage() instanceof KeepAlive));
    assertThat(other.getStatus(GROUP).commitIndex()).isLessThan(commitIndex);

    cluster.network.heal();
    cluster.network.deliverHeld(transit -> transit.getMessage() instanceof KeepAlive);
    cluster.runFor(1);
    // Its heartbeat is overdue, so an answer would arrive in time to keep the leader idle.
    other.setPaused(false);

    // A longer wait would reach the leader's flush, which also ends its idleness.
    cluster.runFor(2 * intervalMillis);
    assertThat(other.getStatus(GROUP).appliedIndex()).isEqualTo(commitIndex);
  }

  @Test
  void membershipChangeThatArrivesDuringAnAbandonedHandoverIsMade() {
    waitForKeepAlive();
    cluster.runFor(intervalMillis / 2);
    cluster.network.hold(transit -> transit.getMessage() instanceof TimeoutNow);
    List<Integer> voters = List.of(leader.id, other.id);

    leader.execute(
        () -> {
          assertThat(leader.getHost().transferLeadership(GROUP, preferred.id)).isTrue();
          leader.getHost().setTargetMembership(GROUP, voters, List.of(), 1);
        });

    cluster.waitUntil(
        "the voters change", () -> leader.getStatus(GROUP).membership().voters().equals(voters));
  }

  @Test
  void leaderWithAFullDiskHandsOver() {
    leader.disk.setFull(true);

    cluster.waitUntil("it hands over", () -> preferred.isLeading(GROUP));
  }

  /** Returns just after the followers have received a keep-alive, which they have not handled. */
  private void waitForKeepAlive() {
    cluster.network.hold(transit -> transit.envelope().message() instanceof KeepAlive);
    cluster.waitUntil("a keep-alive is sent", () -> cluster.network.isHeld(_ -> true));
    cluster.network.heal();
    cluster.runFor(1);
    cluster.network.deliverHeld(_ -> true);
  }
}
