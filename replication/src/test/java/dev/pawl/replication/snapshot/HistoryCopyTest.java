package dev.pawl.replication.snapshot;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.TestCluster;
import dev.pawl.replication.TestNode;
import dev.pawl.replication.WalDamage;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a history in which the deferred follower lacks inputs, as release 0.2.0 wrote it. */
@Tag("slow")
public class HistoryCopyTest {
  @Test
  void historyExpiresOnARestartedNodeWhoseClockIsSlightlyAhead() {
    TestCluster cluster = new TestCluster(1, 3, TestCluster.SMALL_CONFIG);
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofHours(1), 256 << 20));
      node.restart();
    }
    cluster.bootstrap(GROUP, cluster.getNodes());
    cluster.commitCommands(500);
    cluster.runFor(60_000);
    cluster.getNodes().forEach(TestNode::kill);
    cluster.runFor(Duration.ofHours(2).toMillis());
    for (TestNode node : cluster.getNodes()) {
      node.setClockSkewMillis(node.id == 3 ? 10_000 : 0);
      node.start();
    }

    cluster.runFor(600_000);

    assertThat(cluster.getNodes()).allMatch(node -> node.readEntry(GROUP, 2) == null);
  }

  @Test
  void historyKeepsItsInputsAndItsAgeWhenEveryReplicaMoves() {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    long lastIndex = cluster.waitForLeader().getStatus(GROUP).commitIndex();
    cluster.runFor(60_000);

    for (int version = 1; version <= 3; version++) {
      List<TestNode> voters = cluster.getNodes().subList(version, version + 3);
      cluster.move(voters, version);
      cluster.waitUntil(
          "the history is copied", () -> !voters.getLast().getStatus(GROUP).isCopyingHistory());
      cluster.getNode(version).kill();
    }
    TestNode newest = cluster.getNode(6);
    assertThat(newest.getCreatedMachineCount())
        .as("state machines, one for the snapshot")
        .isEqualTo(2);
    newest.restart();
    cluster.runFor(1_000);

    for (long index = 1; index <= lastIndex; index++) {
      assertThat(newest.readEntry(GROUP, index))
          .as("entry %d", index)
          .extracting(LogEntry::type)
          .isNotEqualTo(LogEntry.COMMAND_WITHOUT_INPUTS);
    }
    cluster.runFor(60_000);
    assertThat(newest.readEntry(GROUP, 10)).isNull();
  }

  @Test
  void moveCopiesInputsThatTheLeadersUntrimmedLogLacks() {
    TestCluster cluster = createCluster();
    cluster.runFor(2_000);
    cluster.commitCommands(30);
    cluster.runFor(300);
    TestNode leader = cluster.waitForLeader();
    long index = leader.getStatus(GROUP).commitIndex();
    TestNode deferred = findDeferredNode(cluster, index);
    leader.getHost().transferLeadership(GROUP, deferred.id);
    cluster.waitUntil("the deferred follower leads", () -> deferred.isLeading(GROUP));

    List<TestNode> voters = cluster.getNodes().subList(3, 6);
    cluster.startMove(voters, 1);
    voters.forEach(voter -> voter.getHost().setSettledVoters(GROUP, List.of(1, 2, 3)));

    for (TestNode voter : voters) {
      cluster.waitUntil("the history is copied", () -> !voter.getStatus(GROUP).isCopyingHistory());
      assertThat(voter.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
    }
  }

  /** 500 commands trim the logs. */
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "500, 1", "500, 2"})
  void diskThatIsReplacedDuringAFullStopGetsTheInputsOfBothPeers(
      int earlierCommandCount, int lastDeferredId) {
    checkDiskReplacementDuringAFullStop(earlierCommandCount, lastDeferredId, 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "500, 1", "500, 2"})
  void snapshotForAReplacedDiskWaitsForASlowFlush(int earlierCommandCount, int lastDeferredId) {
    checkDiskReplacementDuringAFullStop(earlierCommandCount, lastDeferredId, 5_000);
  }

  private static void checkDiskReplacementDuringAFullStop(
      int earlierCommandCount, int lastDeferredId, long flushDelayMillis) {
    TestCluster cluster = createCluster();
    cluster.commitCommands(earlierCommandCount);
    List<TestNode> voters = cluster.getNodes().subList(0, 3);
    cluster.runFor(2_000);
    cluster.waitForLeader().getHost().transferLeadership(GROUP, 3);
    cluster.waitUntil("node 3 leads", () -> cluster.getNode(3).isLeading(GROUP));
    for (TestNode slow :
        List.of(cluster.getNode(3 - lastDeferredId), cluster.getNode(lastDeferredId))) {
      slow.disk.setExtraLatencyNanos(5_000_000);
      cluster.runFor(11_000);
      for (int count = 0; count < 8; count++) {
        cluster.commitCommands(1);
        cluster.runFor(30);
      }
      slow.disk.setExtraLatencyNanos(0);
    }
    cluster.runFor(300);
    long lastIndex = cluster.getNode(3).getStatus(GROUP).commitIndex();

    voters.forEach(TestNode::kill);
    voters.subList(0, 2).forEach(TestNode::start);
    cluster.getNode(3).loseDisk(GROUP);
    voters.forEach(node -> node.getHost().setHistoryCopyEnabled(true));
    if (flushDelayMillis > 0) {
      List<TestNode> peers = voters.subList(0, 2);
      cluster.waitUntil(
          "the peers have loaded",
          () -> peers.stream().allMatch(peer -> peer.getMachine(GROUP) != null));
      peers.forEach(peer -> peer.getMachine(GROUP).setFlushBlocked(true));
      cluster.runFor(flushDelayMillis);
      peers.forEach(peer -> peer.getMachine(GROUP).setFlushBlocked(false));
    }
    cluster.runFor(10_000);

    for (long index = 1; index <= lastIndex; index++) {
      assertThat(cluster.getNode(3).readEntry(GROUP, index).type())
          .isNotEqualTo(LogEntry.COMMAND_WITHOUT_INPUTS);
    }
  }

  @Test
  void changeOfLeaderWhileAReplicaReceivesTheWholeLogLosesNoInput() {
    TestCluster cluster = createCluster();
    cluster.runFor(2_000);
    for (int count = 0; count < 30; count++) {
      cluster.commitCommands(1);
      cluster.runFor(30);
    }
    cluster.runFor(300);
    TestNode leader = cluster.waitForLeader();
    long index = leader.getStatus(GROUP).commitIndex();
    TestNode deferred = findDeferredNode(cluster, index);
    TestNode rebuilt = cluster.getNode(6 - leader.id - deferred.id);

    rebuilt.loseDisk(GROUP);
    rebuilt.getHost().setHistoryCopyEnabled(true);
    rebuilt.disk.setExtraLatencyNanos(100_000_000);
    cluster.waitUntil("an entry arrives", () -> rebuilt.getStatus(GROUP).lastIndex() > 0);
    cluster.network.cutLink(leader, rebuilt);
    leader.getHost().transferLeadership(GROUP, deferred.id);
    cluster.waitUntil("the deferred follower leads", () -> deferred.isLeading(GROUP));
    assertThat(rebuilt.getStatus(GROUP).lastIndex()).isLessThan(index);
    rebuilt.disk.setExtraLatencyNanos(0);
    cluster.network.heal();
    cluster.runFor(10_000);

    assertThat(rebuilt.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
  }

  @Test
  void historyFromASourceWhoseClockIsBehindKeepsItsAge() {
    TestCluster cluster = createCluster();
    cluster.runFor(600_000);
    cluster.commitCommands(500);
    cluster.getNode(1).setClockSkewMillis(-300_000);
    cluster.getNode(1).setDiskClockSkewMillis(-300_000);
    cluster.runFor(10_000);
    TestNode follower = cluster.getNode(3);
    cluster.commitCommands(500);
    long index = follower.getStatus(GROUP).commitIndex() - 100;

    follower.loseDisk(GROUP);
    follower.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(10_000);

    assertThat(follower.readEntry(GROUP, index)).isNotNull();
    cluster.runFor(130_000);
    assertThat(follower.readEntry(GROUP, index)).isNull();
  }

  @Test
  void rebuiltReplicaOfAnIdleGroupCopiesItsHistory() {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    cluster.runFor(30_000);
    TestNode follower = cluster.getNode(3);

    follower.loseDisk(GROUP);
    follower.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(10_000);

    assertThat(follower.readEntry(GROUP, 10))
        .extracting(LogEntry::type)
        .isEqualTo(LogEntry.COMMAND);
  }

  @Test
  void followerThatLagsIntoASnapshotCopiesWhatItMissed() {
    TestCluster cluster = createCluster();
    cluster.commitCommands(30);
    cluster.runFor(2_000);
    TestNode follower = cluster.getNode(3);
    long missedIndex = follower.getStatus(GROUP).lastIndex() + 1;
    follower.kill();
    cluster.commitCommands(500);
    cluster.runFor(30_000);

    follower.start();
    follower.getHost().setHistoryCopyEnabled(true);
    cluster.healAndConverge(cluster.getNodes().subList(0, 3));
    cluster.commitCommands(1);
    cluster.waitUntil("the history is copied", () -> !follower.getStatus(GROUP).isCopyingHistory());

    assertThat(cluster.waitForLeader().readEntry(GROUP, missedIndex)).isNotNull();
    assertThat(follower.readEntry(GROUP, missedIndex))
        .as("entry that the follower missed")
        .isNotNull();
  }

  @Test
  void replicaWithLostCommitsCopiesInputsThatItsLeaderLacks() {
    TestCluster cluster = createCluster();
    cluster.runFor(2_000);
    cluster.commitCommands(30);
    cluster.runFor(300);
    TestNode damaged = cluster.waitForLeader();
    long index = damaged.getStatus(GROUP).commitIndex();
    TestNode deferred = findDeferredNode(cluster, index);
    byte[] payload = damaged.readEntry(GROUP, index).payload();
    damaged.getHost().transferLeadership(GROUP, deferred.id);
    cluster.waitUntil("the deferred follower leads", () -> deferred.isLeading(GROUP));

    damaged.kill();
    WalDamage.flipBitInPayload(damaged.disk, payload);
    damaged.start();
    damaged.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(10_000);

    assertThat(damaged.getStatus(GROUP).hasLostData()).isFalse();
    assertThat(damaged.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
  }

  /** A source that misses 500 commands needs a snapshot, and first copies a gap of its own. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void rebuiltReplicaWaitsForTheOnlySourceOfSomeInputs(int missedCommandCount) {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    cluster.runFor(300);
    TestNode rebuilt = cluster.waitForLeader();
    long index = rebuilt.getStatus(GROUP).commitIndex() - 1;
    TestNode deferred = findDeferredNode(cluster, index);
    TestNode source = cluster.getNode(6 - rebuilt.id - deferred.id);
    rebuilt.loseDisk(GROUP);
    cluster.runFor(10_000);

    source.kill();
    cluster.commitCommands(1 + missedCommandCount);
    rebuilt.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(70_000);
    assertThat(rebuilt.getStatus(GROUP).isCopyingHistory()).isTrue();
    source.start();
    source.getHost().setHistoryCopyEnabled(true);

    cluster.waitUntil("the history is copied", () -> !rebuilt.getStatus(GROUP).isCopyingHistory());
    assertThat(rebuilt.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
  }

  /** Beside an isolated source, the rebuilt replica's copy is still running, and not suspended. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairWaitsForTheSourceThatARebuiltReplicaWaitsFor(boolean isIsolated) {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    cluster.runFor(300);
    TestNode rebuilt = cluster.waitForLeader();
    long index = rebuilt.getStatus(GROUP).commitIndex() - 1;
    TestNode deferred = findDeferredNode(cluster, index);
    TestNode source = cluster.getNode(6 - rebuilt.id - deferred.id);
    TestNode added = cluster.getNode(4);
    rebuilt.loseDisk(GROUP);
    cluster.runFor(10_000);
    if (isIsolated) {
      cluster.network.isolate(source);
    } else {
      source.kill();
    }
    rebuilt.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(10_000);

    List<TestNode> voters = List.of(rebuilt, deferred, added);
    cluster.startMove(voters, List.of(source.id), 1);
    cluster.runFor(70_000);
    cluster.network.heal();
    source.restart();

    cluster.waitUntil("the history is copied", () -> !added.getStatus(GROUP).isCopyingHistory());
    assertThat(added.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
  }

  @Test
  void runningCopyAsksTheReplicaThatAMoveHasAdded() {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    cluster.runFor(300);
    TestNode rebuilt = cluster.waitForLeader();
    long index = rebuilt.getStatus(GROUP).commitIndex() - 1;
    TestNode deferred = findDeferredNode(cluster, index);
    TestNode source = cluster.getNode(6 - rebuilt.id - deferred.id);
    TestNode added = cluster.getNode(4);
    rebuilt.loseDisk(GROUP);
    cluster.runFor(10_000);
    cluster.network.cutLink(source, rebuilt);
    rebuilt.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(1_000);

    cluster.move(List.of(rebuilt, deferred, added), 1);
    added.getHost().setSettledVoters(GROUP, List.of(1, 2, 3));
    cluster.runFor(5_000);
    cluster.waitUntil("the move is copied", () -> !added.getStatus(GROUP).isCopyingHistory());
    source.kill();
    cluster.runFor(40_000);

    assertThat(rebuilt.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
  }

  @Test
  void isolatedReplicaContinuesItsCopyAfterTheOutage() {
    TestCluster cluster = createCluster();
    TestNode moved = moveWithoutCopy(cluster);

    cluster.network.isolate(moved);
    moved.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(100_000);
    assertThat(moved.getStatus(GROUP).isCopyingHistory()).isTrue();
    cluster.network.heal();

    cluster.waitUntil("the history is copied", () -> !moved.getStatus(GROUP).isCopyingHistory());
    assertThat(moved.readEntry(GROUP, 10).type()).isEqualTo(LogEntry.COMMAND);
  }

  @ParameterizedTest
  @CsvSource({"1, 5000", "2, 70000"})
  void moveDoesNotWaitForDeadSourcesWithoutALimit(int deadCount, long timeoutMillis) {
    TestCluster cluster = createCluster();
    // A copy does wait for inputs that only the dead sources have.
    cluster.network.setInputsOmitted(deadCount == 1);
    TestNode moved = moveWithoutCopy(cluster);

    cluster.getNodes().subList(0, deadCount).forEach(TestNode::kill);
    moved.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(timeoutMillis);

    assertThat(moved.getStatus(GROUP).isCopyingHistory()).isFalse();
    assertThat(moved.readEntry(GROUP, 10)).isNotNull();
  }

  @Test
  void moveGetsTheInputsOfSourcesThatAreSilentForOverAMinute() {
    TestCluster cluster = createCluster();
    cluster.runFor(2_000);
    cluster.commitCommands(30);
    cluster.runFor(300);
    long index = cluster.waitForLeader().getStatus(GROUP).commitIndex();
    TestNode deferred = findDeferredNode(cluster, index);
    TestNode moved = moveWithoutCopy(cluster);
    List<TestNode> sources =
        cluster.getNodes().subList(0, 3).stream().filter(node -> node.id != deferred.id).toList();

    sources.forEach(TestNode::kill);
    moved.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(70_000);
    sources.forEach(TestNode::start);
    cluster.runFor(10_000);

    assertThat(sources.getLast().readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
    assertThat(moved.readEntry(GROUP, index).type())
        .as("entry on the new replica")
        .isEqualTo(LogEntry.COMMAND);
  }

  @Test
  void moveDoesNotWaitForFormerVotersThatHaveRestarted() {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    cluster.runFor(150_000); // The oldest entries expire, so that the copy ends at an empty answer.
    cluster.commitCommands(500);
    TestNode moved = cluster.getNode(4);
    moved.getHost().setHistoryCopyEnabled(false);
    cluster.move(cluster.getNodes().subList(2, 5), 1);
    moved.getHost().setSettledVoters(GROUP, List.of(1, 2, 3));
    cluster.runFor(2_000);

    for (TestNode former : cluster.getNodes().subList(0, 2)) {
      former.restart();
      former.getHost().setHistoryCopyEnabled(true);
    }
    moved.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(10_000);

    assertThat(moved.getStatus(GROUP).isCopyingHistory()).isFalse();
  }

  /** Replaces node 1 with node 4, which is returned. */
  public static TestNode moveWithoutCopy(TestCluster cluster) {
    cluster.commitCommands(500);
    TestNode moved = cluster.getNode(4);
    moved.getHost().setHistoryCopyEnabled(false);
    cluster.move(cluster.getNodes().subList(1, 4), 1);
    moved.getHost().setSettledVoters(GROUP, List.of(1, 2, 3));
    cluster.runFor(2_000);
    return moved;
  }

  public static TestNode findDeferredNode(TestCluster cluster, long index) {
    return cluster.getNodes().subList(0, 3).stream()
        .filter(it -> it.readEntry(GROUP, index).type() == LogEntry.COMMAND_WITHOUT_INPUTS)
        .findFirst()
        .orElseThrow();
  }

  public static TestCluster createCluster() {
    TestCluster cluster = new TestCluster(1, 6, TestCluster.SMALL_CONFIG);
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofMinutes(2), 256 << 20));
      node.restart();
      node.getHost().setHistoryCopyEnabled(true);
    }
    cluster.network.setInputsOmitted(true);
    cluster.bootstrap(GROUP, cluster.getNodes().subList(0, 3));
    return cluster;
  }
}
