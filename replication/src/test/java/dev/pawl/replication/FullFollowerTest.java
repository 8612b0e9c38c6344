package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Followers whose volumes are full, under a leader that has space. */
class FullFollowerTest {
  private final TestCluster cluster = TestCluster.startGroup(3, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode second = cluster.getNode(2);
  private final TestNode third = cluster.getNode(3);

  @Test
  void intakeStopsWhileNoQuorumHasSpaceAndEntriesStillCommit() {
    fillVolume(second);
    fillVolume(third);
    assertThat(leader.getMachine(GROUP).getReplica().hasCapacity()).isFalse();

    // A removal is proposed without regard to capacity.
    long acknowledgementCount = cluster.getChecker(GROUP).getAcknowledgementCount();
    leader.execute(leader.getMachine(GROUP)::write);
    cluster.runFor(1_000);
    assertThat(cluster.getChecker(GROUP).getAcknowledgementCount())
        .isGreaterThan(acknowledgementCount);

    third.disk.setFull(false);
    cluster.commitCommands(1);
  }

  @Test
  void intakeStopsIfOneFollowerIsFullAndTheOtherIsDown() {
    fillVolume(second);
    third.kill();
    cluster.runFor(1_500);
    assertThat(leader.getMachine(GROUP).getReplica().hasCapacity()).isFalse();
  }

  @Test
  void exhaustedFollowerReceivesNoEntriesUntilItHasSpace() {
    fillVolume(third);
    long lastIndex = third.getStatus(GROUP).lastIndex();

    cluster.commitCommands(500);
    cluster.runFor(2_000);
    assertThat(third.getStatus(GROUP).lastIndex()).isEqualTo(lastIndex);

    third.disk.setFull(false);
    cluster.healAndConverge(cluster.getNodes());
  }

  @Test
  void exhaustedFollowerCatchesUpWhenTheQuorumNeedsIt() {
    fillVolume(third);
    cluster.commitCommands(500);

    second.kill();
    cluster.waitUntil(
        "the follower has the leader's log",
        () -> third.getStatus(GROUP).lastIndex() == leader.getStatus(GROUP).lastIndex());
  }

  @Test
  void laggingFollowerStaysPausedWhenTheOtherIsExhaustedToo() {
    fillVolume(third);
    long lastIndex = third.getStatus(GROUP).lastIndex();
    cluster.commitCommands(500);

    fillVolume(second);
    long commitIndex = leader.getStatus(GROUP).commitIndex();
    leader.execute(leader.getMachine(GROUP)::write);
    cluster.runFor(2_000);

    assertThat(leader.getStatus(GROUP).commitIndex()).isGreaterThan(commitIndex);
    assertThat(third.getStatus(GROUP).lastIndex()).isEqualTo(lastIndex);
  }

  private void fillVolume(TestNode node) {
    node.disk.setFull(true);
    cluster.runFor(2_000);
  }
}
