package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.Checkpoint;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One member of a source that has more partitions than it can verify between two polls. */
@Tag("slow")
class ManyPartitionsTest extends ConnectorTestBase {
  @Test
  void restartedSourceResumesWithinAShortPollInterval() throws Exception {
    int partitionCount = 200;
    Route route = createStream("many");
    kafka.createTopic("many", partitionCount);
    List<Integer> partitions = IntStream.range(0, partitionCount).boxed().toList();
    writeToPartitions("many", partitions, "first");
    runUntilApplied(route, partitionCount);

    kafkaProperties += "max.poll.interval.ms=10000\n";
    writeToPartitions("many", partitions.subList(0, 16), "second");
    ChildJvm source = startNamedSource("many", "many", "--stream=" + route, 1);

    for (int partition : partitions.subList(0, 16)) {
      waitForCommitAtEnd("many", new TopicPartition("many", partition));
    }
    source.stop();
    assertThat(readUncommittedOutputs(route)).hasSize(partitionCount + 16);
  }

  @Test
  void lossInOneOfThePartitionsThatAreVerifiedTogetherIsReported() throws Exception {
    Route route = createStream("lossy");
    kafka.createTopic("lossy", 8);
    List<Integer> partitions = IntStream.range(0, 8).boxed().toList();
    writeToPartitions("lossy", partitions, "first");
    runUntilApplied(route, partitions.size());
    TopicPartition changed = new TopicPartition("lossy", 5);
    OffsetAndMetadata commit = kafka.fetchCommit("lossy", changed);
    Checkpoint checkpoint = Checkpoint.parse(commit);
    long checksum = checkpoint.samples().samples().getLast().checksum();
    // As if the source had read another record at that position.
    String metadata = commit.metadata().replace(":" + checksum + " ", ":" + (checksum ^ 1) + " ");
    kafka.commitOffset(
        "lossy", changed, LogPosition.toKafkaOffset(checkpoint.position(), metadata));

    checkFailure(
        startNamedSource("lossy", "lossy", "--stream=" + route, 1), "lossy-5 has lost records");
  }

  private void runUntilApplied(Route route, int recordCount) throws IOException {
    ChildJvm source = startNamedSource(route.tenant(), route.tenant(), "--stream=" + route, 1);
    waitUntil("the records are applied", () -> readUncommittedOutputs(route).size() == recordCount);
    source.stop();
  }

  private static void writeToPartitions(String topic, List<Integer> partitions, String value) {
    try (Producer<byte[], byte[]> producer = kafka.getClients().createProducer(Map.of())) {
      partitions.stream()
          .map(
              partition ->
                  producer.send(
                      new ProducerRecord<>(
                          topic,
                          partition,
                          ("key-" + partition).getBytes(UTF_8),
                          value.getBytes(UTF_8))))
          .toList()
          .forEach(result -> assertThat(result).succeedsWithin(TestKafka.TIMEOUT));
    }
  }
}
