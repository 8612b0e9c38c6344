package dev.pawl.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two restores in a row as a further fault of each mode of {@link SimulationTest}. */
@Tag("slow")
class RestoreSimulationTest {
  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, 8);
  }

  static LongStream getDataLossSeeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsEveryInvariant(long seed) {
    assertThat(Simulation.runSeed(seed, false, true).failure())
        .as("pawl verify simulate --restores --seed %d", seed)
        .isNull();
  }

  @ParameterizedTest
  @MethodSource("getDataLossSeeds")
  void keepsEveryInvariantAcrossAcceptedLosses(long seed) {
    assertThat(Simulation.runSeed(seed, true, true).failure())
        .as("pawl verify simulate --data-loss --restores --seed %d", seed)
        .isNull();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsEveryInvariantInAPipeline(long seed) {
    assertThat(Simulation.runPipelineSeed(seed, false, true).failure())
        .as("pawl verify simulate --pipeline --restores --seed %d", seed)
        .isNull();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsEveryInvariantInRollouts(long seed) {
    assertThat(Simulation.runRolloutSeed(seed, true).failure())
        .as("pawl verify simulate --rollout --restores --seed %d", seed)
        .isNull();
  }
}
