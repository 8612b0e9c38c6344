package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.testing.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A source sends its messages again after an accepted loss, into a pipeline of two streams. */
class ForwardingAfterLossTest {
  private static final String SENDER_KEY = "sender";

  /** Forwards an empty message to the stream "counts", with the two-byte payload as its key. */
  private static final String RELAY_WAT =
      """
      (module
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 0) "counts")
        (func (export "on_message")
          (call $input_read (i32.const 8) (i32.const 0) (i32.const 2))
          (call $send (i32.const 0) (i32.const 6) (i32.const 8) (i32.const 2) (i32.const 0) (i32.const 0))))
      """;

  /** Adds one byte to the state for each message. */
  private static final String COUNTER_WAT =
      """
      (module
        (import "pawl" "state_size" (func $state_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (call $state_resize (i32.add (call $state_size) (i32.const 1)))))
      """;

  @Test
  @ExpectedFailure(value = "core/03", message = "callbacks of the forwarded message")
  void resentMessageIsForwardedOnce() {
    TestCluster cluster = TestCluster.createHealthy(7, 14);
    TestStream counts = new TestStream(cluster, "acme", "counts", COUNTER_WAT);
    TestStream inputs = new TestStream(cluster, "acme", "inputs", RELAY_WAT);
    List<List<Integer>> replicaIds = cluster.callNode(1, new GetRouting()).replicaIdsByGroup();
    List<Integer> lostIds = replicaIds.get(inputs.getPartition(SENDER_KEY));
    String intactKey =
        IntStream.range(10, 100)
            .mapToObj(Integer::toString)
            .filter(key -> Collections.disjoint(replicaIds.get(counts.getPartition(key)), lostIds))
            .findFirst()
            .orElseThrow();
    assertThat(inputs.sendMessages(0, List.of(SENDER_KEY), intactKey)).isEqualTo(1);
    cluster.events.runFor(3_000);
    assertThat(counts.getState(intactKey)).hasSize(1);

    lostIds.forEach(cluster::wipe);
    lostIds.forEach(cluster::start);
    cluster.events.runFor(15_000);
    cluster.callNode(1, new ProceedWithout(lostIds, true));
    cluster.waitUntilHealthy();
    cluster.events.runFor(3_000);
    assertThat(inputs.sendMessages(0, List.of(SENDER_KEY), intactKey)).isEqualTo(1);
    cluster.events.runFor(3_000);

    assertThat(counts.getState(intactKey)).as("callbacks of the forwarded message").hasSize(1);
  }
}
