package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.NodeRequest.AcceptTime;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.server.JumpFilteringClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The wall clocks of three machines jump ahead. */
class ClockJumpTest {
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
  private final Map<Integer, Long> errorMillisByNode = new HashMap<>();
  private long sequence;

  @BeforeEach
  void startCluster() {
    NODE_IDS.forEach(this::bootMachine);
    cluster.callNode(1, TestCluster.createInit(1, 1, 2, 3));
    cluster.waitUntilHealthy();
    stream = new TestStream(cluster, "acme", "gps", STORE_TIME);
  }

  @Test
  void jumpIsReportedAndFollowedOnlyOnceAccepted() {
    setClockError(DAY_MILLIS, NODE_IDS);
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

  /** A node's last frames can be old, if they have waited in the socket of a paused receiver. */
  @Test
  void statusComparesOnlyTheClocksOfRunningNodes() {
    int nodeId = cluster.waitUntil(_ -> true).getCatalogLeaderId() % NODE_IDS.size() + 1;
    setClockError(-DAY_MILLIS, List.of(nodeId));
    cluster.waitUntil(status -> status.problems().toString().contains("Synchronize"));

    cluster.kill(nodeId);

    assertThat(
            cluster
                .waitUntil(status -> status.problems().toString().contains("is down"))
                .problems())
        .noneMatch(problem -> problem.contains("Synchronize"));
  }

  @Test
  void machinesThatRebootInTurnTakeTheTimeOfTheirPeers() {
    setClockError(DAY_MILLIS, NODE_IDS);
    for (int nodeId : NODE_IDS) {
      cluster.kill(nodeId);
      bootMachine(nodeId);
      cluster.events.runFor(60_000);
      assertThat(measureGuestErrorSeconds()).isZero();
    }

    setClockError(0, NODE_IDS);

    cluster.waitUntilHealthy();
    assertThat(measureGuestErrorSeconds()).isZero();
  }

  @Test
  void nodeThatMissedTheAcceptanceFollowsItsPeers() {
    setClockError(DAY_MILLIS, NODE_IDS);
    cluster.kill(3);
    assertThat(cluster.callNode(1, new AcceptTime()).nodeIds()).containsExactly(1, 2);

    cluster.start(3);

    cluster.waitUntilHealthy();
    assertThat(getErrorMillis(3)).isEqualTo(DAY_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"10000, false", "600000, false", "10000, true", "600000, true"})
  void machineThatRebootsBeforeTheOthersJumpConfirmsNothing(long delayMillis, boolean isPeerDown) {
    cluster.kill(3);
    if (isPeerDown) {
      cluster.kill(2);
    }
    setClockError(DAY_MILLIS, List.of(3));
    bootMachine(3);
    cluster.events.runFor(delayMillis);

    setClockError(DAY_MILLIS, NODE_IDS);
    cluster.events.runFor(60_000);

    assertThat(getErrorMillis(1)).isZero();
    assertThat(getErrorMillis(2)).isZero();
    // Node 3 has its time from a peer's reply, in whole milliseconds. A round trip takes less.
    assertThat(getErrorMillis(3)).isBetween(-1L, 1L);
  }

  @Test
  void outvotedNodeConfirmsNothing() {
    setClockError(DAY_MILLIS, List.of(3));
    assertThat(cluster.callNode(1, new AcceptTime()).nodeIds()).containsExactly(3);

    setClockError(DAY_MILLIS, NODE_IDS);
    cluster.events.runFor(60_000);

    assertThat(measureGuestErrorSeconds()).isZero();
  }

  @Test
  void peerThatIsBrieflyUnopposedConfirmsNothing() {
    setClockError(DAY_MILLIS, List.of(3));
    cluster.callNode(1, new AcceptTime());
    setClockError(DAY_MILLIS, NODE_IDS);

    for (int round = 0; round < 5; round++) {
      cluster.cutLink(1, 2);
      cluster.events.runFor(10_000);
      cluster.heal();
      cluster.events.runFor(5_000);
      assertThat(getErrorMillis(1)).isZero();
    }

    assertThat(measureGuestErrorSeconds()).isZero();
  }

  /** Node 2 is down, so only node 3 can confirm the jump of node 1. */
  @ParameterizedTest
  @CsvSource({"40, 4, 0", "40, 20, 40", "86400, 7, 0", "86400, 2592000, 0"})
  void nodeFollowsOnlyAJumpFromBehindItsPeerToNearIt(
      long jumpSeconds, long peerErrorSeconds, long expectedErrorSeconds) {
    cluster.kill(2);
    setClockError(peerErrorSeconds * 1_000, List.of(3));
    cluster.clocksByNode.get(3).acceptJump();

    setClockError(jumpSeconds * 1_000, List.of(1));
    cluster.events.runFor(60_000);

    assertThat(getErrorMillis(1)).isEqualTo(expectedErrorSeconds * 1_000);
  }

  @Test
  void machinesThatBootBehindFollowTheirCorrection() {
    for (int nodeId : List.of(1, 2)) {
      cluster.kill(nodeId);
      setClockError(-nodeId * DAY_MILLIS, List.of(nodeId));
      bootMachine(nodeId);
    }
    cluster.events.runFor(120_000);

    setClockError(0, NODE_IDS);
    cluster.events.runFor(30_000);

    for (int nodeId : NODE_IDS) {
      assertThat(getErrorMillis(nodeId)).isZero();
      assertThat(cluster.clocksByNode.get(nodeId).isProvisional()).isFalse();
    }
  }

  private void setClockError(long errorMillis, List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> errorMillisByNode.put(nodeId, errorMillis));
    cluster.events.runFor(1_000);
  }

  private long getErrorMillis(int nodeId) {
    return cluster.clocksByNode.get(nodeId).getEpochMillis() - cluster.events.getEpochMillis();
  }

  private void bootMachine(int nodeId) {
    cluster.clocksByNode.put(
        nodeId, new JumpFilteringClock(new MachineClock(nodeId), () -> 0, null));
    cluster.start(nodeId);
  }

  private long measureGuestErrorSeconds() {
    long realMillis = cluster.events.getEpochMillis();
    assertThat(stream.sendMessages(sequence++, List.of("k"), "")).isOne();
    return Math.round((Bytes.getLong(stream.getState("k"), 0) - realMillis) / 1_000.0);
  }

  private final class MachineClock implements Clock {
    private final int nodeId;

    MachineClock(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public long getMonotonicNanos() {
      return cluster.events.getMonotonicNanos();
    }

    @Override
    public long getEpochMillis() {
      return cluster.events.getEpochMillis() + errorMillisByNode.getOrDefault(nodeId, 0L);
    }
  }
}
