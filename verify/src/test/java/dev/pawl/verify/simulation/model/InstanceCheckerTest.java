package dev.pawl.verify.simulation.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Output;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.GuestOutput;
import dev.pawl.verify.simulation.cluster.Interval;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Violation;
import dev.pawl.verify.simulation.model.History.Clear;
import dev.pawl.verify.simulation.model.History.Delivery;
import dev.pawl.verify.simulation.model.History.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Small histories, with times in arbitrary units, in which a state hash of 0 is empty. */
class InstanceCheckerTest {
  private static final InstanceId INSTANCE = new InstanceId(1, "module", "key");

  private final List<Step> steps = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private final List<Clear> clears = new ArrayList<>();

  @Test
  void acceptsEitherStateFromAReadThatOverlapsACallback() {
    addStep(0, 1, 0, 11, 1);
    addStep(2, 9, 11, 22, 1);
    addRead(3, 4, 11);
    addRead(5, 6, 22);

    assertThat(findViolation()).isNull();
  }

  @Test
  void rejectsAReadThatIsOlderThanAnEarlierRead() {
    addStep(0, 1, 0, 11, 1);
    addStep(2, 9, 11, 22, 1);
    addRead(3, 4, 22);
    addRead(5, 6, 11);

    assertThat(findViolation()).isEqualTo(Invariant.LINEARIZABLE_READS);
  }

  @Test
  void rejectsAStateThatVanishesWithoutAReset() {
    addStep(0, 1, 0, 11, 1);
    addStep(2, 3, 0, 22, 2);

    assertThat(findViolation()).isEqualTo(Invariant.P2_STATE_EQUALS_REPLAY);
  }

  @Test
  void rejectsAStateThatSurvivesAReset() {
    addStep(0, 1, 0, 11, 1);
    clears.add(new Clear(new Interval(2, 3), null));
    addStep(4, 5, 11, 22, 2);

    assertThat(findViolation()).isEqualTo(Invariant.P2_STATE_EQUALS_REPLAY);
  }

  @Test
  void letsAnUnansweredResetTakeEffectOnlyOnce() {
    clears.add(new Clear(new Interval(0, Environment.NEVER), null));
    addStep(1, 2, 0, 11, 1);
    addStep(3, 4, 0, 22, 2);
    assertThat(findViolation()).isNull();

    addStep(5, 6, 0, 33, 3);
    assertThat(findViolation()).isEqualTo(Invariant.P2_STATE_EQUALS_REPLAY);
  }

  @Test
  void decidesAHistoryWithManyUnansweredResets() {
    int resetCount = 60;
    for (int index = 0; index < resetCount; index++) {
      clears.add(new Clear(new Interval(0, Environment.NEVER), null));
    }
    for (int index = 1; index <= resetCount + 1; index++) {
      addStep(2L * index, 2L * index + 1, 0, index, index);
    }
    assertThat(findViolation()).isNull();

    addStep(1_000, 1_001, 0, 1_000, 1_000);
    assertThat(findViolation()).isEqualTo(Invariant.P2_STATE_EQUALS_REPLAY);
  }

  @Test
  void rejectsAGenerationThatANewLifetimeReuses() {
    addStep(0, 1, 0, 11, 1);
    clears.add(new Clear(new Interval(2, 3), null));
    addStep(4, 5, 0, 22, 1);

    assertThat(findViolation()).isEqualTo(Invariant.P3_GENERATIONS_FENCE);
  }

  @Test
  void letsAnUnansweredResetKeepAnEmptyInstanceOnlyOnce() {
    clears.add(new Clear(new Interval(0, Environment.NEVER), null, /* keepsInstance= */ true));
    addStep(1, 2, 0, 0, 1);
    addStep(3, 4, 0, 0, 1);
    addStep(5, 6, 0, 11, 1);
    addStep(7, 8, 11, 0, 1);
    addStep(9, 10, 0, 0, 2);
    assertThat(findViolation()).isNull();

    addStep(11, 12, 0, 22, 2);
    assertThat(findViolation()).isEqualTo(Invariant.P3_GENERATIONS_FENCE);
  }

  @Test
  void rejectsAnEmptyInstanceThatIsKeptAfterADelete() {
    addStep(0, 1, 0, 11, 1);
    clears.add(new Clear(new Interval(2, 3), null, /* keepsInstance= */ true));
    addStep(6, 7, 0, 0, 2);
    addStep(8, 9, 0, 22, 2);
    assertThat(findViolation()).isNull();

    clears.add(new Clear(new Interval(4, 5), null));
    assertThat(findViolation()).isEqualTo(Invariant.P3_GENERATIONS_FENCE);
  }

  private void addStep(long start, long end, long hashBefore, long hashAfter, long generation) {
    GuestOutput content =
        new GuestOutput(0, hashBefore, 0, 1, 0, GuestOutput.Kind.MESSAGE, 0, 1, 0);
    Output output =
        new Output(
            1, steps.size(), "tenant", "stream", "module", "key", generation, 0, content.encode());
    Delivery delivery = new Delivery(INSTANCE, output, content, end);
    steps.add(new Step(delivery, new Interval(start, end), hashAfter, Map.of()));
  }

  private void addRead(long start, long end, long stateHash) {
    reads.add(new Read(new Interval(start, end), stateHash, Map.of(), 1, 1));
  }

  private Invariant findViolation() {
    try {
      new InstanceChecker(INSTANCE, steps, reads, clears).checkInstance();
      return null;
    } catch (Violation violation) {
      return violation.getInvariant();
    }
  }
}
