package dev.pawl.replication.recovery;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.DataLossTest;
import dev.pawl.replication.HashChainMachine;
import dev.pawl.replication.TestCluster;
import dev.pawl.replication.TestNetwork.Transit;
import dev.pawl.replication.TestNode;
import dev.pawl.replication.quorum.Role;
import dev.pawl.replication.transport.Message.VotePhase;
import dev.pawl.replication.transport.Message.VoteRequest;
import dev.pawl.replication.transport.Message.VoteResponse;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replicas that return with an old or empty disk. */
class RecoveryTest {
  @Test
  void rolledBackVotersDoNotElectASecondLeaderInOneTerm() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode c = cluster.getNode(1);
    TestNode a = cluster.getNode(2);
    TestNode b = cluster.getNode(3);
    SimulatedDisk.Copy oldDiskOfB = b.disk.copy();
    SimulatedDisk.Copy oldDiskOfC = c.disk.copy();
    Predicate<Transit> isVoteTraffic =
        it ->
            it.involves(a)
                && (it.getMessage() instanceof VoteRequest
                    || it.getMessage() instanceof VoteResponse);
    Predicate<Transit> isCutOff = it -> it.involves(a) && !it.isPoll();

    // A campaigns in term T, and its requests are delayed. B wins T and commits.
    cluster.network.hold(isVoteTraffic);
    c.getHost().transferLeadership(GROUP, a.id);
    cluster.waitUntil("A campaigns", () -> a.getStatus(GROUP).role() == Role.CANDIDATE);
    cluster.network.hold(isCutOff);
    cluster.runFor(2_000);
    assertThat(c.getHost().transferLeadership(GROUP, b.id)).isTrue();
    cluster.waitUntil("B leads", () -> b.isLeading(GROUP));
    cluster.commitCommands(3);
    long term = a.getStatus(GROUP).term();
    assertThat(b.getStatus(GROUP).term()).isEqualTo(term);

    // C rolls back, polls, receives A's request, and recovers from B.
    cluster.network.hold(isCutOff.or(it -> !it.isPoll()));
    c.restartWithDisk(oldDiskOfC);
    cluster.runFor(300);
    cluster.network.deliverHeld(it -> it.isLink(a, c) && isRequestOfPhase(it, VotePhase.VOTE));
    cluster.runFor(10);
    cluster.network.hold(isCutOff);
    cluster.waitUntil("C recovers", () -> c.isNormal(GROUP));

    // B rolls back, polls, and receives A's request.
    cluster.network.hold(it -> !it.isPoll());
    b.restartWithDisk(oldDiskOfB);
    cluster.runFor(300);
    cluster.network.deliverHeld(it -> it.isLink(a, b) && isRequestOfPhase(it, VotePhase.VOTE));
    cluster.runFor(10);

    assertThat(cluster.network.isHeld(it -> it.isLink(c, a) && isVoteResponse(it, false))).isTrue();
    assertThat(cluster.network.isHeld(it -> it.isLink(b, a) && isVoteResponse(it, false))).isTrue();
    assertThat(cluster.network.isHeld(it -> it.involves(a) && isVoteResponse(it, true))).isFalse();
    cluster.network.deliverHeld(it -> true);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void leaderPollsAVoterThatARestartedReplicaCannotReach() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode restarted = cluster.getNode(2);
    cluster.network.cutLink(restarted, cluster.getNode(3));

    restarted.restartWithDisk(restarted.disk.copy());

    cluster.waitUntil("node 2 recovers", () -> restarted.isNormal(GROUP));
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void leaderDoesNotPollForAReplicaWhileAnotherVoterIsUnreachable() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode restarted = cluster.getNode(2);
    cluster.network.isolate(cluster.getNode(3));

    restarted.restartWithDisk(restarted.disk.copy());
    cluster.runFor(20_000);

