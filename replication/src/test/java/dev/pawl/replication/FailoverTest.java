package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Elections and handovers. All durations are simulated time. */
class FailoverTest {
  private final TestCluster cluster = TestCluster.startGroup(3, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode preferred = cluster.getNode(2);
  private final TestNode other = cluster.getNode(3);
  private final GroupChecker checker = cluster.getChecker(GROUP);
  private final long term = leader.getStatus(GROUP).term();

  @Test
  void closedConnectionElectsThePreferredVoterWithoutATimeout() {
    leader.kill();

    assertThat(cluster.commitCommands(1)).isLessThan(cluster.config.heartbeatIntervalMillis());
    assertThat(cluster.waitForLeader()).isSameAs(preferred);
  }

  @Test
  void followerWithTheLongerLogWinsWithoutATimeout() {
    cluster.network.cutLink(leader, preferred);
    cluster.commitCommands(2);
    cluster.network.heal();
    leader.kill();

    assertThat(cluster.commitCommands(1)).isLessThan(cluster.config.heartbeatIntervalMillis());
    assertThat(cluster.waitForLeader()).isSameAs(other);
  }

  @Test
  void pausedLeaderIsReplacedAndItsLateWritesAndReadsFail() {
    leader.setPaused(true);
    assertThat(cluster.commitCommands(1)).isLessThan(2 * cluster.config.electionTimeoutMillis());
    cluster.runFor(20_000);
    int machineCount = leader.getCreatedMachineCount();

    leader.getMachine(GROUP).read();
    leader.getMachine(GROUP).write();
    leader.setPaused(false);
    cluster.waitUntil("it is deposed", () -> !leader.isLeading(GROUP));
    cluster.healAndConverge(cluster.getNodes());

    assertThat(checker.getUnknownOutcomeCount()).isEqualTo(2);
    assertThat(leader.getCreatedMachineCount()).isGreaterThan(machineCount);
  }

  @Test
  void reconnectDoesNotDeposeTheLeader() {
    cluster.network.closeConnection(leader.id, preferred.id);
    cluster.network.closeConnection(preferred.id, leader.id);

    assertLeaderUnchanged();
  }

  @Test
  void followerThatCannotHearTheLeaderDoesNotDeposeIt() {
    cluster.network.cutLink(leader, preferred);
    cluster.runFor(5_000);

    assertLeaderUnchanged();
  }

  @Test
  void pauseOfEveryProcessCausesNoElection() {
    cluster.getNodes().forEach(node -> node.setPaused(true));
    cluster.runFor(20_000);
    cluster.getNodes().forEach(node -> node.setPaused(false));

    assertLeaderUnchanged();
  }

  @Test
  void restartOfAFollowerCausesNoElection() {
    preferred.restart();

    assertLeaderUnchanged();
  }

  @Test
  void leaderThatCannotHearItsFollowersStepsDown() {
    cluster.network.cutLink(preferred, leader);
    cluster.network.cutLink(other, leader);

    assertThat(cluster.commitCommands(1)).isLessThan(2 * cluster.config.electionTimeoutMillis());
    assertThat(leader.isLeading(GROUP)).isFalse();
  }

  @Test
  void transferUnderLoadFailsNothingAndKeepsTheStateMachine() {
    cluster.startLoad(1);
    cluster.runFor(100);
    leader.getMachine(GROUP).stageCommand();

    assertThat(leader.getHost().transferLeadership(GROUP, other.id)).isTrue();
    long stallMillis = cluster.waitUntil("the target leads", () -> other.isLeading(GROUP));
    cluster.commitCommands(10);

    assertThat(stallMillis).isLessThan(cluster.config.heartbeatIntervalMillis());
    assertThat(checker.getUnknownOutcomeCount()).isZero();
    assertThat(leader.getCreatedMachineCount()).isEqualTo(1);
  }

  @Test
  void leaderAndTargetPointClientsToTheTargetThroughoutItsCampaign() {
    Replica oldReplica = leader.getMachine(GROUP).getReplica();
    Replica newReplica = other.getMachine(GROUP).getReplica();
    leader.getHost().transferLeadership(GROUP, other.id);
    assertThat(oldReplica.getLeaderId()).isEqualTo(leader.id);
    cluster.waitUntil("the target campaigns", () -> other.getStatus(GROUP).term() > term);

    cluster.waitUntil(
        "the target leads",
        () -> {
          assertThat(oldReplica.getLeaderId()).isEqualTo(other.id);
          assertThat(newReplica.getLeaderId()).isEqualTo(other.id);
          return other.isLeading(GROUP);
        });
  }

  @Test
  void candidateThatCannotWinStopsPointingClientsToItself() {
    leader.getHost().transferLeadership(GROUP, other.id);
    cluster.network.cutLink(other, leader);
    cluster.network.cutLink(other, preferred);
    cluster.waitUntil("the target campaigns", () -> other.getStatus(GROUP).term() > term);

    cluster.runFor(cluster.config.heartbeatIntervalMillis());

    assertThat(other.getMachine(GROUP).getReplica().getLeaderId()).isEqualTo(Replica.NO_NODE);
  }

  @Test
  void transferIsRefusedUntilTheTargetHasAppliedItsLog() {
    other.getMachine(GROUP).setApplyBlocked(true);
    cluster.startLoad(1);
    cluster.runFor(1_000);
    assertThat(leader.getHost().transferLeadership(GROUP, other.id)).isFalse();

    other.getMachine(GROUP).setApplyBlocked(false);
    cluster.runFor(1_000);
    assertThat(leader.getHost().transferLeadership(GROUP, other.id)).isTrue();
  }

  @Test
  void transferToADeadNodeIsAbandoned() {
    other.powerOff();
    assertThat(leader.getHost().transferLeadership(GROUP, other.id)).isTrue();

    assertThat(cluster.commitCommands(1)).isLessThan(2 * cluster.config.heartbeatIntervalMillis());
    assertThat(leader.getHost().transferLeadership(GROUP, other.id)).isFalse();
  }

  @Test
  void leaderWithAHungDiskCommitsOnItsFollowersAndHandsOver() {
    leader.disk.setHung(true);
    cluster.commitCommands(10);
    assertThat(leader.isLeading(GROUP)).isTrue();

    cluster.waitUntil("it hands over", () -> preferred.isLeading(GROUP));
    assertThat(checker.getUnknownOutcomeCount()).isZero();
  }

  @Test
  void slowDiskHandsOverOnceAndIsRefusedLeadership() {
    leader.disk.setExtraLatencyNanos(150 * EventQueue.NANOS_PER_MILLI);
    cluster.startLoad(10);
    cluster.runFor(20_000);

    assertThat(preferred.isLeading(GROUP)).isTrue();
    assertThat(preferred.getStatus(GROUP).term()).isEqualTo(term + 1);
    assertThat(preferred.getHost().transferLeadership(GROUP, leader.id)).isFalse();
  }

  @Test
  void leaderWithAFullDiskHandsOverAndIsRefusedLeadershipUntilThereIsSpace() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode full = cluster.getNode(1);
    full.disk.setFull(true);

    cluster.commitCommands(20);
    TestNode leader = cluster.waitForLeader();
    assertThat(leader).isNotSameAs(full);
    assertThat(leader.getHost().transferLeadership(GROUP, full.id)).isFalse();

    full.disk.setFull(false);
    cluster.runFor(1_000);
    assertThat(leader.getHost().transferLeadership(GROUP, full.id)).isTrue();
  }

