package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.pawl.replication.TestNetwork.Transit;
import dev.pawl.replication.quorum.Role;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.LineageResponse;
import dev.pawl.replication.transport.Message.VotePhase;
import dev.pawl.replication.transport.Message.VoteRequest;
import dev.pawl.replication.transport.Message.VoteResponse;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Processes that restart with their markers, on their last machine or on an earlier one. */
class ProvenRestartTest {
  private final TestCluster cluster = TestCluster.startGroup(4, 3);
  private final TestNode a = cluster.getNode(1);
  private final TestNode b = cluster.getNode(2);
  private final TestNode c = cluster.getNode(3);
  private final TestNode d = cluster.getNode(4);
  private final List<TestNode> voters = List.of(a, b, c);

  @BeforeEach
  void provideCatalog() {
    cluster.hasCatalog = true;
  }

  @Test
  void survivorsRestartInTurnAndTogetherBesideADeadVoter() {
    c.kill();

    for (List<TestNode> restarted : List.of(List.of(a), List.of(b), List.of(a, b), List.of(a, b))) {
      restarted.forEach(TestNode::killProcess);
      restarted.forEach(TestNode::start);
      assertThat(cluster.commitCommands(3)).isLessThan(2_000);
    }

    c.start();
    cluster.healAndConverge(voters);
  }

  @Test
  void rebootedReplicaCanBeProvenOnceItHasRecovered() {
    b.restart();
    cluster.healAndConverge(voters);
    cluster.runFor(50);
    a.kill();

    b.restartProcess();

    cluster.healAndConverge(List.of(b, c));
  }

  @Test
  void provenReplicaPollsIfItsPeersHaveRebooted() {
    List.of(a, b).forEach(TestNode::kill);
    c.killProcess();

    voters.forEach(TestNode::start);

    cluster.healAndConverge(voters);
  }

  @Test
  void refusalOfOnePeerKeepsTheProofForAnother() {
    b.killProcess();
    a.restartProcess();
    c.restart();
    cluster.runFor(5_000);
    assertThat(a.getStatus(GROUP).awaitedNodeIds()).containsExactly(b.id);

    c.kill();
    b.start();

    cluster.healAndConverge(List.of(a, b));
  }

  @Test
  void provenReplicaIsWarmOnlyOnceItHasCaughtUp() {
    b.killProcess();
    cluster.commitCommands(5);
    cluster.network.isolate(a);
    cluster.network.hold(it -> !it.isPoll());

    b.start();
    cluster.waitUntil("B is normal", () -> b.isNormal(GROUP));
    cluster.runFor(500);

    assertThat(b.getStatus(GROUP).isWarm()).isFalse();
    cluster.healAndConverge(voters);
    cluster.waitUntil("B is warm", () -> b.getStatus(GROUP).isWarm());
  }

  @Test
  void provenReplicaDoesNotVoteTwiceInOneTerm() {
    // C and then B campaign in one term, and all logs are equal. A votes for B, and restarts before
    // C's request arrives.
    Predicate<Transit> isVote =
        it -> it.getMessage() instanceof VoteRequest vote && vote.phase() == VotePhase.VOTE;
    cluster.network.hold(it -> it.involves(c) && it.getMessage() instanceof VoteRequest);
    assertThat(a.getHost().transferLeadership(GROUP, c.id)).isTrue();
    cluster.waitUntil("C campaigns", () -> c.getStatus(GROUP).role() == Role.CANDIDATE);
    cluster.network.hold(it -> it.involves(c));
    cluster.runFor(2_000);
    assertThat(a.getHost().transferLeadership(GROUP, b.id)).isTrue();
    cluster.network.hold(
        it ->
            it.involves(c)
                || (it.getMessage() instanceof Message.Append append
                    && !append.entries().isEmpty()));
    cluster.waitUntil("B leads", () -> b.getStatus(GROUP).role() == Role.LEADER);
    assertThat(b.getStatus(GROUP).term()).isEqualTo(c.getStatus(GROUP).term());
    cluster.network.hold(it -> !it.isPoll());

    a.restartProcess();
    cluster.waitUntil("A is normal", () -> a.isNormal(GROUP));
    cluster.network.deliverHeld(isVote.and(it -> it.isLink(c, a)));
    cluster.runFor(50);

    assertThat(cluster.network.isHeld(isAnswerToC(true))).isFalse();
    assertThat(cluster.network.isHeld(isAnswerToC(false))).isTrue();
    cluster.healAndConverge(voters);
  }

