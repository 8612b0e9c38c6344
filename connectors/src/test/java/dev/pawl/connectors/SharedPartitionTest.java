package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Message;
import dev.pawl.connectors.kafka.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks that no tenant stops the others in its Kafka partition. The buffer has 512 KiB. */
@Tag("slow")
class SharedPartitionTest extends ConnectorTestBase {
  @Test
  void refusedBurstAtTheCommittedOffsetBlocksNoOtherTenant() throws Exception {
    Route refused = createStream("burst");
    setMessageRate("burst", 0);
    writeRounds(createPartition("burst"), refused + "/", 1, 200);

    checkOtherTenantProceeds("burst");
  }

  @Test
  void largeRefusedRecordsBlockNoOtherTenant() throws Exception {
    List<Route> routes = createStreams("large", 3);
    setMessageRate("large", 0);
    TopicPartition partition = createPartition("large");
    try (var producer = kafka.getClients().createProducer(Map.of())) {
      for (Route route : routes) {
        var record = new ProducerRecord<>("large", (route + "/key").getBytes(UTF_8), new byte[0]);
        record.headers().add("padding", new byte[1_000_000]);
        producer.send(record).get();
      }
    }

    checkOtherTenantProceeds("large");

    setMessageRate("large", 1000);
    waitForCommitAtEnd("large", partition);
    assertThat(routes).allSatisfy(route -> assertThat(readUncommittedOutputs(route)).hasSize(1));
  }

  @Test
  void throttledTenantWithManyStreamsDelaysNoOtherTenant() throws Exception {
    List<Route> routes = createStreams("throttled", 12);
    setMessageRate("throttled", 1000);
    TopicPartition partition = createPartition("throttled");
    kafkaProperties += "max.partition.fetch.bytes=1\n";
    try (var producer = kafka.getClients().createProducer(Map.of("batch.size", 4096))) {
      List<String> prefixes = routes.stream().map(route -> route + "/").toList();
      createRounds("throttled", 0, prefixes, 1, 400)
          .forEach(
              record -> {
                var _ = producer.send(record);
              });
    }

    checkOtherTenantProceeds("throttled");

    assertThat(kafka.fetchCommittedOffset("throttled", partition))
        .isLessThan(kafka.fetchEndOffset(partition) / 2);
  }

  @Test
  void foreignMarkStopsOnlyItsOwnStream() throws Exception {
    Route route = createStream("foreign");
    String sourceName = "kafka/foreign/foreign/0";
    try (var producer = client.createProducer()) {
      int streamId = client.findStream(route.tenant(), route.stream()).id();
      assertThat(
              producer.openSource(streamId, sourceName).send(0, 0, Message.of("key", new byte[0])))
          .succeedsWithin(TestKafka.TIMEOUT);
    }
    TopicPartition partition = createPartition("foreign");
    writeRounds(partition, route + "/", 1, 200);

    checkOtherTenantProceeds("foreign");

    assertThat(readUncommittedOutputs(route)).hasSize(1);
    assertThat(getLogFile()).content().contains("pawl source delete");
  }

  @Test
  void compressedBacklogThatExceedsTheHeapIsRead() throws Exception {
    Route route = createStream("compressed");
    setMessageRate("compressed", 0);
    createPartition("compressed");
    var record =
        new ProducerRecord<>("compressed", (route + "/key").getBytes(UTF_8), new byte[1_000_000]);
    try (var producer =
        kafka.getClients().createProducer(Map.of("compression.type", "zstd", "linger.ms", 0))) {
      for (int index = 0; index < 600; index++) {
        producer.send(record).get();
      }
    }

    checkOtherTenantProceeds("compressed");
  }

  private static List<Route> createStreams(String tenant, int count) throws Exception {
    List<Route> routes = new ArrayList<>(List.of(createStream(tenant)));
    while (routes.size() < count) {
      routes.add(new Route(tenant, "events-" + routes.size()));
      deployCounter(routes.getLast());
    }
    return routes;
  }

  private void checkOtherTenantProceeds(String topic) throws Exception {
    Route other = createStream(topic + "-other");
    writeRounds(topic, List.of(other + "/"), 1, 1);
    startSource(topic, BY_PREFIX);
    waitForRounds(other, 1);
  }
}
