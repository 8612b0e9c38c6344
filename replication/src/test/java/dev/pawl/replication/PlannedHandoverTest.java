package dev.pawl.replication;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.loop.HandoverPacer;
import dev.pawl.replication.loop.Scheduler;
import dev.pawl.replication.transport.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Handovers and demotions that can wait spare a node that is cold or busy. */
class PlannedHandoverTest {
  private final TestCluster cluster = TestCluster.startPlacedGroup(3, 3);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode preferred = cluster.getNode(2);
  private final Scheduler scheduler = new Scheduler(leader, 200 * EventQueue.NANOS_PER_MILLI);

  @Test
  void coldReplicaVotesButIsHandedNoLeadership() {
    restartCold(preferred);

    assertThat(preferred.isNormal(GROUP)).isTrue();
    assertThat(preferred.getStatus(GROUP).isWarm()).isFalse();
    assertThat(leader.getHost().transferLeadership(GROUP, preferred.id)).isFalse();

    preferred.getMachine(GROUP).setWarmUpBlocked(false);
    cluster.runFor(500);

    assertThat(leader.getHost().transferLeadership(GROUP, preferred.id)).isTrue();
  }

  @Test
  void coldReplicaIsElectedAfterAFailure() {
    restartCold(preferred);
    restartCold(cluster.getNode(3));

    leader.kill();

    assertThat(cluster.commitCommands(1)).isLessThan(250);
  }

  @Test
  void electedReplicaThatIsColdHandsOverToAWarmOne() {
    restartCold(preferred);

    leader.kill();

    assertThat(cluster.waitUntil("node 3 leads", () -> cluster.getNode(3).isLeading(GROUP)))
        .isLessThan(250);
  }

  @Test
  void unappliedEntriesOfTheElectedReplicaDoNotLengthenAFailover() {
    preferred.getMachine(GROUP).setApplyBlocked(true);
    cluster.commitCommands(50);
    cluster.runFor(300);

    leader.kill();

    assertThat(cluster.commitCommands(1)).isLessThan(250);
  }

  @Test
  void stoppingLeaderPassesOverAColdReplicaAndVotesUntilThatIsWarm() {
    restartCold(preferred);

    leader.getHost().prepareStop();
    cluster.runFor(3_000);

    assertThat(cluster.waitForLeader()).isSameAs(cluster.getNode(3));
    assertThat(leader.getHost().prepareStop()).isFalse();

    preferred.getMachine(GROUP).setWarmUpBlocked(false);
    cluster.runFor(1_000);

    assertThat(leader.getHost().prepareStop()).isTrue();
  }

  @Test
  void nodeThatIsBusierThanTheLeaderGainsNoGroup() {
    runBusy(1_000, preferred);
    assertThat(leader.getHost().transferLeadership(GROUP, preferred.id)).isFalse();

    runBusy(2_000, preferred, leader);
    assertThat(leader.getHost().transferLeadership(GROUP, preferred.id)).isTrue();
  }

  @Test
  void stoppingLeaderHandsOverToABusyNodeInTheEnd() {
    runBusy(1_000, preferred, cluster.getNode(3));
    leader.getHost().prepareStop();

    runBusy(9_000, preferred, cluster.getNode(3));
    assertThat(leader.isLeading(GROUP)).isTrue();

    runBusy(2_000, preferred, cluster.getNode(3));
    assertThat(preferred.isLeading(GROUP)).isTrue();
  }

  @Test
  void stoppingLeaderRefusesATransferToANodeThatDeclinesLeadership() {
    preferred.getHost().setLeadershipDeclined(true);
    runBusy(1_000, cluster.getNode(3));
    leader.getHost().prepareStop();

    assertThat(leader.getHost().transferLeadership(GROUP, preferred.id)).isFalse();
  }

  @Test
  void stoppingLeaderPrefersABusyNodeToOneThatDeclinesLeadership() {
    TestNode busy = cluster.getNode(3);
    preferred.getHost().setLeadershipDeclined(true);
    runBusy(1_000, busy);
    leader.getHost().prepareStop();

    runBusy(11_000, busy);

    assertThat(busy.isLeading(GROUP)).isTrue();
  }

  @Test
  void loadedHostRefusesHandoversForLessTimeAfterEachElection() {
    HandoverPacer pacer = new HandoverPacer(scheduler);
    List<Long> refusalSeconds = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      long startMillis = cluster.events.getNowMillis();
      pacer.onElectionWon();
      do {
        cluster.runFor(100);
        scheduler.readClock();
        pacer.onTurnEnded(30 * EventQueue.NANOS_PER_MILLI);
      } while (pacer.getLoadPercent() > 100);
      refusalSeconds.add((cluster.events.getNowMillis() - startMillis) / 1_000);
    }

    assertThat(refusalSeconds).containsExactly(4L, 2L, 1L);
  }

  @Test
  void idleGroupsMoveAtOnceAndBusyOnesOneAtATime() {
    HandoverPacer pacer = new HandoverPacer(scheduler);
    Peer peer = new Peer(2);

    assertThat(IntStream.range(0, 100)).allMatch(_ -> pacer.tryAcquire(peer, 0));
    assertThat(pacer.tryAcquire(peer, 500_000)).isTrue();
    assertThat(pacer.tryAcquire(peer, 500_000)).isFalse();
    assertThat(pacer.tryAcquire(new Peer(3), 500_000)).isTrue();

    cluster.runFor(300);
    scheduler.readClock();

    assertThat(pacer.tryAcquire(peer, 500_000)).isTrue();
  }

  private void restartCold(TestNode node) {
    int machineCount = node.getCreatedMachineCount();
    node.restart();
    cluster.waitUntil("a state machine exists", () -> node.getCreatedMachineCount() > machineCount);
    node.getMachine(GROUP).setWarmUpBlocked(true);
    cluster.runFor(2_000);
  }

  private void runBusy(int durationMillis, TestNode... nodes) {
    for (int millis = 0; millis < durationMillis; millis += 10) {
      for (TestNode node : nodes) {
        node.execute(() -> node.getHost().recordTurn(10 * EventQueue.NANOS_PER_MILLI));
      }
      cluster.runFor(10);
    }
  }
}
