package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.StorageConfig;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a host does so that its storage keeps space for removals, and expires no recent history. */
class StorageReportsTest {
  private static final long RESERVE_BYTES = 64 << 20;

  @Test
  void leaderHasTheMemoryLimitOfItsLowestFollowerUntilThatRecovers() {
    TestCluster group = TestCluster.startGroup(3, 3);
    TestNode leader = group.waitForLeader();
    Replica replica = leader.getMachine(TestCluster.GROUP).getReplica();
    List<TestNode> followers =
        group.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    group.runFor(5_000);
    followers.forEach(node -> node.getHost().setFreeSpaceReportEnabled(true));

    followers.getFirst().getHost().enableMemoryReports(() -> 300);
    group.runFor(5_000);
    assertThat(replica.getMemoryLimitPermille()).isEqualTo(300);

    followers.getFirst().getHost().enableMemoryReports(() -> Long.MAX_VALUE);
    group.runFor(2_000);
    assertThat(replica.getMemoryLimitPermille()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void unappliedEntriesCountAsUsedSpace() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    HashChainMachine leader = cluster.getNode(1).getMachine(GROUP);
    TestNode follower = cluster.getNode(3);
    follower.getMachine(GROUP).setApplyBlocked(true);

    // Each command takes 8 bytes.
    cluster
        .getNode(1)
        .execute(
            () -> {
              IntStream.range(0, 50_000).forEach(_ -> leader.stageCommand());
              leader.proposePending();
            });
    cluster.runFor(1_000);
    follower.disk.setFreeBytes(RESERVE_BYTES + 100_000);
    cluster.runFor(500);

    assertThat(follower.disk.getFreeBytes()).isGreaterThan(RESERVE_BYTES);
    assertThat(follower.disk.getStorage().hasFreeSpace()).isFalse();
  }

  @Test
  void deletionFlushOnAFullVolumeDoesNotWaitForOtherGroupsWrites() {
    TestCluster cluster = new TestCluster(1, 1, TestCluster.SMALL_CONFIG);
    TestNode node = cluster.getNode(1);
    List<Integer> groupIds = IntStream.rangeClosed(1, 60).boxed().toList();
    groupIds.forEach(groupId -> cluster.bootstrap(groupId, List.of(node)));
    cluster.runFor(5_000);
    node.disk.setFull(true);
    cluster.runFor(5_000);
    List<HashChainMachine> machines = groupIds.stream().map(node::getMachine).toList();
    node.disk.setHung(true);
    node.execute(() -> machines.forEach(machine -> machine.getReplica().requestFlush()));
    cluster.runFor(200);
    assertThat(machines.getLast().isFlushing()).isFalse();

    node.execute(machines.getLast().getReplica()::requestDeletionFlush);
    cluster.runFor(200);

    assertThat(machines.getLast().isFlushing()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "120, 0, true",
    "120, 120, true",
    "120, 172800, true",
    "20, 0, false",
    "20, 30, false",
    "20, 120, false",
    "20, 172800, false"
  })
  void restartedFollowerExpiresHistoryByTheTimeOfAQuorum(
      int downSeconds, int skewSeconds, boolean isExpired) {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    follower.disk.setConfig(
        new StorageConfig(Duration.ofMinutes(1), 4 << 20, 256 << 10, Duration.ofMinutes(5)));
    cluster.runFor(downSeconds * 1_000L);

    follower.setClockSkewMillis(skewSeconds * 1_000L);
    follower.start();
    cluster.runFor(30_000);

    Path segment = SimulatedDisk.DIRECTORY.resolve("data/wal/0000000000.wal");
    assertThat(follower.disk.listFiles(segment)).hasSize(isExpired ? 0 : 1);
  }
}
