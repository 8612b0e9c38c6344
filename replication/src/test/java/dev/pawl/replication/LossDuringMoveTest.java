package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.SettledMembership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 2 and 3 are lost while node 1 replaces node 4. */
class LossDuringMoveTest {
  private static final List<Integer> SETTLED_IDS = List.of(2, 3, 4);
  private static final TestPlacement REPAIR =
      new TestPlacement(GROUP, SETTLED_IDS, List.of(2, 3, 1), 2);

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void groupContinuesFromTheNewestLogAtEveryStep(boolean keepsFormerVoter, boolean areLostNodesUp) {
    boolean isMoveFinished = false;
    for (int elapsedMillis = 0; !isMoveFinished; elapsedMillis++) {
      TestCluster cluster = startRepair();
      cluster.waitUntil(
          "the copy starts", () -> cluster.getNode(1).getStatus(GROUP).lastIndex() > 0);
      cluster.runFor(elapsedMillis);
      ReplicaStatus joining = cluster.getNode(1).getStatus(GROUP);
      isMoveFinished = !joining.membership().isVoter(4) && joining.membership().version() == 2;
      loseVoters(cluster);
      if (!keepsFormerVoter) {
        cluster.getNode(4).disk.wipe();
      }
      startNodes(cluster, areLostNodesUp ? SETTLED_IDS : List.of(4));
      cluster.runFor(2_000);
      long newestIndex =
          Math.max(
              cluster.getNode(1).getStatus(GROUP).lastIndex(),
              cluster.getNode(4).getStatus(GROUP).lastIndex());

      long epoch =
          keepsFormerVoter ? cluster.acceptDataLoss(2, 3) : cluster.acceptDataLoss(2, 3, 4);
      cluster.getChecker(GROUP).allowLoss(epoch);
      cluster.runFor(5_000);
      startNodes(cluster, areLostNodesUp ? List.of() : List.of(2, 3));

      assertThat(cluster.waitForLeader().getMachine(GROUP).getReplica().getHistoryEpochs().starts())
          .as("epochs after a loss at %d ms", elapsedMillis)
          .containsExactly(new HistoryEpochs.Start(epoch, newestIndex + 1));
      cluster.healAndConverge(cluster.getNodes().subList(0, 3));
    }
  }

  @Test
  void soleSurvivorAcknowledgesNothingUntilItHasASecondVoter() {
    TestCluster cluster = TestCluster.startPlacedGroup(4, 3);
    loseVoters(cluster);
    cluster.getChecker(GROUP).allowLoss(cluster.acceptDataLoss(2, 3));
    cluster.runFor(70_000);

    assertThat(cluster.getNode(1).getStatus(GROUP).membership().voters()).containsExactly(1);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    cluster.startMove(List.of(cluster.getNode(1), cluster.getNode(2), cluster.getNode(4)), 1);
    cluster.commitCommands(1);
    assertThat(cluster.getNode(1).getStatus(GROUP).membership().voters()).containsExactly(1, 4);
  }

  /** The log begins with a membership from before an earlier move. */
  private static TestCluster startRepair() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    cluster.commitCommands(20);
    cluster.move(cluster.getNodes().subList(1, 4), 1);
    cluster.runFor(1_000);
    cluster.getNode(1).getHost().removeGroup(GROUP);
    cluster.getNode(4).kill();
    cluster.commitCommands(20);
    cluster.getNode(1).getHost().joinGroup(GROUP, 1);
    cluster.getNodes().subList(0, 3).forEach(LossDuringMoveTest::applyRepair);
    cluster.network.isolate(cluster.getNode(1));
    cluster.runFor(3_000);
    cluster.network.heal();
    return cluster;
  }

  private static void loseVoters(TestCluster cluster) {
    for (TestNode node : cluster.getNodes().subList(1, 3)) {
      node.kill();
      node.disk.wipe();
    }
  }

  private static void startNodes(TestCluster cluster, List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      cluster.getNode(nodeId).start();
      applyRepair(cluster.getNode(nodeId));
    }
  }

  private static void applyRepair(TestNode node) {
    REPAIR.applyTo(node, List.of(), true);
    node.getHost().confirmMembership(GROUP, new SettledMembership(SETTLED_IDS, 1));
  }
}