  @Test
  void staleMarkerIsNotConfirmed() {
    SimulatedDisk.Copy firstMachine = moveAndRecover(b);

    checkRollBackWaits(firstMachine);
  }

  @Test
  void staleMarkerIsNotConfirmedByAVoterThatAnOverrideSkipped() {
    cluster.network.isolate(c);
    SimulatedDisk.Copy firstMachine = b.moveToOtherMachine();
    b.start();
    cluster.runFor(500);
    cluster.proceedWithout(c.id);
    cluster.waitUntil("the moved node recovers", () -> b.isNormal(GROUP));

    checkRollBackWaits(firstMachine);
  }

  @Test
  void overrideWaitsOnlyWhileARunningNodeMayHaveAValidMarkerElsewhere() {
    c.kill();
    b.restart();
    cluster.runFor(20_000);

    for (int count = 0; count < 2; count++) {
      cluster.sendOverride(List.of(c.id), List.of());
      assertThat(b.getHost().getOverrideDelayMillis())
          .isCloseTo(12_000 - count * 5_900L, within(200L));
      cluster.runFor(5_900);
      assertThat(b.isNormal(GROUP)).isFalse();
    }

    assertThat(cluster.commitCommands(3)).isLessThan(3_000);
    cluster.sendOverride(List.of(c.id), List.of());
    assertThat(cluster.getOverrideDelayMillis()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"28000, true", "30000, false"})
  void restartIsProvenOnlyWithinTheLifetimeOfItsMarker(long downtimeMillis, boolean isProven) {
    cluster.runFor(100_000);
    c.kill();
    b.killProcess();
    cluster.runFor(downtimeMillis);

    b.start();
    cluster.runFor(100);
    b.restartProcess();
    cluster.runFor(5_000);

    assertThat(b.isNormal(GROUP)).isEqualTo(isProven);
    c.start();
    cluster.healAndConverge(voters);
  }

  @Test
  void delayedAnswerDoesNotBringAStaleLineageBack() {
    cluster.network.hold(it -> it.isLink(b, c) && it.getMessage() instanceof LineageResponse);
    c.restart();
    cluster.waitUntil("B's answer is delayed", () -> cluster.network.isHeld(_ -> true));
    cluster.runFor(500);
    SimulatedDisk.Copy firstMachine = b.moveToOtherMachine();
    cluster.network.hold(it -> it.involves(b) && it.involves(c) && !it.isPoll());
    b.start();
    cluster.waitUntil("B recovers", () -> b.isNormal(GROUP));
    cluster.network.deliverHeld(it -> it.getMessage() instanceof LineageResponse);
    cluster.runFor(10);

    checkRollBackWaits(firstMachine);
  }

  @Test
  void voterThatALeaderHasPolledForTheMovedNodeDoesNotConfirmIt() {
    cluster.network.cutLink(b, c);
    SimulatedDisk.Copy firstMachine = moveAndRecover(b);

    checkRollBackWaits(firstMachine);
  }

  @Test
  void voterWhoseDiskHungDuringAPollDoesNotConfirmAfterItsOwnRestart() {
    c.disk.setHung(true);
    SimulatedDisk.Copy firstMachine = moveAndRecover(b);
    cluster.network.isolate(c);
    c.killProcess();
    c.disk.setHung(false);
    c.start();

    checkRollBackWaits(firstMachine);
  }

  @Test
  void voterThatAMoveHasReplacedDoesNotConfirm() {
    SimulatedDisk.Copy firstMachine = b.moveToOtherMachine();
    // The new voter's poll cannot complete, so it joins as one that has never had a replica.
    d.getHost().joinGroup(GROUP, 1);
    d.getHost().markIntact(GROUP);
    cluster.move(List.of(a, b, d), 1);
    cluster.network.isolate(c);
    b.start();
    cluster.waitUntil("B recovers", () -> b.isNormal(GROUP));
    cluster.network.isolate(d);
    cluster.commitCommands(5);

    cluster.network.heal();
    cluster.network.isolate(a);
    b.restartWithDisk(firstMachine);
    cluster.runFor(5_000);

    assertThat(b.isNormal(GROUP)).isFalse();
    cluster.healAndConverge(List.of(a, b, d));
  }

