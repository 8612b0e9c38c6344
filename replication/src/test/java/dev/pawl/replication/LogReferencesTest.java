package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.log.SnapshotMetadata;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.storage.WriteBatch;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stores that refer to entries of their replica's log. */
class LogReferencesTest {
  private final TestCluster cluster = TestCluster.startPlacedGroup(3, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode follower = cluster.getNode(2);

  @BeforeEach
  void enableReferences() {
    cluster.usesReferences = true;
  }

  @Test
  void leaderThatCannotCommitWithoutAFollowerStillSendsItASnapshot() {
    cluster.getNode(3).kill();
    cluster.runFor(5_000);
    cluster.commitCommands(500);
    waitForReferringFlush(leader);

    follower.kill();
    leader.getMachine(GROUP).write();
    follower.loseDisk(GROUP);

    cluster.healAndConverge(List.of(leader, follower));
  }

  @Test
  void idleGroupReplacesItsReferences() {
    cluster.commitCommands(20);
    waitForReferringFlush(leader);

    cluster.runFor(2 * cluster.config.flushIntervalMillis());

    assertThat(leader.getMachine(GROUP).getFirstReferencedIndex())
        .isEqualTo(StateMachine.NO_REFERENCES);
  }

  @Test
  void requestForbidsReferencesInAFlushThatWasDueAnyway() {
    follower.disk.setHung(true);
    for (int round = 0; round < 3; round++) {
      cluster.commitCommands(1);
      cluster.runFor(2 * cluster.config.flushIntervalMillis());
    }
    assertThat(follower.getMachine(GROUP).isFlushing()).isTrue();

    follower.getMachine(GROUP).requestFlush();
    follower.disk.setHung(false);

    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void replicaWhoseLogLacksAReferencedEntryIsRebuilt() {
    ReplicaStatus status = follower.getStatus(GROUP);
    follower.kill();
    WriteBatch batch = new WriteBatch();
    LogPosition position = new LogPosition(status.term(), status.lastIndex() + 1);
    new SnapshotMetadata(
            position, status.term(), status.membership(), HistoryEpochs.INITIAL, status.lastIndex())
        .writeTo(batch);
    follower
        .disk
        .createLoopStorage(Runnable::run)
        .openStore(GROUP)
        .write(batch, () -> {}, () -> {});
    cluster.runFor(3_000);
    follower.disk.kill();

    follower.start();
    cluster.healAndConverge(cluster.getNodes());

    assertThat(follower.disk.getStorage().getMetrics().damagedFileCount()).isEqualTo(1);
  }

  @Test
  void storeOfASoleVoterNeverDependsOnItsLog() {
    TestCluster single = TestCluster.startPlacedGroup(1, 1);
    single.usesReferences = true;
    TestNode node = single.getNode(1);

    for (int round = 0; round < 100; round++) {
      single.commitCommands(1);
      single.runFor(50);
      assertThat(node.getMachine(GROUP).getFirstReferencedIndex())
          .isEqualTo(StateMachine.NO_REFERENCES);
    }

    assertThat(countRuns(node)).isPositive();
  }

  private static long countRuns(TestNode node) {
    return node.disk.listFiles(SimulatedDisk.DIRECTORY.resolve("data/state")).stream()
        .filter(path -> path.toString().endsWith(".run"))
        .count();
  }

  private void waitForReferringFlush(TestNode node) {
    HashChainMachine machine = node.getMachine(GROUP);
    cluster.waitUntil(
        "a flush refers to the log",
        () ->
            !machine.isFlushing()
                && machine.getFirstReferencedIndex() != StateMachine.NO_REFERENCES);
  }
}
