package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.WatCompiler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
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

  private static int createStream(PawlClient client, String tenant) throws Exception {
    byte[] wasm =
        WatCompiler.compile(
            "(module (memory (export \"memory\") 1) (func (export \"on_message\")))");
    client.getAdmin().createTenant(tenant);
    client.getAdmin().deployModule(tenant, "gps", "module", wasm, false);
    return client.findStream(tenant, "gps").id();
  }
}
