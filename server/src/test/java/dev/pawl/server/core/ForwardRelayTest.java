package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Forwarding between two leaders whose nodes cannot reach each other. */
class ForwardRelayTest {
  private static final String SENDER_KEY = "sender";

  private final TestCluster cluster = TestCluster.createHealthy(3, 6);

  @Test
  void messagesApplyOnceWhileALinkIsCutAndAfterwards() {
    TestStream counts =
        new TestStream(cluster, "acme", "counts", ForwardingAfterLossTest.COUNTER_WAT);
    TestStream inputs =
        new TestStream(cluster, "acme", "inputs", ForwardingAfterLossTest.RELAY_WAT);
    cluster.events.runFor(30_000);
    List<Integer> leaderIds = cluster.waitUntil(_ -> true).leaderIdsByGroup();
    int senderId = leaderIds.get(inputs.getPartition(SENDER_KEY));
    String key =
        IntStream.range(10, 100)
            .mapToObj(Integer::toString)
            .filter(it -> leaderIds.get(counts.getPartition(it)) != senderId)
            .findFirst()
            .orElseThrow();
    cluster.cutLink(senderId, leaderIds.get(counts.getPartition(key)));

    // They span several attempts of the direct link, each of which duplicates a frame.
    for (int sequence = 0; sequence < 8; sequence++) {
      if (sequence == 4) {
        assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup()).isEqualTo(leaderIds);
        cluster.heal();
      }
      assertThat(inputs.sendMessages(sequence, List.of(SENDER_KEY), key)).isEqualTo(1);
      cluster.events.runFor(sequence == 0 ? 5_000 : 100);
      assertThat(counts.getState(key)).hasSize(sequence + 1);
      cluster.events.runFor(5_000);
    }
  }
}
