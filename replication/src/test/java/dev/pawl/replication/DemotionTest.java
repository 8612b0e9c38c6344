package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.SettledMembership;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Groups that demote silent and stopping voters, and promote them again. */
class DemotionTest {
  private TestCluster cluster;

  @Test
  void eachSurvivorRestartsBesideADeadVoterWithAnIntactAnOldAndAnEmptyDisk() {
    startGroup(3, 3);
    List<SimulatedDisk.Copy> oldDisks = copyDisks();
    killAndWaitForVoters(3, 1, 2);

    for (TestNode node : getNodes(1, 2)) {
      node.restart();
      cluster.healAndConverge(getNodes(1, 2));
      node.restartWithDisk(oldDisks.get(node.id - 1));
      cluster.healAndConverge(getNodes(1, 2));
      node.loseDisk(GROUP);
      cluster.healAndConverge(getNodes(1, 2));
    }

    cluster.getNode(3).start();
    waitForVoters(1, 2, 3);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void votersOfAnEarlierDemotionDoNotElectWithoutTheDemotedReplica() {
    startGroup(3, 3);
    killAndWaitForVoters(3, 1, 2);
    List<SimulatedDisk.Copy> oldDisks = copyDisks();
    cluster.getNode(3).start();
    waitForVoters(1, 2, 3);
    killAndWaitForVoters(2, 1, 3);
    cluster.commitCommands(10);

    cluster.network.isolate(cluster.getNode(3));
    getNodes(1, 2).forEach(node -> node.restartWithDisk(oldDisks.get(node.id - 1)));
    cluster.runFor(5_000);

    assertThat(cluster.findLeader(GROUP)).isEmpty();
    assertThat(cluster.getNode(1).getStatus(GROUP).awaitedNodeIds()).containsExactly(3);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void overrideEndsTheWaitOfTwoRestartedVotersForTheDemotedReplica() {
    startGroup(3, 3);
    killAndWaitForVoters(3, 1, 2);
    getNodes(1, 2).forEach(TestNode::restart);
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    cluster.proceedWithout(3);

    cluster.healAndConverge(getNodes(1, 2));
  }

  @Test
  void acceptedLossOfOneOfTwoVotersMakesTheDemotedReplicaVoteAgain() {
    startGroup(3, 3);
    killAndWaitForVoters(3, 1, 2);
    cluster.commitCommands(10);
    cluster.getNode(2).kill();
    cluster.getNode(3).start();
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    cluster.acceptDataLoss(2);
    cluster.healAndConverge(getNodes(1, 3));

    cluster.getNode(2).start();
    cluster.healAndConverge(cluster.getNodes());
  }

  /** Had nodes 2 and 3 committed anything, node 1 would now lose it with the emptied node 2. */
  @Test
  void plainOverrideDoesNotReplaceAVoterThatMayOnlyBeUnreachable() {
    startGroup(3, 3);
    killAndWaitForVoters(3, 1, 2);
    cluster.network.isolate(cluster.getNode(1));
    cluster.getNode(3).start();
    cluster.runFor(3_000);
    cluster.proceedWithout(1);
    cluster.startLoad(50);
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    cluster.getNode(3).kill();
    cluster.getNode(2).loseDisk(GROUP);

    cluster.healAndConverge(getNodes(1, 2));
  }

  @Test
  void votersThatAnOverrideLeftBehindDoNotElectWithEmptiedSurvivors() {
    startGroup(5, 5);
    killAndWaitForVoters(5, 1, 2, 3, 4);
    getNodes(3, 4).forEach(TestNode::kill);
    cluster.getNode(5).start();
    cluster.runFor(3_000);
    cluster.acceptDataLoss(3, 4);
    cluster.healAndConverge(getNodes(1, 2, 5));

    cluster.network.isolate(cluster.getNode(5));
    getNodes(1, 2).forEach(node -> node.loseDisk(GROUP));
    getNodes(3, 4).forEach(TestNode::start);
    cluster.runFor(5_000);

    assertThat(cluster.findLeader(GROUP)).isEmpty();
    cluster.network.heal();
    cluster.runFor(5_000);
    assertThat(cluster.getBlockingFlaggedIds(GROUP)).containsExactly(1, 2);
    cluster.acceptDataLoss(1, 2);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void deposedLeaderCannotDemoteItsSuccessorWithAVoterOnAnOldDisk() {
    startGroup(3, 3);
    TestNode deposed = cluster.getNode(1);
    TestNode restored = cluster.getNode(2);
    TestNode successor = cluster.getNode(3);
    cluster.startLoad(20);
    cluster.network.cutLink(successor, deposed);
    cluster.network.hold(it -> it.hasMembership(Membership::isJoint));
    cluster.waitUntil(
        "node 1 has proposed the demotion",
        () -> deposed.getStatus(GROUP).membership().demoted().contains(3));
    SimulatedDisk.Copy oldDisk = restored.disk.copy();
    cluster.network.heal();
    cluster.network.isolate(deposed);
    deposed.setPaused(true);
    cluster.commitCommands(10);

    cluster.network.isolate(successor);
    restored.restartWithDisk(oldDisk);
    deposed.setPaused(false);
    cluster.network.heal();
    cluster.network.isolate(successor);
    cluster.runFor(5_000);

    assertThat(restored.getStatus(GROUP).isRecovering()).isTrue();
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void leaderProposesNoJointMembershipThatNeedsAVoterThatHasJustDied() {
    startGroup(3, 3);
    cluster.network.isolate(cluster.getNode(3));
    cluster.runFor(1_500);

    cluster.getNode(2).powerOff();
    cluster.runFor(3_000);

    cluster.healAndConverge(getNodes(1, 3));
  }

  @Test
  void demotedReplicaCountsTowardNoCommit() {
    startGroup(3, 3);
    cluster.network.isolate(cluster.getNode(3));
    waitForVoters(1, 2);
    long acknowledgementCount = cluster.getChecker(GROUP).getAcknowledgementCount();

    cluster.network.heal();
    cluster.network.isolate(cluster.getNode(2));
    for (int count = 0; count < 250; count++) {
      cluster.submit(GROUP, HashChainMachine::write);
      cluster.runFor(20);
    }

    assertThat(cluster.getChecker(GROUP).getAcknowledgementCount()).isEqualTo(acknowledgementCount);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void neitherOfTwoVotersIsDemoted() {
    startGroup(3, 3);
    killAndWaitForVoters(3, 1, 2);

    cluster.getNode(2).getHost().prepareStop();
    cluster.runFor(3_000);

    assertThat(getMembership().voters()).containsExactly(1, 2);
    assertThat(cluster.getNode(2).getHost().prepareStop()).isTrue();
  }

  @Test
  void demotionIsNotSupersededByTheAssignmentOfTheSameReplicas() {
    Electorate reduced = new Electorate(List.of(1, 2), List.of(), List.of(3), 1);

    assertThat(new SettledMembership(List.of(1, 2, 3), 2).supersedes(reduced)).isFalse();
    assertThat(new SettledMembership(List.of(1, 2, 4), 2).supersedes(reduced)).isTrue();
  }

  @Test
  void fiveVotersDoNotRestartWithFour() {
    startGroup(5, 5);
    cluster.getNodes().forEach(TestNode::powerOff);
    getNodes(1, 2, 3, 4).forEach(TestNode::start);
    cluster.runFor(5_000);

    assertThat(cluster.findLeader(GROUP)).isEmpty();
  }

  @Test
  void sixVotersShrinkToFourAndNoFurther() {
    startGroup(6, 6);
    killAndWaitForVoters(6, 1, 2, 3, 4, 5);
    killAndWaitForVoters(5, 1, 2, 3, 4);
    cluster.getNode(4).kill();
    cluster.runFor(10_000);

    assertThat(getMembership().voters()).containsExactly(1, 2, 3, 4);
    cluster.healAndConverge(getNodes(1, 2, 3));
  }

  @Test
  void fourVotersRestartWithOneOfTwoDemotedReplicasButNotWithNone() {
    startGroup(6, 6);
    killAndWaitForVoters(6, 1, 2, 3, 4, 5);
    killAndWaitForVoters(5, 1, 2, 3, 4);
    List<SimulatedDisk.Copy> oldDisks = copyDisks();
    cluster.commitCommands(10);
    getNodes(1, 2, 3, 4).forEach(TestNode::powerOff);

    getNodes(1, 2).forEach(node -> node.restartWithDisk(oldDisks.get(node.id - 1)));
    getNodes(3, 4).forEach(TestNode::start);
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    cluster.getNode(5).start();
    cluster.healAndConverge(getNodes(1, 2, 3, 4, 5));
  }

  @Test
  void sixVotersRestartWithFiveOfWhichTwoHaveOldDisksButNotWithFour() {
    startGroup(6, 6);
    List<SimulatedDisk.Copy> oldDisks = copyDisks();
    getNodes(5, 6).forEach(cluster.network::isolate);
    cluster.commitCommands(10);
    cluster.getNodes().forEach(TestNode::powerOff);
    cluster.network.heal();

    getNodes(1, 2).forEach(node -> node.restartWithDisk(oldDisks.get(node.id - 1)));
    getNodes(5, 6).forEach(TestNode::start);
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    cluster.getNode(3).start();
    cluster.healAndConverge(getNodes(1, 2, 3, 5, 6));
  }

  @Test
  void voterThatStaysIsDemotedOnlyOnceTheMoveHasSettled() {
    startGroup(4, 3);
    cluster.move(getNodes(1, 2, 4), 1);
    cluster.getNode(2).kill();
    cluster.runFor(5_000);
    assertThat(getMembership().demoted()).isEmpty();

    cluster.getNode(1).getHost().setSettledVoters(GROUP, List.of(1, 2, 4));

    waitForVoters(1, 4);
  }

  @Test
  void returningReplicaIsPromotedWhileItsReplacementLags() {
    startGroup(4, 3);
    killAndWaitForVoters(3, 1, 2);
    cluster.network.isolate(cluster.getNode(4));
    cluster.startMove(getNodes(1, 2, 4), 1);
    cluster.runFor(1_000);

    cluster.getNode(3).start();
    waitForVoters(1, 2, 3);

    cluster.network.heal();
    waitForVoters(1, 2, 4);
    assertThat(getMembership().getAllMembers()).containsExactly(1, 2, 4);
  }

  @Test
  void stoppingLeaderHandsOverAndStaysDemotedUntilItRestarts() {
    startGroup(3, 3);
    cluster.startLoad(2);
    TestNode leader = cluster.getNode(1);

    while (!leader.getHost().prepareStop()) {
      assertThat(cluster.commitCommands(1)).isLessThan(50);
      assertThat(cluster.events.getNowMillis()).isLessThan(10_000);
    }
    assertThat(getMembership().voters()).containsExactly(2, 3);
    cluster.runFor(3_000);
    assertThat(leader.getStatus(GROUP).awaitsPromotion()).isTrue();

    leader.restart();
    waitForVoters(1, 2, 3);
    assertThat(cluster.getChecker(GROUP).getUnknownOutcomeCount()).isZero();
  }

  @Test
  void stoppingVoterWaitsForThePromotionOfARunningReplica() {
    startGroup(3, 3);
    killAndWaitForVoters(3, 1, 2);
    cluster.startLoad(20);
    TestNode returning = cluster.getNode(3);
    TestNode stopping = cluster.getNode(1);
    returning.start();
    returning.disk.setHung(true);
    cluster.runFor(1_000);

    stopping.getHost().prepareStop();
    cluster.runFor(8_000);
    assertThat(stopping.getHost().prepareStop()).isFalse();
    returning.disk.setHung(false);
    cluster.runFor(3_000);

    assertThat(stopping.getHost().prepareStop()).isTrue();
    assertThat(getMembership().voters()).containsExactly(2, 3);
  }

  @Test
  void nodesThatStopInQuickSuccessionNeitherWaitForNorDemoteOneAnother() {
    startGroup(3, 3);
    for (TestNode node : getNodes(3, 2, 1)) {
      node.getHost().prepareStop();
      node.execute(() -> {});
      cluster.runFor(100);
    }

    cluster.runFor(3 * cluster.config.heartbeatIntervalMillis());

    assertThat(cluster.getNodes()).allMatch(node -> node.getHost().prepareStop());
    assertThat(getMembership().demoted()).isEmpty();
  }

  private void startGroup(int nodeCount, int voterCount) {
    cluster = TestCluster.startPlacedGroup(nodeCount, voterCount);
  }

  private void killAndWaitForVoters(int killedId, Integer... voterIds) {
    cluster.getNode(killedId).kill();
    waitForVoters(voterIds);
  }

  private void waitForVoters(Integer... voterIds) {
    cluster.waitUntil(
        "the voters are " + List.of(voterIds),
        () -> List.of(voterIds).stream().allMatch(id -> hasVoters(id, Set.of(voterIds))));
  }

  private boolean hasVoters(int nodeId, Set<Integer> voterIds) {
    ReplicaStatus status = cluster.getNode(nodeId).getStatus(GROUP);
    return status.isMembershipCommitted()
        && !status.membership().isJoint()
        && Set.copyOf(status.membership().voters()).equals(voterIds);
  }

  private Membership getMembership() {
    return cluster.waitForLeader().getStatus(GROUP).membership();
  }

  private List<SimulatedDisk.Copy> copyDisks() {
    return cluster.getNodes().stream().map(node -> node.disk.copy()).toList();
  }

  private List<TestNode> getNodes(int... nodeIds) {
    return IntStream.of(nodeIds).mapToObj(cluster::getNode).toList();
  }
}
