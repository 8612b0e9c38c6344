package dev.pawl.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.rpc.ControlMessage.Lateness;
import org.junit.jupiter.api.Test;

class LateNodesTest {
  private final LateNodes lateNodes = new LateNodes();

  @Test
  void costOfALateNodeRisesToABoundAndThenDecays() {
    assertThat(reportInterval(1_000, 1, 2, 30)).isTrue();
    for (int count = 0; count < 10; count++) {
      reportInterval(1_000, 1, 2, 30);
    }
    assertThat(reportInterval(1_000, 1, 2, 30)).isFalse();
    assertThat(lateNodes.getCostFactor(2)).isEqualTo(1);
    assertThat(lateNodes.getCostFactor(3)).isEqualTo(2);

    for (int count = 0; count < 40; count++) {
      reportInterval(1_000, 0, 0, 0);
    }
    assertThat(lateNodes.getCostFactor(3)).isEqualTo(1);
  }

  @Test
  void ignoresWeakEvidenceAndOverload() {
    assertThat(reportInterval(100, 0, 0, 100)).as("few samples").isFalse();
    assertThat(reportInterval(1_000, 0, 0, 14)).as("rarely late").isFalse();
    assertThat(reportInterval(1_000, 10, 20, 50)).as("near the median").isFalse();
    assertThat(reportInterval(1_000, 10, 60, 900)).as("overload").isFalse();
  }

  private boolean reportInterval(int sampleCount, int... lateCounts) {
    for (int index = 0; index < lateCounts.length; index++) {
      lateNodes.onReport(index + 1, new Lateness(sampleCount, lateCounts[index]));
    }
    return lateNodes.endInterval();
  }
}
