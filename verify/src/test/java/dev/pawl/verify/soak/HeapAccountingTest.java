package dev.pawl.verify.soak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Drives one dimension at a time, so that no account that charges too much hides another. */
@Timeout(300)
@Tag("slow")
class HeapAccountingTest {
  private static final int TENANT_COUNT = 8;

  /** A longer time, such as {@code -Dpawl.abuse.seconds=30}, reaches the slower limits. */
  private static final Duration LOAD_TIME =
      Duration.ofSeconds(Long.getLong("pawl.abuse.seconds", 1));

  private static LocalCluster cluster;

  @BeforeAll
  static void startNode() throws IOException {
    cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1)
                .withPartitionCount(240)
                .withSetting("memory-mib", "2560")
                .withSetting("core-count", "2")
                .withSetting("history-mib", "256")
                .withSetting("log-mib", "512"));
  }

  @AfterAll
  static void stopNode() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void liveHeapExceedsTheAccountsByAtMostTheMargin(Abuse abuse) throws Exception {
    try (PawlClient operator = cluster.connect()) {
      HostileLoad load = new HostileLoad(cluster, operator.getAdmin(), 1, TENANT_COUNT);
      load.start(List.of(abuse));
      try {
        Thread.sleep(LOAD_TIME);
        while (load.getMinStepCount() == 0) {
          Thread.sleep(20);
        }

        assertThat(new HeapCheck(cluster).findViolation(1)).isNull();
      } finally {
        load.stop();
        load.removeTenants();
      }
      assertThat(load.getRefusalCounts().keySet())
          .isSubsetOf(
              ErrorCode.QUOTA_EXCEEDED,
              ErrorCode.UNAVAILABLE,
              ErrorCode.OUTCOME_UNKNOWN,
              ErrorCode.OUT_OF_ORDER);
    }
  }
}
