package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The leader stops just after a running follower has given up its data. */
class ReplacedReplicaTest {
  private final TestCluster cluster = TestCluster.startGroup(3, 3);

  @Test
  void emptyReplicaElectsAVoterThatHasItsPredecessorsEntries() {
    cluster.commitCommands(50);
    cluster.runFor(1_000);

    cluster.getNode(3).reportDamage(GROUP);
    cluster.getNode(1).powerOff();
    cluster.runFor(10_000);

    assertThat(cluster.getNode(2).isLeading(GROUP)).isTrue();
    cluster.commitCommands(1);
  }

  @Test
  void emptyReplicaElectsNoVoterThatLacksItsPredecessorsEntries() {
    cluster.network.hold(it -> it.receiverId() == 2);
    cluster.commitCommands(1);

    cluster.getNode(3).reportDamage(GROUP);
    cluster.getNode(1).powerOff();
    cluster.runFor(200);
    cluster.network.closeConnection(1, 2);
    cluster.network.heal();
    cluster.runFor(10_000);

    assertThat(cluster.getNode(3).getStatus(GROUP).lastIndex()).isZero();
    assertThat(cluster.findLeader(GROUP)).isEmpty();
    cluster.getNode(1).start();
    cluster.healAndConverge(cluster.getNodes());
  }
}
