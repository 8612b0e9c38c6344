package dev.pawl.replication;

import static dev.pawl.replication.EventQueue.NANOS_PER_MILLI;
import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Followers that apply more slowly than their leader proposes. All durations are simulated. */
@Tag("slow")
class ApplyLagTest {
  /** No follower needs a snapshot. */
  private static final ReplicationConfig CONFIG =
      new ReplicationConfig(200, 1_000, 600_000, 1 << 30, 64 << 10, 8 << 20, 128 << 20, 5_000);

  private static final long LOAD_INTERVAL_MILLIS = 5;
  private static final long FULL_RATE = 1_000 / LOAD_INTERVAL_MILLIS;

  private final TestCluster cluster = TestCluster.startGroup(3, 3, CONFIG);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode preferred = cluster.getNode(2);
  private final TestNode other = cluster.getNode(3);
  private final GroupChecker checker = cluster.getChecker(GROUP);

  @BeforeEach
  void startLoad() {
    cluster.getNodes().forEach(node -> node.getHost().setApplyLagReportEnabled(true));
    cluster.startLoad(LOAD_INTERVAL_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"7, 7", "50, 50", "50, 10", "10, 50"})
  void failoverAfterSaturationIsShort(long preferredMillis, long otherMillis) {
    limitApplyRate(preferred, preferredMillis);
    limitApplyRate(other, otherMillis);
    cluster.runFor(20_000);

    long sustainableRate = 1_000 / Math.min(preferredMillis, otherMillis);
    assertThat(measureRate(5)).isBetween(sustainableRate * 9 / 10, sustainableRate * 11 / 10);
    assertThat(Math.min(getLagMillis(preferred), getLagMillis(other))).isBetween(250L, 1_000L);

    leader.kill();
    assertThat(cluster.waitUntil("another leads", () -> cluster.findLeader(GROUP).isPresent()))
        .isLessThan(1_000);
  }

  @Test
  void oneSlowFollowerGatesNothingAndReportsItsLag() {
    limitApplyRate(preferred, 10);

    assertThat(measureRate(10)).isGreaterThanOrEqualTo(FULL_RATE - 1);
    assertThat(getLagMillis(preferred)).isBetween(9_000L, 11_000L);
    assertThat(getLagMillis(other)).isZero();
  }

  @Test
  @ExpectedFailure(value = "slower-follower", message = "milliseconds without an acknowledgement")
  void failoverToTheSlowerFollowerIsShort() {
    limitApplyRate(preferred, 10);
    cluster.runFor(12_000);

    // The faster follower still votes, but cannot lead.
    other.getHost().setLeadershipDeclined(true);
    cluster.runFor(500);
    leader.kill();
    cluster.runFor(100);
    long startCount = checker.getAcknowledgementCount();

    assertThat(
            cluster.waitUntil(
                "the group serves", () -> checker.getAcknowledgementCount() > startCount))
        .as("milliseconds without an acknowledgement")
        .isLessThan(5_000);
  }

  @Test
  void slowFollowerBesideADeadOneGatesNothing() {
    other.kill();
    cluster.runFor(1_500);
    limitApplyRate(preferred, 50);

    assertThat(measureRate(10)).isGreaterThanOrEqualTo(FULL_RATE - 1);
  }

  @Test
  void followersThatStopApplyingPauseTheLeaderOnlyBriefly() {
    limitApplyRate(preferred, 10);
    limitApplyRate(other, 10);
    cluster.runFor(5_000);

    preferred.getMachine(GROUP).setApplyBlocked(true);
    other.getMachine(GROUP).setApplyBlocked(true);
    cluster.runFor(2_300);

    assertThat(measureRate(3)).isGreaterThanOrEqualTo(FULL_RATE - 1);
  }

  @Test
  void longBacklogShrinksWhileTheGroupServes() {
    preferred.getMachine(GROUP).setApplyBlocked(true);
    other.getMachine(GROUP).setApplyBlocked(true);
    cluster.runFor(5_000);
    limitApplyRate(preferred, 10);
    limitApplyRate(other, 10);
    preferred.getMachine(GROUP).setApplyBlocked(false);
    other.getMachine(GROUP).setApplyBlocked(false);

    for (int second = 0; second < 30; second++) {
      assertThat(measureRate(1)).isGreaterThan(20);
    }
    assertThat(Math.min(getLagMillis(preferred), getLagMillis(other))).isLessThan(750);
  }

  @Test
  void saturatedLeaderHandsOverBeforeItStops() {
    limitApplyRate(preferred, 7);
    limitApplyRate(other, 7);
    cluster.runFor(10_000);

    leader.getHost().prepareStop();

    cluster.waitUntil(
        "a follower leads", () -> preferred.isLeading(GROUP) || other.isLeading(GROUP));
    assertThat(checker.getUnknownOutcomeCount()).isZero();
  }

  /** Returns the acknowledgements per second in the next {@code seconds}. */
  private long measureRate(int seconds) {
    long startCount = checker.getAcknowledgementCount();
    cluster.runFor(seconds * 1_000L);
    return (checker.getAcknowledgementCount() - startCount) / seconds;
  }

  private static long getLagMillis(TestNode node) {
    return node.getStatus(GROUP).applyLagMillis();
  }

  private void limitApplyRate(TestNode node, long millisPerEntry) {
    node.execute(() -> node.getMachine(GROUP).permitOneEntry());
    cluster.events.schedule(
        millisPerEntry * NANOS_PER_MILLI, () -> limitApplyRate(node, millisPerEntry));
  }
}
