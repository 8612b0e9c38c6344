package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendResult;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code -DtenantCount=3000} runs it at full size. */
@Timeout(900)
@Tag("slow")
class UsageTotalsTest {
  private static final int TENANT_COUNT = Integer.getInteger("tenantCount", 30);
  private static final String MODULE =
      "(module (memory (export \"memory\") 1) (func (export \"on_message\")))";

  private final Random random = new Random(1);
  private final Map<String, EphemeralSource> sourcesByTenant = new TreeMap<>();
  private final Map<String, Long> sentCountsByTenant = new HashMap<>();
  private final List<CompletableFuture<SendResult>> results = new ArrayList<>();

  @Test
  void totalsEqualTheAcknowledgedMessagesAfterKillsAndMoves() throws Exception {
    LocalClusterSpec spec = LocalClusterSpec.ofNodes(4).withSmallFootprint().withPartitionCount(8);
    try (LocalCluster cluster = LocalCluster.startTemporary(spec);
        PawlClient client = PawlClient.connect(cluster.getClientOptions());
        Producer producer =
            client.createProducer(
                ProducerOptions.DEFAULT.withDeliveryTimeout(Duration.ofMinutes(5)))) {
      String dataDirectory = "--data-dir=" + cluster.getDirectory();
      byte[] wasm = WatCompiler.compile(MODULE);
      for (int index = 0; index < TENANT_COUNT; index++) {
        String tenant = "tenant-" + index;
        client.getAdmin().createTenant(tenant);
        client.getAdmin().deployModule(tenant, "gps", "empty", wasm, false);
        sourcesByTenant.put(tenant, producer.createSource(client.findStream(tenant, "gps").id()));
      }

      for (int nodeId : List.of(1, 2, 3)) {
        sendRound();
        cluster.kill(nodeId);
        sendRound();
        cluster.start(nodeId);
        cluster.waitUntilReady();
      }
      sendRound();
      CommandResult.execute("node", "remove", "4", dataDirectory, "--timeout=5m").assertSuccess();
      sendRound();

      assertThat(results).allMatch(result -> result.join().isAcknowledged());
      Map<String, Long> appliedCountsByTenant =
          CommandResult.execute("tenant", "usage", "--json", dataDirectory).parseRows().stream()
              .collect(
                  Collectors.toMap(
                      row -> row.get("tenant").asText(),
                      row -> row.get("applied_message_count").asLong()));
      assertThat(appliedCountsByTenant).isEqualTo(sentCountsByTenant);
    }
  }

  private void sendRound() {
    sourcesByTenant.forEach(
        (tenant, source) -> {
          for (int count = random.nextInt(1, 40); count > 0; count--) {
            results.add(source.send("key-" + random.nextInt(100), new byte[8]));
            sentCountsByTenant.merge(tenant, 1L, Long::sum);
          }
        });
  }
}
