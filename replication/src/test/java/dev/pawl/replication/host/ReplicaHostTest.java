package dev.pawl.replication.host;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.replication.GroupChecker;
import dev.pawl.replication.HashChainMachine;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.ReplicationConfig;
import dev.pawl.replication.TestCluster;
import dev.pawl.replication.TestNode;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.Storage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The data path, its bounds, and bad input. */
class ReplicaHostTest {
  @Test
  void singleVoterCommitsReadsAndRestarts() {
    TestCluster cluster = TestCluster.startGroup(1, 1);
    cluster.submit(GROUP, HashChainMachine::read);
    cluster.runFor(1);
    assertThat(cluster.getChecker(GROUP).getConfirmedReadCount()).isEqualTo(1);

    cluster.getNode(1).restart();

    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void entryOfAnUnknownTypeIsNotSkipped() {
    TestCluster cluster = TestCluster.startGroup(1, 1);
    TestNode node = cluster.getNode(1);
    ReplicaStatus status = node.getStatus(GROUP);
    node.kill();
    Storage storage = node.disk.createLoopStorage(Runnable::run);
    storage
        .openLog(GROUP)
        .append(new LogEntry(status.lastIndex() + 1, status.term(), (byte) 99, new byte[0]));
    storage.sync(() -> {});
    cluster.runFor(1_000);

    node.restart();

    assertThatThrownBy(() -> cluster.runFor(5_000)).hasMessageContaining("unknown type 99");
  }

  @Test
  void nothingIsAcknowledgedOrReadWithoutAMajority() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    GroupChecker checker = cluster.getChecker(GROUP);
    long acknowledgedCount = checker.getAcknowledgedCount();
    cluster.network.isolate(cluster.getNode(1));

    cluster.submit(GROUP, HashChainMachine::read);
    cluster.submit(GROUP, HashChainMachine::write);
    cluster.runFor(2_000);

    assertThat(checker.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    assertThat(checker.getUnknownOutcomeCount()).isEqualTo(2);
  }

  @Test
  void intakeStopsAtTheWindowWhileTwoDisksHang() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    cluster.getNode(2).disk.setHung(true);
    cluster.getNode(3).disk.setHung(true);

    cluster.startLoad(1);
    cluster.runFor(5_000);

    ReplicaStatus status = cluster.getNode(1).getStatus(GROUP);
    assertThat(status.lastIndex() - status.commitIndex()).isBetween(1L, 20L);
  }

  @Test
  void leaderWithAHungDiskStopsIntakeAtItsUnsyncedBound() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode leader = cluster.getNode(1);
    leader.disk.setHung(true);

    cluster.startLoad(1);
    cluster.runFor(900);

