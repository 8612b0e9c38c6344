package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.pawl.client.Admin;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class HistoryShareTest {
  private static final String WAT =
      """
      (module
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (call $state_resize (i32.const 1))))
      """;

  @Test
  @ExpectedFailure(value = "tenant/07", message = "replay of the quiet tenant")
  void burstOfOneTenantEvictsNoHistoryOfAnother() throws Exception {
    LocalClusterSpec spec =
        LocalClusterSpec.ofNodes(1)
            .withSmallFootprint()
            .withPartitionCount(1)
            .withSetting("history-mib", "32")
            .withSetting("log-mib", "16");
    try (LocalCluster cluster = LocalCluster.startTemporary(spec);
        PawlClient client = cluster.connect();
        Producer producer = client.createProducer()) {
      Admin admin = client.getAdmin();
      for (String tenant : List.of("quiet", "noisy")) {
        admin.createTenant(tenant);
        admin.deployModule(tenant, "gps", "m", WatCompiler.compile(WAT), false);
      }
      producer.createSource(client.findStream("quiet", "gps").id()).send("k", new byte[1]).join();
      admin.replayInstance("quiet", "gps", "m", "k");

      EphemeralSource noisy = producer.createSource(client.findStream("noisy", "gps").id());
      SplittableRandom random = new SplittableRandom(1);
      byte[] payload = new byte[1 << 20];
      for (int count = 0; count < 300; count++) {
        random.nextBytes(payload);
        noisy.send("k", payload).join();
        assertThatCode(() -> admin.replayInstance("quiet", "gps", "m", "k"))
            .as("replay of the quiet tenant")
            .doesNotThrowAnyException();
      }
    }
  }
}
