package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullDiskTest {
  @Test
  void statusNamesFullVolumesAndARemovalStillCommits() {
    TestCluster cluster = TestCluster.createHealthy(3, 2);
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(cluster.createDeploy("trips", false));

    List.of(1, 2, 3).forEach(nodeId -> cluster.getDisk(nodeId).setFull(true));
    cluster.events.runFor(1_000);

    ClusterStatus status = cluster.waitUntil(it -> !it.isHealthy());
    assertThat(status.problems()).hasSize(3).allMatch(problem -> problem.contains("is full"));
    cluster.callCatalog(new RemoveTenant("acme"));
    assertThat(cluster.callCatalog(new ListTenants()).tenants()).isEmpty();

    List.of(1, 2, 3).forEach(nodeId -> cluster.getDisk(nodeId).setFull(false));
    cluster.waitUntilHealthy();
  }
}
