package dev.pawl.client;

import static dev.pawl.client.SendStatus.APPLIED;
import static dev.pawl.client.SendStatus.REJECTED;
import static dev.pawl.client.SendStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Sources;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A message that outlives its source's mark is refused, whatever the client's clock says. */
class SourceEpochTest extends FakeClusterTestBase {
  private static final List<Message> BATCH = List.of(createMessage("key", "a"));

  @Test
  void sourcesOfAClientShareEachPartitionsEpoch() {
    for (int count = 0; count < 3; count++) {
      assertEnds(client.createProducer().createSource(1).send(BATCH.get(0)), APPLIED, null);
    }

    assertThat(cluster.receivedRequests).filteredOn(GetSourceEpoch.class::isInstance).hasSize(1);
  }

  @Test
  void retryKeepsTheEpochOfItsFirstAttempt() throws InterruptedException {
    cluster.setLeader(1);
    cluster.unansweredSequences.add(0L);
    CompletableFuture<SendResult> send = client.createProducer().createSource(1).send(BATCH.get(0));
    waitUntil(() -> !cluster.getPayloads().isEmpty());
    expireMarks();
    // A new message is refused with the cached epoch too, and then gets the current one.
    cluster.unansweredSequences.clear();
    assertEnds(
        client.createProducer().createSource(1).send(createMessage("key", "b")), APPLIED, null);
    cluster.getNode(1).closeSessions();

    assertEnds(send, UNKNOWN, ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.getPayloads()).containsExactly("a", "b");
  }

  @Test
  void ephemeralSourceContinuesAfterThePartitionLostItsMarkAndEpoch() {
    EphemeralSource source = client.createProducer().createSource(1);
    assertEnds(source.send(createMessage("key", "a")), APPLIED, null);
    cluster.forgetMarks();
    cluster.elapsedMillis = 0;

    assertEnds(source.send(createMessage("key", "b")), REJECTED, ErrorCode.OUT_OF_ORDER);
    assertEnds(source.send(createMessage("key", "b")), APPLIED, null);
  }

  @Test
  void idempotentRepeatThatIsDelayedPastTheFirstAttemptsMarkIsRefused() {
    Producer producer = client.createProducer();
    producer.sendIdempotent(1, "request", BATCH).join();
    cluster.elapsedMillis = FakeCluster.START_MILLIS + Sources.EPHEMERAL_RETENTION_MILLIS;
    cluster.refusalsByStreamId.put(1, ErrorCode.UNAVAILABLE);
    CompletableFuture<List<SendResult>> repeat = producer.sendIdempotent(1, "request", BATCH);
    expireMarks();
    cluster.refusalsByStreamId.clear();

    assertEnds(repeat.thenApply(results -> results.get(0)), REJECTED, ErrorCode.SOURCE_EXPIRED);
    assertThat(cluster.getPayloads()).containsExactly("a");
  }

  @Test
  void idempotentRepeatAtTheEndOfTheRetentionAppliesWhatWasRefused() {
    Producer producer = client.createProducer();
    cluster.refusedPayloads.add("a");
    producer.sendIdempotent(1, "request", BATCH).join();
    cluster.refusedPayloads.clear();
    cluster.elapsedMillis = FakeCluster.START_MILLIS + Sources.EPHEMERAL_RETENTION_MILLIS;

    assertThat(producer.sendIdempotent(1, "request", BATCH).join())
        .extracting(SendResult::status)
        .containsExactly(APPLIED);
  }

  /** Lets the marks that were made at the start expire. */
  private void expireMarks() {
    cluster.elapsedMillis = FakeCluster.START_MILLIS + Sources.MARK_RETENTION_MILLIS + 1;
    cluster.forgetMarks();
  }
}
