package dev.pawl.client;

import static dev.pawl.client.SendStatus.APPLIED;
import static dev.pawl.client.SendStatus.DUPLICATE;
import static dev.pawl.client.SendStatus.REJECTED;
import static dev.pawl.client.SendStatus.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ProducerTest extends FakeClusterTestBase {
  private static final ProducerOptions SHORT_TIMEOUT =
      ProducerOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(1));

  @Test
  void ephemeralSourceContinuesAfterQuotaRefusalUnderTheSameIdentity() {
    EphemeralSource source = client.createProducer().createSource(1);
    assertEnds(source.send(createMessage("key", "a")), APPLIED, null);
    cluster.refusalsByStreamId.put(1, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(source.send(createMessage("key", "b")), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    cluster.refusalsByStreamId.clear();

    assertEnds(source.send(createMessage("key", "c")), APPLIED, null);
    assertEnds(source.send(createMessage("key", "b")), APPLIED, null);
    assertThat(cluster.getPayloads()).containsExactly("a", "c", "b");
    assertThat(cluster.getMarkCount()).isEqualTo(1);
  }

  @Test
  void ephemeralSourceChangesIdentityAfterItsMarkIsLost() {
    EphemeralSource source = client.createProducer().createSource(1);
    assertEnds(source.send(createMessage("key", "a")), APPLIED, null);
    cluster.forgetMarks();

    assertEnds(source.send(createMessage("key", "b")), REJECTED, ErrorCode.OUT_OF_ORDER);
    assertEnds(source.send(createMessage("key", "b")), APPLIED, null);
  }

  @Test
  void ephemeralSourceChangesIdentityBeforeAnIdleMarkCanExpire() {
    EphemeralSource source = client.createProducer().createSource(1);
    assertEnds(source.send(createMessage("key", "a")), APPLIED, null);
    int partition = getPartition(1, "key");
    source.state.getSourcePartition(partition).markedAtMillis -=
        Sources.EPHEMERAL_RETENTION_MILLIS / 2;
    cluster.forgetMarks();

    assertEnds(source.send(createMessage("key", "b")), APPLIED, null);
  }

  @Test
  void retriesQuotaRefusalsWhenAsked() throws InterruptedException {
    cluster.refusalsByStreamId.put(1, ErrorCode.QUOTA_EXCEEDED);
    Producer producer = client.createProducer(ProducerOptions.DEFAULT.withQuotaRetries(true));
    cluster.setLeader(1);
    CompletableFuture<SendResult> send = producer.createSource(1).send(createMessage("key", "a"));
    waitUntil(() -> cluster.sendFrameCount.get() >= 5);
    cluster.refusalsByStreamId.clear();

    assertEnds(send, APPLIED, null);
  }

  @Test
  void timeoutIsRejectionOnlyIfEveryAttemptWasAnswered() {
    Producer producer = client.createProducer(SHORT_TIMEOUT);
    cluster.stalledStreamIds.add(1);
    assertEnds(
        producer.createSource(1).send(createMessage("key", "a")),
        UNKNOWN,
        ErrorCode.OUTCOME_UNKNOWN);

    cluster.close();
    assertEnds(
        producer
            .createSource(2)
            .send(createMessage("other", "b"))
            .thenCompose(first -> producer.createSource(2).send(createMessage("other", "c"))),
        REJECTED,
        ErrorCode.UNAVAILABLE);
  }

  @Test
  void refusalAfterUnansweredAttemptIsUnknown() throws InterruptedException {
    cluster.setLeader(1);
    cluster.stalledStreamIds.add(1);
    CompletableFuture<SendResult> send =
        client.createProducer().createSource(1).send(createMessage("key", "a"));
    waitUntil(() -> cluster.sendFrameCount.get() > 0);
    cluster.setLeader(2);
    cluster.refusalsByStreamId.put(1, ErrorCode.QUOTA_EXCEEDED);
    cluster.stalledStreamIds.clear();
    cluster.getNode(1).kill();

    assertEnds(send, UNKNOWN, ErrorCode.OUTCOME_UNKNOWN);
    assertThat(send.join().failure().message()).contains("QUOTA_EXCEEDED");
  }

  @Test
  void stalledAndRefusedSourcesFillOnlyTheirShareOfTheBuffer() {
    int bufferBytes = 256 << 10;
    Producer producer = client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(bufferBytes));
    cluster.stalledStreamIds.add(1);
    cluster.refusalsByStreamId.put(2, ErrorCode.UNAVAILABLE);
    int acceptedBytes = 0;
    for (EphemeralSource source : List.of(producer.createSource(1), producer.createSource(2))) {
      while (source.trySend(
          Message.of("key-" + acceptedBytes, new byte[1000]), (tag, status, failure) -> {}, 0)) {
        acceptedBytes += 1000;
      }
    }
    assertThat(acceptedBytes).isBetween(bufferBytes / 2, bufferBytes * 3 / 4);

    EphemeralSource healthy = producer.createSource(3);
    List<CompletableFuture<SendResult>> sends =
        IntStream.range(0, 5000)
            .mapToObj(index -> healthy.send(createMessage("key-" + index, index)))
            .toList();
    sends.forEach(send -> assertEnds(send, APPLIED, null));
  }

  @Test
  void sourcesShareBatches() {
    int messageCount = 30_000;
    try (Producer producer = client.createProducer()) {
      for (int streamId = 1; streamId <= messageCount; streamId++) {
        producer
            .createSource(streamId)
            .send(createMessage("key", streamId), (tag, status, failure) -> {}, 0);
      }
    }
    assertThat(cluster.getPayloads()).hasSize(messageCount);
    assertThat(cluster.sendFrameCount.get()).isLessThan(messageCount / 2);
  }

  @Test
  void batchesGrowWhileAPartitionDoesNotAnswer() throws InterruptedException {
    cluster.setLeader(1);
    cluster.stalledStreamIds.add(1);
    Producer producer = client.createProducer(ProducerOptions.DEFAULT.withMaxLinger(Duration.ZERO));
    EphemeralSource source = producer.createSource(1);
    long startMillis = Threads.getMonotonicMillis();
    for (int index = 0; index < 300; index++) {
      source.send(createMessage("key", index), (tag, status, failure) -> {}, 0);
      Thread.sleep(1);
    }

    assertThat((long) cluster.sendFrameCount.get())
        .isLessThan(10 + (Threads.getMonotonicMillis() - startMillis) / 5);
  }

  @Test
  void oversizedMessageIsRefusedWithoutAffectingOthers() {
    Producer producer = client.createProducer();
    EphemeralSource source = producer.createSource(1);
    Message oversized = Message.of("key", new byte[Limits.MAX_PAYLOAD_BYTES + 1]);

    assertEnds(source.send(oversized), REJECTED, ErrorCode.TOO_LARGE);
    assertEnds(
        source.send("k".repeat(Limits.MAX_KEY_BYTES + 1), Bytes.EMPTY),
        REJECTED,
        ErrorCode.TOO_LARGE);
    assertEnds(source.send("key", new byte[Limits.MAX_PAYLOAD_BYTES]), APPLIED, null);
    assertFails(
        () -> producer.openSource(1, "file").send(1, 0, oversized).join(), ErrorCode.TOO_LARGE);
  }

  @Test
  void unpairedSurrogatesAreRefusedInsteadOfMerged() {
    Producer producer = client.createProducer();
    String text = "van-\ud800";
    List<Message> batch = createMessages("a");

    assertFails(
        () -> producer.createSource(1).send(text, Bytes.EMPTY).join(), ErrorCode.INVALID_ARGUMENT);
    assertFails(() -> producer.openSource(1, text), ErrorCode.INVALID_ARGUMENT);
    assertFails(() -> producer.sendIdempotent(1, text, batch).join(), ErrorCode.INVALID_ARGUMENT);
    assertFails(() -> client.findStream("tenant", text), ErrorCode.INVALID_ARGUMENT);
    assertThat(cluster.getMarkCount()).isZero();
  }

  @Test
  void namedSourceBlocksLaterSendsUntilTheFailedOneIsRetried() {
    NamedSource source = client.createProducer().openSource(1, "file");
    cluster.refusalsByStreamId.put(1, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(source.send(1, 0, createMessage("key", "a")), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    cluster.refusalsByStreamId.clear();

    assertEnds(source.send(2, 0, createMessage("key", "b")), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(source.send(1, 0, createMessage("key", "a")), APPLIED, null);
    assertEnds(source.send(2, 0, createMessage("key", "b")), APPLIED, null);
    assertThatThrownBy(() -> source.send(2, 0, createMessage("key", "b")).join())
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void reopeningFencesTheEarlierSourceEvenIfItsEpochIsInTheFuture() {
    long futureEpoch = Sources.createNamedEpoch(cluster.elapsedMillis + 3_600_000, 0);
    client.call(2, new OpenSource(1, Sources.getNamedId("file"), futureEpoch, null)).join();
    Producer producer = client.createProducer();
    NamedSource earlier = producer.openSource(1, "file");
    NamedSource later = producer.openSource(1, "file");

    assertEnds(earlier.send(1, 0, createMessage("key", "a")), REJECTED, ErrorCode.SOURCE_FENCED);
    assertEnds(later.send(1, 0, createMessage("key", "b")), APPLIED, null);
  }

  @Test
  void resumedSourceDetectsOtherContent() {
    Producer producer = client.createProducer();
    assertEnds(
        producer.openSource(1, "file").send(5, 55, createMessage("key", "a")), APPLIED, null);

    NamedSource same = producer.openSource(1, "file");
    assertThat(same.getMarks()).anyMatch(mark -> mark.sequence() == 5 && mark.checksum() == 55);
    assertEnds(same.send(5, 55, createMessage("key", "a")), DUPLICATE, null);

    NamedSource changed = producer.openSource(1, "file");
    assertEnds(changed.send(5, 56, createMessage("key", "x")), REJECTED, ErrorCode.SOURCE_MISMATCH);
    assertEnds(
        changed.send(6, 0, createMessage("other", "y")), REJECTED, ErrorCode.SOURCE_MISMATCH);

    NamedSource skipping = producer.openSource(1, "file");
    assertEnds(
        skipping.send(4, 0, createMessage("key", "x")), REJECTED, ErrorCode.SEQUENCE_EXPIRED);
    assertEnds(skipping.send(6, 0, createMessage("key", "y")), REJECTED, ErrorCode.SOURCE_MISMATCH);
    assertThat(cluster.getPayloads()).containsExactly("a");
  }

  @Test
  void batchAppliesNothingOfAPartitionAfterARefusalThere() {
    // The buffer holds one message, so each has ended before the next is submitted.
    Producer producer = client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(1));
    cluster.refusedPayloads.add("b");

    assertThat(producer.sendBatch(1, createMessages("a", "b", "c")).join())
        .extracting(SendResult::status)
        .containsExactly(APPLIED, REJECTED, REJECTED);
    cluster.refusedPayloads.clear();
    assertThat(producer.sendBatch(1, createMessages("b", "c")).join())
        .allMatch(SendResult::isAcknowledged);
    assertThat(cluster.getPayloads()).containsExactly("a", "b", "c");
    assertThat(cluster.getMarkCount()).isEqualTo(1);
  }

  @Test
  void batchWhoseFutureIsCancelledLeavesItsSourceForReuse() {
    Producer producer = client.createProducer();
    IntStream.rangeClosed(1, FakeCluster.PARTITION_COUNT)
        .forEach(cluster.unavailablePartitions::add);
    assertThat(producer.sendBatch(1, createMessages("a")).cancel(false)).isTrue();
    cluster.unavailablePartitions.clear();
    producer.flush();

    producer.sendBatch(1, createMessages("b")).join();

    assertThat(cluster.getPayloads()).containsExactly("a", "b");
    assertThat(cluster.getMarkCount()).isEqualTo(1);
  }

  @Test
  void refusedBatchFailsNoOtherBatch() {
    Producer producer = client.createProducer();
    cluster.refusedPayloads.add("a");
    cluster.setLeader(0);
    var refused = producer.sendBatch(1, createMessages("a"));
    var other = producer.sendBatch(1, createMessages("b"));
    cluster.setLeader(1);

    assertThat(refused.join()).extracting(SendResult::status).containsExactly(REJECTED);
    assertThat(other.join()).extracting(SendResult::status).containsExactly(APPLIED);
  }

  @Test
  void interruptedBatchReportsWhatWasSent() {
    Producer producer = client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(1));
    cluster.setLeader(0);
    Thread.currentThread().interrupt();
    var batch = producer.sendBatch(1, createMessages("a", "b"));
    assertThat(Thread.interrupted()).isTrue();
    cluster.setLeader(1);

    assertThat(batch.join()).extracting(SendResult::status).containsExactly(APPLIED, REJECTED);
  }

  @Test
  void idempotencyKeyAppliesOneBatchOnce() {
    List<Message> batch =
        IntStream.range(0, 30).mapToObj(index -> createMessage("key-" + index % 3, index)).toList();
    Producer producer = client.createProducer();

    assertThat(producer.sendIdempotent(1, "request", batch).join())
        .hasSize(30)
        .allMatch(result -> result.status() == APPLIED);
    assertThat(client.createProducer().sendIdempotent(1, "request", batch).join())
        .allMatch(result -> result.status() == DUPLICATE);
    assertThat(producer.sendIdempotent(1, "request", batch.subList(0, 9)).join())
        .allMatch(
            result ->
                result.status() == REJECTED
                    && result.failure().code() == ErrorCode.SOURCE_MISMATCH);
    assertThat(cluster.getPayloads()).hasSize(30);
  }

  @Test
  void closingTheClientEndsPendingSends() throws InterruptedException {
    cluster.setLeader(1);
    cluster.stalledStreamIds.add(1);
    EphemeralSource source = client.createProducer().createSource(1);
    CompletableFuture<SendResult> send = source.send(createMessage("key", "a"));
    waitUntil(() -> cluster.sendFrameCount.get() > 0);
    client.close();

    assertEnds(send, UNKNOWN, ErrorCode.OUTCOME_UNKNOWN);
    assertFails(() -> source.send(createMessage("key", "b")).join(), ErrorCode.UNAVAILABLE);
  }

  @Test
  void stalledTenantTakesHalfOfTheBufferThroughAnySourcesAndStreams() {
    int bufferBytes = 256 << 10;
    Producer producer = client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(bufferBytes));
    int acceptedBytes = 0;
    for (int index = 0; index < 30; index++) {
      int streamId = 10 + index % 3;
      cluster.lookupScript = request -> FakeCluster.createStream(streamId);
      cluster.stalledStreamIds.add(client.findStream("tenant", "stream").id());
      SequencedSource source = producer.createSequencedSource();
      while (source.trySend(
          streamId,
          0,
          Message.of("key-" + acceptedBytes, new byte[1000]),
          (tag, status, failure) -> {},
          0)) {
        acceptedBytes += 1000;
      }
    }

    assertThat(acceptedBytes).isBetween(bufferBytes / 3, bufferBytes / 2);
    assertEnds(producer.createSource(3).send(createMessage("key", 1)), APPLIED, null);
  }

  @Test
  void errorInACallbackStopsNoLaterSend() {
    EphemeralSource source = client.createProducer().createSource(1);
    source.send(
        createMessage("key", 1),
        (tag, status, failure) -> {
          throw new NoClassDefFoundError("expected by the test");
        },
        0);

    assertThat(source.send(createMessage("key", 2)))
        .succeedsWithin(Duration.ofSeconds(20))
        .matches(SendResult::isAcknowledged);
  }

  private static List<Message> createMessages(String... payloads) {
    return Stream.of(payloads).map(payload -> createMessage("key", payload)).toList();
  }
}
