package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.ClusterFeature;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModuleLoadingTest {
  private static final int UNRELATED_TENANT_ID = 99;

  private TestCluster cluster = TestCluster.createHealthy(1, 1);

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
        () -> cluster.callCatalog(new DeployModule("acme", "other", "m", deploy.wasm(), false)));
    TestCluster.assertFails(
        ErrorCode.QUOTA_EXCEEDED,
        "module_bytes",
        () -> cluster.callCatalog(cluster.createDeploy("gps", false)));
  }

  @Test
  void aDeployedModuleIsChargedWhenItsDeployIsAnswered() {
    cluster.callCatalog(new CreateTenant("acme"));
    cluster.backgroundTaskNanos = 200_000_000;
    Pool pool = cluster.findProcess(1).modulePool;

    cluster.callCatalog(cluster.createDeploy("gps", false));
    long chargedBytes = pool.getUsedAmount();
    cluster.events.runFor(1_000);

    assertThat(chargedBytes).isPositive().isEqualTo(pool.getUsedAmount());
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

  @Test
  void beforeBlobsARestoreIsRefusedIfItsModulesExceedThePool() {
    cluster = TestCluster.createHealthy(1, 1, ClusterFeature.LAST_AUTOMATIC_VERSION);
    cluster.callCatalog(new CreateTenant("acme"));
    DeployModule deploy = cluster.createDeploy("gps", false);
    cluster.callCatalog(deploy);
    CatalogBackup backup = cluster.callCatalog(new ExportCatalog());
    Pool pool = cluster.findProcess(1).modulePool;
    long moduleBytes =
        pool.getUsedAmount() - ModuleValidator.estimateDefinitionBytes(backup.streams().getFirst());
    cluster.callCatalog(new RemoveTenant("acme"));
    cluster.waitUntil(_ -> pool.getUsedAmount() == 0);
    RestoreIds ids =
        cluster.callCatalog(
            new BeginRestore(
                backup.tenants(), List.of(new StreamOrigin(1, 1, 0, 1, 2, List.of()))));
    StreamDefinition stream =
        new StreamDefinition(
            ids.firstStreamIds().getFirst(),
            ids.firstTenantId(),
            "acme",
            "gps",
            false,
            backup.streams().getFirst().modules(),
            List.of());
    RestoreObjects binaries =
        new RestoreObjects(ids.firstTenantId(), List.of(deploy.wasm()), List.of(), List.of());
    RestoreObjects streams =
        new RestoreObjects(ids.firstTenantId(), List.of(), List.of(stream), List.of());

    pool.charge(UNRELATED_TENANT_ID, pool.getCapacity());
    TestCluster.assertFails(
        ErrorCode.QUOTA_EXCEEDED, "module_bytes", () -> cluster.callCatalog(binaries));
    pool.release(
        UNRELATED_TENANT_ID, moduleBytes + ModuleValidator.estimateDefinitionBytes(stream) - 1);
    cluster.callCatalog(binaries);
    TestCluster.assertFails(
        ErrorCode.QUOTA_EXCEEDED, "module_bytes", () -> cluster.callCatalog(streams));
    pool.release(UNRELATED_TENANT_ID, 1);
    assertThat(cluster.callCatalog(streams).ids()).hasSize(1);
  }
}
