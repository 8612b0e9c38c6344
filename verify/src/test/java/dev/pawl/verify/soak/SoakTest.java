package dev.pawl.verify.soak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.sizing.HeapPlan;
import dev.pawl.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SoakTest {
  private static SoakRun.Result result;
  private static SoakRun.Result manyLoopsResult;

  @BeforeAll
  @Timeout(600)
  static void runSoaks(@TempDir Path directory) throws Exception {
    result = runSoak(directory, 2);
    manyLoopsResult = runSoak(directory, 10);
  }

  /** The nodes have the documented minimum of memory, at which ten loops get the native tier. */
  private static SoakRun.Result runSoak(Path directory, int coreCount) throws Exception {
    LocalClusterSpec spec =
        LocalClusterSpec.ofNodes(3)
            .withPartitionCount(SoakCommand.DEFAULT_PARTITION_COUNT)
            .withSetting(
                "memory-mib", Integer.toString(HeapPlan.MIN_MEMORY_MIB_PER_LOOP * coreCount))
            .withSetting("core-count", Integer.toString(coreCount));
    try (LocalCluster cluster = LocalCluster.startTemporary(directory, spec)) {
      return new SoakRun(cluster).run(1, Abuse.values().length, Duration.ofSeconds(16));
    }
  }

  @Test
  void hostileTenantsEndNoNodeAndCostAnHonestOneNoMessage() {
    assertThat(result.violations()).isEmpty();
    assertThat(result.refusalCounts()).isNotEmpty();
  }

  @Test
  void accountsCoverTheHeapOfNodesWithManyLoops() {
    assertThat(manyLoopsResult.violations()).isEmpty();
    assertThat(manyLoopsResult.refusalCounts()).isNotEmpty();
  }

  @Test
  @ExpectedFailure(value = "X6", message = "p99 of the honest tenant", dependsOnTiming = true)
  void hostileTenantsAtMostDoubleTheLatencyOfAnHonestOne() {
    assertThat(result.latency().p99Millis())
        .as("p99 of the honest tenant in ms")
        .isLessThanOrEqualTo(SoakCommand.MAX_P99_RATIO * result.quietLatency().p99Millis());
  }
}
