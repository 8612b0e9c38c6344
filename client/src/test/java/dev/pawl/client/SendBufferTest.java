package dev.pawl.client;

import static dev.pawl.client.SendStatus.APPLIED;
import static dev.pawl.client.SendStatus.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.values.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SendBufferTest extends FakeClusterTestBase {
  private final Map<Long, SendStatus> statusesByTag = new ConcurrentHashMap<>();
  private Producer producer;
  private SendBuffer buffer;

  @BeforeEach
  void createBuffer() {
    producer = client.createProducer();
    buffer =
        producer.createSendBuffer(
            new SendCallback() {
              private final Map<Long, SendStatus> unpublished = new HashMap<>();

              @Override
              public void onComplete(long tag, SendStatus status, Failure failure) {
                unpublished.put(tag, status);
              }

              @Override
              public void onBatchEnd() {
                statusesByTag.putAll(unpublished);
                unpublished.clear();
              }
            });
  }

  @Test
  void copiesEachMessageAndKeepsTheOrder() {
    EphemeralSource source = producer.createSource(1);
    byte[] payload = new byte[1];
    Message message = Message.of("key", payload);
    for (int index = 0; index < 1000; index++) {
      payload[0] = (byte) ('0' + index % 10);
      buffer.add(source, message, index);
    }
    buffer.close();
    producer.flush();

    assertThat(statusesByTag.values()).hasSize(1000).containsOnly(APPLIED);
    assertThat(cluster.getPayloads())
        .isEqualTo(IntStream.range(0, 1000).mapToObj(index -> "" + index % 10).toList());
  }

  @Test
  void keepsTheMessagesAfterOneThatThrows() {
    NamedSource source = producer.openSource(1, "file");
    for (int sequence : new int[] {5, 4, 6}) {
      buffer.add(source, sequence, 0, createMessage("key", sequence), sequence);
    }

    assertThatThrownBy(buffer::submit).hasMessageContaining("sequence 4 must exceed");
    buffer.submit();
    producer.flush();
    assertThat(cluster.getPayloads()).containsExactly("5", "6");
  }

  @Test
  void refusesOversizedMessagesAsTheirSourceDoes() {
    Message oversized = Message.of("key", new byte[Limits.MAX_PAYLOAD_BYTES + 1]);
    buffer.add(producer.createSource(1), oversized, 1);
    NamedSource named = producer.openSource(1, "file");
    assertFails(() -> buffer.add(named, 0, 0, oversized, 2), ErrorCode.TOO_LARGE);
    producer.flush();

    assertThat(statusesByTag).isEqualTo(Map.of(1L, REJECTED));
  }

  @Test
  void refusesSourceOfAnotherProducer() {
    EphemeralSource source = client.createProducer().createSource(1);

    assertThatThrownBy(() -> buffer.add(source, createMessage("key", "a"), 0))
        .hasMessageContaining("another producer");
  }
}
