package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.engine.metrics.Counter;
import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.engine.metrics.TenantMetrics;
import dev.pawl.protocol.NodeRequest.TenantTraffic;
import dev.pawl.protocol.NodeRequest.Traffic;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.time.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sums the counters of a node's engines, as far as a token may see them. Thread-safe. */
final class TrafficReader {
  private final List<EngineMetrics> engines;
  private final Clock clock;

  TrafficReader(PartitionLoopSet loops, Clock clock) {
    engines =
        IntStream.range(1, loops.getLoopCount())
            .mapToObj(index -> Objects.requireNonNull(loops.getLoop(index).findEngineMetrics()))
            .toList();
    this.clock = clock;
  }

  Traffic readTraffic(Catalog catalog, Principal principal) {

    return new Traffic(
        clock.getMonotonicNanos(),
        catalog.getTenants().stream()
            .filter(tenant -> principal.canReach(tenant.id()))
            .map(this::readTenant)
            .toList(),
        principal.canReach(Principal.ALL_TENANTS) ? readAckLatencyCounts() : List.of());
  }

  private TenantTraffic readTenant(TenantRow tenant) {
    List<TenantMetrics> metrics =
        engines.stream()
            .flatMap(engine -> Stream.ofNullable(engine.getMetricsByTenantId().get(tenant.id())))
            .toList();
    return new TenantTraffic(
        tenant.id(),
        tenant.name(),
        sumCounters(metrics, TenantMetrics::applied),
        sumCounters(metrics, TenantMetrics::refusals),
        sumCounters(metrics, TenantMetrics::traps),
        sumCounters(metrics, TenantMetrics::fuel),
        metrics.stream()
            .flatMap(loop -> Stream.ofNullable(loop.lastRefusal().get()))
            .max(Comparator.comparingLong(TenantMetrics.Refusal::timeNanos))
            .map(TenantMetrics.Refusal::failure)
            .orElse(null));
  }

  private List<Long> readAckLatencyCounts() {
    return IntStream.rangeClosed(0, EngineMetrics.ACK_LATENCY_BOUNDS_MICROS.size())
        .mapToObj(index -> sumCounters(engines, engine -> engine.getAckLatencyCounts().get(index)))
        .toList();
  }

  private static <T> long sumCounters(List<T> owners, Function<T, Counter> selector) {
    long sum = 0;
    for (T owner : owners) {
      sum += selector.apply(owner).get();
    }
    return sum;
  }
}
