package dev.pawl.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.VersionRules.Code;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A binary whose name starts with {@code up} exports {@code on_upgrade}. */
class VersionRulesTest {
  private final List<Version> versions = new ArrayList<>();

  @Test
  void abortedVersionsKeepTheCodeOfEarlierOnesOfTheirLayout() {
    for (int number = 1; number <= 20; number++) {
      boolean isAborted = number == 2 || number == 4;
      int layout = isAborted ? 2 : 1;
      var id = new CodeId("layout-" + layout, 0, "config-" + number);
      Code code = new Code(id, 0, 1, 0, isAborted, new StateVersions(layout, 1));
      Version version = VersionRules.createDeploy(versions, number, code, 0);
      versions.add(isAborted ? version.toAborted() : version);
    }
    var module = new ModuleDefinition(1, "m", VersionRules.expireConfigs(versions));

    assertThat(VersionRetention.dropUnused(module, 20, List.of(2, 3, 4)))
        .filteredOn(version -> !version.isExpired())
        .map(Version::number)
        .containsExactly(2, 4, 20);
  }

  @Test
  void onlyANewBinaryWithUpgradeStartsAnInferredLayout() {
    deploy("a", "b", "up1", "c", "up2", "up1", "d", "a");

    assertThat(versions).map(Version::layout).containsExactly(1, 1, 3, 3, 5, 3, 3, 1);
  }

  @Test
  void sameBinaryAtANewExecutionLevelIsANewVersionOfTheSameLayout() {
    deploy("a", "up1");
    Code newLevel = new Code("up1", 0, 1, 0, true);

    assertThat(VersionRules.isCurrent(getModule(), createCode("up1"))).isTrue();
    assertThat(VersionRules.isCurrent(getModule(), newLevel)).isFalse();
    versions.add(InferredLayouts.createDeploy(versions, 3, newLevel, 0));
    assertThat(versions.getLast().layout()).isEqualTo(2);
    assertThat(rollBack(0)).map(Version::executionLevel).hasValue(0);
  }

  @Test
  void repeatedRollbackChangesNothingUnlessItNamesAVersion() {
    deploy("a", "b", "up1");

    assertThat(rollBack(0)).map(Version::sha256).hasValue("b");
    assertThat(rollBack(0)).isEmpty();
    assertThat(rollBack(2)).isEmpty();

    assertThat(rollBack(1)).map(Version::sha256).hasValue("a");
  }

  @Test
  void binaryHasTheLayoutThatItDeclaresOrElseItsPredecessors() {
    deployDeclared("a", null);
    deployDeclared("up1", new StateVersions(7, 1));
    deployDeclared("up2", new StateVersions(7, 6));
    deployDeclared("b", null);

    assertThat(versions).map(Version::layout).containsExactly(1, 7, 7, 7);
    assertThat(versions).map(Version::oldestLayout).containsExactly(1, 1, 6, 7);
    assertThatThrownBy(() -> deployDeclared("a", null))
        .hasMessageContaining("had layout 1 as version 1");
  }

  @Test
  void upgradeToTheDefaultLayoutIsRefusedUnlessABinaryHasDeclaredIt() {
    deployDeclared("a", null);
    assertThatThrownBy(() -> deployDeclared("up1", new StateVersions(1, 1)))
        .hasMessageContaining("declare 2 to convert them");

    deployDeclared("b", new StateVersions(1, 1));
    deployDeclared("up1", new StateVersions(1, 1));
  }

  @Test
  void upgradeToAnInferredLayoutIsRefused() {
    deploy("a", "up1", "b");
    var declared = new StateVersions(2, 1);
    assertThatThrownBy(() -> deployDeclared("up2", declared)).hasMessageContaining("declare 3");
    rollBack(1);
    assertThatThrownBy(() -> deployDeclared("up2", declared)).hasMessageContaining("declare 3");

    rollBack(2);
    assertThatThrownBy(() -> deployDeclared("up2", declared)).hasMessageContaining("declare 3");
    deployDeclared("c", declared);
  }

  @Test
  void configurationCannotChangeTheDeclaration() {
    deployDeclared("up1", new StateVersions(2, 1));
    Code code = new Code(new CodeId("up1", 0, "config"), 0, 1, 0, true, new StateVersions(3, 2));

    assertThatThrownBy(() -> VersionRules.createConfigChange(versions.getLast(), 2, code, 0))
        .hasMessageContaining("must not depend on the configuration");
  }

  private void deployDeclared(String name, StateVersions declared) {
    Code code =
        new Code(new CodeId(name, 0, CodeId.NO_CONFIG), 0, 0, 0, name.startsWith("up"), declared);
    versions.add(VersionRules.createDeploy(versions, versions.size() + 1, code, 0));
  }

  @Test
  void rollbackNeedsAnEarlierVersion() {
    deploy("a");

    assertThatThrownBy(() -> rollBack(0)).hasMessageContaining("no other binary");
    assertThatThrownBy(() -> rollBack(2)).hasMessageContaining("no version 2");
  }

  private List<Version> migrateVersions(String... names) throws InvalidModuleException {
    List<Mutation> mutations = new ArrayList<>();
    for (String name : names) {
      String export = name.startsWith("up") ? "on_upgrade" : "on_timer";
      String wat =
          "(module (memory (export \"memory\") 1) (func (export \"%s\") (param i32)))"
              .formatted(export);
      mutations.add(new Mutation(new BinaryRow(name, WatCompiler.compile(wat)), false));
      versions.add(
          new Version(versions.size() + 1, name, 0, 0, Format1Layouts.UNASSIGNED, 0, 0, 0, false));
    }
    var stream = new StreamDefinition(1, 1, "t", "s", false, List.of(getModule()), List.of());
    mutations.add(new Mutation(new StreamRow(stream), false));
    return Catalog.EMPTY.apply(mutations).findStreamRow(1).getVersions();
  }

