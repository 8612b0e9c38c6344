package dev.pawl.replication.election;

import static dev.pawl.replication.TestCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.TestCluster;
import dev.pawl.replication.TestNode;
import dev.pawl.replication.quorum.Role;
import dev.pawl.replication.transport.Message.VotePhase;
import dev.pawl.replication.transport.Message.VoteRequest;
import org.junit.jupiter.api.Test;

class BallotTest {
  @Test
  void voteFromABootThatHasEndedDoesNotCompleteAQuorum() {
    TestCluster cluster = TestCluster.startGroup(5, 5);
    TestNode candidate = cluster.getNode(2);
    TestNode earlyVoter = cluster.getNode(3);
    TestNode lateVoter = cluster.getNode(4);
    cluster.network.hold(
        it ->
            it.getMessage() instanceof VoteRequest request
                && (request.phase() == VotePhase.PRE_VOTE || it.receiverId() != earlyVoter.id));
    cluster.getNode(1).getHost().transferLeadership(GROUP, candidate.id);
    cluster.runFor(30);
    earlyVoter.powerOff();

    cluster.network.deliverHeld(it -> it.isLink(candidate, lateVoter));
    cluster.runFor(30);

    assertThat(
            cluster.network.isHeld(
                it ->
                    it.getMessage() instanceof VoteRequest request
                        && request.phase() == VotePhase.CONFIRMATION))
        .isTrue();
    assertThat(candidate.getStatus(GROUP).role()).isEqualTo(Role.CANDIDATE);
    earlyVoter.start();
    cluster.healAndConverge(cluster.getNodes());
  }
}
