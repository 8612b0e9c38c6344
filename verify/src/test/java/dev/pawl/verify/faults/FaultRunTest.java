package dev.pawl.verify.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FaultRunTest {
  @Test
  void findsNoViolationOnRealProcesses() throws Exception {
    LocalClusterSpec spec = LocalClusterSpec.ofNodes(3).withSmallFootprint().withPartitionCount(6);
    StringWriter progress = new StringWriter();
    try (LocalCluster cluster = LocalCluster.startTemporary(spec)) {
      FaultRun.Result result =
          new FaultRun(1, 1_000, Duration.ofSeconds(8), new PrintWriter(progress))
              .checkCluster(cluster.getClientOptions(), cluster);

      assertThat(result.violations()).as(progress.toString()).isEmpty();
      assertThat(result.acknowledgedCount()).isPositive();
      assertThat(result.faultCount()).isPositive();
      assertThat(result.readCount()).isPositive();
    }
  }
}