  @Test
  void converterOfFormat1ThatReturnsAfterAnotherBinaryOfItsLayoutStartsALayout()
      throws InvalidModuleException {
    List<Version> migrated = migrateVersions("a", "up1", "b", "up1", "up2", "up1");

    assertThat(migrated).map(Version::layout).containsExactly(1, 2, 2, 4, 5, 4);
    versions.clear();
    versions.addAll(migrated);
    configure("up1", 10);
    assertThat(versions.getLast().layout()).isEqualTo(4);
    assertThat(getModule().getVersion(2).isExpired()).isFalse();
  }

  @Test
  void rollbackReturnsToAnotherLayoutOfTheCurrentBinary() throws InvalidModuleException {
    List<Version> migrated = migrateVersions("a", "up1", "b", "up1");
    versions.clear();
    versions.addAll(migrated);

    assertThat(rollBack(2)).as("the first rollback").map(Version::layout).hasValue(2);
    assertThat(rollBack(2)).as("the repeated rollback").isEmpty();
    assertThat(rollBack(4)).map(Version::layout).hasValue(4);
  }

  @Test
  void versionsOfFormat1GetTheirLayoutsFromTheirBinaries() throws InvalidModuleException {
    List<Version> migrated = migrateVersions("a", "up1", "up1", "b", "up2", "b");

    assertThat(migrated).map(Version::layout).containsExactly(1, 2, 2, 2, 5, 2);
    assertThat(migrated).map(Version::restoredNumber).containsExactly(0, 0, 0, 0, 0, 4);
    assertThat(migrated).map(Version::executionLevel).containsOnly(0);
  }

  @Test
  void oldConfigurationsExpireAndTheirVersionsMerge() {
    deploy("a");
    configure("a", 3);
    deploy("up1");
    configure("up1", 2_000);

    // The last version of binary a keeps its configuration, since instances may stay on it.
    assertThat(versions).map(Version::number).startsWith(1, 4, 5, 1_998).hasSize(11);
    assertThat(versions).map(Version::expiredCount).startsWith(3, 0, 1_993, 0);
    assertThat(getModule().getVersion(3).layout()).isOne();
    assertThat(getModule().getVersion(1_997).layout()).isEqualTo(5);
    assertThat(versions.stream().flatMap(version -> version.listBinaryHashes().stream()).distinct())
        .hasSize(2 + 1 + VersionRules.RECENT_VERSION_COUNT);
    assertThatThrownBy(() -> rollBack(3)).hasMessageContaining("no longer retains version 3");
    assertThat(rollBack(4)).map(Version::configSha256).hasValue("config-4");
  }

  @Test
  void versionsWithoutAConfigurationNeverExpire() {
    for (int index = 0; index < 20; index++) {
      deploy("a" + index % 12);
    }

    assertThat(VersionRules.expireConfigs(versions)).isEqualTo(versions);
  }

  @Test
  void thousandsOfDeploysKeepEveryLayoutInABoundedList() {
    for (int number = 1; number <= 3_000; number++) {
      String name = (number % 100 == 1 ? "up" : "b") + number;
      versions.add(InferredLayouts.createDeploy(versions, number, createCode(name), 0));
      if (number % 50 == 0) {
        List<Version> retained = VersionRetention.dropUnused(getModule(), number - 7, List.of());
        versions.clear();
        versions.addAll(retained);
      }
    }

    assertThat(versions).hasSize(VersionRules.MAX_REMEMBERED_COUNT);
    ModuleDefinition module = getModule();
    for (int number = 1; number <= 3_000; number++) {
      assertThat(module.getVersion(number).layout()).isEqualTo((number - 1) / 100 * 100 + 1);
    }
    assertThat(InferredLayouts.createDeploy(versions, 3_001, createCode("up2901"), 0).layout())
        .isEqualTo(2_901);
    assertThatThrownBy(() -> deploy("up101")).hasMessageContaining("was version 101");
  }

  private void configure(String name, int count) {
    for (int index = 0; index < count; index++) {
      int number = versions.getLast().number() + 1;
      Code code =
          new Code(new CodeId(name, 0, "config-" + number), 0, 1, 0, name.startsWith("up"), null);
      versions.add(InferredLayouts.createDeploy(versions, number, code, 0));
      List<Version> retained = VersionRules.expireConfigs(versions);
      versions.clear();
      versions.addAll(retained);
    }
  }

  private void deploy(String... names) {
    for (String name : names) {
      versions.add(
          InferredLayouts.createDeploy(versions, versions.size() + 1, createCode(name), 0));
    }
  }

  private Optional<Version> rollBack(int targetNumber) {
    Optional<Version> version =
        VersionRules.createRollback(getModule(), versions.size() + 1, targetNumber, 0);
    version.ifPresent(versions::add);
    return version;
  }

  private ModuleDefinition getModule() {
    return new ModuleDefinition(1, "m", List.copyOf(versions));
  }

  private static Code createCode(String name) {
    return new Code(name, 0, 0, 0, name.startsWith("up"));
  }
}
