package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.AcceptLoss;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.ChangeId;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** A source sends its messages again after an accepted loss, into a pipeline of two streams. */
class ForwardingAfterLossTest {
  private static final String UPGRADE_TAG = "starts-at-cluster-version-3";
  private static final String SENDER_KEY = "sender";

  /** Forwards an empty message to the stream "counts", with the two-byte payload as its key. */
  static final String RELAY_WAT =
      """
      (module
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
        (memory (export "memory") 1)
        (data (i32.const 0) "counts")
        (func (export "on_message")
          (call $input_read (i32.const 8) (i32.const 0) (i32.const 2))
          (call $send (i32.const 0) (i32.const 6) (i32.const 8) (i32.const 2) (i32.const 0) (i32.const 0))))
      """;

  /** Adds one byte to the state for each message. */
  static final String COUNTER_WAT =
      """
      (module
        (import "pawl" "state_size" (func $state_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (call $state_resize (i32.add (call $state_size) (i32.const 1)))))
      """;

  private final TestCluster cluster = new TestCluster(0);
  private TestStream counts;
  private TestStream inputs;
  private TestStream unrelated;
  private List<Integer> senderIds;
  private List<Integer> destinationIds;

  /** Its partition shares no node with the sender's. */
  private String countKey;

  @BeforeEach
  void forwardOneMessage(TestInfo test) {
    if (test.getTags().contains(UPGRADE_TAG)) {
      cluster.maxClusterVersionsByNode.put(7, 3);
    }
    IntStream.rangeClosed(1, 7).forEach(cluster::start);
    cluster.callNode(1, TestCluster.createInit(14, 1, 2, 3, 4, 5, 6, 7));
    cluster.waitUntilHealthy();
    counts = new TestStream(cluster, "acme", "counts", COUNTER_WAT);
    inputs = new TestStream(cluster, "acme", "inputs", RELAY_WAT);
    unrelated = new TestStream(cluster, "acme", "unrelated", COUNTER_WAT);
    List<List<Integer>> replicaIds = cluster.callNode(1, new GetRouting()).replicaIdsByGroup();
    senderIds = replicaIds.get(inputs.getPartition(SENDER_KEY));
    countKey =
        IntStream.range(10, 100)
            .mapToObj(Integer::toString)
            .filter(
                key -> Collections.disjoint(replicaIds.get(counts.getPartition(key)), senderIds))
            .findFirst()
            .orElseThrow();
    destinationIds = replicaIds.get(counts.getPartition(countKey));

    assertThat(sendInput(0)).isEqualTo(1);
    assertThat(counts.getState(countKey)).hasSize(1);
  }

  @Test
  @Tag(UPGRADE_TAG)
  void upgradeHoldsNothingForAnEarlierLossButForTheNextOne() {
    loseDisks(senderIds);
    cluster.kill(7);
    cluster.maxClusterVersionsByNode.clear();
    cluster.start(7);
    cluster.waitUntil(status -> status.clusterVersion() == 4 && status.isHealthy());

    assertThat(sendInput(0)).isEqualTo(1);
    assertThat(listHeldStreams()).isEmpty();

    loseDisks(destinationIds);
    assertThat(listHeldStreams()).containsExactly("counts", "inputs");
  }

  @Test
  void resentMessageIsRefusedUntilTheLossIsAccepted() {
    loseDisks(senderIds);

    assertThat(sendInput(0)).isZero();
    assertThat(counts.getState(countKey)).as("callbacks of the forwarded message").hasSize(1);
    assertThat(listHeldStreams()).containsExactly("counts", "inputs");
    assertThat(cluster.waitUntil(_ -> true).problems())
        .anyMatch(problem -> problem.contains("pawl tenant accept-loss"));
    assertThat(unrelated.sendMessages(0, List.of("key"), "")).isEqualTo(1);

    assertThat(cluster.callCatalog(new AcceptLoss("acme")).names())
        .containsExactly("counts", "inputs");
    assertThat(sendInput(0)).isEqualTo(1);
    assertThat(counts.getState(countKey)).hasSize(2);
    cluster.waitUntilHealthy();
  }

  @Test
  void pipelineIsHeldIfItsDestinationHasLostEveryMessage() {
    loseDisks(destinationIds);

    assertThat(listHeldStreams()).containsExactly("counts", "inputs");
  }

  @Test
  void delayedAcceptanceReleasesNoLaterHold() {
    ChangeId changeId = cluster.beginChange();
    loseDisks(destinationIds);

    TestCluster.assertFails(
        ErrorCode.GENERATION_MISMATCH,
        "after this request began",
        () -> cluster.attemptChange(new AcceptLoss("acme"), changeId));
    assertThat(listHeldStreams()).containsExactly("counts", "inputs");
  }

  @Test
  void pipelineContinuesIfTheSurvivorHasEveryMessage() {
    loseDisks(senderIds.subList(0, 2));

    assertThat(listHeldStreams()).isEmpty();
    assertThat(sendInput(1)).isEqualTo(1);
    assertThat(counts.getState(countKey)).hasSize(2);
  }

  @Test
  void holdSurvivesADeployAndARestartOfAllNodes() {
    loseDisks(senderIds);
    byte[] wasm = TestCluster.compile(RELAY_WAT.replace("(i32.const 8)", "(i32.const 16)"));
    cluster.callCatalog(new DeployModule("acme", "inputs", "m", wasm, false));

    IntStream.rangeClosed(1, 7).forEach(cluster::kill);
    IntStream.rangeClosed(1, 7).forEach(cluster::start);
    cluster.waitUntil(ClusterStatus::hasEveryPartitionLeader);

    assertThat(listHeldStreams()).containsExactly("counts", "inputs");
  }

  /** The only trace of the lost message is in a partition that has no majority. */
  @Test
  void repairedPartitionForwardsNothingUntilEveryPartitionHasAnswered() {
    senderIds.forEach(cluster::wipe);
    senderIds.forEach(cluster::start);
    cluster.events.runFor(15_000);
    List<Integer> downIds = destinationIds.subList(0, 2);
    downIds.forEach(cluster::kill);
    cluster.events.runFor(5_000);
    cluster.callNode(senderIds.getFirst(), new ProceedWithout(senderIds, true));
    cluster.events.runFor(20_000);

    assertThat(sendInput(0)).isEqualTo(1);
    TestCluster.assertFails(
        ErrorCode.CHANGE_EXPIRED,
        "has not finished",
        () -> cluster.callCatalog(new AcceptLoss("acme")));
    downIds.forEach(cluster::start);
    cluster.events.runFor(30_000);

    assertThat(listHeldStreams()).containsExactly("counts", "inputs");
    assertThat(counts.getState(countKey)).hasSize(1);
  }

  private int sendInput(long sequence) {
    int acknowledgedCount = inputs.sendMessages(sequence, List.of(SENDER_KEY), countKey);
    cluster.events.runFor(3_000);
    return acknowledgedCount;
  }

  private void loseDisks(List<Integer> lostIds) {
    lostIds.forEach(cluster::wipe);
    lostIds.forEach(cluster::start);
    cluster.events.runFor(15_000);
    cluster.callNode(1, new ProceedWithout(lostIds, true));
    cluster.waitUntil(ClusterStatus::isEveryReplicaVoting);
    cluster.events.runFor(3_000);
  }

  private List<String> listHeldStreams() {
    return cluster.callCatalog(new ListStreams(null)).streams().stream()
        .filter(StreamDefinition::isHeldAfterLoss)
        .map(StreamDefinition::name)
        .toList();
  }
}
