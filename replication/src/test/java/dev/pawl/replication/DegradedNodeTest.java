package dev.pawl.replication;

import static dev.pawl.replication.EventQueue.NANOS_PER_MILLI;
import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.transport.Message;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that answer, but whose disks or links are slow. All durations are simulated time. */
@Tag("slow")
class DegradedNodeTest {
  /** With this window, a slow link has frames of many seconds in its queue. */
  private static final ReplicationConfig CONFIG =
      TestCluster.SMALL_CONFIG.withMemoryBounds(64 << 10, 2_048);

  private static final long MAX_FAILOVER_MILLIS = 3_000;

  private TestCluster cluster = TestCluster.startGroup(3, 3, CONFIG);
  private TestNode leader = cluster.getNode(1);
  private final List<TestNode> followers = cluster.getNodes().subList(1, 3);
  private final long term = leader.getStatus(GROUP).term();

  @Test
  void followerWithAHungDiskHoldsABoundedAmountAndCatchesUp() {
    cluster = TestCluster.startGroup(3, 3);
    TestNode hung = cluster.getNode(3);
    long firstIndex = hung.getStatus(GROUP).lastIndex();
    hung.disk.setHung(true);
    cluster.startLoad(10);

    // Each disconnect empties the leader's window, as each further group would add one.
    for (int round = 0; round < 200; round++) {
      cluster.network.closeConnection(hung.id, 1);
      cluster.runFor(30);
    }

    long heldCount = hung.getStatus(GROUP).lastIndex() - firstIndex;
    assertThat(heldCount).isBetween(100L, 200L);
    assertThat(hung.getHost().getCachedBytes()).isGreaterThan(heldCount * 64);
    assertThat(cluster.getNode(1).getStatus(GROUP).followers()).allMatch(it -> it.isResponsive());

    cluster.runFor(500);
    AtomicLong sentCount = new AtomicLong();
    cluster.network.hold(
        transit -> {
          if (transit.receiverId() == hung.id
              && transit.getMessage() instanceof Message.Append it) {
            sentCount.addAndGet(it.entries().size());
          }
          return false;
        });
    cluster.runFor(1_000);
    assertThat(sentCount).as("entries sent again without room").hasValue(0);

    long lastIndex = cluster.getNode(1).getStatus(GROUP).lastIndex();
    cluster.network.heal();
    hung.disk.setHung(false);
    cluster.waitUntil("it catches up", () -> hung.getStatus(GROUP).appliedIndex() >= lastIndex);
  }

  @Test
  void leaderWithASlowDiskStepsDownIfItsHandoverCannotCommit() {
    cluster = TestCluster.startGroup(3, 3);
    leader = cluster.getNode(1);
    cluster.startLoad(2);

    // The leader must read what this follower misses from its WAL, which waits for the disk.
    cluster.network.cutLink(leader, cluster.getNode(3));
    cluster.runFor(400);
    leader.disk.setExtraLatencyNanos(20_000 * NANOS_PER_MILLI);
    cluster.runFor(50);
    cluster.network.heal();

    assertFailover();
  }

  @Test
  void leaderWithAFullVolumeStepsDownIfNoFollowerIsReadyForAHandover() {
    followers.forEach(node -> node.getMachine(GROUP).setApplyBlocked(true));
    cluster.commitCommands(50);
    leader.disk.setFull(true);

    cluster.runFor(MAX_FAILOVER_MILLIS);
    followers.forEach(node -> node.getMachine(GROUP).setApplyBlocked(false));

    assertThat(leader.getStatus(GROUP).leaderId()).isIn(2, 3);
    assertFailover();
  }

  @ParameterizedTest
  @CsvSource({
    "2000, true, false",
    "10000, true, false",
    "2000, false, true",
    "2000, true, true",
    "10000, true, true"
  })
  void leaderWithASlowLinkIsReplacedOnce(long bytesPerSecond, boolean isOut, boolean isIn) {
    cluster.startLoad(2);
    cluster.runFor(500);

    for (TestNode follower : followers) {
      if (isOut) {
        cluster.network.limitLink(leader, follower, bytesPerSecond);
      }
      if (isIn) {
        cluster.network.limitLink(follower, leader, bytesPerSecond);
      }
    }

    assertFailover();
    TestNode successor = cluster.waitForLeader();
    long successorTerm = successor.getStatus(GROUP).term();
    cluster.runFor(5_000);
    assertThat(successor.getHost().transferLeadership(GROUP, leader.id)).isFalse();
    assertThat(successor.getStatus(GROUP).term()).isEqualTo(successorTerm);
  }

