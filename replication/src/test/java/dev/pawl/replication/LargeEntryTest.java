package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeEntryTest {
  private static final int COMMAND_COUNT = 70_000;

  /**
   * A cursor keeps no large entry that waits, but must keep one that it has read until its turn.
   */
  @Test
  void aFollowerAppliesALargeEntryThatHasLeftTheCache() {
    TestCluster cluster =
        new TestCluster(1, 3, ReplicationConfig.DEFAULT.withMemoryBounds(1 << 20, 2_048));
    cluster.bootstrap(GROUP, cluster.getNodes());
    cluster.commitCommands(1);

    cluster.submit(
        GROUP,
        machine -> {
          for (int count = 0; count < COMMAND_COUNT; count++) {
            machine.stageCommand();
          }
          machine.proposePending();
        });
    cluster.runFor(2_000);

    assertThat(cluster.getNodes())
        .allMatch(node -> node.getMachine(GROUP).getCommandCount() > COMMAND_COUNT);
  }
}
