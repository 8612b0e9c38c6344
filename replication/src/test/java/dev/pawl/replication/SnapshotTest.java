package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.log.SnapshotMetadata;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.transport.Message.SnapshotChunk;
import dev.pawl.replication.transport.Message.SnapshotResponse;
import dev.pawl.storage.Storage;
import dev.pawl.storage.WriteBatch;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Flushes, trimmed logs and snapshots. */
@Tag("slow")
class SnapshotTest {
  @Test
  void nodeAddedAfterTheLogWasTrimmedGetsASnapshot() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    trimLeaderLog(cluster);
    TestNode newcomer = cluster.getNode(4);
    List<TestNode> voters = List.of(cluster.getNode(1), cluster.getNode(2), newcomer);

    cluster.move(voters, 1);

    cluster.healAndConverge(voters);
    assertThat(newcomer.getCreatedMachineCount()).isEqualTo(2);
  }

  @Test
  void lostLastAcknowledgementDoesNotRepeatTheSnapshot() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    trimLeaderLog(cluster);
    cluster.network.hold(
        it -> it.getMessage() instanceof SnapshotResponse last && last.isFinished());
    follower.start();
    int initialMachineCount = follower.getCreatedMachineCount();

    cluster.waitUntil("the follower recovers", () -> follower.isNormal(GROUP));

    assertThat(cluster.network.isHeld(_ -> true)).isTrue();
    assertThat(follower.getCreatedMachineCount() - initialMachineCount).isLessThanOrEqualTo(2);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void snapshotIncludesTheEntriesSinceTheLastFlush() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    trimLeaderLog(cluster);
    cluster.commitCommands(1);
    TestNode leader = cluster.getNode(1);
    long commitIndex = leader.getStatus(GROUP).commitIndex();
    cluster.network.hold(it -> it.getMessage() instanceof SnapshotChunk);

    cluster.getNode(4).getHost().openGroup(GROUP);
    leader.getHost().setTargetMembership(GROUP, List.of(1, 2, 3), List.of(4), 0);

    cluster.waitUntil("a transfer starts", () -> cluster.network.isHeld(it -> true));
    assertThat(
            cluster.network.isHeld(
                it ->
                    it.getMessage() instanceof SnapshotChunk chunk
                        && chunk.position().index() >= commitIndex))
        .isTrue();
  }

  @Test
  void transferThatIsSlowerThanTheTrimmingOfTheLogCompletesOnce() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    trimLeaderLog(cluster);
    cluster.startLoad(10);
    cluster.network.hold(it -> it.getMessage() instanceof SnapshotChunk);
    follower.start();
    int initialMachineCount = follower.getCreatedMachineCount();

    // One chunk arrives every 900 ms, while the leader flushes and trims more often.
    for (int step = 0; step < 100 && !follower.isNormal(GROUP); step++) {
      cluster.runFor(900);
      cluster.network.deliverHeld(it -> true);
    }

    assertThat(follower.isNormal(GROUP)).isTrue();
    assertThat(follower.getCreatedMachineCount() - initialMachineCount).isEqualTo(2);
  }

  @Test
  void installInterruptedAtEachStepNeverCountsAsComplete() {
    int stepCount = 0;
    for (boolean isComplete = false; !isComplete; stepCount++) {
      TestCluster cluster = TestCluster.startGroup(3, 3);
      TestNode follower = cluster.getNode(3);
      follower.kill();
      trimLeaderLog(cluster);
      cluster.network.hold(it -> it.getMessage() instanceof SnapshotChunk);
      follower.start();
      cluster.waitUntil("a transfer starts", () -> cluster.network.isHeld(it -> true));
      cluster.network.heal();
      cluster.network.deliverHeld(it -> true);
      int[] remainingEventCount = {stepCount};
      cluster.waitUntil("the next step", () -> remainingEventCount[0]-- == 0);
      isComplete = follower.isNormal(GROUP);

      follower.restart();

      // The state machine checks, as it loads, that the store is one committed cut.
      cluster.healAndConverge(cluster.getNodes());
    }
    assertThat(stepCount).isGreaterThan(20);
  }

  @Test
  void chunksOfTwoTransfersAreNotMixedWhenALearnerIsAddedAgain() {
    TestCluster cluster = TestCluster.startGroup(4, 3);
    trimLeaderLog(cluster);
    TestNode leader = cluster.getNode(1);
    List<Integer> voters = List.of(1, 2, 3);
    cluster.network.hold(
        it -> it.getMessage() instanceof SnapshotChunk chunk && chunk.sequence() > 0);
    cluster.getNode(4).getHost().openGroup(GROUP);
    leader.getHost().setTargetMembership(GROUP, voters, List.of(4), 0);
    cluster.waitUntil("the first chunk is staged", () -> cluster.network.isHeld(it -> true));

    leader.getHost().setTargetMembership(GROUP, voters, List.of(), 0);
    trimLeaderLog(cluster);
    cluster.network.heal();
    leader.getHost().setTargetMembership(GROUP, voters, List.of(4), 0);

    cluster.healAndConverge(cluster.getNodes());
  }

  @ParameterizedTest
  @CsvSource({"false, 59000, false", "false, 61000, true", "true, 4000, false", "true, 6000, true"})
  void silentTransferIsDiscardedAfterItsTimeout(
      boolean isVolumeFull, long silenceMillis, boolean isDiscarded) {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    trimLeaderLog(cluster);
    cluster.network.hold(
        it -> it.getMessage() instanceof SnapshotChunk chunk && chunk.sequence() > 0);
    follower.start();
    cluster.waitUntil("the first chunk is staged", () -> cluster.network.isHeld(_ -> true));

    cluster.network.hold(
        it ->
            it.getMessage() instanceof SnapshotChunk
                || it.getMessage() instanceof SnapshotResponse);
    follower.disk.setFull(isVolumeFull);
    cluster.runFor(silenceMillis);
    cluster.network.deliverHeld(
        it -> it.getMessage() instanceof SnapshotChunk chunk && chunk.sequence() == 1);
    cluster.runFor(100);

    // A receiver that has discarded the transfer ends it at its next chunk.
    assertThat(hasHeldResponse(cluster, /* isFinished= */ true)).isEqualTo(isDiscarded);
    assertThat(hasHeldResponse(cluster, /* isFinished= */ false)).isEqualTo(!isDiscarded);
    follower.disk.setFull(false);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void storeAheadOfTheWalIsASnapshot() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode node = cluster.getNode(3);
    node.kill();
    SnapshotMetadata cut = readStoredCut(cluster.getNode(1), cluster);
    Storage storage = node.disk.createLoopStorage(Runnable::run);
    WriteBatch batch = new WriteBatch();
    LogPosition position = new LogPosition(cut.position().term(), cut.position().index() + 10);
    new SnapshotMetadata(position, 7, cut.membership(), cut.epochs(), position.index())
        .writeTo(batch);
    storage.openStore(GROUP).write(batch, () -> {}, () -> {});
    cluster.runFor(10_000);

    cluster.network.isolate(node);
    node.restart();
    cluster.runFor(100);

    assertThat(node.getStatus(GROUP))
        .returns(7L, ReplicaStatus::term)
        .returns(position.index(), ReplicaStatus::commitIndex)
        .returns(position.index(), ReplicaStatus::lastIndex);
  }

  @Test
  void idleGroupReleasesItsWholeLog() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    cluster.commitCommands(1);

    for (TestNode node : cluster.getNodes()) {
      assertThat(readStoredCut(node, cluster).position().index())
          .isEqualTo(node.getStatus(GROUP).lastIndex());
    }
  }

  @Test
  void walThatNeedsSpaceGetsAFlushLongBeforeTheInterval() {
    ReplicationConfig config =
        new ReplicationConfig(
            200, 1_000, 3_600_000, Long.MAX_VALUE, 4 << 20, 32 << 20, 128 << 20, 5_000);
    TestCluster cluster = new TestCluster(1, 1, config);
    cluster.bootstrap(GROUP, cluster.getNodes());

    // The log of a simulated disk holds about 50 commits.
    cluster.commitCommands(2_000);

    assertThat(readStoredCut(cluster.getNode(1), cluster).position().index()).isPositive();
  }

  @Test
  void uncommittedChangesDoNotReachTheStore() {
    TestCluster cluster = TestCluster.startGroup(3, 3);
    TestNode leader = cluster.getNode(1);
    long commitIndex = leader.getStatus(GROUP).commitIndex();
    cluster.network.isolate(leader);

    leader.getMachine(GROUP).write();
    leader.getMachine(GROUP).getReplica().requestFlush();

    assertThat(readStoredCut(leader, cluster).position().index()).isLessThanOrEqualTo(commitIndex);
    cluster.healAndConverge(cluster.getNodes());
  }

  private static boolean hasHeldResponse(TestCluster cluster, boolean isFinished) {
    return cluster.network.isHeld(
        it ->
            it.getMessage() instanceof SnapshotResponse response
                && response.isFinished() == isFinished);
  }

  private static void trimLeaderLog(TestCluster cluster) {
    cluster.commitCommands(500);
    cluster.runFor(5_000);
  }

  /** Waits for the flush interval, and returns the cut that would survive a power loss. */
  private static SnapshotMetadata readStoredCut(TestNode node, TestCluster cluster) {
    cluster.runFor(10_000);
    SimulatedDisk copy = new SimulatedDisk(cluster.random, cluster.events);
    copy.restore(node.disk.copy());
    List<SnapshotMetadata> cuts = new ArrayList<>();
    copy.createLoopStorage(Runnable::run)
        .openStore(GROUP)
        .read(SnapshotMetadata::readFrom, cuts::add);
    cluster.waitUntil("the store is read", () -> !cuts.isEmpty());
    return cuts.getFirst();
  }
}
