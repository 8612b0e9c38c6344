package dev.pawl.replication.group;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.HashChainMachine;
import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.ReplicationConfig;
import dev.pawl.replication.TestCluster;
import dev.pawl.replication.TestNode;
import dev.pawl.replication.quorum.Membership;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Moves, learners and replaced nodes. */
class MembershipChangeTest {
  private final TestCluster cluster = TestCluster.startGroup(6, 3);

  /** The power loss undoes the flush that followed the promotion. */
  @Test
  void overwrittenMembershipGivesWayToTheLastCommittedOneAfterAPowerLoss() {
    TestCluster placed = TestCluster.startPlacedGroup(3, 3);
    TestNode first = placed.getNode(1);
    placed.getNode(3).kill();
    placed.waitUntil(
        "node 3 is demoted", () -> first.getStatus(GROUP).membership().voters().size() == 2);
    placed.runFor(6_000);
    placed.getNode(3).start();
    placed.waitUntil("node 3 is promoted", () -> isSettled(first.getStatus(GROUP)));
    placed.commitCommands(1);
    first.execute(first.getMachine(GROUP)::requestFlush);
    placed.runFor(20);
    placed.network.isolate(first);
    first.getHost().setTargetMembership(GROUP, List.of(1, 3, 2), List.of(), 1);
    placed.runFor(20);
    long lostIndex = first.getStatus(GROUP).lastIndex();
    first.powerOff();
    placed.waitForLeader();

    placed.network.heal();
    first.start();
    placed.waitUntil(
        "the entry is replaced", () -> first.getStatus(GROUP).commitIndex() >= lostIndex);

    assertThat(first.getStatus(GROUP).membership().voters()).containsExactly(1, 2, 3);
  }

  private static boolean isSettled(ReplicaStatus status) {
    Membership membership = status.membership();
    return membership.voters().size() == 3
        && !membership.isJoint()
        && status.isMembershipCommitted();
  }

  @Test
  void groupMovesToDisjointVotersUnderLoad() {
    cluster.startLoad(2);

    cluster.move(getNodes(4, 5, 6), 1);
    getNodes(1, 2, 3).forEach(node -> node.getHost().removeGroup(GROUP));

    cluster.commitCommands(10);
    assertThat(cluster.waitForLeader().id).isEqualTo(4);
    assertThat(cluster.getChecker(GROUP).getUnknownOutcomeCount()).isZero();
  }

  @Test
  void deadVoterIsReplaced() {
    cluster.getNode(3).kill();

    cluster.move(getNodes(1, 2, 4), 1);

    cluster.healAndConverge(getNodes(1, 2, 4));
  }

  @Test
  void deadVoterIsDroppedFirstWhenMostOfTheTargetIsNew() {
    cluster.getNode(3).kill();

    cluster.move(getNodes(1, 4, 5), 1);

    cluster.healAndConverge(getNodes(1, 4, 5));
  }

  @Test
  void twoDeadVotersOfFiveAreReplaced() {
    TestCluster cluster = TestCluster.startPlacedGroup(7, 5);
    cluster.getNode(4).kill();
    cluster.getNode(5).kill();
    cluster.runFor(5_000);
    cluster.commitCommands(1);
    List<TestNode> voters = List.of(1, 2, 3, 6, 7).stream().map(cluster::getNode).toList();

    cluster.move(voters, 1);

    cluster.healAndConverge(voters);
  }

  @Test
  void deadNewcomerIsNotPromoted() {
    cluster.getNode(4).kill();

    cluster.startMove(getNodes(1, 2, 4), 1);
    cluster.runFor(5_000);

    assertThat(cluster.getNode(1).getStatus(GROUP).membership())
        .isEqualTo(new Membership(List.of(1, 2, 3), List.of(), List.of(), List.of(4), 1));
    cluster.move(getNodes(1, 2, 5), 2);
    cluster.healAndConverge(getNodes(1, 2, 5));
  }

  /** The leader misses version 2, which cancels the move, so its learners never change. */
  @Test
  void learnerThatDeletedItsReplicaAndJoinedAgainBecomesAVoter() {
    TestNode learner = cluster.getNode(4);
    cluster.network.isolate(learner);
    cluster.startMove(getNodes(1, 2, 4), 1);
    cluster.runFor(1_000);
    learner.getHost().removeGroup(GROUP);
    cluster.runFor(1_000);

    cluster.startMove(getNodes(1, 2, 4), 3);
    cluster.network.heal();

    cluster.move(getNodes(1, 2, 4), 3);
    cluster.healAndConverge(getNodes(1, 2, 4));
  }

  @Test
  void outdatedTargetDoesNotUndoAMove() {
    cluster.move(getNodes(1, 2, 4), 2);

    cluster.getNode(1).getHost().setTargetMembership(GROUP, List.of(1, 2, 3), List.of(), 1);
    cluster.runFor(5_000);

    assertThat(cluster.getNode(1).getStatus(GROUP).membership().getAllMembers())
        .containsExactly(1, 2, 4);
  }

  @Test
  void rejoinedReplicasIgnoreALeaderOfTheirFormerMembership() {
    TestNode staleLeader = cluster.getNode(1);
    staleLeader.setPaused(true);
    cluster.network.isolate(staleLeader);
    cluster.move(getNodes(4, 5, 6), 1);
    getNodes(2, 3).forEach(node -> node.getHost().removeGroup(GROUP));
    cluster.commitCommands(3);

    getNodes(2, 3).forEach(node -> node.getHost().joinGroup(GROUP, 2));
    cluster.network.heal();
    staleLeader.setPaused(false);
    staleLeader.getMachine(GROUP).write();
    cluster.runFor(5_000);

    assertThat(getNodes(2, 3)).allMatch(node -> node.getStatus(GROUP).lastIndex() == 0);
    cluster.move(getNodes(2, 3, 4), 2);
    cluster.healAndConverge(getNodes(2, 3, 4));
  }

  @Test
  void catalogGrowsFromOneVoterToFiveVotersAndManyLearners() {
    int catalog = Replica.CATALOG_GROUP_ID;
    TestCluster large = new TestCluster(1, 100, ReplicationConfig.DEFAULT);
    TestNode first = large.getNode(1);
    large.bootstrap(catalog, List.of(first));
    large.getNodes().forEach(node -> node.getHost().openGroup(catalog));
    List<Integer> voters = List.of(1, 2, 3, 4, 5);

    first.getHost().setTargetMembership(catalog, voters, TestCluster.getIds(large.getNodes()), 0);
    large.waitUntil("there are five voters", () -> large.hasCommittedVoters(catalog, voters, 0));
    large.runFor(1_000);

    for (int i = 0; i < 5; i++) {
      large.submit(catalog, HashChainMachine::write);
      long delayMillis =
          large.waitUntil(
              "every node has the commit", () -> large.hasConverged(catalog, large.getNodes()));
      assertThat(delayMillis).isLessThan(large.config.heartbeatIntervalMillis() / 4);
    }
  }

  private List<TestNode> getNodes(int... nodeIds) {
    return IntStream.of(nodeIds).mapToObj(cluster::getNode).toList();
  }
}
