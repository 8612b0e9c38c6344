package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.TestNetwork.Transit;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.Role;
import dev.pawl.replication.transport.Message.PollResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Groups in which most of the voters have lost their disks, and no operator intervenes. */
public class DataLossTest {
  @Test
  void twoEmptyVotersDoNotElectTheStaleThird() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    cluster.getNode(3).kill();
    cluster.commitCommands(10);

    cluster.getNode(1).loseDisk(GROUP);
    cluster.getNode(2).loseDisk(GROUP);
    cluster.getNode(3).start();

    assertWaits(cluster, 1, 2);
    assertThat(cluster.findLeader(GROUP)).isEmpty();
  }

  /** No election follows the loss, so a rule about votes cannot prevent it. */
  @Test
  void staleLeaderDoesNotMakeTwoEmptyFollowersNormal() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    commitWithoutPausedLeader(cluster);

    cluster.getNode(2).loseDisk(GROUP);
    cluster.getNode(3).loseDisk(GROUP);
    resumeStaleLeader(cluster);

    assertWaits(cluster, 2, 3);
    assertThat(cluster.getNode(1).getStatus(GROUP).role()).isEqualTo(Role.LEADER);
  }

  @Test
  void flagSurvivesARestartAfterTheStaleLogWasCopied() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    commitWithoutPausedLeader(cluster);
    cluster.getNode(2).loseDisk(GROUP);
    cluster.getNode(3).loseDisk(GROUP);
    resumeStaleLeader(cluster);
    cluster.runFor(3_000);
    assertThat(cluster.getNode(2).getStatus(GROUP).lastIndex()).isPositive();

    cluster.getNodes().forEach(TestNode::restart);

    assertWaits(cluster, 2, 3);
  }

  /** Node 1 alone intersects every majority of the half {1, 2}, but not of {1, 2, 3}. */
  @Test
  void flaggedMajorityOfTheOutgoingHalfBlocksAJointMembership() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode staleLeader = cluster.getNode(1);
    cluster.network.hold(it -> it.hasMembership(Membership::isJoint));
    staleLeader.getHost().setTargetMembership(GROUP, List.of(1, 2), List.of(), 1);
    cluster.waitUntil("it is joint", () -> staleLeader.getStatus(GROUP).membership().isJoint());
    cluster.network.heal();
    cluster.network.isolate(staleLeader);
    commitWithoutPausedLeader(cluster);

    cluster.getNode(2).loseDisk(GROUP);
    cluster.getNode(3).loseDisk(GROUP);
    resumeStaleLeader(cluster);

    assertWaits(cluster, 2, 3);
  }

  /** Of the halves {1, 2, 4} and {1, 2, 3}, only the first has a flagged majority. */
  @Test
  void joiningReplicaIsFlaggedAndBlocksTheIncomingHalf() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    cluster.network.hold(it -> it.receiverId() != 4 && leavesJointConsensus(it));
    cluster.startMove(List.of(cluster.getNode(1), cluster.getNode(2), cluster.getNode(4)), 1);
    cluster.waitUntil(
        "the move ends", () -> cluster.hasCommittedVoters(GROUP, List.of(1, 2, 4), 1));
    cluster.network.hold(it -> it.involves(cluster.getNode(2)) || it.involves(cluster.getNode(3)));
    cluster.commitCommands(10);

    cluster.getNode(1).loseDisk(GROUP);
    cluster.getNode(4).restartWithEmptyDisk();
    cluster.getNode(4).getHost().joinGroup(GROUP, 1);
    cluster.network.hold(_ -> false);

    assertThat(cluster.getNode(2).getStatus(GROUP).membership().isJoint()).isTrue();
    assertWaits(cluster, 1, 4);
  }

  /** The catalog may still list a group as new after its first commits. */
  @Test
  void bootstrappingAgainDoesNotHideALoss() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    cluster.getNode(3).kill();
    cluster.commitCommands(10);

    cluster.getNode(1).restartWithEmptyDisk();
    cluster.getNode(2).restartWithEmptyDisk();
    cluster.getNode(3).start();
    cluster.bootstrap(GROUP, cluster.getNodes());

    assertWaits(cluster, 1, 2);
  }

  @Test
  void threeOfFiveEmptyVotersWaitButTwoDoNot() {
    TestCluster cluster = TestCluster.startGroup(5, 5);
    cluster.getNode(1).loseDisk(GROUP);
    cluster.getNode(2).loseDisk(GROUP);
    cluster.healAndConverge(cluster.getNodes());

    List.of(1, 2, 3).forEach(nodeId -> cluster.getNode(nodeId).loseDisk(GROUP));

    assertWaits(cluster, 1, 2, 3);
  }

  @Test
  void oneOfTwoVotersRecoversFromTheOther() {
    TestCluster cluster = TestCluster.startGroup(2, 2);

    cluster.getNode(1).loseDisk(GROUP);

    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void replicaThatIsNormalIsNoLongerFlaggedOnItsDisk() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode rebuilt = cluster.getNode(2);
    rebuilt.loseDisk(GROUP);
    cluster.waitUntil("it is normal", () -> rebuilt.isNormal(GROUP));

    rebuilt.restart();
    cluster.getNode(3).loseDisk(GROUP);

    assertThat(rebuilt.getStatus(GROUP).hasLostData()).isFalse();
    cluster.healAndConverge(cluster.getNodes());
  }

  /** Otherwise, a single lost disk would leave the new half with two flagged voters. */
  @Test
  void learnerIsPromotedOnlyOnceItIsNormal() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    cluster.network.hold(it -> it.getMessage() instanceof PollResponse);
    cluster.startMove(List.of(cluster.getNode(1), cluster.getNode(2), cluster.getNode(4)), 1);
    cluster.runFor(3_000);

    assertThat(cluster.getNode(1).getStatus(GROUP).membership().isVoter(4)).isFalse();
    cluster.network.heal();
    cluster.waitUntil(
        "the move ends", () -> cluster.hasCommittedVoters(GROUP, List.of(1, 2, 4), 1));
  }

  @Test
  void blockerIsReportedAgainIfAHolderStopsAnsweringAfterTheOverride() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    cluster.network.hold(it -> it.getMessage() instanceof PollResponse);
    cluster.startMove(List.of(cluster.getNode(1), cluster.getNode(2), cluster.getNode(4)), 1);
    cluster.runFor(3_000);
    cluster.getNode(2).loseDisk(GROUP);
    cluster.getNode(3).loseDisk(GROUP);
    cluster.getNode(1).restart();
    cluster.network.heal();
    assertWaits(cluster, 2, 3);

    cluster.getChecker(GROUP).allowLoss(cluster.applyOverride(List.of(), List.of(2, 3)));
    cluster.getNode(4).kill();
    assertWaits(cluster, 2, 3);

    cluster.getChecker(GROUP).allowLoss(cluster.applyOverride(List.of(), List.of(2, 3)));
    cluster.waitForLeader();
  }

  /** Pauses and isolates node 1, which leads, and commits 10 commands on the others. */
  static void commitWithoutPausedLeader(TestCluster cluster) {
    cluster.network.isolate(cluster.getNode(1));
    cluster.getNode(1).setPaused(true);
    cluster.waitForLeader();
    cluster.commitCommands(10);
  }

  static void resumeStaleLeader(TestCluster cluster) {
    cluster.network.heal();
    cluster.getNode(1).setPaused(false);
  }

  /** Asserts that nothing commits, and that the replicas name {@code flaggedIds} as the cause. */
  static void assertWaits(TestCluster cluster, Integer... flaggedIds) {
    long acknowledgementCount = cluster.getChecker(GROUP).getAcknowledgementCount();
    for (int i = 0; i < 10; i++) {
      cluster.submit(GROUP, HashChainMachine::write);
      cluster.runFor(1_000);
    }
    assertThat(cluster.getChecker(GROUP).getAcknowledgementCount()).isEqualTo(acknowledgementCount);
    assertThat(flaggedIds).noneMatch(nodeId -> cluster.getNode(nodeId).isNormal(GROUP));
    assertThat(cluster.getBlockingFlaggedIds(GROUP)).containsExactly(flaggedIds);
  }

  public static boolean leavesJointConsensus(Transit transit) {
    return transit.hasMembership(membership -> membership.isVoter(4) && !membership.isJoint());
  }
}
