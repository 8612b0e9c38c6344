package dev.pawl.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random workloads under seeded faults, checked against what the fake cluster applied. */
@Tag("slow")
class ProducerFaultTest extends FakeClusterTestBase {
  private static final int MESSAGE_COUNT = 20_000;
  private static final int STREAM_COUNT = 3;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void appliesEachMessageOnceAndInKeyOrder(long seed) throws IOException {
    restartCluster(seed);
    cluster.faultProbability = 0.04;

    SendStatus[] statuses = sendMessages(seed, ProducerOptions.DEFAULT, index -> {});

    assertThat(statuses).containsOnly(SendStatus.APPLIED);
    assertThat(cluster.getPayloads()).hasSize(MESSAGE_COUNT).doesNotHaveDuplicates();
    assertKeyOrder();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void reportsTruthfullyThroughRefusalsAndTimeouts(long seed) throws IOException {
    restartCluster(seed);
    cluster.faultProbability = 0.06;
    Random random = new Random(seed);

    SendStatus[] statuses =
        sendMessages(
            seed,
            ProducerOptions.DEFAULT.withDeliveryTimeout(Duration.ofMillis(60)),
            index -> {
              if (index % 1000 == 0) {
                cluster.refusalsByStreamId.clear();
                cluster.refusalsByStreamId.put(1 + random.nextInt(5), ErrorCode.QUOTA_EXCEEDED);
                cluster.setLeader(random.nextInt(4));
              }
            });

    assertThat(cluster.getPayloads()).doesNotHaveDuplicates();
    Set<String> applied = Set.copyOf(cluster.getPayloads());
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      if (statuses[index] != SendStatus.UNKNOWN) {
        assertThat(applied.contains(Integer.toString(index)))
            .as("message %d is %s", index, statuses[index])
            .isEqualTo(statuses[index].isAcknowledged());
      }
    }
    assertThat(statuses).contains(SendStatus.APPLIED, SendStatus.REJECTED);
    assertKeyOrder();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void namedSourceResumesAfterEachCrashOfItsProducer(long seed) throws IOException {
    restartCluster(seed);
    cluster.faultProbability = 0.03;
    int lineCount = 6000;
    for (int crashLine = 1000; crashLine <= lineCount; crashLine += 1000) {
      Producer producer = client.createProducer(ProducerOptions.DEFAULT.withBufferBytes(64 << 10));
      NamedSource source = producer.openSource(1, "file");
      for (int line = 0; line < crashLine; line++) {
        source.send(
            3L * line,
            line,
            createMessage("key-" + line % 50, line),
            (tag, status, failure) -> {},
            0);
      }
      if (crashLine < lineCount) {
        producer.abort();
      } else {
        producer.close();
      }
    }

    assertThat(cluster.getPayloads()).hasSize(lineCount).doesNotHaveDuplicates();
  }

  /** Sends fast enough for the callers to take over the producer thread's work. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentCallersUnderHeavyLoadLoseNothing(boolean usesSendBuffer) {
    cluster.faultProbability = 0.005;
    int messagesPerStream = 100_000;
    AtomicInteger acknowledgedCount = new AtomicInteger();
    SendCallback callback =
        (tag, status, failure) -> acknowledgedCount.addAndGet(status.isAcknowledged() ? 1 : 0);
    try (Producer producer = client.createProducer()) {
      IntStream.range(0, STREAM_COUNT)
          .parallel()
          .forEach(
              stream -> {
                EphemeralSource source = producer.createSource(stream + 1);
                try (SendBuffer buffer = producer.createSendBuffer(callback)) {
                  for (int index = 0; index < messagesPerStream; index++) {
                    Message message =
                        createMessage("key-" + index % 40, stream * messagesPerStream + index);
                    if (usesSendBuffer) {
                      buffer.add(source, message, 0);
                    } else {
                      source.send(message, callback, 0);
                    }
                  }
                }
              });
    }

    assertThat(acknowledgedCount).hasValue(STREAM_COUNT * messagesPerStream);
    assertThat(cluster.getPayloads().size())
        .isEqualTo(Set.copyOf(cluster.getPayloads()).size())
        .isEqualTo(acknowledgedCount.get());
  }

  private SendStatus[] sendMessages(long seed, ProducerOptions options, IntConsumer beforeSend) {
    Random random = new Random(seed);
    SendStatus[] statuses = new SendStatus[MESSAGE_COUNT];
    AtomicInteger callbackCount = new AtomicInteger();
    SendCallback callback =
        (tag, status, failure) -> {
          statuses[(int) tag] = status;
          callbackCount.incrementAndGet();
        };
    try (Producer producer = client.createProducer(options.withBufferBytes(128 << 10))) {
      List<EphemeralSource> sources =
          IntStream.rangeClosed(1, STREAM_COUNT).mapToObj(producer::createSource).toList();
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        beforeSend.accept(index);
        Message message = createMessage("key-" + random.nextInt(40), index);
        sources.get(random.nextInt(STREAM_COUNT)).send(message, callback, index);
      }
    }
    assertThat(callbackCount).hasValue(MESSAGE_COUNT);
    assertThat(statuses).doesNotContainNull();
    return statuses;
  }

  private void assertKeyOrder() {
    Map<String, List<Integer>> indexesByKey = new HashMap<>();
    for (Output output : cluster.getOutputs()) {
      int index = Integer.parseInt(new String(output.payload(), UTF_8));
      indexesByKey
          .computeIfAbsent(output.stream() + output.key(), key -> new ArrayList<>())
          .add(index);
    }
    assertThat(indexesByKey.values()).allSatisfy(indexes -> assertThat(indexes).isSorted());
  }
}