  @Test
  void unansweredProbeOfOneFollowerIsNoSlowLink() {
    followers.forEach(node -> node.disk.setExtraLatencyNanos(10 * NANOS_PER_MILLI));
    followers.getFirst().powerOff();
    cluster.commitCommands(200);

    cluster.runFor(10_000);

    assertThat(leader.getStatus(GROUP).term()).isEqualTo(term);
  }

  @Test
  void slowLeaderThatEveryQuorumNeedsKeepsItsTerm() {
    followers.getFirst().kill();
    followers.getLast().getMachine(GROUP).setApplyBlocked(true);
    cluster.commitCommands(50);
    leader.disk.setExtraLatencyNanos(2_000 * NANOS_PER_MILLI);
    cluster.startLoad(10);

    cluster.runFor(15_000);

    assertThat(leader.isLeading(GROUP)).isTrue();
    assertThat(leader.getStatus(GROUP).term()).isEqualTo(term);
  }

  @Test
  void leaderThatHasSteppedDownLeadsAgainIfTheOthersElectNobody() {
    followers.forEach(node -> node.getMachine(GROUP).setApplyBlocked(true));
    cluster.commitCommands(50);
    cluster.network.cutLink(followers.getFirst(), followers.getLast());
    leader.getMachine(GROUP).stageCommand(); // Only its log will have this.
    leader.getHost().setLeadershipDeclined(true);
    cluster.network.hold(
        transit -> transit.getMessage() instanceof Message.Append it && !it.entries().isEmpty());
    cluster.waitUntil("it steps down", () -> !leader.isLeading(GROUP));
    cluster.network.hold(_ -> false);

    long waitMillis = cluster.waitUntil("it leads again", () -> leader.isLeading(GROUP));

    assertThat(waitMillis).isLessThan(MAX_FAILOVER_MILLIS);
  }

  /** Each node leads a group, so each measures its links. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overloadOfAllNodesEndsNoTerm(boolean isOfLinks) {
    List<TestNode> nodes = cluster.getNodes();
    cluster.bootstrap(2, List.of(nodes.get(1), nodes.get(2), nodes.get(0)));
    cluster.bootstrap(3, List.of(nodes.get(2), nodes.get(0), nodes.get(1)));
    cluster.runFor(3_000);
    assertThat(nodes).allMatch(node -> node.isLeading(node.id));
    List<Long> terms = nodes.stream().map(node -> node.getStatus(node.id).term()).toList();

    for (TestNode node : nodes) {
      cluster.startLoad(node.id, 10);
      if (isOfLinks) {
        nodes.forEach(peer -> cluster.network.limitLink(node, peer, 8_000));
      } else {
        node.disk.setExtraLatencyNanos(1_500 * NANOS_PER_MILLI);
      }
    }
    cluster.runFor(20_000);

    assertThat(nodes).map(node -> node.getStatus(node.id).term()).isEqualTo(terms);
  }

  /** The other nodes lead nothing, so their links look fast until they try. */
  @Test
  void groupThatSaturatesEveryLinkChangesItsLeaderAtMostOncePerNode() {
    List<TestNode> nodes = cluster.getNodes();
    nodes.forEach(node -> nodes.forEach(peer -> cluster.network.limitLink(node, peer, 10_000)));
    cluster.startLoad(5);

    cluster.runFor(25_000);

    assertThat(cluster.waitForLeader().getStatus(GROUP).term()).isLessThanOrEqualTo(term + 2);
  }

  private void assertFailover() {
    cluster.runFor(MAX_FAILOVER_MILLIS);
    assertThat(leader.isLeading(GROUP)).isFalse();
    assertThat(cluster.commitCommands(200)).isLessThan(1_000 + 50);
  }
}
