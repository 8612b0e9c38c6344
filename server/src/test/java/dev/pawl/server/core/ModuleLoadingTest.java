package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Pool;
import org.junit.jupiter.api.Test;

class ModuleLoadingTest {
  private static final int UNRELATED_TENANT_ID = 99;

  private final TestCluster cluster = TestCluster.createHealthy(1, 1);

  @Test
  void aRepeatedDeployNeedsNoRoomInThePool() {
    cluster.callCatalog(new CreateTenant("acme"));
    DeployModule deploy = cluster.createDeploy("gps", false);
    cluster.callCatalog(deploy);
    Pool pool = cluster.findProcess(1).modulePool;
    pool.charge(UNRELATED_TENANT_ID, pool.getCapacity());

    assertThat(cluster.callCatalog(deploy).isChanged()).isFalse();
    TestCluster.assertFails(
        ErrorCode.QUOTA_EXCEEDED,
        "module_bytes",
        () -> cluster.callCatalog(cluster.createDeploy("gps", false)));
  }

  @Test
  void aTenantDoesNotWaitForAllModulesOfAnotherAfterARestart() {
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.callCatalog(new CreateTenant("other"));
    for (int index = 0; index < 40; index++) {
      cluster.callCatalog(cluster.createDeploy("s" + index, false));
    }
    byte[] wasm = cluster.createDeploy("gps", false).wasm();
    cluster.kill(1);
    cluster.backgroundTaskNanos = 200_000_000;
    long startNanos = cluster.events.getMonotonicNanos();

    cluster.start(1);
    cluster.callCatalog(new DeployModule("other", "gps", "m", wasm, false));

    assertThat(cluster.events.getMonotonicNanos() - startNanos)
        .isLessThan(25 * cluster.backgroundTaskNanos);
  }
}
