package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ClusterStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StuckPartitionTest {
  private static final String MODULE =
      "(module (memory (export \"memory\") 1) (func (export \"on_message\")))";

  private final TestCluster cluster = TestCluster.createHealthy(3, 3);

  @Test
  void leaderThatAppliesNoMessageIsReportedAndHandsOver() {
    cluster.events.runFor(60_000);
    List<Integer> leaderIds = cluster.waitUntilHealthy().leaderIdsByGroup();
    int partition = leaderIds.get(1).equals(leaderIds.getFirst()) ? 2 : 1;
    int stuckNodeId = leaderIds.get(partition);
    // This node never compiles the module, although it commits and answers heartbeats.
    cluster.findProcess(stuckNodeId).isBackgroundHung = true;
    TestStream stream = new TestStream(cluster, "acme", "gps", MODULE);
    List<String> keys =
        IntStream.range(0, 100)
            .mapToObj(index -> "key-" + index)
            .filter(key -> stream.getPartition(key) == partition)
            .limit(1)
            .toList();

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(stream.sendMessages(0, keys, "")).isZero();
    }
    cluster.events.runFor(2_000);

    ClusterStatus status = cluster.waitUntil(_ -> true);
    assertThat(status.problems())
        .anyMatch(
            it -> it.contains("partitions [%d] on node %d".formatted(partition, stuckNodeId)));
    assertThat(status.leaderIdsByGroup().get(partition)).isNotIn(0, stuckNodeId);
    for (int sequence = 0; sequence < 20; sequence++) {
      assertThat(stream.sendMessages(sequence, keys, "")).isOne();
      cluster.events.runFor(1_000);
    }
    cluster.waitUntilHealthy();
  }
}
