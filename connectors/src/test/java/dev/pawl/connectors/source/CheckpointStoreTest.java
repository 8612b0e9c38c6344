package dev.pawl.connectors.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class CheckpointStoreTest {
  private static final int DEFAULT_MAX_MESSAGE_BYTES = 1 << 20;
  private static final int METADATA_BYTES = 2_500;

  @Test
  void commitsOfManyPartitionsFitKafkasDefaultLimit() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (int partition = 0; partition < 4_096; partition++) {
      offsets.put(
          new TopicPartition("gps", partition),
          new OffsetAndMetadata(partition, "x".repeat(METADATA_BYTES)));
    }
    Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();

    try (var member =
        new MockConsumer<byte[], byte[]>("none") {
          @Override
          public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> part) {
            assertThat(part.size() * METADATA_BYTES).isLessThan(DEFAULT_MAX_MESSAGE_BYTES / 2);
            committed.putAll(part);
          }
        }) {
      CheckpointStore.commitInParts(member, "group", offsets);
    }

    assertThat(committed).isEqualTo(offsets);
  }
}
