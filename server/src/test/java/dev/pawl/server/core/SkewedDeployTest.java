package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.values.ChangeId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SkewedDeployTest {
  @Test
  void deployIsDatedByAClockThatAQuorumConfirms() {
    TestCluster cluster = TestCluster.createHealthy(3, 1);
    cluster.callCatalog(new CreateTenant("acme"));
    DeployModule deploy = cluster.createDeploy("s", /* resetsState= */ false);
    ChangeId changeId = cluster.beginChange();
    long startMillis = cluster.events.getEpochMillis();

    cluster
        .findProcess(cluster.getCatalogLeaderId())
        .setClockSkewMillis(-Duration.ofDays(1).toMillis());
    TestCluster.assertFails(
        ErrorCode.UNAVAILABLE, "clock", () -> cluster.attemptChange(deploy, changeId));
    cluster.events.runFor(10_000);
    cluster.attemptChange(deploy, changeId);

    assertThat(
            cluster
                .callCatalog(new DescribeStream("acme", "s"))
                .modules()
                .getFirst()
                .getCurrentVersion()
                .deployedAtMillis())
        .isBetween(startMillis, cluster.events.getEpochMillis());
  }
}
