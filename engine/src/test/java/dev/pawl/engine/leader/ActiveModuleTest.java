package dev.pawl.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.state.Retained;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import java.util.List;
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
}
