package dev.pawl.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThreadPlannerTest {
  private final ThreadPlanner planner = new ThreadPlanner(4);

  @Test
  void lightLoopsShareOneThread() {
    addSamples(0.1, 0.1, 0.1, 0.1);
    assertThat(getThreadIndexes()).containsOnly(0);
  }

  @Test
  void busyLoopHasItsOwnThread() {
    addSamples(0.1, 1, 0.1, 0.1);
    assertThat(getThreadIndexes()).containsExactly(1, 0, 1, 1);
  }

  @Test
  void loopsMoveApartOnlyAboveTheHighUtilization() {
    addSamples(0.1, 0.1, 0.1, 0.1);
    addSamples(0.14, 0.14, 0.14, 0.14);
    assertThat(getThreadIndexes()).containsOnly(0);
    addSamples(0.16, 0.16, 0.16, 0.16);
    assertThat(getThreadIndexes()).containsExactlyInAnyOrder(0, 0, 1, 1);
  }

  @Test
  void oneSaturatedSampleGivesEachLoopAThread() {
    addSamples(0, 0, 0, 0);
    planner.addSample(new double[] {0.25, 0.25, 0.25, 0.25});
    assertThat(getThreadIndexes()).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  private void addSamples(double... utilizations) {
    for (int count = 0; count < 100; count++) {
      planner.addSample(utilizations);
    }
  }

  private List<Integer> getThreadIndexes() {
    return IntStream.range(0, 4).mapToObj(planner::getThreadIndex).toList();
  }
}
