package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.ProceedWithout;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.frames.Frames;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A partition's accepted loss takes it back to before erasures that the catalog has recorded. */
@Tag("slow")
class LostErasureTest {
  private static final int PARTITION = 1;

  /** Adds one byte to the state. Emits for a payload of one byte, and traps for one of two. */
  private static final String WAT =
      """
      (module
        (import "pawl" "state_size" (func $state_size (result i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "input_size" (func $input_size (result i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $state_resize (i32.add (call $state_size) (i32.const 1)))
          (if (i32.eq (call $input_size) (i32.const 1))
            (then (call $emit (i32.const 0) (i32.const 1))))
          (if (i32.eq (call $input_size) (i32.const 2)) (then unreachable))))
      """;

  private final TestCluster cluster = TestCluster.createHealthy(5, 1);
  private final TestStream stream = new TestStream(cluster, "acme", "s", WAT);
  private final int streamId = cluster.callCatalog(new DescribeStream("acme", "s")).id();
  private final long startMillis = cluster.events.getEpochMillis();
  private int sourceCount;

  @Test
  void erasesInstancesOutputsDeadLettersAndHistoryAgain() {
    // More than a tenant may have pending.
    List<String> keys = IntStream.range(0, 70).mapToObj(index -> "key" + index).toList();
    sendMessages(keys, "x");
    sendMessages(List.of("kept", "output"), "x");
    sendMessages(List.of("kept", "dead"), "xx");
    sendMessages(List.of("history"), "");
    for (String key : List.of("output", "history")) {
      applyChange(new ChangeInstance(streamId, "m", key, Change.DELETE, null));
    }
    assertThat(countKeysInHistory()).isEqualTo(keys.size() + 4);

    loseChanges(
        () -> {
          keys.forEach(this::eraseKey);
          List.of("output", "dead", "history").forEach(this::eraseKey);
        });

    assertThat(call(new ListInstances(streamId, "m", new byte[0])).instances())
        .map(Instance::key)
        .containsExactly("kept");
    assertThat(call(new ReadOutputs(streamId, null, PartitionRequest.STORED_CURSOR, 0)).outputs())
        .map(Output::key)
        .containsExactly("kept");
    assertThat(call(new ListDeadLetters(streamId, 0)).deadLetters())
        .map(DeadLetter::key)
        .containsExactly("kept");
    assertThat(countKeysInHistory()).isEqualTo(1);
  }

  @Test
  void keepsTheMessagesThatFollowedAnErasureOrItsRepeat() {
    sendMessages(List.of("survived", "repeated"), "");
    eraseKey("survived");
    sendMessages(List.of("survived"), "");
    loseChanges(() -> eraseKey("repeated"));
    sendMessages(List.of("repeated"), "");

    loseChanges(() -> sendMessages(List.of("lost"), ""));

    assertThat(stream.getState("survived")).hasSize(1);
    assertThat(stream.getState("repeated")).hasSize(1);
    TestCluster.assertFails(ErrorCode.NOT_FOUND, "no instance", () -> stream.getState("lost"));
  }

  /** Runs {@code changes} while a follower is down, and then loses the two other disks. */
  private void loseChanges(Runnable changes) {
    cluster.events.runFor(2_000);
    List<Integer> replicaIds =
        cluster.callNode(1, new GetRouting()).replicaIdsByGroup().get(PARTITION);
    int leaderId = getLeaderId();
    int survivorId = replicaIds.stream().filter(id -> id != leaderId).findFirst().orElseThrow();
    List<Integer> lostIds = replicaIds.stream().filter(id -> id != survivorId).toList();
    lostIds.forEach(id -> cluster.cutLink(id, survivorId));
    cluster.events.runFor(3_000);

    changes.run();
    cluster.events.runFor(2_000);

    lostIds.forEach(cluster::wipe);
    cluster.heal();
    lostIds.forEach(cluster::start);
    cluster.events.runFor(15_000);
    cluster.callNode(survivorId, new ProceedWithout(lostIds, true));
    cluster.waitUntil(ClusterStatus::isEveryReplicaVoting);
    cluster.events.runFor(5_000);
  }

  private long countKeysInHistory() {
    int moduleId = cluster.callCatalog(new DescribeStream("acme", "s")).modules().getFirst().id();
    CandidateCode code = new CandidateCode(TestCluster.compile(WAT), new byte[0]);
    long keyCount = 0;
    byte[] pageToken = new byte[0];
    do {
      BacktestPage page =
          call(new BacktestModule(streamId, "m", moduleId, startMillis, 1, code, pageToken));
      keyCount += page.counts().instanceCount() + page.counts().skippedInstanceCount();
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0);
    return keyCount;
  }

  private void sendMessages(List<String> keys, String payload) {
    stream.setSource("source" + sourceCount++);
    assertThat(stream.sendMessages(0, keys, payload)).isEqualTo(keys.size());
  }

  private void eraseKey(String key) {
    applyChange(new EraseKey(streamId, key));
  }

  private void applyChange(PartitionRequest<?> request) {
    byte[] frame = Frames.encodeChange(1, PARTITION, request, call(new BeginPartitionChange()));
    byte[] answer = cluster.await(cluster.submitFrame(getLeaderId(), Principal.OPERATOR, frame));
    assertThat(Frames.getType(answer)).isEqualTo(Frames.REPLY);
  }

  private <R extends Record> R call(PartitionRequest<R> request) {
    return cluster.callPartition(getLeaderId(), PARTITION, request);
  }

  private int getLeaderId() {
    return cluster.waitUntil(_ -> true).leaderIdsByGroup().get(PARTITION);
  }
}
