package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.transport.Message;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.simulated.SimulatedDisk;
import dev.pawl.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What may and may not end a copy of history, and that every replica ends with every input. */
@Tag("slow")
class CompleteHistoryTest {
  /** Enough for intake, but history is deleted early. */
  private static final long LOW_FREE_BYTES = 180 << 20;

  private final TestCluster cluster = new TestCluster(1, 3, TestCluster.SMALL_CONFIG);
  private final TestNode first = cluster.getNode(1);
  private final TestNode second = cluster.getNode(2);
  private final TestNode rebuilt = cluster.getNode(3);

  @BeforeEach
  void startGroup() {
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofHours(1), 256 << 20));
      node.restart();
    }
    cluster.bootstrap(GROUP, cluster.getNodes());
    cluster.getNodes().forEach(this::configure);
    cluster.runFor(2_000);
  }

  enum LeaderState {
    FORMER_FOLLOWER,
    WITH_UNCOMMITTED_ENTRY,
    RESTARTED
  }

  @ParameterizedTest
  @EnumSource
  void replacedDiskThatItsLeaderNeedsToCommitGetsEveryInput(LeaderState leaderState) {
    second.getMachine(GROUP).setFlushBlocked(leaderState != LeaderState.FORMER_FOLLOWER);
    long lastIndex = writeHistory(30);
    rebuilt.kill();
    cluster.runFor(5_000);
    if (leaderState == LeaderState.WITH_UNCOMMITTED_ENTRY) {
      first.getHost().transferLeadership(GROUP, second.id);
      cluster.waitUntil("node 2 leads", () -> second.isLeading(GROUP));
      cluster.network.isolate(first);
      cluster.submit(GROUP, HashChainMachine::write);
      cluster.runFor(2_000);
      second.getMachine(GROUP).setFlushBlocked(false);
      cluster.network.heal();
    }
    int machineCount = second.getCreatedMachineCount();

    replaceDisk(first);
    if (leaderState == LeaderState.RESTARTED) {
      // The election then needs the demoted replica, which takes no part in commits.
      second.restart();
      rebuilt.start();
      cluster.getNodes().forEach(this::configure);
      machineCount++;
    }
    cluster.waitUntil("node 2 leads", () -> second.isLeading(GROUP));

    checkHistory(first, lastIndex);
    assertThat(second.getCreatedMachineCount())
        .as("state machines of the leader, each of which starts a hold of timers")
        .isEqualTo(machineCount);
  }

  @Test
  void copyEndsWhereACompletePeerHasNothingOlder() {
    writeHistory(500);
    cluster.runFor(Duration.ofMinutes(70).toMillis());
    long lastIndex = writeHistory(500);
    second.kill();
    cluster.runFor(5_000);

    replaceDisk(rebuilt);
    waitForCopy(rebuilt);

    assertThat(rebuilt.readEntry(GROUP, lastIndex - 450)).isNotNull();
    assertThat(rebuilt.readEntry(GROUP, 10)).isNull();
  }

  /** No replica then has both the snapshot's last entry and its successor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatEndsAtAnotherReplicasSnapshotFillsItsGap(boolean isRestarted) {
    checkLogThatEndsAtASnapshotFillsItsGap(isRestarted);
  }

  @Test
  @ExpectedFailure(value = "log-ends-at-snapshot", message = "entries that node")
  void logThatEndsAtASnapshotFillsItsGapBelowClusterVersion4() {
    cluster.hasProvenRestarts = false;
    cluster.getNodes().forEach(TestNode::kill);
    cluster.runFor(1_000);
    cluster.getNodes().forEach(TestNode::start);
    cluster.getNodes().forEach(this::configure);
    cluster.healAndConverge(cluster.getNodes());
    cluster.waitForLeader().getHost().transferLeadership(GROUP, first.id);
    cluster.waitUntil("node 1 leads", () -> first.isLeading(GROUP));

    checkLogThatEndsAtASnapshotFillsItsGap(false);
  }

  private void checkLogThatEndsAtASnapshotFillsItsGap(boolean isRestarted) {
    cluster.getNodes().forEach(node -> node.getHost().setDemotionEnabled(false));
    cluster.network.isolate(rebuilt);
    long snapshotIndex = writeHistoryUntilBaseExceeds(first, 10);
    cluster.runFor(5_000);
    cluster.network.heal();
    isolateAndDropHistoryRequests(second);
    cluster.waitUntil("a snapshot", () -> rebuilt.getStatus(GROUP).lastIndex() > snapshotIndex);
    writeHistoryUntilBaseExceeds(rebuilt, snapshotIndex);
    assertThat(second.getStatus(GROUP).lastIndex()).isEqualTo(snapshotIndex);
    assertThat(rebuilt.readEntry(GROUP, snapshotIndex)).isNull();

    if (isRestarted) {
      rebuilt.restart();
      configure(rebuilt);
    }
    replaceDisk(first);

    cluster.healAndConverge(cluster.getNodes());
    cluster.getNodes().forEach(node -> checkHistory(node, snapshotIndex + 1));
  }

  @Test
  void sourceWithDamageDoesNotEndACopyWhileTheIntactOneIsSilent() {
    long lastIndex = writeHistory(500);
    second.kill();
    cluster.runFor(5_000);
    WalDamage.flipBitInPayload(first.disk, first.readEntry(GROUP, 101).payload());

    replaceDisk(rebuilt);
    cluster.runFor(300_000);
    assertThat(rebuilt.getStatus(GROUP).isCopyingHistory()).isTrue();
    second.start();
    configure(second);

    checkHistory(rebuilt, lastIndex);
    checkHistory(first, lastIndex);
  }

  @Test
  void damagedHistoryOfAnIdleGroupIsReplaced() {
    long lastIndex = writeHistory(500);
    cluster.runFor(30_000);

    for (long index : List.of(64L, 301L)) {
      WalDamage.flipBitInPayload(second.disk, second.readEntry(GROUP, index).payload());
    }
    cluster.runFor(120_000);

    checkHistory(second, lastIndex);
  }

  @Test
  void copyContinuesOnceTheVolumeHasSpaceAgain() {
    long lastIndex = writeHistory(500);
    rebuilt.restartWithEmptyDisk();
    rebuilt.disk.setFreeBytes(LOW_FREE_BYTES);
    cluster.runFor(1_000);
    configure(rebuilt);
    cluster.runFor(30_000);
    assertThat(rebuilt.isNormal(GROUP)).isTrue();
    assertThat(rebuilt.readEntry(GROUP, 10)).isNull();

    rebuilt.disk.setFull(false);
    cluster.runFor(1_000);

    checkHistory(rebuilt, lastIndex);
  }

  @Test
  void sourceThatHasDeletedHistoryForSpaceDoesNotEndACopy() {
    long lastIndex = writeHistory(500);
    second.kill();
    first.disk.setFreeBytes(LOW_FREE_BYTES);
    cluster.runFor(5_000);
    assertThat(first.readEntry(GROUP, 10)).isNull();

    replaceDisk(rebuilt);
    cluster.runFor(100_000);
    second.start();
    configure(second);

    checkHistory(rebuilt, lastIndex);
  }

  /** The deadline of an erasure counts from the time of its entries, not of their last copy. */
  @Test
  void copyFromASourceThatWroteItsEntriesLateExpiresOnTime() {
    second.kill();
    cluster.runFor(5_000);
    long lastIndex = writeHistory(10);
    cluster.runFor(Duration.ofMinutes(40).toMillis());
    second.start();
    configure(second);
    cluster.healAndConverge(cluster.getNodes());
    cluster.runFor(5_000);
    assertThat(second.disk.listFiles(SimulatedDisk.DIRECTORY))
        .noneMatch(it -> it.toString().endsWith(".history"));
    first.kill();
    cluster.runFor(5_000);
    writeHistory(500);

    replaceDisk(rebuilt);
    checkHistory(rebuilt, lastIndex);
    cluster.runFor(Duration.ofMinutes(30).toMillis());

    assertThat(rebuilt.readEntry(GROUP, lastIndex)).as("entry of 70 minutes ago").isNull();
  }

  private long writeHistory(int commandCount) {
    cluster.commitCommands(commandCount);
    cluster.runFor(300);
    return cluster.waitForLeader().getStatus(GROUP).commitIndex();
  }

  private long writeHistoryUntilBaseExceeds(TestNode node, long index) {
    long lastIndex;
    do {
      lastIndex = writeHistory(500);
    } while (node.getBaseIndex(GROUP) <= index);
    return lastIndex;
  }

  private void isolateAndDropHistoryRequests(TestNode node) {
    cluster.network.isolate(node);
    cluster.network.hold(transit -> transit.getMessage() instanceof Message.HistoryRequest);
  }

  private void replaceDisk(TestNode node) {
    node.loseDisk(GROUP);
    configure(node);
  }

  private void configure(TestNode node) {
    List<Integer> voterIds = List.of(1, 2, 3);
    new TestPlacement(GROUP, voterIds, voterIds, 0).applyTo(node, voterIds, true);
    node.getHost().setHistoryCopyEnabled(true);
  }

  private void waitForCopy(TestNode node) {
    cluster.waitUntil("the history is copied", () -> !node.getStatus(GROUP).isCopyingHistory());
  }

  private void checkHistory(TestNode node, long lastIndex) {
    waitForCopy(node);
    assertThat(LongStream.rangeClosed(1, lastIndex).filter(index -> !hasWholeEntry(node, index)))
        .as("entries that node %d lacks", node.id)
        .isEmpty();
  }

  private static boolean hasWholeEntry(TestNode node, long index) {
    LogEntry entry = node.readEntry(GROUP, index);
    return entry != null && entry.type() != LogEntry.COMMAND_WITHOUT_INPUTS;
  }
}
