package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The holds that {@link HoldTimers} has asked of one loop. They apply to all of its partitions,
 * also to one that it leads only later. There is at most one for each stream and tenant.
 */
public final class RefusalNotices {
  /** It also covers the refusals that follow a notice too closely to cause another. */
  private static final long HOLD_NANOS =
      TimeUnit.MILLISECONDS.toNanos(HoldTimers.MAX_HOLD_MILLIS + HoldTimers.INTERVAL_MILLIS);

  /** It outlasts the interval at which a partition repeats the notice of an overdraft. */
  private static final long OVERDRAFT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(5 * HoldTimers.INTERVAL_MILLIS);

  private final Map<Integer, Long> overdraftEndNanosByTenantId = new HashMap<>();
  private final Map<RefusalScope, HoldInterval> holdsByScope = new HashMap<>();
  private long lastEndNanos = Long.MIN_VALUE;
  private Consumer<RefusalScope> reporter = _ -> {};

  /** {@code reporter} causes a notice to every node. */
  public void setReporter(Consumer<RefusalScope> reporter) {
    this.reporter = reporter;
  }

  public void reportScope(RefusalScope scope) {
    reporter.accept(scope);
  }

  public void addNotice(List<RefusalScope> scopes, long nowNanos) {
    holdsByScope.values().removeIf(hold -> hold.getEndNanos() <= nowNanos);
    overdraftEndNanosByTenantId.values().removeIf(endNanos -> endNanos <= nowNanos);
    for (RefusalScope scope : scopes) {
      if (scope.isOverdraft()) {
        overdraftEndNanosByTenantId.put(scope.tenantId(), nowNanos + OVERDRAFT_NANOS);
      } else {
        lastEndNanos = nowNanos + HOLD_NANOS;
        holdsByScope
            .computeIfAbsent(
                new RefusalScope(scope.tenantId(), scope.streamId()), _ -> new HoldInterval())
            .addHold(nowNanos, lastEndNanos);
      }
    }
  }

  /** Returns whether any partition has an overdraft of the tenant. */
  public boolean isOverdrawn(int tenantId, long nowNanos) {
    return !overdraftEndNanosByTenantId.isEmpty()
        && nowNanos < overdraftEndNanosByTenantId.getOrDefault(tenantId, nowNanos);
  }

  /** Returns for how long the timers of {@code stream} are held, or 0. */
  public long getRemainingNanos(ActiveStream stream, long nowNanos) {
    if (nowNanos >= lastEndNanos) {
      return 0;
    }
    return streamHolds(stream)
        .mapToLong(hold -> hold.getEndNanos() - nowNanos)
        .reduce(0, Math::max);
  }

  /** Adds the holds of {@code stream} that are in effect to {@code sum}. */
  public void addHoldsTo(HoldInterval sum, ActiveStream stream, long nowNanos) {
    if (nowNanos < lastEndNanos) {
      streamHolds(stream).forEach(hold -> sum.addIfInEffect(hold, nowNanos));
    }
  }

  private Stream<HoldInterval> streamHolds(ActiveStream stream) {
    int tenantId = stream.tenant().getId();
    return Stream.of(
            new RefusalScope(tenantId, stream.id()),
            new RefusalScope(tenantId, PartitionRequest.ALL_STREAMS),
            new RefusalScope(Principal.ALL_TENANTS, PartitionRequest.ALL_STREAMS))
        .flatMap(scope -> Stream.ofNullable(holdsByScope.get(scope)));
  }
}
