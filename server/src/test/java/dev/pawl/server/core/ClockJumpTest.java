package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.Clock;
import dev.pawl.protocol.NodeRequest.AcceptTime;
import dev.pawl.server.JumpFilteringClock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The wall clocks of all machines jump a day ahead. */
class ClockJumpTest implements Clock {
  private static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final String STORE_TIME =
      """
      (module
        (import "pawl" "now_millis" (func $now_millis (result i64)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (i64.store (i32.const 0) (call $now_millis))
          (call $state_resize (i32.const 8))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 8))))
      """;

  private final TestCluster cluster = new TestCluster(0);
  private TestStream stream;
  private long errorMillis;
  private long sequence;

  @BeforeEach
  void jumpAllClocks() {
    NODE_IDS.forEach(this::bootMachine);
    cluster.callNode(1, TestCluster.createInit(1, 1, 2, 3));
    cluster.waitUntilHealthy();
    stream = new TestStream(cluster, "acme", "gps", STORE_TIME);
    errorMillis = DAY_MILLIS;
    cluster.events.runFor(1_000);
  }

  @Test
  void jumpIsReportedAndFollowedOnlyOnceAccepted() {
    cluster.events.runFor(TimeUnit.MINUTES.toMillis(11));
    assertThat(measureGuestErrorSeconds()).isZero();
    assertThat(cluster.waitUntil(_ -> true).problems())
        .hasSize(3)
        .allMatch(problem -> problem.contains("pawl cluster accept-time"));

    assertThat(cluster.callNode(2, new AcceptTime()).nodeIds()).isEqualTo(NODE_IDS);

    cluster.waitUntilHealthy();
    assertThat(measureGuestErrorSeconds()).isEqualTo(DAY_MILLIS / 1_000);
    assertThat(cluster.callNode(2, new AcceptTime()).nodeIds()).isEmpty();
  }

  @Test
  void machinesThatRebootInTurnTakeTheTimeOfTheirPeers() {
    for (int nodeId : NODE_IDS) {
      cluster.kill(nodeId);
      bootMachine(nodeId);
      cluster.events.runFor(60_000);
      assertThat(measureGuestErrorSeconds()).isZero();
    }

    errorMillis = 0;

    cluster.waitUntilHealthy();
    assertThat(measureGuestErrorSeconds()).isZero();
  }

  @Test
  void nodeThatMissedTheAcceptanceFollowsItsPeers() {
    cluster.kill(3);
    assertThat(cluster.callNode(1, new AcceptTime()).nodeIds()).containsExactly(1, 2);

    cluster.start(3);

    cluster.waitUntilHealthy();
    assertThat(cluster.clocksByNode.get(3).getEpochMillis()).isEqualTo(getEpochMillis());
  }

  private void bootMachine(int nodeId) {
    cluster.clocksByNode.put(nodeId, new JumpFilteringClock(this, () -> 0, null));
    cluster.start(nodeId);
  }

  private long measureGuestErrorSeconds() {
    long realMillis = cluster.events.getEpochMillis();
    assertThat(stream.sendMessages(sequence++, List.of("k"), "")).isOne();
    return Math.round((Bytes.getLong(stream.getState("k"), 0) - realMillis) / 1_000.0);
  }

  @Override
  public long getMonotonicNanos() {
    return cluster.events.getMonotonicNanos();
  }

  @Override
  public long getEpochMillis() {
    return cluster.events.getEpochMillis() + errorMillis;
  }
}
