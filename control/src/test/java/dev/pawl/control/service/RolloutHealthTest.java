package dev.pawl.control.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CallbackCounts;
import dev.pawl.protocol.PartitionRequest.ModuleUsage;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.RolloutCounts;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RolloutHealthTest {
  private final RolloutHealth health =
      new RolloutHealth(new Rollout(2, 1, 1, Rollout.State.RUNNING, null));
  private RolloutCounts totals = RolloutCounts.NONE;

  @ParameterizedTest(name = "{1} of {0} against {3} of {2}")
  @CsvSource({
    "5, 5, 495, 0, true",
    "4, 4, 100000, 0, false",
    "100, 100, 0, 0, true",
    "1000, 50, 99000, 99, true",
    "1000, 1000, 1000, 300, true",
    "1000, 9, 99000, 0, false",
    "1000, 300, 99000, 15000, false",
    "1000, 1000, 10, 10, false",
    "1000, 0, 1000, 1000, false"
  })
  void stopsOnlyForALargeAndCertainDifference(
      long nextCount,
      long nextTrapCount,
      long previousCount,
      long previousTrapCount,
      boolean expected) {
    addCallbacks(nextCount, nextTrapCount, previousCount, previousTrapCount);

    assertThat(health.findStopReason() != null).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 0.01, 0.2, 0.95})
  void equalRatesNeverStop(double trapRate) {
    SplittableRandom random = new SplittableRandom(1);
    for (int pollCount = 0; pollCount < 20_000; pollCount++) {
      addCallbacks(
          5, random.doubles(5).filter(value -> value < trapRate).count(),
          95, random.doubles(95).filter(value -> value < trapRate).count());
      assertThat(health.findStopReason()).isNull();
    }
  }

  @Test
  void longHealthyPeriodDoesNotHideAFailure() {
    addCallbacks(1_000_000, 0, 99_000_000, 0);
    assertThat(health.findStopReason()).isNull();

    addCallbacks(10, 10, 990, 0);

    assertThat(health.findStopReason())
        .isEqualTo("version 2 trapped in 10 of 10 recent callbacks, and version 1 in 0 of 990");
  }

  @Test
  void excessiveDeadLettersStopAtAnyRate() {
    addCallbacks(1_000, 1, 1_000, 0);
    health.addReport(1, new ModuleUsage(1, List.of(), totals, true));

    assertThat(health.findStopReason()).contains("backlog-bytes", "partition 1");
  }

  private void addCallbacks(
      long nextCount, long nextTrapCount, long previousCount, long previousTrapCount) {
    totals =
        totals.add(
            new RolloutCounts(
                2,
                new CallbackCounts(previousCount, previousTrapCount, 0, 0, 0),
                new CallbackCounts(nextCount, nextTrapCount, 0, 0, 0)));
    health.addReport(1, new ModuleUsage(1, List.of(), totals, false));
  }
}
