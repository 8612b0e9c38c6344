package dev.pawl.replication;

import static dev.pawl.replication.DataLossTest.assertWaits;
import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.Role;
import dev.pawl.replication.quorum.SettledMembership;
import dev.pawl.replication.transport.Message;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows an operator's override: history epochs, and replicas that return. */
class OverrideTest {
  private static final int CATALOG = Replica.CATALOG_GROUP_ID;

  @Test
  void acceptedLossContinuesFromTheSurvivorInANewEpoch() {
    TestCluster cluster = startWithStaleSurvivor();
    long survivingIndex = cluster.getNode(3).getStatus(GROUP).lastIndex();

    long epoch = acceptLoss(cluster, 1, 2);

    cluster.healAndConverge(cluster.getNodes());
    assertEpochs(cluster, new HistoryEpochs.Start(epoch, survivingIndex + 1));
    assertThat(cluster.getNodes()).noneMatch(node -> node.getStatus(GROUP).hasLostData());
  }

  @Test
  void epochsSurviveFlushesRestartsAndSnapshots() {
    TestCluster cluster = startWithStaleSurvivor();
    long survivingIndex = cluster.getNode(3).getStatus(GROUP).lastIndex();
    long epoch = acceptLoss(cluster, 1, 2);
    cluster.commitCommands(300);
    cluster.runFor(20_000);

    cluster.getNodes().forEach(TestNode::restart);
    cluster.getNode(1).loseDisk(GROUP);

    cluster.healAndConverge(cluster.getNodes());
    assertEpochs(cluster, new HistoryEpochs.Start(epoch, survivingIndex + 1));
  }

  @Test
  void secondLossOfTheSameSuffixNeedsAnotherOverrideAndGetsAnotherEpoch() {
    TestCluster cluster = startWithStaleSurvivor();
    SimulatedDisk.Copy staleDisk = cluster.getNode(3).disk.copy();
    long survivingIndex = cluster.getNode(3).getStatus(GROUP).lastIndex();
    long firstEpoch = acceptLoss(cluster, 1, 2);
    cluster.healAndConverge(cluster.getNodes());

    cluster.getNode(1).loseDisk(GROUP);
    cluster.getNode(2).loseDisk(GROUP);
    cluster.getNode(3).restartWithDisk(staleDisk);
    assertWaits(cluster, 1, 2);
    long secondEpoch = acceptLoss(cluster, 1, 2);

    cluster.healAndConverge(cluster.getNodes());
    assertThat(secondEpoch).isGreaterThan(firstEpoch);
    assertEpochs(cluster, new HistoryEpochs.Start(secondEpoch, survivingIndex + 1));
  }

  @Test
  void overrideDoesNotCoverAReplicaThatIsDeletedAfterIt() {
    TestCluster cluster = startWithStaleSurvivor();
    acceptLoss(cluster, 1, 2);
    cluster.healAndConverge(cluster.getNodes());

    for (TestNode node : cluster.getNodes().subList(0, 2)) {
      node.getHost().removeGroup(GROUP);
      node.getHost().openGroup(GROUP);
    }

    assertWaits(cluster, 1, 2);
  }

  /** Node 1 never hears that node 3 is back, so its override stays in force. */
  @Test
  void overrideDoesNotCoverAVoterThatLostDataAfterIt() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode isolated = cluster.getNode(1);
    TestNode excluded = cluster.getNode(3);
    excluded.setPaused(true);
    cluster.network.isolate(excluded);
    cluster.getNode(2).restart();
    cluster.proceedWithout(excluded.id);
    cluster.commitCommands(3);
    SimulatedDisk.Copy oldDisk = cluster.getNode(2).disk.copy();
    cluster.network.heal();
    cluster.network.isolate(isolated);
    excluded.setPaused(false);
    cluster.runFor(3_000);
    cluster.commitCommands(10);
    long acknowledgedCount = cluster.getChecker(GROUP).getAcknowledgedCount();

