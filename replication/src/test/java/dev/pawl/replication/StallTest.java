package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Handovers from a leader whose loop stalls. All durations are simulated time. */
@Tag("slow")
class StallTest {
  private final TestCluster cluster = TestCluster.startGroup(3, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode preferred = cluster.getNode(2);
  private final TestNode other = cluster.getNode(3);
  private final long term = leader.getStatus(GROUP).term();

  @BeforeEach
  void startLoad() {
    cluster.startLoad(5);
    cluster.runFor(500);
  }

  @Test
  void leaderHandsOverAfterItsSecondStallAndFailsNothing() {
    stallRepeatedly(List.of(leader), 2, 100, 25);

    assertThat(preferred.isLeading(GROUP)).isTrue();
    assertThat(cluster.getChecker(GROUP).getUnknownOutcomeCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "60, 100", "100, 300", "400, 25"})
  void leaderThatKeepsStallingHandsOverOnce(long stallMillis, long runMillis) {
    stallRepeatedly(List.of(leader), 40, stallMillis, runMillis);

    assertThat(preferred.isLeading(GROUP)).isTrue();
    assertThat(preferred.getStatus(GROUP).term()).isEqualTo(term + 1);
  }

  @Test
  void nodeIsRefusedLeadershipUntilItHasStoppedStalling() {
    stallRepeatedly(List.of(leader), 2, 100, 25);
    for (int stallIndex = 0; stallIndex < 100; stallIndex++) {
      stallRepeatedly(List.of(leader), 1, 100, 25);
      assertThat(preferred.getHost().transferLeadership(GROUP, leader.id)).isFalse();
    }

    cluster.runFor(6_000);

    assertThat(preferred.getHost().transferLeadership(GROUP, leader.id)).isTrue();
    cluster.runFor(10_000);
    assertThat(leader.isLeading(GROUP)).isTrue();
  }

  @Test
  void handoverSkipsAVoterThatStallsToo() {
    stallRepeatedly(List.of(leader, preferred), 20, 100, 25);

    assertThat(other.isLeading(GROUP)).isTrue();
    assertThat(other.getStatus(GROUP).term()).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 800, 1000", "20, 200, 1000", "200, 40, 10"})
  void rareOrShortStallsCauseNoHandover(int stallCount, long stallMillis, long runMillis) {
    stallRepeatedly(List.of(leader), stallCount, stallMillis, runMillis);

    assertTermUnchanged();
  }

  @Test
  void leaderWithAWrongClockHandsOverToAVoterThatStalls() {
    stallRepeatedly(List.of(preferred, other), 10, 100, 25);
    leader.setClockSkewMillis(60_000);
    stallRepeatedly(List.of(preferred, other), 40, 100, 25);

    assertThat(preferred.isLeading(GROUP)).isTrue();
    assertThat(preferred.getStatus(GROUP).term()).isEqualTo(term + 1);
  }

  @Test
  void longTurnsCauseNoHandover() {
    for (int turnIndex = 0; turnIndex < 40; turnIndex++) {
      leader.runLongTask(100);
      cluster.runFor(25);
    }

    assertTermUnchanged();
  }

  @Test
  void simultaneousStallsOfAllNodesCauseNoHandover() {
    stallRepeatedly(cluster.getNodes(), 100, 100, 25);

    assertTermUnchanged();
  }

  @Test
  void followersThatHaveNotRunSinceTheFirstStallAreNoTargets() {
    List<TestNode> followers = List.of(preferred, other);
    followers.forEach(node -> node.setPaused(true));
    stallRepeatedly(List.of(leader), 2, 100, 25);
    followers.forEach(node -> node.setPaused(false));

    assertTermUnchanged();
  }

  /** Until each node has stalled a few times, the first to do so looks like the only one. */
  @Test
  void independentStallsOfAllNodesCauseNoHandoverAfterTheirOnset() {
    cluster.getNodes().forEach(this::scheduleRandomStall);
    cluster.runFor(3_000);
    long laterTerm = leader.getStatus(GROUP).term();
    cluster.runFor(120_000);

    assertThat(laterTerm).isLessThanOrEqualTo(term + 1);
    assertThat(cluster.getNodes()).allMatch(node -> node.getStatus(GROUP).term() == laterTerm);
  }

  @Test
  void independentStallsAfterACommonOnsetCauseNoHandover() {
    stallRepeatedly(cluster.getNodes(), 3, 100, 25);
    cluster.getNodes().forEach(this::scheduleRandomStall);
    cluster.runFor(120_000);

    assertTermUnchanged();
  }

  private void stallRepeatedly(
      List<TestNode> nodes, int stallCount, long stallMillis, long runMillis) {
    for (int stallIndex = 0; stallIndex < stallCount; stallIndex++) {
      nodes.forEach(node -> node.setPaused(true));
      cluster.runFor(stallMillis);
      nodes.forEach(node -> node.setPaused(false));
      cluster.runFor(runMillis);
    }
  }

  /** Stops {@code node} for a quarter of the time, for up to 150 ms at once. */
  private void scheduleRandomStall(TestNode node) {
    long runNanos = cluster.random.nextLong(450 * EventQueue.NANOS_PER_MILLI);
    long stallNanos = cluster.random.nextLong(150 * EventQueue.NANOS_PER_MILLI);
    cluster.events.schedule(runNanos, () -> node.setPaused(true));
    cluster.events.schedule(
        runNanos + stallNanos,
        () -> {
          node.setPaused(false);
          scheduleRandomStall(node);
        });
  }

  private void assertTermUnchanged() {
    cluster.runFor(2_000);
    assertThat(cluster.getNodes()).allMatch(node -> node.getStatus(GROUP).term() == term);
  }
}
