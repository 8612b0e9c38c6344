package dev.pawl.engine.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.state.Retained;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.Rollout;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActiveModuleTest {
  /** The dead letter is from version 1, and the module's first version from time 1,000. */
  @ParameterizedTest
  @CsvSource({"1, 999, true", "1, 1000, false", "2, 999, false"})
  void deadLetterWithoutAModuleIdIsComparedByTime(
      int firstNumber, long timeMillis, boolean expected) {
    Version first = new Version(firstNumber, "a", 0, 1_000, firstNumber, 0, 0, 0, false);
    ActiveModule module = new ActiveModule(_ -> null, new ModuleDefinition(5, "m", List.of(first)));

    assertThat(module.isBeforeCreation(Retained.UNKNOWN_MODULE_ID, 1, timeMillis))
        .isEqualTo(expected);
  }

  /** A restore has repeated the rollout's version 3 as version 5. */
  @Test
  void keyOutsideARestoredRolloutAdoptsThePreviousVersion() {
    List<Version> versions =
        List.of(createVersion(1, 1), createVersion(2, 1), createVersion(3, 1), createVersion(5, 1));
    Rollout rollout = new Rollout(5, 2, 10, Rollout.State.RUNNING, null);
    ActiveModule module =
        new ActiveModule(_ -> null, new ModuleDefinition(5, "m", versions, rollout));

    assertThat(module.getUpgradePlan(2).getNextStep(1, 1, 1)).isEqualTo(new UpgradePlan.Adopt(2));
  }

  /** Version 3 withdrew layout 2, version 4 is lost, and version 5 returned to layout 2. */
  @Test
  void conversionDueToAKeptVersionWaitsIfTheNumberBeforeItIsLost() {
    List<Version> versions =
        List.of(createVersion(1, 1), createVersion(2, 2), createVersion(3, 1), createVersion(5, 2));
    ActiveModule module = new ActiveModule(_ -> null, new ModuleDefinition(5, "m", versions));

    assertThat(module.getUpgradePlan().getNextStep(3, 3, 5)).isEqualTo(new UpgradePlan.Stay());
  }

  private static Version createVersion(int number, int layout) {
    return new Version(number, "layout " + layout, 0, 0, layout, 0, 0, 0, false);
  }
}
