package dev.pawl.server.http.metrics;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Ranks tenants by the recent increase of one counter, and then by its total. The increase is that
 * since an earlier sample, so several scrapers do not shorten each other's window. Thread-safe.
 */
final class TenantRanking {
  private static final long MIN_WINDOW_NANOS = Duration.ofMinutes(5).toNanos();

  private record Sample(long timeNanos, Long2LongHashMap totalsByTenantId) {}

  private @Nullable Sample baseline;
  private @Nullable Sample nextBaseline;

  /** Returns the first {@code maxCount} entries of {@code totalsByTenantId}. */
  synchronized List<Map.Entry<Integer, Long>> selectBusiest(
      Map<Integer, Long> totalsByTenantId, int maxCount, long nowNanos) {
    if (nextBaseline == null || nowNanos - nextBaseline.timeNanos() >= MIN_WINDOW_NANOS) {
      baseline = nextBaseline;
      nextBaseline = createSample(totalsByTenantId, nowNanos);
    }
    Long2LongHashMap earlier = (baseline == null ? nextBaseline : baseline).totalsByTenantId();
    return totalsByTenantId.entrySet().stream()
        .sorted(
            Comparator.<Map.Entry<Integer, Long>>comparingLong(
                    entry -> entry.getValue() - earlier.get(entry.getKey().longValue()))
                .thenComparing(Map.Entry.comparingByValue())
                .reversed())
        .limit(maxCount)
        .toList();
  }

  private static Sample createSample(Map<Integer, Long> totalsByTenantId, long nowNanos) {
    Long2LongHashMap totals = new Long2LongHashMap(/* missingValue= */ 0);
    totalsByTenantId.forEach(
        (tenantId, total) -> {
          if (total != 0) {
            totals.put(tenantId.longValue(), total.longValue());
          }
        });
    return new Sample(nowNanos, totals);
  }
}
