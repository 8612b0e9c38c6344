package dev.pawl.client;

import static dev.pawl.client.SendStatus.APPLIED;
import static dev.pawl.client.SendStatus.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of an ephemeral source's messages around a failure. */
class EphemeralSourceTest extends FakeClusterTestBase {
  @Test
  void sendThatWaitsForBufferSpaceDoesNotOvertakeTheFailureThatFreesIt()
      throws InterruptedException {
    Producer producer = client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(64 << 10));
    EphemeralSource source = producer.createSource(1);
    String largePayload = "x".repeat(64 << 10);
    cluster.refusedPayloads.add(largePayload);
    cluster.setLeader(0);
    CompletableFuture<SendResult> first = source.send(createMessage("key", largePayload));
    CompletableFuture<SendResult> second = new CompletableFuture<>();
    Thread caller =
        new Thread(() -> second.complete(source.send(createMessage("key", "second")).join()));
    caller.start();
    waitUntil(() -> caller.getState() == Thread.State.WAITING);

    cluster.setLeader(1);

    assertEnds(first, REJECTED, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(second, REJECTED, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(source.send(createMessage("key", "third")), APPLIED, null);
    assertThat(cluster.getPayloads()).containsExactly("third");
  }

  @Test
  void bufferedMessageDoesNotOvertakeALaterFailure() {
    Producer producer = client.createProducer();
    EphemeralSource source = producer.createSource(1);
    cluster.refusedPayloads.add("first");
    cluster.setLeader(0);
    CompletableFuture<SendResult> first = source.send(createMessage("key", "first"));
    List<SendStatus> statuses = new CopyOnWriteArrayList<>();
    try (SendBuffer buffer =
        producer.createSendBuffer((tag, status, cause) -> statuses.add(status))) {
      buffer.add(source, createMessage("key", "second"), 0);
      cluster.setLeader(1);
      assertEnds(first, REJECTED, ErrorCode.QUOTA_EXCEEDED);
      buffer.add(source, createMessage("key", "third"), 0);
    }
    producer.flush();

    assertThat(statuses).containsExactly(REJECTED, APPLIED);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void messageWithAnUnknownOutcomeDoesNotApplyAfterLaterOnes(boolean isFirst, boolean arrivesEarly)
      throws InterruptedException {
    EphemeralSource source = client.createProducer().createSource(1);
    List<String> expected = new ArrayList<>();
    if (!isFirst) {
      assertEnds(source.send(createMessage("key", 1)), APPLIED, null);
      expected.add("1");
    }
    cluster.stalledStreamIds.add(1);
    CompletableFuture<SendResult> delayed = source.send(createMessage("key", 2));
    waitUntil(cluster::hasStalledFrame);
    // The attempt gets no answer, and its repeat is refused.
    cluster.refusalsByStreamId.put(1, ErrorCode.QUOTA_EXCEEDED);
    cluster.stalledStreamIds.clear();
    int leaderId = 1 + getPartition(1, "key") % 3;
    cluster.setLeader(1 + leaderId % 3);
    cluster.getNode(leaderId).kill();
    assertEnds(delayed, SendStatus.UNKNOWN, ErrorCode.OUTCOME_UNKNOWN);
    cluster.refusalsByStreamId.clear();
    if (arrivesEarly) {
      cluster.deliverStalledFrames();
      expected.add("2");
    }

    assertEnds(source.send(createMessage("key", 3)), APPLIED, null);
    cluster.deliverStalledFrames();
    assertEnds(source.send(createMessage("key", 4)), APPLIED, null);

    expected.addAll(List.of("3", "4"));
    assertThat(cluster.getPayloads()).isEqualTo(expected);
  }

  @Test
  void sourceThatStopsAtAFailureDoesNotGoOn() {
    EphemeralSource source = client.createProducer().createSource(1);
    source.stopAtFailure();
    cluster.refusedPayloads.add("first");

    assertEnds(source.send(createMessage("key", "first")), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(source.send(createMessage("key", "second")), REJECTED, ErrorCode.QUOTA_EXCEEDED);
  }
}
