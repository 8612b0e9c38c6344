package dev.pawl.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequencedSourceTest extends FakeClusterTestBase {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void appliesEachSequenceOnceInTheOrderOfSending(long seed) throws IOException {
    restartCluster(seed);
    cluster.faultProbability = 0.04;
    int messageCount = 10_000;
    SendStatus[] statuses = new SendStatus[messageCount];
    for (int run = 0; run < 2; run++) {
      try (Producer producer =
              client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(256 << 10));
          SendBuffer buffer =
              producer.createSendBuffer((tag, status, failure) -> statuses[(int) tag] = status)) {
        SequencedSource source = producer.createSequencedSource();
        for (int index = 0; index < messageCount; index++) {
          long sequence = index % 2 == 0 ? index : messageCount - index;
          buffer.add(
              source, 1 + index % 3, sequence, createMessage("k" + index % 20, index), index);
        }
      }
      assertThat(statuses).allMatch(SendStatus::isAcknowledged);
    }

    assertThat(statuses).containsOnly(SendStatus.DUPLICATE);
    assertThat(cluster.getPayloads()).hasSize(messageCount).doesNotHaveDuplicates();
    assertThat(cluster.getMarkCount()).isZero();
    cluster.getPayloads().stream()
        .map(Integer::valueOf)
        .collect(Collectors.groupingBy(index -> index % 60))
        .values()
        .forEach(indexes -> assertThat(indexes).isSorted());
  }

  @Test
  void failureHoldsUpItsKeyAlone() {
    cluster.refusedPayloads.add("second");
    try (Producer producer = client.createProducer(ProducerOptions.DEFAULT)) {
      SequencedSource source = producer.createSequencedSource();
      source.send(1, 1, createMessage("k", "first")).join();
      var refused = source.send(1, 2, createMessage("k", "second"));
      var repeated = source.send(1, 1, createMessage("k", "first"));
      var later = source.send(1, 3, createMessage("k", "third"));
      assertEnds(refused, SendStatus.REJECTED, ErrorCode.QUOTA_EXCEEDED);
      assertEnds(later, SendStatus.REJECTED, ErrorCode.QUOTA_EXCEEDED);
      assertThat(repeated.join().status()).isNotEqualTo(SendStatus.APPLIED);
      assertEnds(
          source.send(1, 4, createMessage("k", "fourth")),
          SendStatus.REJECTED,
          ErrorCode.QUOTA_EXCEEDED);
      for (int index = 0; index < 30; index++) {
        assertEnds(
            source.send(1, 2, createMessage("other" + index, "-")), SendStatus.APPLIED, null);
      }

      cluster.refusedPayloads.clear();
      assertEnds(
          producer.createSequencedSource().send(1, 2, createMessage("k", "second")),
          SendStatus.APPLIED,
          null);
    }
    assertThat(cluster.getPayloads())
        .filteredOn(payload -> !payload.equals("-"))
        .containsExactly("first", "second");
  }

  @Test
  void expiredSequenceHoldsUpNothing() {
    cluster.undecidableSequences.add(1L);
    try (Producer producer = client.createProducer(ProducerOptions.DEFAULT)) {
      SequencedSource source = producer.createSequencedSource();
      assertEnds(
          source.send(1, 1, createMessage("k", "a")),
          SendStatus.REJECTED,
          ErrorCode.SEQUENCE_EXPIRED);
      assertEnds(source.send(1, 2, createMessage("k", "b")), SendStatus.APPLIED, null);
      assertThatThrownBy(() -> source.send(1, -1, createMessage("k", "c")))
          .hasMessage("sequence -1 and sequenceEpoch 0 must not be negative");
    }
  }

  @Test
  void everyBackloggedMessageEndsAtItsTimeout() {
    cluster.refusalsByStreamId.put(1, ErrorCode.UNAVAILABLE);
    AtomicInteger failedCount = new AtomicInteger();
    try (Producer producer =
        client.createProducer(
            ProducerOptions.DEFAULT.withDeliveryTimeout(Duration.ofMillis(200)))) {
      SequencedSource source = producer.createSequencedSource();
      SendCallback callback =
          (tag, status, failure) -> failedCount.addAndGet(status.isAcknowledged() ? 0 : 1);
      for (int index = 0; index < 10_000; index++) {
        source.send(1, 0, createMessage("k" + index, index), callback, 0);
      }
    }
    assertThat(failedCount).hasValue(10_000);
  }

  @Test
  void messageAfterDuplicatesOvertakesNoPendingOne() {
    try (Producer producer =
        client.createProducer(ProducerOptions.DEFAULT.withQuotaRetries(true))) {
      SequencedSource source = producer.createSequencedSource();
      source.send(1, 20, createMessage("k", 20)).join();
      source.send(1, 21, createMessage("k", 21)).join();
      cluster.refusedPayloads.add("10");
      for (int sequence : new int[] {5, 10, 20, 21, 30}) {
        source.send(1, sequence, createMessage("k", sequence), (tag, status, failure) -> {}, 0);
      }
      // The partition answers this duplicate after the first attempt of all those messages.
      producer.createSequencedSource().send(1, 20, createMessage("k", 20)).join();
      cluster.refusedPayloads.clear();
    }

    assertThat(cluster.getPayloads()).containsExactly("20", "21", "5", "10", "30");
  }
}
