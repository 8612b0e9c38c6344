package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ClusterStatus.Blocker;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which groups continue beside a dead node, and what the status says of the others. */
class AvailabilityTest {
  private static final int PARTITION_COUNT = 12;

  @Test
  void statusNamesTheCommandThatReplacesOneOfTwoVoters() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.kill(3);
    cluster.waitUntil(status -> status.demotedReplicaCount() == PARTITION_COUNT + 1);
    cluster.kill(2);
    assertThat(waitForBlockers(cluster))
        .extracting(Blocker::command)
        .containsOnly("pawl cluster proceed-without 2 3 --accept-data-loss");

    cluster.start(3);
    assertThat(waitForBlockers(cluster))
        .singleElement()
        .satisfies(
            blocker -> {
              assertThat(blocker.command())
                  .isEqualTo("pawl cluster proceed-without 2 --accept-data-loss");
              assertThat(blocker.groupIds()).hasSize(PARTITION_COUNT + 1);
            });
    cluster.callNode(1, new ProceedWithout(2, true));

    cluster.waitUntil(status -> status.hasEveryPartitionLeader() && status.blockers().isEmpty());
    cluster.start(2);
    cluster.waitUntilHealthy();
  }

  @Test
  void restartedVotersInviteTheDemotedNodeBackAfterItHasLostItsDisk() {
    TestCluster cluster = TestCluster.createHealthy(3, PARTITION_COUNT);
    cluster.wipe(3);
    cluster.waitUntil(status -> status.demotedReplicaCount() == PARTITION_COUNT + 1);
    List.of(1, 2).forEach(cluster::kill);

    List.of(1, 2, 3).forEach(cluster::start);

    assertThat(cluster.waitUntilHealthy().demotedReplicaCount()).isZero();
  }

  private static List<Blocker> waitForBlockers(TestCluster cluster) {
    cluster.events.runFor(5_000);
    ClusterStatus status = cluster.waitUntil(it -> !it.blockers().isEmpty());
    return status.blockers();
  }
}
