package dev.pawl.connectors;

import static dev.pawl.connectors.InputFeeder.KEY_COUNT;
import static dev.pawl.connectors.TestKafka.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs connector processes between a real Kafka broker and a real Pawl cluster. */
@Tag("slow")
class KafkaConnectorTest extends ConnectorTestBase {
  private static final int PARTITION_COUNT = 4;
  private static final int ROUNDS_PER_STEP = 10;

  @Test
  void deliversExactlyOnceInKeyOrderWhileConnectorsAndNodeAreKilled() throws Exception {
    Route route = createStream("fleet");
    int streamId = client.findStream(route.tenant(), route.stream()).id();
    client.getAdmin().createSubscription(streamId, "initial", false);
    kafka.createTopic("inputs", PARTITION_COUNT);
    kafka.createTopic("outputs", PARTITION_COUNT);
    String byHeader = "--route-by-header=" + InputFeeder.ROUTE_HEADER;
    Map<String, Integer> countsByKey = new HashMap<>();
    try (Consumer<byte[], byte[]> outputs = kafka.createConsumer("outputs", PARTITION_COUNT);
        InputFeeder feeder = new InputFeeder(kafka.getClients(), "inputs", route)) {
      ChildJvm source = startSource("inputs", byHeader);
      ChildJvm sink = startSink(route, "initial");
      waitForRound(outputs, countsByKey, feeder.getRoundCount() + ROUNDS_PER_STEP);

      startSource("inputs", byHeader);
      waitUntil(
          "the group has rebalanced",
          () -> countAssignedMembers("inputs") == 2 * SOURCE_THREAD_COUNT);
      waitForRound(outputs, countsByKey, feeder.getRoundCount() + ROUNDS_PER_STEP);

      cluster.kill(1);
      source.close();
      sink.close();
      // This subscription has committed nothing, so only the cursor in Kafka prevents duplicates.
      sink = startSink(route, "default");
      waitUntil("one source is left", () -> countAssignedMembers("inputs") == SOURCE_THREAD_COUNT);
      waitForRound(outputs, countsByKey, feeder.getRoundCount() + ROUNDS_PER_STEP);

      cluster.start(1);
      client.getAdmin().deleteSubscription(streamId, "initial", /* discardsUnread= */ true);
      startSink(route, "default");
      assertThat(waitForExit(sink)).as("exit status of the fenced sink").isEqualTo(1);
      waitForRound(outputs, countsByKey, feeder.getRoundCount() + ROUNDS_PER_STEP);

      feeder.stop();
      int roundCount = feeder.getRoundCount();
      waitForRound(outputs, countsByKey, roundCount);
      for (int index = 0; index < PARTITION_COUNT; index++) {
        waitForCommitAtEnd("inputs", new TopicPartition("inputs", index));
      }
      waitUntil("the subscription is committed", () -> readUncommittedOutputs(route).isEmpty());
      outputs
          .endOffsets(outputs.assignment())
          .forEach(
              (partition, endOffset) -> {
                while (outputs.position(partition) < endOffset) {
                  checkNextOutputs(outputs, countsByKey);
                }
              });
      assertThat(countsByKey.values()).hasSize(KEY_COUNT).containsOnly(roundCount);
    }
  }

