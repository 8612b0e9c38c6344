package dev.pawl.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.control.catalog.InferredLayouts;
import dev.pawl.control.catalog.VersionRetention;
import dev.pawl.control.catalog.VersionRules;
import dev.pawl.engine.directory.UpgradePlan;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.api.StateVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks the catalog's choice of versions against the engine's plan, so it needs both modules. */
@Tag("slow")
class VersionRetentionTest {
  @Test
  void droppingVersionsChangesNoInstancesPath() {
    int droppedCount = 0;
    for (int seed = 0; seed < 3_000; seed++) {
      Random random = new Random(seed);
      ModuleDefinition full = addDeclaredVersions(createHistory(random), random);
      int lastNumber = full.getCurrentVersion().number();
      int firstKept = VersionRetention.getFirstKept(full, 0, true);
      List<Integer> used = random.ints(random.nextInt(3), 1, lastNumber + 1).boxed().toList();
      ModuleDefinition kept =
          new ModuleDefinition(1, "m", VersionRetention.dropUnused(full, firstKept, used));
      droppedCount += kept.versions().stream().mapToInt(Version::expiredCount).sum();

      int target = random.nextInt(firstKept, lastNumber + 1);

      for (int number : used) {
        assertThat(tracePath(kept, number)).as("seed %d", seed).isEqualTo(tracePath(full, number));
        assertThat(tracePath(rollBack(kept, target, false), number))
            .as("seed %d", seed)
            .isEqualTo(tracePath(rollBack(full, target, false), number));
      }
    }
    assertThat(droppedCount).isGreaterThan(3_000);
  }

  @Test
  void laterDeploysAndRollbacksLeadNoInstanceToDroppedCode() {
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      ModuleDefinition module = createHistory(random);
      int lastNumber = module.getCurrentVersion().number();
      int firstKept = VersionRetention.getFirstKept(module, 0, true);
      List<Integer> used =
          new ArrayList<>(random.ints(random.nextInt(3), 1, lastNumber + 1).boxed().toList());
      module = new ModuleDefinition(1, "m", VersionRetention.dropUnused(module, firstKept, used));
      for (int number = lastNumber + 1; number <= lastNumber + 3; number++) {
        used.add(number - 1);
        module = deployOrRecompile(module, number, "binary-" + random.nextInt(1, number + 3));
        for (int origin : used) {
          assertThat(tracePath(module, origin).toString())
              .as("seed %d", seed)
              .doesNotContain("without code");
        }
      }
    }
  }

  /** Deploys a new binary if {@code sha256} is refused because its layout has expired. */
  private static ModuleDefinition deployOrRecompile(
      ModuleDefinition module, int number, String sha256) {
    VersionRules.Code code = new VersionRules.Code(sha256, 1, 0, 0, true);
    Set<Integer> layouts =
        module.versions().stream()
            .filter(version -> version.sha256().equals(sha256))
            .map(Version::layout)
            .collect(Collectors.toSet());
    boolean hasLayoutExpired =
        !layouts.isEmpty()
            && module.versions().stream()
                .filter(version -> layouts.contains(version.layout()))
                .allMatch(Version::isExpired);
    if (hasLayoutExpired) {
      assertThatThrownBy(() -> InferredLayouts.createDeploy(module.versions(), number, code, 0))
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT)
          .hasMessageContaining("which no instance or retained version has any more");
      return deployOrRecompile(module, number, "recompiled-" + number);
    }
    return append(module, InferredLayouts.createDeploy(module.versions(), number, code, 0));
  }

  /** Lists an instance's steps, each with whether the code that it would run there exists. */
  private static List<String> tracePath(ModuleDefinition module, int number) {
    UpgradePlan plan = new UpgradePlan(module);
    List<String> steps = new ArrayList<>();
    for (int version = number; ; ) {
      UpgradePlan.Step step = plan.getNextStep(version, plan.getLayout(version), version);
      version =
          switch (step) {
            case UpgradePlan.Adopt adopt -> adopt.version();
            case UpgradePlan.Convert convert -> convert.version();
            case UpgradePlan.Stay _ -> version;
          };
      steps.add(step + (module.getVersion(version).isExpired() ? " without code" : ""));
      if (step instanceof UpgradePlan.Stay) {
        return steps;
      }
    }
  }

  private static ModuleDefinition createHistory(Random random) {
    double upgradeShare = random.nextDouble();
    ModuleDefinition module = new ModuleDefinition(1, "m", List.of());
    for (int count = random.nextInt(9, 40); count > 0; count--) {
      int number = module.versions().size() + 1;
      if (number > 2 && random.nextInt(8) == 0) {
        module =
            rollBack(module, random.nextInt(Math.max(1, number - 8), number), random.nextBoolean());
      } else {
        int binary = random.nextInt(10) == 0 ? random.nextInt(number) : number;
        VersionRules.Code code =
            new VersionRules.Code("binary-" + binary, 1, 0, 0, random.nextDouble() < upgradeShare);
        module = append(module, InferredLayouts.createDeploy(module.versions(), number, code, 0));
      }
    }
    return module;
  }

  private static ModuleDefinition rollBack(ModuleDefinition module, int target, boolean isForced) {
    return VersionRules.createRollback(module, module.getCurrentVersion().number() + 1, target, 0)
        .map(version -> append(module, isForced ? createForced(version) : version))
        .orElse(module);
  }

  /** Returns the rollback as release 0.2.0 stored it with {@code --force}. */
  private static Version createForced(Version rollback) {
    return new Version(
        rollback.number(),
        rollback.sha256(),
        1,
        0,
        rollback.layout(),
        0,
        0,
        rollback.restoredNumber(),
        /* isForced= */ true);
  }

  private static ModuleDefinition addDeclaredVersions(ModuleDefinition inferred, Random random) {
    ModuleDefinition module = inferred;
    for (int count = random.nextInt(-10, 20); count > 0; count--) {
      Version current = module.getCurrentVersion();
      int number = current.number() + 1;
      if (random.nextInt(8) == 0) {
        module = rollBack(module, random.nextInt(number - 8, number), false);
      } else {
        int layout = current.layout() + random.nextInt(3);
        var declared = new StateVersions(layout, random.nextInt(1, layout + 1));
        var id = new CodeId("declared-" + number, 0, CodeId.NO_CONFIG);
        var code = new VersionRules.Code(id, 1, 0, 0, false, declared);
        module = append(module, VersionRules.createDeploy(module.versions(), number, code, 0));
      }
    }
    return module;
  }

  private static ModuleDefinition append(ModuleDefinition module, Version version) {
    List<Version> versions = new ArrayList<>(module.versions());
    versions.add(version);
    return new ModuleDefinition(1, "m", versions);
  }
}
