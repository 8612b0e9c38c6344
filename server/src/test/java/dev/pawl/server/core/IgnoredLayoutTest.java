package dev.pawl.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.sandbox.api.ExecutionLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Deploys over a version that has layout 1 from release 0.2.0, whatever its binary declares. */
class IgnoredLayoutTest {
  private final TestCluster cluster = TestCluster.createHealthy(3, 1);

  @Test
  void refusesAConversionUntilABinaryDeclaresTheActualLayout() {
    createInferredVersion(compileModule(2, /* exportsUpgrade= */ true, 0));

    TestCluster.assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "declares state_version 1",
        () -> deployLayout(2, /* exportsUpgrade= */ true));

    assertThat(deployLayout(1, /* exportsUpgrade= */ false)).isEqualTo(1);
    assertThat(deployLayout(2, /* exportsUpgrade= */ true)).isEqualTo(2);
  }

  @Test
  void acceptsAConversionIfTheDeclaredLayoutIsTheInferredOne() {
    createInferredVersion(compileModule(1, /* exportsUpgrade= */ false, 0));

    assertThat(deployLayout(2, /* exportsUpgrade= */ true)).isEqualTo(2);
  }

  private int deployLayout(int layout, boolean exportsUpgrade) {
    var deploy =
        new DeployModule("acme", "s", "m", compileModule(layout, exportsUpgrade, 1), false);
    return cluster.callCatalog(deploy).module().getCurrentVersion().layout();
  }

  private static byte[] compileModule(int layout, boolean exportsUpgrade, int variant) {
    return TestCluster.compile(
        """
        (module
          (memory (export "memory") 1)
          (func (export "state_version") (result i32) (i32.const %d))
          %s
          (func (export "on_message") (drop (i32.const %d))))
        """
            .formatted(
                layout,
                exportsUpgrade ? "(func (export \"on_upgrade\") (param i32))" : "",
                variant));
  }

  /** This release refuses such a deploy, so the version comes from a restore. */
  private void createInferredVersion(byte[] wasm) {
    RestoreIds ids =
        cluster.callCatalog(
            new BeginRestore(
                List.of(new SavedTenant(1, "acme", Quotas.DEFAULT, List.of())),
                List.of(new StreamOrigin(1, 1, 0, 1, 2, List.of()))));
    int level = ExecutionLevel.SECOND_SCRIPT_ENGINE.ordinal();
    Version version =
        new Version(1, Sha256.computeHex(wasm), wasm.length, 0, 1, level, 0, 0, false);
    List<ModuleDefinition> modules = List.of(new ModuleDefinition(0, "m", List.of(version)));
    var stream =
        new StreamDefinition(
            ids.firstStreamIds().getFirst(), 0, "acme", "s", false, modules, List.of());
    cluster.callCatalog(
        new RestoreObjects(ids.firstTenantId(), List.of(wasm), List.of(stream), List.of()));
    cluster.callCatalog(new FinishRestore(ids.firstTenantId(), null));
  }
}
