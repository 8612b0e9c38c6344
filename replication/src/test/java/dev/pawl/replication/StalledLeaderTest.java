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
}
