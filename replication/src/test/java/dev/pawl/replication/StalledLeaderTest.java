package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Leaders whose followers answer, but that commit nothing. */
class StalledLeaderTest {
  private final TestCluster cluster = TestCluster.startGroup(3, 3);
  private final TestNode leader = cluster.getNode(1);
  private final Replica replica = leader.getMachine(GROUP).getReplica();

  @Test
  void leaderIsStalledWhileEveryDiskHangs() {
    cluster.runFor(5_000);
    cluster.getNodes().forEach(node -> node.disk.setHung(true));
    cluster.submit(GROUP, HashChainMachine::write);
    cluster.runFor(200);
    assertThat(replica.isStalled()).isFalse();

    cluster.runFor(600);
    assertThat(replica.isStalled()).isTrue();

    cluster.getNodes().forEach(node -> node.disk.setHung(false));
    cluster.commitCommands(1);
    assertThat(replica.isStalled()).isFalse();
  }

  @Test
  void idleLeaderIsStalledWhileNoQuorumIsNormal() {
    cluster.getNode(3).kill();
    cluster.getNode(2).restart();
    cluster.runFor(1_500);

    assertThat(replica.isStalled()).isTrue();
  }

  @Test
  void longStallFailsTheWaitingActionsAndTheLeaderResumesInItsTerm() {
    long term = leader.getStatus(GROUP).term();
    cluster.network.isolate(cluster.getNode(3));
    cluster.getNode(2).restart();
    cluster.submit(GROUP, HashChainMachine::write);
    cluster.submit(GROUP, HashChainMachine::read);
    cluster.runFor(7_000);

    assertThat(cluster.getChecker(GROUP).getUnknownOutcomeCount()).isEqualTo(2);
    assertThat(leader.isLeading(GROUP)).isFalse();

    cluster.healAndConverge(cluster.getNodes());
    assertThat(leader.isLeading(GROUP)).isTrue();
    assertThat(leader.getStatus(GROUP).term()).isEqualTo(term);
  }

  @Test
  void newLeaderHasNoCapacityUntilItsFirstCommandHasCommitted() {
    cluster.getNodes().forEach(node -> node.getMachine(GROUP).enableStartCommand());
    leader.kill();

    Replica successor = cluster.waitForLeader().getMachine(GROUP).getReplica();
    assertThat(successor.hasCapacity()).isFalse();
    cluster.runFor(100);
    assertThat(successor.hasCapacity()).isTrue();
  }
}
