package dev.pawl.server.http.metrics;

import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.TenantTraffic;
import dev.pawl.protocol.NodeRequest.Traffic;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Turns two samples of each node's counters into the rates of the cluster. Not thread-safe. */
public final class TrafficRates {
  /** Amounts per second. */
  public record Rates(double applied, double refused, double traps, double fuel) {
    public static final Rates ZERO = new Rates(0, 0, 0, 0);

    public Rates add(Rates other) {
      return new Rates(
          applied + other.applied, refused + other.refused, traps + other.traps, fuel + other.fuel);
    }
  }

  private static final List<Long> BOUNDS_MICROS = EngineMetrics.ACK_LATENCY_BOUNDS_MICROS;

  private final Map<String, Rates> ratesByTenant = new HashMap<>();
  private final Map<String, Failure> refusalsByTenant = new HashMap<>();
  private final long[] ackCounts = new long[BOUNDS_MICROS.size() + 1];

  /**
   * Adds one node, and returns its total. Counters that a restart has reset count as no traffic.
   */
  public Rates addNode(Traffic before, Traffic after) {
    double seconds = Math.max(1, after.monotonicNanos() - before.monotonicNanos()) / 1e9;
    Map<Integer, TenantTraffic> startsById = new HashMap<>();
    before.tenants().forEach(tenant -> startsById.put(tenant.id(), tenant));
    Rates total = Rates.ZERO;
    for (TenantTraffic end : after.tenants()) {
      TenantTraffic start = startsById.getOrDefault(end.id(), end);
      Rates rates =
          new Rates(
              getIncrease(start, end, TenantTraffic::appliedCount) / seconds,
              getIncrease(start, end, TenantTraffic::refusedCount) / seconds,
              getIncrease(start, end, TenantTraffic::trapCount) / seconds,
              getIncrease(start, end, TenantTraffic::fuel) / seconds);
      ratesByTenant.merge(end.name(), rates, Rates::add);
      if (rates.refused() > 0 && end.lastRefusal() != null) {
        refusalsByTenant.put(end.name(), end.lastRefusal());
      }
      total = total.add(rates);
    }
    for (int index = 0; index < after.ackLatencyCounts().size(); index++) {
      int bucket = index;
      ackCounts[bucket] += getIncrease(before, after, node -> node.ackLatencyCounts().get(bucket));
    }
    return total;
  }

  /** Returns the reason for one of a tenant's refusals between the samples, or null. */
  public @Nullable String findRefusalReason(String tenant) {
    Failure refusal = refusalsByTenant.get(tenant);
    return refusal == null ? null : refusal.message();
  }

  public Map<String, Rates> getRatesByTenant() {
    return ratesByTenant;
  }

  /**
   * Interpolates within the histogram's bucket, up to its last bound. Returns null if nothing was
   * acknowledged.
   */
  public @Nullable Double findAckLatencyMillis(double quantile) {
    double rank = quantile * Arrays.stream(ackCounts).sum();
    if (rank == 0) {
      return null;
    }
    long lowerMicros = 0;
    for (int index = 0; index < BOUNDS_MICROS.size(); index++) {
      long upperMicros = BOUNDS_MICROS.get(index);
      if (rank <= ackCounts[index]) {
        return (lowerMicros + (upperMicros - lowerMicros) * rank / ackCounts[index]) / 1e3;
      }
      rank -= ackCounts[index];
      lowerMicros = upperMicros;
    }
    return lowerMicros / 1e3;
  }

  private static <T> long getIncrease(T start, T end, ToLongFunction<T> counter) {
    return Math.max(0, counter.applyAsLong(end) - counter.applyAsLong(start));
  }
}
