package dev.pawl.connectors;

import dev.pawl.client.Producer;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import java.nio.file.Files;
import java.util.Map;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class IdleSinkTest extends ConnectorTestBase {
  @Test
  void sinkOutlastsTheExpirationOfIdleTransactionalIds() throws Exception {
    kafka.close();
    kafka =
        TestKafka.start(
            Files.createDirectory(directory.resolve("expiring")),
            ChildJvm.SMALL_FOOTPRINT,
            config ->
                config
                    + "transactional.id.expiration.ms=12000\n"
                    + "transaction.remove.expired.transaction.cleanup.interval.ms=500\n");
    bootstrapServers = kafka.getBootstrapServers();
    Route route = createStream("idle");
    createPartition("idle");
    startConnector("sink", "idle", "idle", "--stream=" + route);
    copyOutput(route, 1);

    try (var idleProducer =
        kafka
            .getClients()
            .createProducer(Map.of(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "unused"))) {
      idleProducer.initTransactions();
    }
    waitUntil(
        "an id that was used after the sink's last output has expired",
        () ->
            KafkaCluster.await(kafka.getAdmin().listTransactions().all()).stream()
                .map(TransactionListing::transactionalId)
                .noneMatch("unused"::equals));

    copyOutput(route, 2);
  }

  private void copyOutput(Route route, int expectedCount) throws Exception {
    try (Producer producer = client.createProducer()) {
      int streamId = client.findStream(route.tenant(), route.stream()).id();
      producer.createSource(streamId).send("key", new byte[0]).join();
    }
    waitUntil("the output is written", () -> readOutputIds("idle").size() == expectedCount);
  }
}