    assertThat(restarted.isNormal(GROUP)).isFalse();
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void pollWhoseAnswersWereNeverValidTogetherDoesNotCompleteUnderAStaleLeader() {
    TestCluster cluster = TestCluster.startGroup(5, 5);
    TestNode a = cluster.getNode(1);
    TestNode b = cluster.getNode(2);
    TestNode e = cluster.getNode(3);
    TestNode c = cluster.getNode(4);
    TestNode d = cluster.getNode(5);
    List<SimulatedDisk.Copy> oldDisks = Stream.of(c, d, e).map(node -> node.disk.copy()).toList();
    long staleTerm = a.getStatus(GROUP).term();
    Predicate<Transit> crossesSides =
        it -> (it.involves(a) || it.involves(b)) && (it.involves(d) || it.involves(e));
    Predicate<Transit> isSeparated = crossesSides.and(it -> !it.isPoll());

    // A is a stale leader. E commits on C, D and E.
    cluster.network.hold(it -> it.involves(a) || it.involves(b));
    a.setPaused(true);
    b.setPaused(true);
    assertThat(cluster.waitForLeader()).isSameAs(e);
    cluster.commitCommands(3);

    // C and D roll back. C polls A, B and D.
    cluster.network.hold(isSeparated.or(it -> it.involves(e)));
    c.restartWithDisk(oldDisks.get(0));
    d.restartWithDisk(oldDisks.get(1));
    a.setPaused(false);
    b.setPaused(false);
    cluster.runFor(250);
    assertThat(c.getStatus(GROUP).awaitedNodeIds()).containsExactly(e.id);

    // D recovers from E. Then E rolls back, and answers C.
    cluster.network.hold(isSeparated.or(it -> it.involves(e) && it.involves(c)));
    cluster.waitUntil("D recovers", () -> d.isNormal(GROUP));
    assertThat(c.getStatus(GROUP).leaderId()).isEqualTo(a.id);
    cluster.network.hold(isSeparated.or(it -> it.involves(d) && (it.involves(e) || !it.isPoll())));
    e.restartWithDisk(oldDisks.get(2));
    cluster.waitUntil(
        "C moves on", () -> c.isNormal(GROUP) || c.getStatus(GROUP).term() > staleTerm);

    assertThat(c.isNormal(GROUP)).isFalse();
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void replicaRolledBackToAnOldMembershipPollsTheLeadersVoters() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    TestNode b = cluster.getNode(2);
    TestNode c = cluster.getNode(3);
    TestNode d = cluster.getNode(4);
    SimulatedDisk.Copy oldDiskOfC = c.disk.copy();

    // The group moves from ABC to BCD, and D replaces B as leader.
    cluster.move(List.of(b, d, c), 1);
    cluster.runFor(1_000);
    assertThat(cluster.waitForLeader()).isSameAs(b);
    cluster.network.isolate(b);
    b.setPaused(true);
    assertThat(cluster.waitForLeader()).isSameAs(d);
    cluster.commitCommands(3);
    long acknowledgedCount = cluster.getChecker(GROUP).getAcknowledgedCount();

    // C rolls back to ABC, and reaches only A and B.
    cluster.network.heal();
    cluster.network.isolate(d);
    cluster.network.hold(it -> !it.isPoll());
    c.restartWithDisk(oldDiskOfC);
    b.setPaused(false);
    cluster.runFor(300);
    cluster.network.hold(it -> false);
    b.getMachine(GROUP).write();
    cluster.runFor(3_000);

    assertThat(c.getStatus(GROUP).leaderId()).isEqualTo(b.id);
    assertThat(c.getStatus(GROUP).awaitedNodeIds()).containsExactly(d.id);
    assertThat(cluster.getChecker(GROUP).getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    cluster.healAndConverge(List.of(b, c, d));
  }

  @Test
  void fullRestartWithOneEmptyDiskKeepsEveryAcknowledgedCommand() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    cluster.network.isolate(cluster.getNode(2));
    cluster.commitCommands(20);
    cluster.getNodes().forEach(TestNode::powerOff);
    cluster.getNode(1).disk.wipe();

    cluster.network.heal();
    cluster.getNodes().forEach(TestNode::start);
    cluster.bootstrap(GROUP, cluster.getNodes());

    assertThat(cluster.waitForLeader().id).isEqualTo(3);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void nonVoterWithTheOnlyCompleteLogEndsAFullRestart() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    TestNode leader = cluster.getNode(1);
    TestNode demoted = cluster.getNode(3);
    cluster.network.hold(
        it -> it.receiverId() != demoted.id && DataLossTest.leavesJointConsensus(it));
    cluster.getNode(4).getHost().joinGroup(GROUP, 1);
    leader.getHost().setTargetMembership(GROUP, List.of(1, 2, 4), List.of(demoted.id), 1);
    cluster.waitUntil("the last entry is sent", () -> cluster.network.isHeld(it -> true));
    SimulatedDisk.Copy diskWithoutLastEntry = leader.disk.copy();
    cluster.runFor(20);

    cluster.getNodes().forEach(TestNode::powerOff);
    leader.disk.restore(diskWithoutLastEntry);
    cluster.network.heal();
    cluster.getNodes().forEach(TestNode::start);

    assertThat(cluster.waitForLeader()).isSameAs(demoted);
    cluster.waitUntil(
        "it hands over to a voter",
        () -> Stream.of(1, 2, 4).anyMatch(id -> cluster.getNode(id).isLeading(GROUP)));
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void restartWhileAnotherIsDownWaitsForThatNodeUntilTheOverride() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode down = cluster.getNode(3);
    down.kill();
    cluster.commitCommands(3);
    long acknowledgedCount = cluster.getChecker(GROUP).getAcknowledgedCount();
    cluster.getNode(2).restart();
    cluster.submit(GROUP, HashChainMachine::write);
    cluster.runFor(5_000);
    assertThat(cluster.getChecker(GROUP).getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    assertThat(cluster.getNode(2).getStatus(GROUP).awaitedNodeIds()).containsExactly(down.id);

    cluster.proceedWithout(down.id);

    cluster.commitCommands(3);
    down.start();
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void nodeThatReturnsAfterAnOverrideGivesUpItsCommittedEntries() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode excluded = cluster.getNode(1);
    SimulatedDisk.Copy oldDisk = cluster.getNode(2).disk.copy();
    cluster.network.isolate(cluster.getNode(3));
    cluster.commitCommands(20);
    cluster.runFor(4_000);
    excluded.setPaused(true);
    cluster.network.heal();
    cluster.network.isolate(excluded);
    cluster.getNode(2).restartWithDisk(oldDisk);

    cluster.getChecker(GROUP).allowLoss(cluster.proceedWithout(excluded.id));
    cluster.commitCommands(5);
    cluster.network.heal();
    excluded.setPaused(false);

    cluster.waitUntil(
        "the replicas converge", () -> cluster.hasConverged(GROUP, cluster.getNodes()));
    assertThat(excluded.getMachine(GROUP).getCommandCount()).isLessThan(20);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void survivorOfALostMajorityLeadsOnlyOnceBothNodesAreDeclaredLost() {
    TestCluster cluster = TestCluster.startGroup(5, 3);
    TestNode survivor = cluster.getNode(3);
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();

    cluster.acceptDataLoss(1);
    cluster.proceedWithout(2);
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    cluster.acceptDataLoss(2);
    cluster.commitCommands(3);
    List<TestNode> voters = List.of(survivor, cluster.getNode(4), cluster.getNode(5));
    cluster.move(voters, 1);
    cluster.healAndConverge(voters);
  }

  @Test
  void nodesThatWereDeclaredLostGiveUpTheirEntriesIfTheyReturn() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode survivor = cluster.getNode(3);
    List<TestNode> lostNodes = cluster.getNodes().subList(0, 2);
    cluster.network.isolate(survivor);
    cluster.commitCommands(20);
    cluster.runFor(4_000);
    lostNodes.forEach(TestNode::kill);
    cluster.getChecker(GROUP).allowLoss(cluster.acceptDataLoss(1, 2));
    cluster.commitCommands(3);

    cluster.network.heal();
    lostNodes.forEach(TestNode::start);
    cluster.move(cluster.getNodes(), 1);

    cluster.healAndConverge(cluster.getNodes());
    assertThat(lostNodes).allMatch(node -> node.getMachine(GROUP).getCommandCount() < 20);
  }

  @Test
  void groupDoesNotStartUntilEveryInitialVoterHasBootstrappedIt() {
    TestCluster cluster = new TestCluster(1, 3, TestCluster.SMALL_CONFIG);
    cluster.getNode(1).getHost().bootstrapGroup(GROUP, List.of(1, 2, 3));
    cluster.getNode(2).getHost().bootstrapGroup(GROUP, List.of(1, 2, 3));
    cluster.getNode(3).getHost().openGroup(GROUP);
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    cluster.getNode(3).getHost().bootstrapGroup(GROUP, List.of(1, 2, 3));

    cluster.healAndConverge(cluster.getNodes());
  }

  private static boolean isRequestOfPhase(Transit transit, VotePhase phase) {
    return transit.getMessage() instanceof VoteRequest request && request.phase() == phase;
  }

  private static boolean isVoteResponse(Transit transit, boolean isGranted) {
    return transit.getMessage() instanceof VoteResponse response
        && response.phase() == VotePhase.VOTE
        && response.isGranted() == isGranted;
  }
}
