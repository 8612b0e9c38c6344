package dev.pawl.server.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition whose last replicas have damage to an entry to which their stores refer. */
class SalvageTest {
  /** Stores each payload as the state. */
  private static final String STORING_MODULE =
      """
      (module
        (import "pawl" "input_size" (func $size (result i32)))
        (import "pawl" "input_read" (func $read (param i32 i32 i32)))
        (import "pawl" "state_resize" (func $resize (param i32)))
        (import "pawl" "state_write" (func $write (param i32 i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $read (i32.const 0) (i32.const 0) (call $size))
          (call $resize (call $size))
          (call $write (i32.const 0) (i32.const 0) (call $size))))
      """;

  private static final List<String> IDLE_KEYS =
      IntStream.range(0, 40).mapToObj(index -> "idle-" + index).toList();
  private static final List<String> BUSY_KEYS = List.of("busy 1", "busy-2");
  private static final int STATE_BYTES = 8_000;
  private static final long FLUSH_MILLIS = 35_000;

  private final TestCluster cluster = TestCluster.createHealthy(3, 1);
  private TestStream stream;
  private long nextSequence;
  private String lastPayload = "";

  /** Ends when each store has a reference, and no later flush has written the state itself. */
  @BeforeEach
  void writeStates() {
    stream = new TestStream(cluster, "acme", "s", STORING_MODULE);
    sendMessages(IDLE_KEYS, "old");
    cluster.events.runFor(FLUSH_MILLIS);
    for (int second = 0; second < FLUSH_MILLIS / 1_000; second++) {
      lastPayload = String.valueOf((char) ('A' + second)).repeat(STATE_BYTES);
      sendMessages(BUSY_KEYS, lastPayload);
      cluster.events.runFor(1_000);
    }
    List.of(1, 2, 3).forEach(cluster::kill);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void acceptedLossDeletesAndListsOnlyTheReferencedInstances(int damagedCount) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      if (nodeId > 3 - damagedCount) {
        damageRewrites(nodeId);
      } else {
        cluster.getDisk(nodeId).wipe();
      }
      cluster.start(nodeId);
    }

    acceptLoss();

    assertThat(
            List.of(1, 2, 3).stream()
                .flatMap(
                    id ->
                        listFiles(id, "lost-instances.txt").stream()
                            .map(path -> new String(cluster.getDisk(id).readFile(path), UTF_8))))
        .isNotEmpty()
        .containsOnly("acme/s/m busy+1\nacme/s/m busy-2\n");
    checkEveryReplica();
  }

  @Test
  void nodeThatReturnsAfterTheSalvageGetsTheSalvagedRows() {
    damageRewrites(1);
    cluster.getDisk(2).wipe();
    cluster.start(1);
    cluster.start(2);
    cluster.events.runFor(10_000);
    cluster.callNode(1, new ProceedWithout(List.of(1, 2, 3), true));
    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);

    cluster.start(3);
    cluster.waitUntilHealthy();

    checkEveryReplica();
  }

  @Test
  void storeWithADamagedRowIsNotSalvaged() {
    damageRewrites(1);
    cluster.getDisk(2).wipe();
    cluster.getDisk(3).wipe();
    List.of(1, 2, 3).forEach(cluster::start);
    cluster.events.runFor(10_000);
    flipBits(1, ".run", "idle-7");

    acceptLoss();

    IDLE_KEYS.forEach(this::checkAbsent);
  }

  private void acceptLoss() {
    cluster.events.runFor(10_000);
    assertThat(cluster.waitUntil(_ -> true).hasEveryPartitionLeader()).isFalse();
    cluster.callNode(3, new ProceedWithout(List.of(1, 2, 3), true));
    cluster.waitUntilHealthy();
  }

  /** Restarts each leader in turn, before and after its flush. */
  private void checkEveryReplica() {
    stream.setSource("after the loss");
    nextSequence = 0;
    for (int round = 0; round < 6; round++) {
      IDLE_KEYS.forEach(key -> assertThat(stream.getState(key)).asString().isEqualTo("old"));
      BUSY_KEYS.forEach(this::checkAbsent);
      sendMessages(List.of("new-" + round), "new");
      int leaderId = cluster.waitUntilHealthy().leaderIdsByGroup().get(1);
      cluster.kill(leaderId);
      cluster.events.runFor(round < 3 ? 3_000 : FLUSH_MILLIS);
      cluster.start(leaderId);
      cluster.waitUntilHealthy();
    }
    sendMessages(BUSY_KEYS, "again");
    BUSY_KEYS.forEach(key -> assertThat(stream.getState(key)).asString().isEqualTo("again"));
  }

  private void checkAbsent(String key) {
    TestCluster.assertFails(ErrorCode.NOT_FOUND, "", () -> stream.getState(key));
  }

  private void sendMessages(List<String> keys, String payload) {
    assertThat(stream.sendMessages(nextSequence, keys, payload)).isEqualTo(keys.size());
    nextSequence += keys.size();
  }

  private void damageRewrites(int nodeId) {
    for (char letter = 'A'; letter <= lastPayload.charAt(0); letter++) {
      flipBits(nodeId, ".wal", String.valueOf(letter).repeat(STATE_BYTES));
    }
  }

  private void flipBits(int nodeId, String suffix, String text) {
    SimulatedDisk disk = cluster.getDisk(nodeId);
    for (Path file : listFiles(nodeId, suffix)) {
      int offset = new String(disk.readFile(file), ISO_8859_1).indexOf(text);
      if (offset >= 0) {
        disk.flipBit(file, offset);
      }
    }
  }

  private List<Path> listFiles(int nodeId, String suffix) {
    return cluster.getDisk(nodeId).listFiles(SimulatedDisk.DIRECTORY).stream()
        .filter(path -> path.toString().endsWith(suffix))
        .toList();
  }
}