  @Test
  void refusedTenantAndDeadLettersDoNotStallOtherTenants() throws Exception {
    Route refused = createStream("refused");
    Route healthy = createStream("healthy");
    refuseNewInstances(refused);
    kafka.createTopic("shared", 1);
    TopicPartition partition = new TopicPartition("shared", 0);
    writeRecords("shared", createKeys(refused + "/"), new byte[0]);
    try (Producer<byte[], byte[]> producer = kafka.getClients().createProducer(Map.of())) {
      producer.send(new ProducerRecord<>("shared", null, new byte[0])).get();
      producer.send(new ProducerRecord<>("shared", new byte[] {-1}, new byte[0])).get();
    }
    writeRecords("shared", List.of("no-prefix", "missing/events/key"), new byte[0]);
    writeRecords("shared", List.of(healthy + "/large"), new byte[Limits.MAX_PAYLOAD_BYTES + 1]);
    writeRecords("shared", createKeys(healthy + "/"), null);

    ChildJvm source = startSource("shared", "--route-by-key-prefix");
    waitForOneOutputPerKey(healthy);
    assertThat(readDeadLetters(5))
        .satisfiesExactlyInAnyOrder(
            letter -> assertThat(letter).isEqualTo("shared/0/50 the key is null"),
            letter -> assertThat(letter).isEqualTo("shared/0/51 the key is not UTF-8"),
            letter -> assertThat(letter).startsWith("shared/0/52 the key is not of the form"),
            letter -> assertThat(letter).startsWith("shared/0/53 NOT_FOUND"),
            letter -> assertThat(letter).startsWith("shared/0/54 payload has 1048577 bytes"));
    waitUntil("an offset is committed", () -> kafka.fetchCommittedOffset("shared", partition) > 0);
    assertThat(kafka.fetchCommittedOffset("shared", partition)).isLessThan(KEY_COUNT);

    source.process().destroy();
    waitForExit(source);
    client.getAdmin().setQuotas("refused", Quotas.DEFAULT);
    startSource("shared", "--route-by-key-prefix");
    waitForCommitAtEnd("shared", partition);
    waitForOneOutputPerKey(refused);
    waitForOneOutputPerKey(healthy);
  }

  @Test
  void refusedTenantThatOverflowsTheBufferStallsNoOtherAndCatchesUpInOrder() throws Exception {
    Route refused = createStream("overflowing");
    Route healthy = createStream("unaffected");
    refuseNewInstances(refused);
    kafka.createTopic("overflow", 1);
    int roundCount = 400; // About 7 MiB of buffer space per tenant; the source has 1 MiB.
    writeRounds("overflow", List.of(refused + "/", healthy + "/"), 1, roundCount);

    startSource("overflow", "--route-by-key-prefix");
    waitForRounds(healthy, IntStream.rangeClosed(1, roundCount).toArray());

    client.getAdmin().setQuotas(refused.tenant(), Quotas.DEFAULT);
    writeRounds("overflow", List.of(refused + "/"), roundCount + 1, 2 * roundCount);
    waitForCommitAtEnd("overflow", new TopicPartition("overflow", 0));
    waitForRounds(refused, IntStream.rangeClosed(1, 2 * roundCount).toArray());
  }

  @Test
  void retentionPastTheCommittedOffsetIsAnErrorUntilTheOffsetIsReset() throws Exception {
    Route route = createStream("expired");
    kafka.createTopic("expired", 1);
    TopicPartition partition = new TopicPartition("expired", 0);
    writeRounds("expired", List.of(""), 1, 3);
    kafka.commitOffset("expired", partition, new OffsetAndMetadata(KEY_COUNT));
    kafka.deleteRecordsBefore(partition, 2 * KEY_COUNT);

    assertThat(waitForExit(startSource("expired", "--stream=" + route))).isEqualTo(1);
    assertThat(getLogFile()).content().contains("does not retain", "{expired-0=50}");

    kafka.commitOffset("expired", partition, new OffsetAndMetadata(2 * KEY_COUNT));
    startSource("expired", "--stream=" + route);
    waitForRounds(route, 3);
  }

  @Test
  void recreatedTopicIsAnErrorWhileRunningAndAfterRestart() throws Exception {
    Route route = createStream("recreated");
    kafka.createTopic("recreated", 1);
    writeRecords("recreated", createKeys(""), new byte[0]);
    ChildJvm source = startSource("recreated", "--stream=" + route);
    waitForOneOutputPerKey(route);

    KafkaCluster.await(kafka.getAdmin().deleteTopics(List.of("recreated")).all());
    kafka.createTopic("recreated", 1);
    assertThat(waitForExit(source)).isEqualTo(1);

    Files.delete(getLogFile());
    writeRecords("recreated", createKeys(""), new byte[0]);
    assertThat(waitForExit(startSource("recreated", "--stream=" + route))).isEqualTo(1);
    assertThat(getLogFile()).content().contains("the topic was recreated");
  }

