package dev.pawl.verify.soak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SoakTest {
  @Test
  @Timeout(600)
  void hostileTenantsEndNoNodeAndCostAnHonestOneNoMessage(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = SoakCommand.startCluster(directory)) {
      SoakRun.Result result = new SoakRun(cluster).run(1, 14, Duration.ofSeconds(16));

      assertThat(result.violations()).isEmpty();
      assertThat(result.refusalCounts()).isNotEmpty();
    }
  }
}
