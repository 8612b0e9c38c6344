package dev.pawl.engine.state.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.values.SequenceGap;
import org.junit.jupiter.api.Test;

class SourceGapsTest {
  private static final SequenceGap FIRST_GAP = new SequenceGap(-1, Long.MAX_VALUE);

  private final SourceGaps gaps = new SourceGaps();

  @Test
  void sourceKeepsItsLatestGaps() {
    for (int index = 0; index < 100; index++) {
      gaps.add(1, 1, 1, new SequenceGap(10L * index, 10L * index + 5));
    }

    assertThat(gaps.listGaps(1, 1))
        .hasSize(Limits.MAX_GAPS_PER_SOURCE)
        .endsWith(new SequenceGap(990, 995));
    gaps.remove(1, 1);
    assertThat(gaps.getSizeBytes()).isZero();
  }

  @Test
  void tenantWithManySourcesDisplacesOnlyItsOwnOldest() {
    gaps.add(1, 1, 1, FIRST_GAP);

    for (long sourceId = 1; sourceId <= 5_000; sourceId++) {
      gaps.add(2, 2, sourceId, FIRST_GAP);
    }

    assertThat(gaps.getSizeBytes()).isLessThanOrEqualTo(256 << 10);
    assertThat(gaps.listGaps(1, 1)).containsExactly(FIRST_GAP);
    assertThat(gaps.listGaps(2, 1)).isEmpty();
    assertThat(gaps.listGaps(2, 5_000)).containsExactly(FIRST_GAP);
  }
}
