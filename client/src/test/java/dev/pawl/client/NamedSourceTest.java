package dev.pawl.client;

import static dev.pawl.client.SendStatus.APPLIED;
import static dev.pawl.client.SendStatus.DUPLICATE;
import static dev.pawl.client.SendStatus.REJECTED;
import static dev.pawl.client.SendStatus.UNKNOWN;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.internal.producer.NamedSourceState;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.SourceFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No message of a named source overtakes an earlier one, which would then pass as a duplicate. */
@Tag("slow")
class NamedSourceTest extends FakeClusterTestBase {
  private static final SendCallback IGNORE_RESULT = (tag, status, failure) -> {};

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void messageThatFoundTheBufferFullIsNotSkipped(boolean isInterrupted) {
    Producer producer =
        client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(1).withQuotaRetries(true));
    NamedSource source = producer.openSource(1, "file");
    cluster.refusalsByStreamId.put(1, ErrorCode.QUOTA_EXCEEDED);
    CompletableFuture<SendResult> first = send(source, 1);
    if (isInterrupted) {
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> send(source, 2).join()).isInstanceOf(PawlException.class);
      assertThat(Thread.interrupted()).isTrue();
    } else {
      assertThat(source.trySend(2, 0, createMessage("key", 2), IGNORE_RESULT, 0)).isFalse();
    }
    cluster.refusalsByStreamId.clear();
    assertEnds(first, APPLIED, null);

    assertEnds(send(source, 3), REJECTED, ErrorCode.OUT_OF_ORDER);
    NamedSource reopened = producer.openSource(1, "file");
    assertEnds(send(reopened, 2), APPLIED, null);
    assertEnds(send(reopened, 3), APPLIED, null);
    assertThat(cluster.getPayloads()).containsExactly("1", "2", "3");
  }

  @Test
  void resendOfTheFirstFailureDoesNotLetLaterOnesBeSkipped() {
    NamedSource source = client.createProducer().openSource(1, "file");
    cluster.refusalsByStreamId.put(1, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(send(source, 10), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(send(source, 20), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    cluster.refusalsByStreamId.clear();
    assertEnds(send(source, 10), APPLIED, null);

    assertEnds(send(source, 30), REJECTED, ErrorCode.OUT_OF_ORDER);
    assertThatThrownBy(() -> send(source, 15).join()).isInstanceOf(IllegalArgumentException.class);
    for (int sequence : List.of(20, 30, 40)) {
      assertEnds(send(source, sequence), APPLIED, null);
    }
    assertThat(cluster.getPayloads()).containsExactly("10", "20", "30", "40");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void continuesAfterResendOfAnUnknownMessageWhoseSuccessorWasAcknowledged(
      boolean repeatsSuccessor) {
    NamedSource source =
        client
            .createProducer(ProducerOptions.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(1)))
            .openSource(1, "file");
    cluster.unansweredSequences.add(1L);
    CompletableFuture<SendResult> first = send(source, 1);
    assertEnds(send(source, 2), APPLIED, null);
    assertThat(first.join().status()).isEqualTo(UNKNOWN);
    cluster.unansweredSequences.clear();

    assertEnds(send(source, 1), APPLIED, null);
    if (repeatsSuccessor) {
      assertEnds(send(source, 2), DUPLICATE, null);
    }
    assertEnds(send(source, 3), APPLIED, null);
    assertThat(cluster.getPayloads()).containsExactly("1", "2", "3");
  }

  @Test
  void mustBeOpenedAgainAfterTooManyFailures() {
    Producer producer = client.createProducer();
    NamedSource source = producer.openSource(1, "file");
    cluster.refusalsByStreamId.put(1, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(send(source, 0), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    cluster.refusalsByStreamId.clear();
    IntStream.rangeClosed(1, NamedSourceState.MAX_UNAPPLIED_COUNT)
        .forEach(sequence -> source.send(sequence, 0, createMessage("key", 0), IGNORE_RESULT, 0));

    assertThat(send(source, 0).join().failure().message()).contains("open it again");
    assertEnds(send(producer.openSource(1, "file"), 0), APPLIED, null);
  }

  @Test
  void openSucceedsOnlyOnceItHasFencedTheEarlierProducerInEveryPartition() {
    NamedSource earlier = client.createProducer().openSource(1, "file");
    cluster.unopenablePartitions.add(getPartition(1, "key"));

    CompletableFuture<NamedSource> open = client.createProducer().openSourceAsync(1, "file");
    assertThatThrownBy(() -> open.get(3, SECONDS)).isInstanceOf(TimeoutException.class);
    assertEnds(send(earlier, 1), APPLIED, null);
    cluster.unopenablePartitions.clear();
    NamedSource later = open.join();

    assertEnds(send(earlier, 2), REJECTED, ErrorCode.SOURCE_FENCED);
    assertEnds(send(later, 1), DUPLICATE, null);
    assertEnds(send(later, 2), APPLIED, null);
  }

  @Test
  void skippedSequenceIsNoDuplicateAfterAnotherReopen() {
    Producer producer = client.createProducer();
    cluster.refusedPayloads.add("2");
    NamedSource source = producer.openSource(1, "file");
    assertEnds(send(source, 1), APPLIED, null);
    assertEnds(send(source, 2), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(send(producer.openSource(1, "file"), 3), APPLIED, null);

    NamedSource reopened = producer.openSource(1, "file");
    assertEnds(send(reopened, 1), SendStatus.DUPLICATE, null);
    assertEnds(send(reopened, 2), REJECTED, ErrorCode.SEQUENCE_EXPIRED);
    assertEnds(send(reopened, 3), SendStatus.DUPLICATE, null);
    assertEnds(send(reopened, 4), APPLIED, null);
  }

  @Test
  void skippedSequenceIsNoDuplicateForAnotherProducer() {
    Producer producer = client.createProducer();
    cluster.refusedPayloads.add("1");
    assertEnds(send(producer.openSource(1, "file"), 1), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    assertEnds(send(producer.openSource(1, "file"), 2), APPLIED, null);
    cluster.refusedPayloads.clear();

    SendResult result = send(client.createProducer().openSource(1, "file"), 1).join();

    assertThat(result.status()).as("status of the skipped sequence").isNotEqualTo(DUPLICATE);
  }

  @Test
  void rejectedSequenceThatAnotherProducerAppliedIsADuplicate() {
    Producer producer = client.createProducer();
    cluster.refusedPayloads.add("1");
    assertEnds(send(producer.openSource(1, "file"), 1), REJECTED, ErrorCode.QUOTA_EXCEEDED);
    cluster.refusedPayloads.clear();
    NamedSource other = client.createProducer().openSource(1, "file");
    assertEnds(send(other, 1), APPLIED, null);
    assertEnds(send(other, 2), APPLIED, null);
    assertEnds(send(producer.openSource(1, "file"), 3), APPLIED, null);

    assertEnds(send(producer.openSource(1, "file"), 1), SendStatus.DUPLICATE, null);
  }

  @Test
  void otherContentAtARestoredFilterIsRefused() {
    cluster.restoredFilters = List.of(new SourceFilter(1, 1, 2, 7));
    Producer producer = client.createProducer();
    assertEnds(
        producer.openSource(1, "changed").send(2, 8, createMessage("key", 2)),
        REJECTED,
        ErrorCode.SOURCE_MISMATCH);

    NamedSource skipping = producer.openSource(1, "skipping");
    send(skipping, 1).join();
    assertEnds(send(skipping, 3), REJECTED, ErrorCode.SOURCE_MISMATCH);

    NamedSource unchanged = producer.openSource(1, "unchanged");
    send(unchanged, 1).join();
    unchanged.send(2, 7, createMessage("other", 2)).join();
    assertEnds(send(unchanged, 3), APPLIED, null);
    assertEnds(send(producer.openSource(1, "resumed"), 3), APPLIED, null);
  }

  private static CompletableFuture<SendResult> send(NamedSource source, int sequence) {
    return source.send(sequence, 0, createMessage("key", sequence));
  }
}
