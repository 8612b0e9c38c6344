package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static dev.pawl.replication.snapshot.HistoryCopyTest.createCluster;
import static dev.pawl.replication.snapshot.HistoryCopyTest.findDeferredNode;
import static dev.pawl.replication.snapshot.HistoryCopyTest.moveWithoutCopy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.transport.Message;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every replica gets the inputs that leaders of release 0.2.0 have omitted. */
@Tag("slow")
class OmittedInputsCopyTest {
  private enum LeaderState {
    FORMER_FOLLOWER,
    WITH_UNCOMMITTED_ENTRY,
    RESTARTED
  }

  @Test
  void replacedDiskThatItsLeaderNeedsToCommitGetsTheInputsOfADemotedPeer() {
    checkDiskReplacementBesideADemotedPeer(LeaderState.FORMER_FOLLOWER);
  }

  @Test
  void leaderWithAnUncommittedEntrySendsAReplacedDiskItsCommittedState() {
    checkDiskReplacementBesideADemotedPeer(LeaderState.WITH_UNCOMMITTED_ENTRY);
  }

  @Test
  void replacedDiskThatARestartedLeaderNeedsToCommitGetsTheInputsOfADemotedPeer() {
    checkDiskReplacementBesideADemotedPeer(LeaderState.RESTARTED);
  }

  private static void checkDiskReplacementBesideADemotedPeer(LeaderState leaderState) {
    TestCluster cluster = createCluster();
    List<TestNode> voters = cluster.getNodes().subList(0, 3);
    List<Integer> voterIds = TestCluster.getIds(voters);
    TestPlacement placement = new TestPlacement(GROUP, voterIds, voterIds, 0);
    for (TestNode voter : voters) {
      placement.applyTo(voter, voterIds, true);
      voter.getHost().setDemotionEnabled(true);
    }
    cluster.runFor(2_000);
    boolean isFlushBlocked = leaderState != LeaderState.FORMER_FOLLOWER;
    voters.forEach(voter -> voter.getMachine(GROUP).setFlushBlocked(isFlushBlocked));
    cluster.commitCommands(30);
    cluster.runFor(300);
    TestNode rebuilt = cluster.waitForLeader();
    long index = rebuilt.getStatus(GROUP).commitIndex();
    TestNode deferred = findDeferredNode(cluster, index);
    TestNode source = cluster.getNode(6 - rebuilt.id - deferred.id);
    source.kill();
    cluster.runFor(5_000);
    if (leaderState == LeaderState.WITH_UNCOMMITTED_ENTRY) {
      rebuilt.getHost().transferLeadership(GROUP, deferred.id);
      cluster.waitUntil("the deferred follower leads", () -> deferred.isLeading(GROUP));
      cluster.network.isolate(rebuilt);
      cluster.submit(GROUP, HashChainMachine::write);
      cluster.runFor(2_000);
      deferred.getMachine(GROUP).setFlushBlocked(false);
      cluster.network.heal();
    }

    rebuilt.loseDisk(GROUP);
    if (leaderState == LeaderState.RESTARTED) {
      // The election then needs the demoted replica, which takes no part in commits.
      deferred.restart();
      source.start();
      for (TestNode voter : voters) {
        placement.applyTo(voter, voterIds, true);
        voter.getHost().setHistoryCopyEnabled(true);
      }
    } else {
      rebuilt.getHost().setHistoryCopyEnabled(true);
      cluster.waitUntil("the deferred follower leads", () -> deferred.isLeading(GROUP));
      source.start();
      source.getHost().setHistoryCopyEnabled(true);
    }
    cluster.runFor(10_000);

    assertThat(source.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND);
    assertThat(rebuilt.getStatus(GROUP).isCopyingHistory()).isFalse();
    assertThat(rebuilt.readEntry(GROUP, index).type())
        .as("entry on the replaced disk")
        .isEqualTo(LogEntry.COMMAND);
  }

  @Test
  void moveAfterTheUpgradeDoesNotWaitForTwoDeadSources() {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    finishUpgrade(cluster);
    waitForCopies(cluster);
    TestNode moved = moveWithoutCopy(cluster);

    cluster.getNodes().subList(0, 2).forEach(TestNode::kill);
    moved.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(70_000);

    assertThat(moved.getStatus(GROUP).isCopyingHistory()).as("the copy still runs").isFalse();
    checkInputs(moved, 500);
  }

  @Test
  void replicaIsReadyButNotCompleteWhileItLacksInputs() {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    cluster.runFor(300);
    long index = cluster.waitForLeader().getStatus(GROUP).commitIndex();
    TestNode deferred = findDeferredNode(cluster, index);
    cluster.network.hold(it -> it.envelope().message() instanceof Message.HistoryResponse);

    finishUpgrade(cluster);
    cluster.runFor(2_000);
    deferred.restart();
    finishUpgrade(cluster);
    cluster.runFor(20_000);

    assertThat(deferred.getStatus(GROUP).isCopyingHistory()).isTrue();
    assertThat(deferred.getStatus(GROUP).isRestoringHistory()).isFalse();
    cluster.network.heal();
    waitForCopies(cluster);
    checkInputs(deferred, index);
  }

