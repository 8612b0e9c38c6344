package dev.pawl.replication.election;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.DataLossTest;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.TestArbiter;
import dev.pawl.replication.TestCluster;
import dev.pawl.replication.TestNode;
import dev.pawl.replication.TestPlacement;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.quorum.Role;
import dev.pawl.replication.quorum.TakeoverRequest;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose voters are B, which leads, and A, while C is demoted. */
class TakeoverTest {
  private static final List<Integer> REPLICA_IDS = List.of(1, 2, 3);

  private final TestCluster cluster = TestCluster.startPlacedGroup(4, 3);
  private final TestNode b = cluster.getNode(1);
  private final TestNode a = cluster.getNode(2);
  private final TestNode c = cluster.getNode(3);
  private final TestNode d = cluster.getNode(4);
  private final List<TestNode> replicas = List.of(a, b, c);
  private final TestPlacement placement = new TestPlacement(GROUP, REPLICA_IDS, REPLICA_IDS, 0);
  private final TestArbiter arbiter = new TestArbiter(_ -> placement);

  @BeforeEach
  void demoteC() {
    cluster.arbiter = arbiter;
    cluster.hasCatalog = true;
    replicas.forEach(arbiter::publishTo);
    cluster.network.isolate(c);
    cluster.waitUntil("C is demoted", () -> hasVoters(a, b.id, a.id));
    cluster.commitCommands(5);
    cluster.runFor(300);
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "proven", "rebooted", "empty"})
  void survivorContinuesWithTheDemotedReplica(String stateOfC) {
    switch (stateOfC) {
      case "proven" -> c.restartProcess();
      case "rebooted" -> c.restart();
      case "empty" -> c.loseDisk(GROUP);
      default -> {}
    }
    arbiter.publishTo(c);
    b.kill();
    cluster.network.heal();

    takeOver(a);
    cluster.healAndConverge(List.of(a, c));

    b.start();
    converge();
    cluster.waitUntil("B is promoted", () -> hasVoters(a, a.id, c.id, b.id));
  }

  @Test
  void noVoteIsRequestedWhileTheDemotedReplicaIsSilentToo() {
    b.kill();
    cluster.runFor(5_000);

    assertThat(a.getHost().pollTakeoverRequests()).isEmpty();
  }

  @Test
  void recoveringVoterRequestsNoVote() {
    a.restart();
    arbiter.publishTo(a);
    cluster.network.heal();
    cluster.network.hold(it -> it.involves(b) && !it.isPoll());
    cluster.runFor(5_000);

    assertThat(a.getHost().pollTakeoverRequests()).isEmpty();
  }

  @Test
  void voterOfAJointMembershipRequestsNoVote() {
    cluster.network.heal();
    cluster.waitUntil("C is promoted", () -> hasVoters(a, b.id, a.id, c.id));
    cluster.network.hold(it -> it.involves(c) || DataLossTest.leavesJointConsensus(it));
    cluster.waitUntil("A is joint", () -> a.getStatus(GROUP).membership().isJoint());
    b.kill();
    cluster.network.heal();
    cluster.runFor(5_000);

    assertThat(a.getHost().pollTakeoverRequests()).isEmpty();
  }

  @Test
  void ofTwoVotersThatCannotReachOneAnotherOnlyOneGetsAVote() {
    cluster.network.isolate(b);
    cluster.waitUntil("B steps down", () -> b.getStatus(GROUP).role() != Role.LEADER);
    cluster.network.heal();
    cluster.network.hold(it -> it.involves(a) && it.involves(b));
    TakeoverRequest requestOfA = waitForRequest(a);
    waitForRequest(b);
    assertThat(arbiter.castVote(requestOfA)).isTrue();

    // B's log precedes the vote, so no later term helps it.
    arbiter.publishTo(b);
    cluster.runFor(3_000);
    assertThat(b.getHost().pollTakeoverRequests()).isEmpty();

    arbiter.publishTo(a);
    cluster.commitCommands(3);
    converge();
  }

  @Test
  void voteIsNotUsedForALogThatHasChangedSinceItsRequest() {
    cluster.network.heal();
    cluster.network.hold(it -> it.involves(b));
    b.setPaused(true);
    TakeoverRequest request = waitForRequest(a);
    // B had promoted C, and its entry arrives late.
    cluster.network.heal();
    b.setPaused(false);
    cluster.waitUntil("C is promoted", () -> hasVoters(a, b.id, a.id, c.id));

    arbiter.castVote(request);

    converge();
  }

  /** A loses its takeover with its disk, and then reaches only B, which knows nothing of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void silentVoterDoesNotRecoverTheWinnerFromAnOldDisk(boolean keepsMarker) {
    cluster.keepsMarkerBesideOldDisk = keepsMarker;
    rollBackWinner();
    cluster.runFor(3_000);
    assertThat(a.isNormal(GROUP)).as("normal before it has read the catalog").isFalse();

    arbiter.publishTo(a);
    cluster.runFor(5_000);

    assertThat(cluster.findLeader(GROUP)).isEmpty();
    assertThat(b.getStatus(GROUP).awaitedNodeIds()).containsExactly(c.id);
    converge();
  }

  @Test
  void jointMembershipOfTheSilentVoterAlsoNeedsTheCatalogAndTheDemotedReplica() {
    // B starts a move from AB to ABD, of which A gets nothing.
    d.getHost().joinGroup(GROUP, 1);
    arbiter.publishTo(d);
    cluster.network.hold(it -> it.receiverId() == a.id && it.hasMembership(Membership::isJoint));
    b.getHost().setTargetMembership(GROUP, List.of(b.id, a.id, d.id), List.of(), 1);
    cluster.waitUntil("D is joint", () -> d.getStatus(GROUP).membership().isJoint());
    rollBackWinner();
    cluster.runFor(3_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();

    arbiter.publishTo(a);
    cluster.runFor(5_000);

    assertThat(cluster.findLeader(GROUP)).isEmpty();
    converge();
  }

  @Test
  void twoEmptyDisksAfterATakeoverNeedAnAcceptedLoss() {
    takeOverFromIsolatedB();
    for (TestNode node : List.of(a, c)) {
      node.loseDisk(GROUP);
      arbiter.publishTo(node);
    }
    cluster.network.heal();
    cluster.runFor(5_000);

    assertThat(cluster.findLeader(GROUP)).isEmpty();
    assertThat(cluster.getBlockingFlaggedIds(GROUP)).containsExactly(a.id, c.id);
    cluster.getChecker(GROUP).allowLoss(cluster.acceptDataLoss(a.id, c.id));
    converge();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voteThatTheCatalogHasLostNeedsAllThreeReplicasOrAnOverride(boolean usesOverride) {
    rollBackWinner();
    arbiter.loseVotes(1);
    arbiter.publishTo(a);
    cluster.runFor(5_000);
    assertThat(cluster.findLeader(GROUP)).isEmpty();
    assertThat(a.getStatus(GROUP).awaitedNodeIds()).containsExactly(c.id);

    if (usesOverride) {
      c.kill();
      cluster.getChecker(GROUP).allowLoss(cluster.proceedWithout(c.id));
      cluster.healAndConverge(List.of(a, b));
    } else {
      converge();
    }
  }

  private void rollBackWinner() {
    SimulatedDisk.Copy oldDisk = a.disk.copy();
    takeOverFromIsolatedB();
    a.restartWithDisk(oldDisk);
    cluster.network.heal();
    cluster.network.isolate(c);
  }

  private void takeOverFromIsolatedB() {
    cluster.network.heal();
    List.of(b, d).forEach(cluster.network::isolate);
    takeOver(a);
    cluster.commitCommands(5);
  }

  private void takeOver(TestNode candidate) {
    assertThat(arbiter.castVote(waitForRequest(candidate))).isTrue();
    List.of(candidate, c).forEach(arbiter::publishTo);
    cluster.waitUntil("the candidate leads", () -> candidate.isLeading(GROUP));
  }

  private TakeoverRequest waitForRequest(TestNode node) {
    for (int count = 0; count < 50; count++) {
      cluster.runFor(100);
      List<TakeoverRequest> requests = node.getHost().pollTakeoverRequests();
      if (!requests.isEmpty()) {
        return requests.getFirst();
      }
    }
    throw new AssertionError("no request of node " + node.id + "\n" + cluster.describeReplicas());
  }

  private void converge() {
    for (TestNode node : replicas) {
      arbiter.publishTo(node);
      placement.applyTo(node, REPLICA_IDS, true);
    }
    cluster.healAndConverge(replicas);
  }

  private static boolean hasVoters(TestNode node, Integer... voterIds) {
    ReplicaStatus status = node.getStatus(GROUP);
    return status.isMembershipCommitted()
        && !status.membership().isJoint()
        && Set.copyOf(status.membership().voters()).equals(Set.of(voterIds));
  }
}
