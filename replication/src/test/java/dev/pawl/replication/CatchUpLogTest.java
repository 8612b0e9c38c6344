package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.transport.Message;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.Storage;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** What a follower that catches up needs from its leader's log. */
class CatchUpLogTest {
  private final EventQueue events = new EventQueue();
  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1), events);

  /** The entry that is not synced survives the crash only if a read has waited for a commit. */
  @Test
  void readsOfDurableEntriesDoNotEachWaitForACommit() {
    Storage storage = openStorage();
    GroupLog log = storage.openLog(1);
    appendEntries(storage, 4);
    List<LogEntry> entries = new ArrayList<>();
    log.read(1, 1, entries::addAll);
    events.runUntil(1_000, () -> entries.size() == 1);

    log.append(new LogEntry(5, 1, LogEntry.COMMAND, new byte[1]));
    log.read(2, 1, entries::addAll);
    events.runUntil(1_000, () -> entries.size() == 2);
    disk.crash();

    assertThat(entries).extracting(LogEntry::index).containsExactly(1L, 2L);
    assertThat(openStorage().openLog(1).getLastIndex()).isEqualTo(4);
  }

  @Test
  void entriesAfterASnapshotOutliveAHistoryAgeOfZeroForALimitedTime() {
    disk.setConfig(
        SimulatedDisk.SMALL_CONFIG
            .withHistory(Duration.ZERO, 256 << 20)
            .withPurgeDelay(Duration.ofMinutes(10)));
    Storage storage = openStorage();
    GroupLog log = storage.openLog(1);
    log.setExtendedRetention(true);
    appendEntries(storage, 100);
    log.release(100);
    appendEntries(storage, 100);
    assertThat(log.getBaseIndex()).isZero();

    events.runUntil(125_000, () -> false);
    appendEntries(storage, 100);
    assertThat(log.getBaseIndex()).isEqualTo(100);
  }

  @Test
  void transferThatOutlastsTheHistoryBudgetCompletesOnce() {
    assertThat(countInstalledSnapshots(0)).as("installed snapshots").isEqualTo(1);
  }

  @Test
  void transferWithinTheHistoryBudgetCompletesOnce() {
    assertThat(countInstalledSnapshots(256 << 20)).isEqualTo(1);
  }

  @Test
  void entriesAfterASnapshotLeaveAFifthOfTheVolumeFree() {
    Storage storage = openStorage();
    GroupLog log = storage.openLog(1);
    log.setExtendedRetention(true);
    appendEntries(storage, 100);
    log.release(100);
    appendEntries(storage, 200);
    assertThat(log.getBaseIndex()).isZero();

    disk.setFreeBytes(190 << 20);
    appendEntries(storage, 100);

    assertThat(log.getBaseIndex()).isEqualTo(100);
  }

  @Test
  void followerThatDiesDuringATransferReleasesTheLog() {
    TestCluster cluster = startHeldTransfer(0);
    long index = cluster.waitForLeader().getStatus(GROUP).lastIndex();
    cluster.getNode(4).kill();

    cluster.runFor(70_000);
    cluster.commitCommands(1_000);

    assertThat(cluster.waitForLeader().readEntry(GROUP, index)).isNull();
  }

  /** The last chunk of the first snapshot is held while the leader appends 1,000 entries. */
  private static int countInstalledSnapshots(int historyBytes) {
    TestCluster cluster = startHeldTransfer(historyBytes);
    cluster.commitCommands(1_000);
    cluster.healAndConverge(getTargetVoters(cluster));
    return cluster.getNode(4).getCreatedMachineCount() - 1;
  }

  private static List<TestNode> getTargetVoters(TestCluster cluster) {
    return List.of(cluster.getNode(1), cluster.getNode(2), cluster.getNode(4));
  }

  private static TestCluster startHeldTransfer(int historyBytes) {
    TestCluster cluster = new TestCluster(1, 4, TestCluster.SMALL_CONFIG);
    for (TestNode node : cluster.getNodes()) {
      node.disk.setConfig(
          SimulatedDisk.SMALL_CONFIG.withHistory(Duration.ofHours(1), historyBytes));
      node.restart();
    }
    cluster.bootstrap(GROUP, cluster.getNodes().subList(0, 3));
    cluster.commitCommands(500);
    cluster.network.hold(
        it -> it.getMessage() instanceof Message.SnapshotChunk chunk && chunk.rows().isEmpty());
    cluster.startMove(getTargetVoters(cluster), 1);
    cluster.waitUntil("the last chunk is sent", () -> cluster.network.isHeld(_ -> true));
    return cluster;
  }

  private Storage openStorage() {
    return disk.createLoopStorage(task -> events.schedule(0, task));
  }

  private void appendEntries(Storage storage, int count) {
    GroupLog log = storage.openLog(1);
    for (int remaining = count; remaining > 0; remaining--) {
      log.append(new LogEntry(log.getLastIndex() + 1, 1, LogEntry.COMMAND, new byte[1_000]));
      storage.sync(() -> {});
      events.runUntil(50, () -> false);
    }
  }
}