    cluster.network.heal();
    cluster.network.hold(it -> it.involves(excluded) && (it.involves(isolated) || !it.isPoll()));
    cluster.getNode(2).restartWithDisk(oldDisk);
    cluster.runFor(10_000);

    assertThat(isolated.getStatus(GROUP).role()).isNotEqualTo(Role.LEADER);
    cluster.healAndConverge(cluster.getNodes());
    assertThat(isolated.getMachine(GROUP).getCommandCount()).isGreaterThan(acknowledgedCount);
  }

  @Test
  void overrideWithoutAcceptedLossDoesNotHelpAnEmptyVoterBesideADownOne() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    cluster.getNode(3).kill();
    cluster.getNode(2).loseDisk(GROUP);

    cluster.proceedWithout(3);
    assertWaits(cluster, 2);

    cluster.acceptDataLoss(2, 3);
    cluster.commitCommands(3);
  }

  @Test
  void earlierAcceptedLossDoesNotTurnAPlainOverrideIntoOne() {
    TestCluster cluster = startWithStaleSurvivor();
    acceptLoss(cluster, 1, 2);
    cluster.healAndConverge(cluster.getNodes());
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.runFor(3_000);

    cluster.proceedWithout(1, 2);
    cluster.runFor(5_000);

    assertThat(cluster.findLeader(GROUP)).isEmpty();
  }

  @Test
  void plainOverrideDoesNotExtendAnAcceptedLossToAReplicaThatWasDeletedSince() {
    TestCluster cluster = startWithStaleSurvivor();
    acceptLoss(cluster, 1, 2);
    cluster.healAndConverge(cluster.getNodes());
    cluster.network.isolate(cluster.getNode(1));
    cluster.commitCommands(10);
    cluster.getNode(3).kill();
    cluster.getNode(2).getHost().removeGroup(GROUP);
    cluster.getNode(2).getHost().openGroup(GROUP);
    cluster.network.heal();

    cluster.proceedWithout(3);

    assertWaits(cluster, 2);
    acceptLoss(cluster, 2, 3);
    cluster.commitCommands(3);
  }

  @Test
  void electionWithoutAVoterStartsAnEpochEvenIfEveryPollHadCompleted() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    cluster.network.hold(it -> !it.isPoll());
    cluster.getNodes().forEach(TestNode::restart);
    cluster.runFor(3_000);
    cluster.getNode(3).kill();
    cluster.network.heal();

    long epoch = cluster.proceedWithout(3);

    assertThat(cluster.waitForLeader().getMachine(GROUP).getReplica().getHistoryEpoch())
        .isEqualTo(epoch);
  }

  @Test
  void groupThatDoesNotWaitStaysInItsEpoch() {
    TestCluster cluster = TestCluster.startGroup(3, 3);

    cluster.getNode(1).loseDisk(GROUP);
    cluster.acceptDataLoss(1);

    cluster.healAndConverge(cluster.getNodes());
    assertEpochs(cluster);
  }

  /** The lost successor may have acknowledged them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void staleLeadersUncommittedCommandsAreKept(int firstCampaignerId) {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    long survivingCount = cluster.getNode(1).getMachine(GROUP).getCommandCount();
    DataLossTest.commitWithoutPausedLeader(cluster);
    cluster.getNode(2).loseDisk(GROUP);
    cluster.getNode(3).loseDisk(GROUP);
    DataLossTest.resumeStaleLeader(cluster);
    assertWaits(cluster, 2, 3);
    long proposedCount = cluster.getNode(1).getMachine(GROUP).getCommandCount();
    assertThat(proposedCount).isGreaterThan(survivingCount);

    cluster.network.hold(
        it ->
            it.getMessage() instanceof Message.VoteRequest
                && it.envelope().senderId() != firstCampaignerId);
    acceptLoss(cluster, 2, 3);
    cluster.runFor(3_000);
    cluster.network.heal();

    assertThat(cluster.waitForLeader().getMachine(GROUP).getCommandCount())
        .isEqualTo(proposedCount);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void partitionWhoseVotersAreAllEmptyStartsAgainOnlyAfterTheOverride() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    for (TestNode node : cluster.getNodes()) {
      node.loseDisk(GROUP);
      node.getHost().confirmMembership(GROUP, new SettledMembership(List.of(1, 2, 3), 7));
    }
    assertWaits(cluster, 1, 2, 3);

    long epoch = acceptLoss(cluster, 1, 2, 3);

    cluster.healAndConverge(cluster.getNodes());
    assertEpochs(cluster, new HistoryEpochs.Start(epoch, 1));
  }

  /** The settled voters are outdated if the catalog has lost the partition's last move. */
  @Test
  void emptyVotersDoNotStartAgainWhileAnotherNodeHoldsTheLog() {
    TestCluster cluster = TestCluster.startGroup(6, 3);
    List<TestNode> formerVoters = cluster.getNodes().subList(3, 6);
    for (TestNode node : formerVoters) {
      node.getHost().openGroup(GROUP);
      node.getHost().confirmMembership(GROUP, new SettledMembership(List.of(4, 5, 6), 0));
    }

    cluster.acceptDataLoss(4, 5, 6);
    cluster.runFor(5_000);

    assertThat(formerVoters).allMatch(node -> node.getStatus(GROUP).lastIndex() == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void catalogContinuesFromALearnerThatHasTheNewestLog(int lostCount) {
    TestCluster cluster = new TestCluster(1, 4, TestCluster.SMALL_CONFIG);
    cluster.bootstrap(CATALOG, cluster.getNodes().subList(0, 3));
    for (TestNode node : cluster.getNodes()) {
      node.getHost().openGroup(CATALOG);
      node.getHost().setTargetMembership(CATALOG, List.of(1, 2, 3), List.of(4), 1);
    }
    cluster.waitUntil("the learner is normal", () -> cluster.getNode(4).isNormal(CATALOG));
    cluster.getNode(3).kill();
    cluster.runFor(3_000);
    cluster.submit(CATALOG, HashChainMachine::write);
    cluster.runFor(1_000);
    assertThat(cluster.getChecker(CATALOG).getAcknowledgedCount()).isEqualTo(1);

    cluster.getNode(3).start();
    cluster.getNode(4).restart();
    List<TestNode> lostNodes = cluster.getNodes().subList(0, lostCount);
    lostNodes.forEach(node -> node.loseDisk(CATALOG));
    cluster.applyOverride(List.of(), TestCluster.getIds(lostNodes));

    cluster.waitUntil(
        "all have the command", () -> cluster.hasConverged(CATALOG, cluster.getNodes()));
  }

  /** Node 3, the only voter with data, does not know that node 4 has replaced node 2. */
  @Test
  void learnerCampaignsIfTheSurvivingVoterHasASupersededMembership() {
    TestCluster cluster = new TestCluster(1, 4, TestCluster.SMALL_CONFIG);
    cluster.bootstrap(CATALOG, cluster.getNodes().subList(0, 3));
    cluster.waitUntil("node 3 is normal", () -> cluster.getNode(3).isNormal(CATALOG));
    cluster.getNode(4).getHost().openGroup(CATALOG);
    cluster.runFor(1_000);
    SimulatedDisk.Copy oldDisk = cluster.getNode(3).disk.copy();
    List<Integer> voters = List.of(1, 3, 4);
    cluster
        .getNodes()
        .forEach(it -> it.getHost().setTargetMembership(CATALOG, voters, List.of(2), 1));
    cluster.runFor(5_000);
    assertThat(cluster.hasCommittedVoters(CATALOG, voters, 1)).isTrue();

    cluster.getNode(1).loseDisk(CATALOG);
    cluster.getNode(4).loseDisk(CATALOG);
    cluster.getNode(3).restartWithDisk(oldDisk);
    cluster.getNode(2).restart();
    cluster
        .getNodes()
        .forEach(it -> it.getHost().confirmMembership(CATALOG, new SettledMembership(voters, 2)));
    cluster.acceptDataLoss(1, 4);

    cluster.waitUntil("all are normal", () -> cluster.hasConverged(CATALOG, cluster.getNodes()));
  }

  /** The survivor's unreplicated entries of the old epoch reach past node 3's commit index. */
  @Test
  void replicaThatCommittedOverTheSurvivorsUnreplicatedEntriesIsReplaced() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode survivor = cluster.getNode(1);
    TestNode returning = cluster.getNode(3);
    cluster.network.isolate(survivor);
    for (int i = 0; i < 10; i++) {
      cluster.submit(GROUP, HashChainMachine::write);
      cluster.runFor(20);
    }
    survivor.kill();
    cluster.commitCommands(1);
    cluster.runFor(1_000);
    cluster.network.heal();
    cluster.network.isolate(returning);
    returning.setPaused(true);
    cluster.getNode(2).loseDisk(GROUP);
    survivor.start();
    cluster.runFor(1_000);
    assertThat(survivor.getStatus(GROUP).lastIndex())
        .isGreaterThanOrEqualTo(returning.getStatus(GROUP).commitIndex());
    cluster.getChecker(GROUP).allowLoss(cluster.applyOverride(List.of(3), List.of(2, 3)));
    cluster.commitCommands(1);

    returning.setPaused(false);

    cluster.healAndConverge(cluster.getNodes());
  }

  /** The voters return with old disks, which carry no flag, after an override that lost nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void divergenceThatNoOverrideExplainsStopsTheLeader(boolean hasLaterOverride) {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    cluster.getNode(3).kill();
    cluster.getNode(2).restart();
    cluster.proceedWithout(3);
    cluster.commitCommands(3);
    cluster.getNode(3).start();
    cluster.runFor(61_000);
    TestNode witness = cluster.getNode(4);
    witness.getHost().openGroup(GROUP);
    List<TestNode> voters = cluster.getNodes().subList(0, 3);
    voters.forEach(it -> it.getHost().setTargetMembership(GROUP, List.of(1, 2, 3), List.of(4), 1));
    cluster.waitUntil("the learner is normal", () -> witness.isNormal(GROUP));
    List<SimulatedDisk.Copy> oldDisks = voters.stream().map(node -> node.disk.copy()).toList();
    cluster.commitCommands(3);
    cluster.runFor(1_000);
    cluster.network.isolate(witness);
    cluster.getChecker(GROUP).forgetHistory();
    voters.forEach(TestNode::kill);
    voters.forEach(node -> node.restartWithDisk(oldDisks.get(node.id - 1)));
    cluster.commitCommands(10);
    if (hasLaterOverride) {
      cluster.getNode(3).kill();
      cluster.getNode(2).restart();
      cluster.applyOverride(List.of(3, 4), List.of());
      cluster.commitCommands(3);
    }

    cluster.network.heal();

    assertThatThrownBy(() -> cluster.runFor(5_000))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContainingAll("node 4 has committed entry", "no override has given it up");
  }

  /** Nodes 1 and 2 have lost their disks, and with them 10 commands that node 3 lacks. */
  private static TestCluster startWithStaleSurvivor() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    cluster.getNode(3).kill();
    cluster.commitCommands(10);
    cluster.getNode(1).loseDisk(GROUP);
    cluster.getNode(2).loseDisk(GROUP);
    cluster.getNode(3).start();
    assertWaits(cluster, 1, 2);
    return cluster;
  }

  private static long acceptLoss(TestCluster cluster, Integer... nodeIds) {
    long epoch = cluster.acceptDataLoss(nodeIds);
    cluster.getChecker(GROUP).allowLoss(epoch);
    return epoch;
  }

  private static void assertEpochs(TestCluster cluster, HistoryEpochs.Start... expected) {
    assertThat(cluster.getNodes())
        .extracting(node -> node.getMachine(GROUP).getReplica().getHistoryEpochs())
        .containsOnly(new HistoryEpochs(List.of(expected)));
  }
}
