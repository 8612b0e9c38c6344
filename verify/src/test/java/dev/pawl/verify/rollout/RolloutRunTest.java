package dev.pawl.verify.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.PawlClient;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
class RolloutRunTest {
  @Test
  @Timeout(600)
  void eachKeyHasOneBoundaryPerChangeAndATrappingVersionStops() throws Exception {
    LocalClusterSpec spec = LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(6);
    try (LocalCluster cluster = LocalCluster.startTemporary(spec);
        PawlClient client = cluster.connect()) {
      var options = new RolloutRun.Options(1, 1_000, 2_000, Duration.ofMillis(400), 20);

      RolloutRun.Result result = new RolloutRun(cluster, client, options, _ -> {}).run();

      assertThat(result.violations()).isEmpty();
      assertThat(result.stopReason()).contains("trapped in");
      assertThat(result.replayedStepCount()).isPositive();
    }
  }
}
