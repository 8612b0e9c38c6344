package dev.pawl.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Cursor;
import dev.pawl.connectors.ChildJvm;
import dev.pawl.connectors.TestKafka;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.protocol.PawlException;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CursorTopicTest {
  private static final String CURSOR_TOPIC = "pawl-cursor-sink";

  @Test
  void isAsDurableAsTheOutputTopic(@TempDir Path directory) throws IOException {
    try (TestKafka kafka = TestKafka.start(directory, ChildJvm.SMALL_FOOTPRINT)) {
      kafka.startNode(2);
      Admin admin = kafka.getAdmin();
      waitUntil(() -> KafkaCluster.await(admin.describeCluster().nodes()).size() == 2);
      kafka.createTopic(new NewTopic("alerts", 1, (short) 2));
      CursorTopic cursorTopic = new CursorTopic(kafka.getClients(), "sink");

      waitUntil(() -> tryWithKnownTopic(() -> cursorTopic.createIfMissing(admin, "alerts")));

      waitUntil(() -> tryWithKnownTopic(() -> checkCursorTopic(admin)));
    }
  }

  @Test
  void readsTheRecordOfVersion1(@TempDir Path directory) throws IOException {
    String cursor = "AdC1tPAHAgIBAw"; // Written by the sink of release 0.1.0.
    try (TestKafka kafka = TestKafka.start(directory, ChildJvm.SMALL_FOOTPRINT);
        Producer<byte[], byte[]> producer = kafka.getClients().createProducer(Map.of())) {
      kafka.createTopic(CURSOR_TOPIC, 1);
      KafkaCluster.await(
          producer.send(
              new ProducerRecord<>(
                  CURSOR_TOPIC, "cursor".getBytes(UTF_8), cursor.getBytes(UTF_8))));

      assertThat(new CursorTopic(kafka.getClients(), "sink").readProgress())
          .isEqualTo(
              new CursorTopic.Progress(Cursor.parse(cursor), LastRecords.NONE, List.of(), 0));
    }
  }

  private static void checkCursorTopic(Admin admin) {
    assertThat(KafkaCluster.describeTopic(admin, CURSOR_TOPIC).partitions().getFirst().replicas())
        .hasSize(2);
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, CURSOR_TOPIC);
    Config config = KafkaCluster.await(admin.describeConfigs(List.of(topic)).all()).get(topic);
    assertThat(config.get("min.insync.replicas").value()).isEqualTo("2");
    assertThat(config.get("unclean.leader.election.enable").isDefault()).isFalse();
    assertThat(config.get("unclean.leader.election.enable").value()).isEqualTo("false");
  }

  /** Returns false if the request reached a broker that has not yet learned of its topic. */
  private static boolean tryWithKnownTopic(Runnable request) {
    try {
      request.run();
      return true;
    } catch (PawlException | UnknownTopicOrPartitionException _) {
      return false;
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws IOException {
    assertThat(Polling.waitUntil(TestKafka.TIMEOUT, condition::getAsBoolean)).isTrue();
  }
}
