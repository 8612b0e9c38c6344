package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AddPartitions;
import dev.pawl.protocol.Principal;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Partitions that are added while nodes which count as up are down. */
@Tag("slow")
class PartitionGrowthFaultTest {
  @Test
  @ExpectedFailure(value = "faults/04", message = "leaders of the groups")
  void addedPartitionsStartBesideADeadNodeAndARestartedOne() {
    TestCluster cluster = TestCluster.createHealthy(5, 5);
    cluster.events.runFor(3_000);
    int leaderId = cluster.getCatalogLeaderId();
    List<Integer> otherIds =
        IntStream.of(5, 4, 3).filter(nodeId -> nodeId != leaderId).boxed().toList();
    int restartedId = otherIds.get(1);
    cluster.kill(otherIds.getFirst());
    cluster.killProcess(restartedId);

    var _ = cluster.submit(leaderId, Principal.OPERATOR, new AddPartitions(30));
    cluster.events.runFor(2_000);
    cluster.start(restartedId);
    cluster.events.runFor(30_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup())
        .as("leaders of the groups")
        .doesNotContain(0);
  }
}
