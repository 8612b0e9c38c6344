package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Shard;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The event-stream endpoint takes a turn from {@link StartPacer} before each start. */
@Timeout(180)
@Tag("slow")
class PacedStartsTest {
  private static final int PARTITION_COUNT = 600;
  private static final int START_COUNT = 100;

  /** The duration is a minimum, so a slow machine cannot fail the test. */
  @Test
  void streamsStartNoFasterThanThePacerAllows() throws Exception {
    LocalClusterSpec spec =
        LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(PARTITION_COUNT);
    try (LocalCluster cluster = LocalCluster.startTemporary(spec)) {
      // A cursor of another shard is refused before any read, so a start costs only its turn.
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create(cluster.getConfig(1).findHttpUrl().orElseThrow() + "/v1/outputs"))
              .header("Authorization", "Bearer " + cluster.getClientOptions().token())
              .header("Last-Event-ID", createCursorOfOnePartition(cluster))
              .build();
      sendRefusedRequest(request); // Loads the classes of both sides.
      long startNanos = System.nanoTime();

      for (int count = 0; count < START_COUNT; count++) {
        sendRefusedRequest(request);
      }

      // The node has one core, and each start waits for the reads of those before it.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(
              Duration.ofSeconds((START_COUNT - 1L) * PARTITION_COUNT)
                  .dividedBy(StartPacer.READS_PER_CORE_SECOND)
                  .minusNanos(StartPacer.BURST_NANOS));
    }
  }

  private static String createCursorOfOnePartition(LocalCluster cluster) {
    ConsumerOptions options =
        ConsumerOptions.of(PartitionRequest.ALL_STREAMS).withShard(new Shard(0, PARTITION_COUNT));
    try (PawlClient client = cluster.connect();
        OutputConsumer consumer = client.createConsumer(options)) {
      return consumer.getCursor().encode();
    }
  }

  private static void sendRefusedRequest(HttpRequest request) throws Exception {
    assertThat(HttpTestBase.HTTP.send(request, BodyHandlers.ofString()).body())
        .contains("INVALID_ARGUMENT", "shard");
  }
}