  @Test
  void equallySlowDisksCauseNoHandoverAndStillElect() {
    cluster
        .getNodes()
        .forEach(node -> node.disk.setExtraLatencyNanos(400 * EventQueue.NANOS_PER_MILLI));
    cluster.startLoad(10);
    cluster.runFor(10_000);
    assertThat(leader.getStatus(GROUP).term()).isEqualTo(term);

    leader.kill();

    cluster.waitForLeader();
  }

  @Test
  void leaderWhoseClockJumpsStopsStampingAtOnceAndHandsOver() {
    Replica replica = leader.getMachine(GROUP).getReplica();
    other.setClockSkewMillis(-3_600_000);
    cluster.runFor(1_000);
    assertThat(replica.isClockTrusted()).isTrue();
    other.setClockSkewMillis(0);
    cluster.runFor(1_000);

    leader.setClockSkewMillis(3_600_000);

    assertThat(replica.isClockTrusted()).isFalse();
    cluster.waitUntil("it hands over", () -> preferred.isLeading(GROUP));
  }

  @Test
  void clockOfADeadNodeHasNoVote() {
    Replica replica = leader.getMachine(GROUP).getReplica();
    other.setClockSkewMillis(1_800_000);
    cluster.runFor(1_000);
    other.kill();
    cluster.runFor(6_000);

    leader.setClockSkewMillis(1_800_000);

    assertThat(replica.isClockTrusted()).isFalse();
  }

