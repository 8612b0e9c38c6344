package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.client.NamedSource;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.connectors.source.PendingRecord;
import java.nio.file.Files;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A single broker of Kafka 3 gives lost offsets to new records in the same leader epoch. */
@Tag("slow")
class ReusedOffsetTest extends ConnectorTestBase {
  private static final String LOSS_MESSAGE = "without a new leader epoch";

  @Test
  void markBeyondTheEndOfTheCurrentEpochIsReported() throws Exception {
    TopicPartition partition = createPartition("marked");
    Route route = createStream("marked");
    Files.createFile(getLogFile());
    applyLostRecords(partition, route, 1);
    writeRounds(partition, "", 2, 2);

    checkFailure(startSource("marked", "--stream=" + route), LOSS_MESSAGE, "pawl source delete");

    kafka.commitOffset("marked", partition, new OffsetAndMetadata(0));
    client.getAdmin().deleteSource(route.tenant(), route.stream(), "kafka/marked/marked/0");
    runSourceToEnd(partition, "--stream=" + route);
    waitForRounds(route, 1, 2);
  }

  @Test
  void routedStreamStillWaitsAfterTheLogHasPassedItsMark() throws Exception {
    TopicPartition partition = createPartition("routed");
    Route route = createStream("routed");
    Route otherRoute = createStream("routed-other");
    Files.createFile(getLogFile());
    applyLostRecords(partition, route, 1);
    writeRounds(partition, route + "/", 2, 2);

    startSource("routed", BY_PREFIX);
    waitUntil("the loss is reported", () -> getLogText().contains(LOSS_MESSAGE));
    writeRounds(partition, otherRoute + "/", 1, 1);
    waitForRounds(otherRoute, 1);
    Files.writeString(getLogFile(), "");
    waitUntil("the loss is reported again", () -> getLogText().contains(LOSS_MESSAGE));

    client.getAdmin().deleteSource(route.tenant(), route.stream(), "kafka/routed/routed/0");
    waitForRounds(route, 1, 2);
  }

  @Test
  void checkpointBeyondTheEndOfTheCurrentEpochIsReported() throws Exception {
    TopicPartition partition = createPartition("committed");
    Route route = createStream("committed");
    writeRounds(partition, "", 1, 1);
    runSourceToEnd(partition, "--stream=" + route);
    Checkpoint checkpoint = Checkpoint.parse(kafka.fetchCommit("committed", partition));
    kafka.commitOffset(
        "committed", partition, checkpoint.withPosition(checkpoint.position() + 1).toKafkaOffset());

    checkFailure(startSource("committed", "--stream=" + route), LOSS_MESSAGE, "pawl source delete");

    kafka.commitOffset("committed", partition, new OffsetAndMetadata(KEY_COUNT));
    client.getAdmin().deleteSource(route.tenant(), route.stream(), "kafka/committed/committed/0");
    writeRounds(partition, "", 2, 2);
    runSourceToEnd(partition, "--stream=" + route);
    waitForRounds(route, 1, 2);
  }

  /** Leaves the marks that a source of release 0.2.0 would, which have no record's checksum. */
  private void applyLostRecords(TopicPartition partition, Route route, long firstOffset)
      throws Exception {
    String topic = partition.topic();
    int streamId = client.findStream(route.tenant(), route.stream()).id();
    int checksum = KafkaCluster.fetchTopicId(kafka.getAdmin(), topic).toString().hashCode();
    try (var producer = client.createProducer()) {
      NamedSource source = producer.openSource(streamId, "kafka/%s/%s/0".formatted(topic, topic));
      long offset = firstOffset;
      for (String key : createKeys("")) {
        byte[] keyBytes = key.getBytes(UTF_8);
        var record = new ConsumerRecord<>(topic, 0, offset, keyBytes, "1".getBytes(UTF_8));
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
