package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.ClusterStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WatCompiler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
@Tag("slow")
class ReplacedClusterTest {
  private static final LocalClusterSpec SPEC =
      LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(1);

  @Test
  void runningClientDoesNotReachTheStreamThatNowHasItsId() throws Exception {
    try (LocalCluster cluster = LocalCluster.startTemporary(SPEC);
        PawlClient client = cluster.connect();
        Producer producer = client.createProducer()) {
      int streamId = createStream(client, "first");
      cluster.kill(1);
      cluster.wipe(1);
      try (PawlClient newClient = LocalCluster.up(cluster.getDirectory(), SPEC).connect()) {
        assertThat(createStream(newClient, "second")).isEqualTo(streamId);
      }

      SendResult result = producer.createSource(streamId).send("key", Bytes.EMPTY).join();

      assertThat(result.status()).isEqualTo(SendStatus.REJECTED);
      assertThat(result.failure().code()).isEqualTo(ErrorCode.CLUSTER_MISMATCH);
      assertThatThrownBy(() -> client.getAdmin().listTenants())
          .isInstanceOf(PawlException.class)
          .hasMessageContaining("connect a new client");
    }
  }

  @Test
  void runningClientFencesAnEarlierClusterThatRestartsFromItsOldDisk() throws Exception {
    try (LocalCluster cluster = LocalCluster.startTemporary(SPEC)) {
      Path oldDisk = cluster.getDirectory().resolve("old-disk");
      cluster.stop(1);
      cluster.copyData(1, oldDisk);
      LocalCluster grown =
          LocalCluster.up(cluster.getDirectory(), LocalClusterSpec.ofNodes(3).withSmallFootprint());
      ClientOptions options = grown.getClientOptions().withTimeout(Duration.ofSeconds(3));
      try (PawlClient client = connectOnceMovesHaveEnded(grown, options)) {
        grown.killAll();
        grown.restoreData(1, oldDisk);
        cluster.start(1);
        Polling.waitUntil(Duration.ofSeconds(30), () -> hasCatalogLeader(cluster));

        assertThatThrownBy(() -> client.getAdmin().createTenant("lost"))
            .isInstanceOf(PawlException.class);
        try (PawlClient newClient = PawlClient.connect(options)) {
          assertThatThrownBy(() -> newClient.getAdmin().listTenants())
              .hasMessageContaining("obsolete disks");
        }
        assertThat(cluster.getStatus().isHealthy()).isFalse();
      } finally {
        grown.killAll();
      }
    }
  }

  private static PawlClient connectOnceMovesHaveEnded(LocalCluster cluster, ClientOptions options)
      throws IOException {
    Polling.Condition isSettled =
        () -> {
          ClusterStatus status = cluster.getStatus();
          return status.movingPartitionCount() == 0
              && status.members().stream()
                  .allMatch(it -> it.isCatalogVoter() && it.replicaCount() == 1);
        };
    assertThat(Polling.waitUntil(Duration.ofMinutes(1), isSettled)).isTrue();
    PawlClient client = PawlClient.connect(options);
    client.getAdmin().createTenant("acme");
    return client;
  }

  private static boolean hasCatalogLeader(LocalCluster cluster) {
    try {
      return cluster.getStatus().getCatalogLeaderId() != 0;
    } catch (PawlException _) {
      return false;
    }
  }

  private static int createStream(PawlClient client, String tenant) throws Exception {
    byte[] wasm =
        WatCompiler.compile(
            "(module (memory (export \"memory\") 1) (func (export \"on_message\")))");
    client.getAdmin().createTenant(tenant);
    client.getAdmin().deployModule(tenant, "gps", "module", wasm, false);
    return client.findStream(tenant, "gps").id();
  }
}
