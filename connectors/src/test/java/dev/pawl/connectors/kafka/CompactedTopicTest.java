package dev.pawl.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.ChildJvm;
import dev.pawl.connectors.TestKafka;
import dev.pawl.server.local.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CompactedTopicTest {
  private static final Duration KAFKA_REQUEST_TIMEOUT = Duration.ofSeconds(30);

  @Test
  void producerLeavesADeposedLeaderBeforeKafkasRequestTimeout(@TempDir Path directory)
      throws Exception {
    try (TestKafka kafka =
        TestKafka.start(
            directory,
            ChildJvm.SMALL_FOOTPRINT,
            config -> config + "broker.session.timeout.ms=9000\n")) {
      Admin admin = kafka.getAdmin();
      kafka.startNode(2);
      waitUntil(() -> KafkaCluster.await(admin.describeCluster().nodes()).size() == 2);
      kafka.createTopic(new NewTopic("values", Map.of(0, List.of(2, 1))));
      CompactedTopic topic = new CompactedTopic(kafka.getClients(), "values");
      var producer = topic.createProducer();
      try {
        KafkaCluster.await(producer.send(topic.createRecord("limit", "1")));
        kafka.pauseNode(2);

        assertThat(producer.send(topic.createRecord("limit", "2")))
            .succeedsWithin(KAFKA_REQUEST_TIMEOUT.minusSeconds(1));
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }

  private static void waitUntil(Polling.Condition condition) throws Exception {
    assertThat(Polling.waitUntil(TestKafka.TIMEOUT, condition)).isTrue();
  }
}