  @Test
  void sinkForAllTenantsNamesEachOutputsStream() throws Exception {
    List<Route> routes = List.of(createStream("first"), createStream("second"));
    client.getAdmin().createSubscription(PartitionRequest.ALL_STREAMS, "all", false);
    kafka.createTopic("all-inputs", 1);
    kafka.createTopic("all-outputs", 1);
    List<String> expectedKeys =
        routes.stream().flatMap(route -> createKeys(route + "/").stream()).toList();
    writeRecords("all-inputs", expectedKeys, new byte[0]);

    startSource("all-inputs", "--route-by-key-prefix");
    startConnector("sink", "all-outputs", "all-outputs", "--all-tenants", "--subscription=all");

    List<String> keys = new ArrayList<>();
    try (Consumer<byte[], byte[]> outputs = kafka.createConsumer("all-outputs", 1)) {
      waitUntil(
          "both tenants' outputs are written",
          () -> {
            for (ConsumerRecord<byte[], byte[]> record : outputs.poll(POLL_TIMEOUT)) {
              keys.add(getHeader(record, "pawl-stream") + "/" + new String(record.key(), UTF_8));
            }
            return keys.containsAll(expectedKeys);
          });
    }
    assertThat(keys).containsOnlyOnceElementsOf(expectedKeys);
  }

  @Test
  void sinkExitsAndCommitsNothingWhenKafkaRefusesAnOutput() throws Exception {
    Route route = createStream("oversized");
    kafka.createTopic(
        new NewTopic("small", 1, (short) 1).configs(Map.of("max.message.bytes", "200")));
    try (var producer = client.createProducer()) {
      int streamId = client.findStream(route.tenant(), route.stream()).id();
      assertThat(producer.createSource(streamId).send("key", new byte[500]))
          .succeedsWithin(TIMEOUT);
    }

    assertThat(waitForExit(startConnector("sink", "small", "small", "--stream=" + route)))
        .isEqualTo(1);
    assertThat(getLogFile()).content().contains("larger than the max message size");
    assertThat(readUncommittedOutputs(route)).hasSize(1);
  }

  private ChildJvm startSink(Route route, String subscription) throws IOException {
    return startConnector(
        "sink", "outputs", "outputs", "--stream=" + route, "--subscription=" + subscription);
  }

  private void waitForRound(
      Consumer<byte[], byte[]> outputs, Map<String, Integer> countsByKey, int round)
      throws IOException {
    waitUntil(
        "every key has reached round " + round,
        () -> {
          checkNextOutputs(outputs, countsByKey);
          return countsByKey.values().stream().filter(count -> count >= round).count() == KEY_COUNT;
        });
  }

  /** A key's output number N must hold the count N and the payload of round N. */
  private static void checkNextOutputs(
      Consumer<byte[], byte[]> outputs, Map<String, Integer> countsByKey) {
    for (ConsumerRecord<byte[], byte[]> record : outputs.poll(POLL_TIMEOUT)) {
      String key = new String(record.key(), UTF_8);
      int expectedCount = countsByKey.merge(key, 1, Integer::sum);
      ByteBuffer value = ByteBuffer.wrap(record.value()).order(ByteOrder.LITTLE_ENDIAN);
      assertThat(value.getInt()).as("count of %s", key).isEqualTo(expectedCount);
      assertThat(UTF_8.decode(value).toString())
          .as("payload of %s", key)
          .isEqualTo(Integer.toString(expectedCount));
    }
  }

  private void waitForOneOutputPerKey(Route route) throws IOException {
    waitUntil(route + " has its outputs", () -> readUncommittedOutputs(route).size() >= KEY_COUNT);
    assertThat(readUncommittedOutputs(route))
        .extracting(Output::key)
        .containsExactlyInAnyOrderElementsOf(createKeys(""));
  }
}
