package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static dev.pawl.replication.snapshot.HistoryCopyTest.createCluster;
import static dev.pawl.replication.snapshot.HistoryCopyTest.findDeferredNode;
import static dev.pawl.replication.snapshot.HistoryCopyTest.moveWithoutCopy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.LogEntry;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of a history that release 0.2.0 wrote, while the replicas with its inputs are absent. */
class OmittedInputsCopyTest {
  private enum LeaderState {
    FORMER_FOLLOWER,
    WITH_UNCOMMITTED_ENTRY,
    RESTARTED
  }

  @Test
  @ExpectedFailure(value = "omitted-inputs", message = "entry on the replaced disk")
  void replacedDiskThatItsLeaderNeedsToCommitGetsTheInputsOfADemotedPeer() {
    checkDiskReplacementBesideADemotedPeer(LeaderState.FORMER_FOLLOWER);
  }

  @Test
  @ExpectedFailure(value = "omitted-inputs", message = "entry on the replaced disk")
  void leaderWithAnUncommittedEntrySendsAReplacedDiskItsCommittedState() {
    checkDiskReplacementBesideADemotedPeer(LeaderState.WITH_UNCOMMITTED_ENTRY);
  }

  @Test
  @ExpectedFailure(value = "omitted-inputs", message = "entry on the replaced disk")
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
  @ExpectedFailure(value = "omitted-inputs", message = "the copy still runs")
  void moveDoesNotWaitForTwoDeadSourcesWithoutALimit() {
    TestCluster cluster = createCluster();
    TestNode moved = moveWithoutCopy(cluster);

    cluster.getNodes().subList(0, 2).forEach(TestNode::kill);
    moved.getHost().setHistoryCopyEnabled(true);
    cluster.runFor(70_000);

    assertThat(moved.getStatus(GROUP).isCopyingHistory()).as("the copy still runs").isFalse();
    assertThat(moved.readEntry(GROUP, 10)).isNotNull();
  }
}