  @Test
  void clockStaysTrustedWhenTheOnlyAgreeingPeerStops() {
    Replica replica = leader.getMachine(GROUP).getReplica();
    other.setClockSkewMillis(7_000);
    cluster.runFor(1_000);
    preferred.kill();
    cluster.runFor(60_000);

    assertThat(replica.isClockTrusted()).isTrue();
    assertThat(leader.getHost().getSkewedClockNodeIds()).containsExactly(other.id);

    leader.setClockSkewMillis(3_600_000);
    assertThat(replica.isClockTrusted()).isFalse();
  }

  @Test
  void groupResumesAfterItsLeaderStallsBesideASkewedClockAndADeadNode() {
    checkGroupResumesBesideASkewedClockAndADeadNode(
        () -> {
          leader.setPaused(true);
          cluster.runFor(6_000);
          leader.setPaused(false);
        });
  }

  @Test
  void groupResumesAfterItsLeaderRestartsBesideASkewedClockAndADeadNode() {
    cluster.hasCatalog = true;
    checkGroupResumesBesideASkewedClockAndADeadNode(leader::restartProcess);
  }

  @Test
  void clockThatHasJumpedDuringAProvenRestartIsNotTrusted() {
    preferred.kill();
    leader.killProcess();
    leader.setClockSkewMillis(7_000);

    leader.start();
    cluster.runFor(10_000);

    assertThat(leader.isNormal(GROUP)).isTrue();
    assertThat(leader.getMachine(GROUP).getReplica().isClockTrusted()).isFalse();
  }

  @Test
  @ExpectedFailure(value = "core2/07", message = "leader with a trusted clock")
  void groupResumesAfterItsLeaderRebootsBesideASkewedClockAndADeadNode() {
    checkGroupResumesBesideASkewedClockAndADeadNode(leader::restart);
  }

  private void checkGroupResumesBesideASkewedClockAndADeadNode(Runnable interruptLeader) {
    other.setClockSkewMillis(7_000);
    cluster.runFor(1_000);
    preferred.kill();
    cluster.runFor(10_000);
    assertThat(hasLeaderWithTrustedClock()).isTrue();

    interruptLeader.run();
    cluster.runFor(60_000);

    assertThat(hasLeaderWithTrustedClock()).as("leader with a trusted clock").isTrue();
  }

  private boolean hasLeaderWithTrustedClock() {
    return cluster
        .findLeader(GROUP)
        .filter(node -> node.getMachine(GROUP).getReplica().isClockTrusted())
        .isPresent();
  }

  private void assertLeaderUnchanged() {
    cluster.runFor(3_000);
    cluster.healAndConverge(cluster.getNodes());
    assertThat(leader.isLeading(GROUP)).isTrue();
    assertThat(cluster.getNodes()).allMatch(node -> node.getStatus(GROUP).term() == term);
  }
}
