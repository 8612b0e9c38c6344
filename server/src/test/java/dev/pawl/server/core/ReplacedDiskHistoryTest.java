package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.storage.StorageConfig;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The history of nodes 1 and 2, whose logs are trimmed, after restarts beside the dead node 3. */
class ReplacedDiskHistoryTest {
  private static final int MESSAGE_COUNT = 200;
  private static final String STATEFUL_MODULE =
      """
      (module
        (import "pawl" "state_resize" (func $resize (param i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (call $resize (i32.const 4))))
      """;

  private final TestCluster cluster = new TestCluster(0);
  private TestStream stream;

  @BeforeEach
  void writeHistoryBesideADeadNode() {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.getDisk(nodeId).setConfig(StorageConfig.DEFAULT.withLogBytes(4 << 20));
      cluster.start(nodeId);
    }
    cluster.callNode(1, TestCluster.createInit(1, 1, 2, 3));
    cluster.waitUntilHealthy();
    stream = new TestStream(cluster, "acme", "s", STATEFUL_MODULE);
    cluster.kill(3);
    cluster.waitUntil(status -> status.demotedReplicaCount() == 2);
    for (int sequence = 0; sequence < MESSAGE_COUNT; sequence++) {
      assertThat(stream.sendMessages(sequence, List.of("key"), TestStream.LARGE_PAYLOAD))
          .isEqualTo(1);
    }
  }

  @Test
  void intactDisksCopyNoHistory() {
    for (int nodeId : List.of(1, 2)) {
      cluster.kill(nodeId);
      cluster.start(nodeId);
      cluster.events.runFor(20_000);
    }

    assertThat(cluster.waitUntil(_ -> true).problems()).singleElement().asString().contains("3");
  }

  @Test
  void everyInputIsReplayedAfterBothDisksAreReplaced() {
    for (int nodeId : List.of(1, 2)) {
      cluster.wipe(nodeId);
      cluster.start(nodeId);
      cluster.events.runFor(20_000);
    }
    cluster.start(3);
    cluster.waitUntilHealthy();

    Replay replay = stream.replayInstance("key");

    assertThat(replay.stepCount()).as("replayed callbacks").isEqualTo(MESSAGE_COUNT);
    assertThat(replay.isMatch()).isTrue();
  }
}