    assertThat(leader.isLeading(GROUP)).isTrue();
    assertThat(leader.getStatus(GROUP).commitIndex()).isBetween(50L, 100L);
  }

  @Test
  void flushesWaitWhileTheStoreIsBehindAndAllRunAfterwards() {
    TestCluster cluster = new TestCluster(1, 1, TestCluster.SMALL_CONFIG);
    TestNode node = cluster.getNode(1);
    List<Integer> groupIds = IntStream.rangeClosed(1, 60).boxed().toList();
    groupIds.forEach(groupId -> cluster.bootstrap(groupId, List.of(node)));
    cluster.runFor(10_000);
    List<HashChainMachine> machines = groupIds.stream().map(node::getMachine).toList();
    List<Integer> oldCounts = machines.stream().map(HashChainMachine::getStoredFlushCount).toList();

    node.disk.setHung(true);
    node.execute(() -> machines.forEach(machine -> machine.getReplica().requestFlush()));
    cluster.runFor(500);
    assertThat(machines).filteredOn(HashChainMachine::isFlushing).size().isBetween(1, 40);

    node.disk.setHung(false);
    cluster.runFor(500);
    assertThat(machines)
        .extracting(HashChainMachine::getStoredFlushCount)
        .isEqualTo(oldCounts.stream().map(count -> count + 1).toList());
  }

  @Test
  void fullDiskStopsIntakeUntilThereIsSpace() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode leader = cluster.getNode(1);

    leader.disk.setFull(true);
    cluster.waitUntil(
        "the storage samples its free space",
        () -> leader.disk.getStorage().getMetrics().freeBytes() <= 16 << 20);
    assertThat(leader.isLeading(GROUP)).isTrue();
    assertThat(leader.getMachine(GROUP).getReplica().hasCapacity()).isFalse();

    leader.disk.setFull(false);
    cluster.commitCommands(1);
  }

  @Test
  void followerWithAHungDiskGatesNothingAndReceivesOneWindow() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode slow = cluster.getNode(3);
    long healthyMillis = cluster.commitCommands(500);
    long lastIndex = slow.getStatus(GROUP).lastIndex();
    slow.disk.setHung(true);

    assertThat(cluster.commitCommands(500)).isLessThan(2 * healthyMillis);
    assertThat(slow.getStatus(GROUP).lastIndex() - lastIndex).isLessThan(20);

    slow.disk.setHung(false);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void idleGroupsShareOneHeartbeatFramePerPeer() {
    int groupCount = 240;
    TestCluster cluster = new TestCluster(1, 3, ReplicationConfig.DEFAULT);
    IntStream.rangeClosed(1, groupCount).forEach(id -> cluster.bootstrap(id, cluster.getNodes()));
    cluster.runFor(2_000);
    long frameCount = cluster.network.getFrameCount();
    long byteCount = cluster.network.getByteCount();
    int intervalCount = 10;

    cluster.runFor(intervalCount * cluster.config.heartbeatIntervalMillis());

    // Node 1 leads every group: two heartbeats and two responses per interval.
    assertThat(cluster.network.getFrameCount() - frameCount).isEqualTo(4L * intervalCount);
    assertThat(cluster.network.getByteCount() - byteCount)
        .isLessThan(16L * 4 * intervalCount * groupCount);
  }

  @Test
  void allGroupsRecoverWithinAnElectionTimeoutOfAFullRestart() {
    List<Integer> groupIds = IntStream.rangeClosed(1, 240).boxed().toList();
    TestCluster cluster = new TestCluster(1, 3, ReplicationConfig.DEFAULT);
    groupIds.forEach(groupId -> cluster.bootstrap(groupId, cluster.getNodes()));
    cluster.runFor(2_000);

    cluster.getNodes().forEach(TestNode::restart);
    cluster.runFor(cluster.config.electionTimeoutMillis());

    assertThat(groupIds)
        .allMatch(
            id ->
                cluster.findLeader(id).isPresent() && cluster.hasConverged(id, cluster.getNodes()));
  }

  @Test
  void malformedFrameIsRefusedAndTheHostContinues() {
    TestCluster cluster = TestCluster.startGroup(3, 3);

    assertThatThrownBy(() -> cluster.getNode(1).getHost().onFrame(2, new byte[] {9, 9}))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("format version 9");
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void oneFollowerGetsLightTrafficInTenBatchesPerSecond() {
    TestCluster lightlyLoaded = new TestCluster(1, 3, ReplicationConfig.DEFAULT);
    lightlyLoaded.bootstrap(GROUP, lightlyLoaded.getNodes());
    lightlyLoaded.commitCommands(100);
    lightlyLoaded.startLoad(5);

    Set<Long> shortestLogEnds = new HashSet<>();
    for (int elapsedMillis = 0; elapsedMillis < 1_000; elapsedMillis++) {
      lightlyLoaded.runFor(1);
      shortestLogEnds.add(
          lightlyLoaded.getNodes().stream()
              .mapToLong(it -> it.getStatus(GROUP).lastIndex())
              .min()
              .orElseThrow());
    }

    assertThat(shortestLogEnds).hasSizeBetween(10, 11);
  }

  @Test
  void invalidArgumentsAreRefused() {
    ReplicaHost host = TestCluster.startGroup(1, 1).getNode(1).getHost();

    assertThatThrownBy(() -> host.getStatus(7)).hasMessage("group 7 is not open on node 1");
    assertThatThrownBy(() -> host.bootstrapGroup(2, List.of(1, 1))).hasMessageContaining("[1, 1]");
    assertThatThrownBy(() -> host.setTargetMembership(GROUP, List.of(), List.of(), 0))
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> new ReplicationConfig(200, 300, 1, 1, 1, 1, 1, 1))
        .hasMessageContaining("electionTimeoutMillis 300");
  }
}
