package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.client.Admin;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PawlException;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
@Tag("slow")
class HistoryShareTest {
  private static final String COUNTER_WAT =
      """
      (module
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (memory (export "memory") 1)
        (func (export "on_message") (call $state_resize (i32.const 1))))
      """;

  /** The original callbacks drew no random value, so a rebuild derives each from its record. */
  private static final String RANDOM_WAT =
      """
      (module
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "random_u64" (func $random_u64 (result i64)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (call $state_resize
            (i32.add (i32.const 1) (i32.and (i32.wrap_i64 (call $random_u64)) (i32.const 4095))))))
      """;

  private static final List<String> KEYS = List.of("sent", "put", "merged");

  @Test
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
        admin.deployModule(tenant, "gps", "m", WatCompiler.compile(COUNTER_WAT), false);
      }
      EphemeralSource quiet = producer.createSource(client.findStream("quiet", "gps").id());
      EphemeralSource noisy = producer.createSource(client.findStream("noisy", "gps").id());
      noisy.send("early", new byte[1]).join();
      quiet.send("put", new byte[1]).join();
      long firstMessageMillis = System.currentTimeMillis();
      admin.putInstance("quiet", "gps", "m", "put", new byte[5], null);
      IntStream.range(0, 90)
          .mapToObj(count -> quiet.send(KEYS.get(Math.min(count, 2)), new byte[] {(byte) count}))
          .toList()
          .forEach(CompletableFuture::join);
      admin.deployModule("quiet", "gps", "m", WatCompiler.compile(RANDOM_WAT), false);
      List<String> expected = describeHistories(admin);

      SplittableRandom random = new SplittableRandom(1);
      byte[] payload = new byte[1 << 20];
      for (int count = 0; count < 300; count++) {
        random.nextBytes(payload);
        noisy.send("k", payload).join();
        assertThatCode(() -> admin.replayInstance("quiet", "gps", "m", "sent"))
            .as("replay of the quiet tenant")
            .doesNotThrowAnyException();
      }

      assertThat(describeHistories(admin)).isEqualTo(expected);
      assertThatThrownBy(() -> admin.rebuildInstance("noisy", "gps", "m", "early", true))
          .isInstanceOfSatisfying(
              PawlException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.HISTORY_EXPIRED));
      assertThat(admin.listUsage("quiet").getFirst().historyStartMillis())
          .satisfiesAnyOf(
              start -> assertThat(start).isNull(),
              start -> assertThat(start).isLessThanOrEqualTo(firstMessageMillis));
      assertThat(admin.listUsage("noisy").getFirst().historyStartMillis())
          .isGreaterThan(firstMessageMillis);
    }
  }

  private static List<String> describeHistories(Admin admin) {
    return KEYS.stream().map(key -> describeHistory(admin, key)).toList();
  }

  private static String describeHistory(Admin admin, String key) {
    Replay replay = admin.replayInstance("quiet", "gps", "m", key);
    assertThat(replay.isMatch()).isTrue();
    assertThat(replay.isFromCreation()).isTrue();
    Rebuilt rebuilt = admin.rebuildInstance("quiet", "gps", "m", key, /* isDryRun= */ true);
    return "%d steps, %d inputs, %d bytes"
        .formatted(replay.stepCount(), rebuilt.inputCount(), rebuilt.after().state().length);
  }
}
