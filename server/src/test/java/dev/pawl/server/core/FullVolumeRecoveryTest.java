package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.pawl.protocol.CatalogRequest.AddNodes;
import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.storage.StorageConfig;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A removal ends the refusals of a full volume. The simulated volume has a reserve of 64 MiB. */
@Tag("slow")
class FullVolumeRecoveryTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final int MIB = 1 << 20;
  private static final int STATES_PER_MIB = 16;
  static final String LARGE_STATE_WAT =
      """
      (module
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (memory.fill (i32.const 0) (i32.const 7) (i32.const 65536))
          (call $state_resize (i32.const 65536))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 65536))))
      """;

  @Test
  void fullFollowerRecoversAfterMostOfItsDataIsRemoved() {
    TestCluster cluster = TestCluster.createHealthy(3, 1);
    removeTenantBesideFullFollower(cluster);
    cluster.events.runFor(90_000);

    assertThat(cluster.waitUntil(_ -> true).problems())
        .noneMatch(problem -> problem.contains("is full"));
  }

  @Test
  void burstOfOneTenantLeavesRoomForASmallTenantAndForItsRemoval() {
    checkBurst(NODE_IDS);
  }

  @Test
  void burstLeavesRoomOnFollowersWithSmallerVolumesThanTheLeader() {
    checkBurst(List.of(1, 2));
  }

  @Test
  void partitionSurvivesItsLeaderWhileAFullFollowerReplacesItsRows() {
    TestCluster cluster = TestCluster.createHealthy(3, 1);
    int followerId = removeTenantBesideFullFollower(cluster);
    int leaderId = cluster.waitUntil(_ -> true).leaderIdsByGroup().get(1);
    cluster.events.runUntil(() -> cluster.getDisk(followerId).getFreeBytes() > 72 * MIB, 90_000);

    cluster.kill(leaderId);
    cluster.getDisk(followerId).setFull(false);
    cluster.events.runFor(60_000);

    assertThat(cluster.waitUntil(_ -> true).leaderIdsByGroup().get(1))
        .as("partition leader without the killed node: %s", cluster.waitUntil(_ -> true).problems())
        .isNotIn(0, leaderId);
  }

  /** One of several snapshots fits beside the outdated rows, and a single large one does not. */
  @ParameterizedTest
  @CsvSource({"4, 160", "1, 110"})
  void returningNodeInstallsSnapshotsThatDoNotFitTogether(int partitionCount, long freeMib) {
    TestCluster cluster = TestCluster.createHealthy(3, partitionCount);
    writeStates(cluster, "large", 160);
    TestStream stream = new TestStream(cluster, "large", "s", LARGE_STATE_WAT);
    cluster.kill(3);
    for (int round = 0; round < 20; round++) {
      cluster.events.runFor(3_000);
      stream.setSource("round-" + round);
      assertThat(stream.sendMessages(0, createKeys(0, 40), TestStream.LARGE_PAYLOAD)).isEqualTo(40);
    }

    cluster.getDisk(3).setFreeBytes(freeMib * MIB);
    cluster.start(3);
    cluster.events.runFor(120_000);

    assertThat(cluster.waitUntil(_ -> true).isEveryReplicaNormal()).isTrue();
  }

  @Test
  void nodeWhoseVolumeHasNoRoomForItsNewReplicasIsRemoved() {
    TestCluster cluster = TestCluster.createHealthy(3, 4);
    writeStates(cluster, "tenant", 8);
    cluster.start(4);
    cluster.events.runFor(1_000);
    cluster.getDisk(4).setFreeBytes(6 * MIB);
    cluster.callCatalog(new AddNodes(List.of(TestCluster.getSpec(4))));
    cluster.events.runFor(20_000);
    assertThat(cluster.waitUntil(_ -> true).movingPartitionCount()).isPositive();

    cluster.callCatalog(new RemoveNodes(List.of(4)));

    cluster.waitUntil(status -> status.members().size() == 3 && status.isHealthy());
  }

  /** Returns the id of the follower. */
  private static int removeTenantBesideFullFollower(TestCluster cluster) {
    writeStates(cluster, "removed", 72);
    writeStates(cluster, "kept", 8);
    int followerId = cluster.waitUntil(_ -> true).leaderIdsByGroup().get(1) % 3 + 1;
    cluster.getDisk(followerId).setFreeBytes(6 * MIB);
    cluster.events.runFor(5_000);

    cluster.callCatalog(new RemoveTenant("removed"));
    return followerId;
  }

  private static void checkBurst(List<Integer> smallNodeIds) {
    TestCluster cluster = new TestCluster(0);
    for (int nodeId : NODE_IDS) {
      cluster.getDisk(nodeId).setConfig(StorageConfig.DEFAULT.withLogBytes(48 * MIB));
      cluster.start(nodeId);
    }
    cluster.callNode(1, TestCluster.createInit(63, 1, 2, 3));
    cluster.waitUntilHealthy();
    TestStream small = new TestStream(cluster, "small", "s", LARGE_STATE_WAT);
    TestStream large = new TestStream(cluster, "large", "s", LARGE_STATE_WAT);
    smallNodeIds.forEach(nodeId -> cluster.getDisk(nodeId).setFreeBytes(140 * MIB));
    cluster.events.runFor(1_000);

    large.sendMessages(0, createKeys(0, 400 * STATES_PER_MIB), "");
    cluster.events.runFor(75_000);

    assertThatCode(() -> assertThat(small.sendMessages(0, List.of("key"), "")).isEqualTo(1))
        .as("a send of the small tenant, with %d free bytes", cluster.getDisk(1).getFreeBytes())
        .doesNotThrowAnyException();
    cluster.callCatalog(new RemoveTenant("large"));
    assertThat(small.sendMessages(1, List.of("key"), "")).isEqualTo(1);
  }

  private static void writeStates(TestCluster cluster, String tenant, int sizeMib) {
    TestStream stream = new TestStream(cluster, tenant, "s", LARGE_STATE_WAT);
    for (int index = 0; index < sizeMib * STATES_PER_MIB; index += STATES_PER_MIB) {
      stream.setSource("source-" + index);
      assertThat(stream.sendMessages(0, createKeys(index, STATES_PER_MIB), ""))
          .isEqualTo(STATES_PER_MIB);
    }
    cluster.events.runFor(60_000);
  }

  private static List<String> createKeys(int firstIndex, int keyCount) {
    return IntStream.range(firstIndex, firstIndex + keyCount)
        .mapToObj(index -> "key-" + index)
        .toList();
  }
}
