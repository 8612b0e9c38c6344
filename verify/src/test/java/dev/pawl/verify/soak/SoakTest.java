package dev.pawl.verify.soak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SoakTest {
  private static SoakRun.Result result;

  @BeforeAll
  @Timeout(600)
  static void runSoak(@TempDir Path directory) throws Exception {
    // The default core-count follows the host, and uncharged heap grows with it (uncharged-loops).
    LocalClusterSpec spec =
        LocalClusterSpec.ofNodes(3)
            .withPartitionCount(SoakCommand.DEFAULT_PARTITION_COUNT)
            .withSetting("memory-mib", Integer.toString(SoakCommand.DEFAULT_MEMORY_MIB))
            .withSetting("core-count", "2");
    try (LocalCluster cluster = LocalCluster.startTemporary(directory, spec)) {
      result = new SoakRun(cluster).run(1, Abuse.values().length, Duration.ofSeconds(16));
    }
  }

  @Test
  void hostileTenantsEndNoNodeAndCostAnHonestOneNoMessage() {
    assertThat(result.violations()).isEmpty();
    assertThat(result.refusalCounts()).isNotEmpty();
  }

  @Test
  @ExpectedFailure(value = "X6", message = "p99 of the honest tenant", dependsOnTiming = true)
  void hostileTenantsAtMostDoubleTheLatencyOfAnHonestOne() {
    assertThat(result.latency().p99Millis())
        .as("p99 of the honest tenant in ms")
        .isLessThanOrEqualTo(SoakCommand.MAX_P99_RATIO * result.quietLatency().p99Millis());
  }
}
