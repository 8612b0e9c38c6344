package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.NamedSource;
import dev.pawl.testing.ExpectedFailure;
import java.nio.file.Files;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A single broker of Kafka 3 gives lost offsets to new records in the same leader epoch. */
class ReusedOffsetTest extends ConnectorTestBase {
  @Test
  @ExpectedFailure(value = "clients10/03", message = "outputs and dead letters")
  void recordsAtReusedOffsetsOfOneEpochAreAppliedOrReported() throws Exception {
    TopicPartition partition = createPartition("reused");
    Route route = createStream("reused");
    Files.createFile(getLogFile());
    applyLostRecords(route);
    writeRounds(partition, "", 2, 2);

    runSourceToEnd(partition, "--stream=" + route);

    assertThat(readUncommittedOutputs(route).size() + readDeadLettersOf("reused").size())
        .as("outputs and dead letters")
        .isEqualTo(2 * KEY_COUNT);
  }

  /** Leaves the marks that a source would, since the tests' broker raises its epoch at a loss. */
  private void applyLostRecords(Route route) throws Exception {
    int streamId = client.findStream(route.tenant(), route.stream()).id();
    int checksum = KafkaCluster.fetchTopicId(kafka.getAdmin(), "reused").toString().hashCode();
    try (var producer = client.createProducer()) {
      NamedSource source = producer.openSource(streamId, "kafka/reused/reused/0");
      long offset = 0;
      for (String key : createKeys("")) {
        byte[] keyBytes = key.getBytes(UTF_8);
        var record = new ConsumerRecord<>("reused", 0, offset, keyBytes, "1".getBytes(UTF_8));
        var message = new PendingRecord(record, key).message;
        long position = LogPosition.of(0, offset++);
        waitUntil(
            "the record is sent",
            () -> source.trySend(position, checksum, message, (_, _, _) -> {}, 0));
      }
      waitForRounds(route, 1);
    }
  }
}
