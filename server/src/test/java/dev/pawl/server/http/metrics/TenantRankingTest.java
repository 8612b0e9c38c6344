package dev.pawl.server.http.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TenantRankingTest {
  private final TenantRanking ranking = new TenantRanking();

  @Test
  void recentIncreaseOutranksALargerTotalForFiveToTenMinutes() {
    assertThat(selectIds(0, Map.of(1, 900L, 2, 800L, 3, 0L))).containsExactly(1, 2);

    Map<Integer, Long> totals = Map.of(1, 900L, 2, 800L, 3, 7L);
    for (int minute = 1; minute < 10; minute++) {
      assertThat(selectIds(minute, totals)).containsExactly(3, 1);
    }
    assertThat(selectIds(10, totals)).containsExactly(1, 2);
  }

  private List<Integer> selectIds(int minute, Map<Integer, Long> totalsByTenantId) {
    return ranking.selectBusiest(totalsByTenantId, 2, Duration.ofMinutes(minute).toNanos()).stream()
        .map(Map.Entry::getKey)
        .toList();
  }
}
