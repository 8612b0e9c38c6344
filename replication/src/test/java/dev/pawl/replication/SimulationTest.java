package dev.pawl.replication;

import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link Simulation}s. Choose other seeds with -Dpawl.firstSeed and -Dpawl.seedCount. */
@Tag("slow")
class SimulationTest {
  private static final int MAX_REPORTED_FAILURES = 10;

  @ParameterizedTest(name = "losesMajorities={0}")
  @ValueSource(booleans = {false, true})
  void keepsInvariantsAndRecoversUnderRandomFaults(boolean losesMajorities) {
    runSeeds(300, seed -> new Simulation(seed, losesMajorities).run());
  }

  @Test
  void acknowledgedInputsSurviveTheLossOfAnyOneDisk() {
    runSeeds(40, seed -> new Simulation(seed, false).runAndCheckInputs());
  }

  private static void runSeeds(long defaultSeedCount, LongConsumer simulation) {
    long firstSeed = Long.getLong("pawl.firstSeed", 0);
    long seedCount = Long.getLong("pawl.seedCount", defaultSeedCount);

    List<AssertionError> failures =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .mapToObj(seed -> runSeed(seed, simulation))
            .flatMap(Optional::stream)
            .toList();

    if (!failures.isEmpty()) {
      AssertionError error =
          new AssertionError(failures.size() + " of " + seedCount + " seeds failed");
      failures.stream().limit(MAX_REPORTED_FAILURES).forEach(error::addSuppressed);
      throw error;
    }
  }

  private static Optional<AssertionError> runSeed(long seed, LongConsumer simulation) {
    try {
      simulation.accept(seed);
      return Optional.empty();
    } catch (AssertionError | RuntimeException e) {
      return Optional.of(new AssertionError("seed " + seed, e));
    }
  }
}
