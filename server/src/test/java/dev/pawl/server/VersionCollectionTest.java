package dev.pawl.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Admin;
import dev.pawl.client.Message;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.protocol.Quotas;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
@Tag("slow")
class VersionCollectionTest {
  private static final int BINARY_BYTES = 100_000;

  @Test
  void deploysGoOnPastTheQuotaAndIdleInstancesStayUnconverted() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.startTemporary(
                LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(4));
        PawlClient client = cluster.connect();
        Producer producer = client.createProducer()) {
      Admin admin = client.getAdmin();
      admin.createTenant("acme");
      admin.changeQuotas(
          "acme", List.of(new Quotas.Limit(Quotas.Kind.MODULE_BYTES, 14L * BINARY_BYTES)));
      deploy(admin, 'a');
      producer
          .sendBatch(
              client.findStream("acme", "gps").id(),
              IntStream.range(0, 200)
                  .mapToObj(index -> Message.of("key-" + index, new byte[0]))
                  .toList())
          .join();

      for (char letter = 'b'; letter <= 't'; letter++) {
        deploy(admin, letter);
        if (letter % 3 == 0 || letter == 't') {
          assertThat(
                  Polling.waitUntil(
                      Duration.ofMinutes(2),
                      () ->
                          admin.getModule("acme", "gps", "m").versions().stream()
                                  .filter(version -> !version.isExpired())
                                  .count()
                              <= 9))
              .isTrue();
        }
      }

      // Version 13 is the oldest of the last eight, and must be the first to convert.
      admin.rollBackModule("acme", "gps", "m", 13);
      admin.forEachInstance(
          "acme",
          "gps",
          "m",
          instance -> assertThat(new String(instance.state(), UTF_8)).isEqualTo("am"));
      assertThat(admin.getUsage("acme", "gps").instanceCount()).isEqualTo(200);
      assertThat(admin.getUsage("acme", "gps").failedUpgradeCount()).isZero();
      assertThat(admin.replayInstance("acme", "gps", "m", "key-0").isMatch()).isTrue();
    }
  }

  /** Each callback of the version appends its letter, which is also its layout, to the state. */
  private static void deploy(Admin admin, char letter) throws InvalidModuleException {
    String wat =
        """
        (module
          (import "pawl" "state_size" (func $state_size (result i32)))
          (import "pawl" "state_resize" (func $state_resize (param i32)))
          (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
          (memory (export "memory") 2)
          (data (i32.const 0) "%s")
          (func $append (export "on_message")
            (call $state_resize (i32.add (call $state_size) (i32.const 1)))
            (call $state_write (i32.sub (call $state_size) (i32.const 1)) (i32.const 0) (i32.const 1)))
          (func (export "state_version") (result i32) (i32.load8_u (i32.const 0)))
          (func (export "oldest_state_version") (result i32) (i32.const 1))
          (func (export "on_upgrade") (param i32) (call $append)))
        """
            .formatted(String.valueOf(letter).repeat(BINARY_BYTES));
    admin.deployModule("acme", "gps", "m", WatCompiler.compile(wat), false);
  }
}
