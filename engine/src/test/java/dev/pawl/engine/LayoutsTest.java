package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.MigrateInstances;
import dev.pawl.protocol.PartitionRequest.MigrationCounts;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.Quotas;
import dev.pawl.sandbox.api.StateVersions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Key {@code k} starts with the state {@code a} and layout 1, which release 0.2.0 inferred. */
class LayoutsTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);
  private final ModuleFixture module = new ModuleFixture(fixture);

  LayoutsTest() {
    module.deployBinary("append a$config", false);
    fixture.send(1, "k", "$version");
  }

  private void deployConverter(String script, int layout, int oldestLayout) {
    module.deployDeclared(script, true, new StateVersions(layout, oldestLayout));
  }

  @Test
  void laterBinaryThatStillExportsUpgradeRepeatsNoConversion() {
    deployConverter("append U", 2, 1);
    assertThat(fixture.getState("k")).isEqualTo("aU");

    deployConverter("append V", 2, 1);

    assertThat(fixture.getState("k")).isEqualTo("aU");
  }

  @Test
  void readAfterARollbackRepeatsNoConversion() {
    deployConverter("append U", 2, 1);
    assertThat(fixture.getState("k")).isEqualTo("aU");
    module.restoreVersion(1, false);
    assertThat(fixture.getState("k")).isEqualTo("aU");

    deployConverter("append U", 2, 1);

    assertThat(fixture.getState("k")).isEqualTo("aU");
  }

  @Test
  void missedUpgradeIsOneStepOfTheCurrentBinaryAndConfiguration() {
    deployConverter("append U$config", 2, 1);
    deployConverter("append V$previous$config", 5, 1);
    module.setConfig("-new");

    assertThat(fixture.getState("k")).isEqualTo("aVv1-new");
    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  @Test
  void waitingInferredConversionsRunBeforeADeployOrAChangeOfConfiguration() {
    module.deployBinary("append U$previous", true);
    module.deployBinary("append V$previous", true);
    module.deployBinary("append c", false);

    assertThatThrownBy(() -> module.setConfig("new"))
        .hasMessageContainingAll("1 with layout 1", "pawl module migrate t1/s/m");
    assertThatThrownBy(() -> deployConverter("append W$previous", 4, 3))
        .hasMessageContainingAll("layouts 3 to 4", "pawl module migrate t1/s/m");
    assertThat(module.migrateInstances()).isEqualTo(new MigrationCounts(1, 0, 0));
    module.setConfig("new");
    deployConverter("append W$previous", 4, 3);

    assertThat(fixture.getState("k")).isEqualTo("aUv1Vv2Wv3");
    assertThat(fixture.call(new ReplayInstance(1, "m", "k")).isMatch()).isTrue();
  }

  @Test
  void failedConversionBlocksADeployUntilAFixConvertsIt() {
    deployConverter("trap no", 2, 1);
    assertThat(module.migrateInstances()).isEqualTo(new MigrationCounts(0, 1, 0));
    assertThat(module.migrateInstances()).isEqualTo(new MigrationCounts(0, 1, 0));
    assertThat(fixture.listDeadLetters()).hasSize(1);

    assertThatThrownBy(() -> module.deployDeclared("append c", false, null))
        .hasMessageContainingAll("1 of them are left behind", "--outdated");
    deployConverter("append U", 2, 1);

    assertThat(fixture.getState("k")).isEqualTo("aU");
    assertThat(fixture.getUsage().failedUpgradeCount()).isZero();
  }

  @Test
  void migrationFailsAtAFullBacklogAndConvertsNothing() {
    fixture.send(1, "k", "emit x");
    deployConverter("append U", 2, 1);
    fixture.changeCatalog(
        catalog ->
            catalog.setQuotas(
                Quotas.DEFAULT.withLimits(
                    List.of(new Quotas.Limit(Quotas.Kind.BACKLOG_BYTES, 1)))));

    assertThat(
            fixture.getError(new MigrateInstances(1, "m", new byte[0], PartitionRequest.UNCHECKED)))
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    assertThatThrownBy(() -> module.deployDeclared("append c", false, null))
        .hasMessageContaining("1 with layout 1");
  }

  @Test
  void instanceOfALostLayoutIsTakenByAnyBinaryThatDeclaresIt() {
    deployConverter("append U", 7, 1);
    assertThat(fixture.getState("k")).isEqualTo("aU");
    module.loseCurrentVersion();
    fixture.restart();
    assertThat(fixture.getUsage().failedUpgradeCount()).isOne();

    deployConverter("append V", 7, 1);

    assertThat(fixture.getState("k")).isEqualTo("aU");
    assertThat(fixture.getInstance("k").moduleVersion()).isEqualTo(3);
  }

  @Test
  void instanceOfALostLayoutIsConvertedByAnyBinaryThatAcceptsIt() {
    deployConverter("append U", 7, 1);
    assertThat(fixture.getState("k")).isEqualTo("aU");
    module.loseCurrentVersion();

    // The lost version's number is no layout.
    assertThatThrownBy(() -> deployConverter("append V", 2, 1))
        .hasMessageContaining("1 with layout 7");
    deployConverter("append V$previous", 8, 1);

    assertThat(fixture.getState("k")).isEqualTo("aUVv7");
  }

  @Test
  void rebuildOverSeveralConfigurationsNeedsAChoice() {
    module.setConfig("1");
    fixture.send(1, "k", "$version");
    module.setConfig("2");
    fixture.send(1, "k", "$version");
    fixture.send(1, "new", "$version");
    module.deployDeclared("append b$config", false, null);

    assertThat(getRebuildError("k", RebuildConfig.UNSPECIFIED))
        .isEqualTo(ErrorCode.CONFIRMATION_REQUIRED);
    assertThat(fixture.getState("k")).isEqualTo("aa1a2");
    assertThat(rebuildState("new", RebuildConfig.UNSPECIFIED)).isEqualTo("b2");
    assertThat(rebuildState("k", RebuildConfig.CURRENT)).isEqualTo("b2b2b2");
    assertThat(rebuildState("k", RebuildConfig.RECORDED)).isEqualTo("bb1b2");
  }

  @Test
  void rebuildCannotUseAnExpiredConfiguration() {
    module.changeConfig(10);

    assertThat(getRebuildError("k", RebuildConfig.UNSPECIFIED))
        .isEqualTo(ErrorCode.CONFIRMATION_REQUIRED);
    assertThat(getRebuildError("k", RebuildConfig.RECORDED)).isEqualTo(ErrorCode.HISTORY_EXPIRED);
    assertThat(rebuildState("k", RebuildConfig.CURRENT)).isEqualTo("aconfig-11");
  }

  @Test
  void recordedConfigurationsNeedClusterVersion4() {
    fixture.changeCatalog(catalog -> catalog.setClusterVersion(3));

    assertThat(
            fixture.getError(
                new RebuildInstances(1, "m", "k", false).withConfig(RebuildConfig.RECORDED)))
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  private String rebuildState(String key, RebuildConfig config) {
    return new String(((Rebuilt) module.rebuildInstance(key, config)).after().state(), UTF_8);
  }

  private ErrorCode getRebuildError(String key, RebuildConfig config) {
    return ((NotRebuilt) module.rebuildInstance(key, config)).failure().code();
  }
}