  @Test
  void replicasThatAnAcceptedLossHasGivenUpDoNotResumeBesideTheSurvivor() {
    giveUpNodesAAndBWithFrozenMarkers();

    cluster.network.heal();
    List.of(a, b).forEach(TestNode::start);
    cluster.runFor(5_000);

    assertThat(List.of(a, b)).noneMatch(node -> node.isNormal(GROUP));
    cluster.move(voters, 1);
    cluster.healAndConverge(voters);
  }

  @Test
  void replicasThatAnAcceptedLossHasGivenUpDoNotResumeWithoutTheSurvivor() {
    cluster.runFor(100_000);
    giveUpNodesAAndB();

    List.of(a, b).forEach(TestNode::start);
    cluster.runFor(5_000);

    assertThat(List.of(a, b)).noneMatch(node -> node.isNormal(GROUP));
    cluster.network.heal();
    cluster.move(voters, 1);
    cluster.healAndConverge(voters);
  }

  @Test
  void replicasThatHaveResumedWithoutTheSurvivorElectNobodyInItsEpoch() {
    giveUpNodesAAndBWithFrozenMarkers();
    List.of(a, b).forEach(TestNode::start);
    cluster.waitUntil("A is normal", () -> a.isNormal(GROUP) && b.isNormal(GROUP));
    List.of(a, b).forEach(TestNode::restartProcess);
    cluster.waitUntil("B is normal", () -> a.isNormal(GROUP) && b.isNormal(GROUP));

    cluster.network.heal();
    cluster.network.hold(
        it ->
            it.involves(c)
                && !(it.getMessage() instanceof VoteRequest
                    || it.getMessage() instanceof VoteResponse));
    cluster.network.cutLink(a, b);
    cluster.runFor(3_000);
    cluster.network.heal();
    cluster.runFor(5_000);

    assertThat(List.of(a, b)).noneMatch(node -> node.isLeading(GROUP));
    cluster.move(voters, 1);
    cluster.healAndConverge(voters);
  }

  private void giveUpNodesAAndB() {
    cluster.network.isolate(c);
    cluster.commitCommands(5);
    List.of(a, b).forEach(TestNode::killProcess);
    cluster.getChecker(GROUP).allowLoss(cluster.acceptDataLoss(a.id, b.id));
    cluster.commitCommands(3);
  }

  /** As on machines whose clocks stand still, so that the markers do not expire. */
  private void giveUpNodesAAndBWithFrozenMarkers() {
    List.of(a, b).forEach(node -> node.disk.freezeUptime());
    giveUpNodesAAndB();
  }

  private SimulatedDisk.Copy moveAndRecover(TestNode node) {
    SimulatedDisk.Copy firstMachine = node.moveToOtherMachine();
    node.start();
    cluster.waitUntil("the moved node recovers", () -> node.isNormal(GROUP));
    return firstMachine;
  }

  /** A and B commit. B then returns to its first machine, and reaches only C. */
  private void checkRollBackWaits(SimulatedDisk.Copy firstMachine) {
    cluster.network.isolate(c);
    cluster.commitCommands(5);

    b.kill();
    cluster.network.heal();
    cluster.network.isolate(a);
    b.disk.restore(firstMachine);
    b.start();
    cluster.runFor(5_000);

    assertThat(b.isNormal(GROUP)).as("normal on its first machine").isFalse();
    assertThat(b.getStatus(GROUP).awaitedNodeIds()).contains(a.id);
    cluster.healAndConverge(voters);
  }

  private Predicate<Transit> isAnswerToC(boolean isGranted) {
    return it ->
        it.isLink(a, c)
            && it.getMessage() instanceof VoteResponse response
            && response.phase() == VotePhase.VOTE
            && response.isGranted() == isGranted;
  }
}