  @Test
  void restartBelowClusterVersion4DoesNotEndTheWaitForInputs() {
    TestCluster cluster = createCluster();
    cluster.runFor(2_000);
    cluster.commitCommands(30);
    cluster.runFor(300);
    long index = cluster.waitForLeader().getStatus(GROUP).commitIndex();
    TestNode deferred = findDeferredNode(cluster, index);
    cluster.network.hold(it -> it.envelope().message() instanceof Message.HistoryResponse);

    deferred.restart();
    deferred.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(20_000);

    assertThat(isCopying(deferred)).isTrue();
    cluster.network.heal();
    waitForCopies(cluster);
    checkInputs(deferred, index);
  }

  @Test
  void inputsThatNoMemberHasAreSkipped() {
    TestCluster cluster = createCluster();
    cluster.commitCommands(500);
    cluster.runFor(300);
    long index = cluster.waitForLeader().getStatus(GROUP).commitIndex();
    TestNode deferred = findDeferredNode(cluster, index);
    for (TestNode voter : getVoters(cluster)) {
      if (voter.id != deferred.id) {
        voter.loseDisk(GROUP);
        cluster.runFor(10_000);
      }
    }
    cluster.commitCommands(50);

    finishUpgrade(cluster);
    // Both new disks wait for each other's answer to each chunk that lacks inputs.
    cluster.runFor(60_000);
    waitForCopies(cluster);

    assertThat(deferred.readEntry(GROUP, index).type()).isEqualTo(LogEntry.COMMAND_WITHOUT_INPUTS);
    for (long laterIndex = index + 10; laterIndex <= index + 50; laterIndex++) {
      for (TestNode voter : getVoters(cluster)) {
        assertThat(voter.readEntry(GROUP, laterIndex).type())
            .isNotEqualTo(LogEntry.COMMAND_WITHOUT_INPUTS);
      }
    }
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 12);
  }

  /** One node is down at a time, and a disk is replaced once the other nodes are complete. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReplicaGetsEveryInputAfterTheUpgrade(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestCluster cluster = new TestCluster(seed, 3, TestCluster.SMALL_CONFIG);
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofHours(1), 256 << 20));
      node.restart();
    }
    cluster.network.setInputsOmitted(true);
    cluster.bootstrap(GROUP, cluster.getNodes());
    cluster.commitCommands(10);
    cluster.runFor(2_000);
    for (int step = 0; step < 12; step++) {
      TestNode node = cluster.getNode(random.nextInt(1, 4));
      switch (random.nextInt(4)) {
        case 0 -> node.restart();
        case 1 -> node.kill();
        case 2 -> cluster.waitForLeader().getHost().transferLeadership(GROUP, node.id);
        default -> {
          if (step > 6 && getVoters(cluster).stream().noneMatch(OmittedInputsCopyTest::isCopying)) {
            node.loseDisk(GROUP);
          }
        }
      }
      cluster.runFor(3_000);
      cluster.commitCommands(1 << random.nextInt(9));
      if (!node.isRunning()) {
        node.start();
      }
      cluster.getNodes().forEach(it -> it.getHost().setHistoryCopyEnabled(true));
      cluster.healAndConverge(cluster.getNodes());
      if (step >= 6) {
        finishUpgrade(cluster);
      }
      cluster.runFor(random.nextInt(1_000));
    }

    waitForCopies(cluster);
    long lastIndex = cluster.waitForLeader().getStatus(GROUP).commitIndex() - 1;
    for (TestNode node : cluster.getNodes()) {
      node.restart();
      cluster.runFor(1_000);
      checkInputs(node, lastIndex);
    }
  }

  /** Enables what cluster version 4 does. */
  private static void finishUpgrade(TestCluster cluster) {
    cluster.network.setInputsOmitted(false);
    for (TestNode node : cluster.getNodes()) {
      node.getHost().setHistoryCopyEnabled(true);
      node.getHost().setHistoryCompletionStored(true);
    }
  }

  private static void waitForCopies(TestCluster cluster) {
    cluster.waitUntil(
        "the inputs are copied",
        () -> getVoters(cluster).stream().noneMatch(OmittedInputsCopyTest::isCopying));
  }

  private static boolean isCopying(TestNode node) {
    return node.getStatus(GROUP).isCopyingHistory();
  }

  private static List<TestNode> getVoters(TestCluster cluster) {
    return cluster.getNodes().subList(0, 3);
  }

  private static void checkInputs(TestNode node, long lastIndex) {
    for (long index = 1; index <= lastIndex; index++) {
      assertThat(node.readEntry(GROUP, index))
          .as("entry %d on node %d", index, node.id)
          .extracting(LogEntry::type)
          .isNotEqualTo(LogEntry.COMMAND_WITHOUT_INPUTS);
    }
  }
}
