package dev.pawl.engine.timers;

import dev.pawl.engine.runtime.ActiveStream;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.RefusalScope;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * The holds that {@link HoldTimers} has asked of one loop. They apply to all of its partitions,
 * also to one that it leads only later. There is at most one for each stream and tenant.
 */
public final class RefusalNotices {
  /** It also covers the refusals that follow a notice too closely to cause another. */
  private static final long HOLD_NANOS =
      TimeUnit.MILLISECONDS.toNanos(TimerHold.MAX_HOLD_MILLIS + HoldTimers.INTERVAL_MILLIS);

  private final Map<RefusalScope, Long> endNanosByScope = new HashMap<>();
  private long lastEndNanos = Long.MIN_VALUE;
  private IntConsumer reporter = _ -> {};

  /** {@code reporter} takes the id of a stream, and causes a notice to every node. */
  public void setReporter(IntConsumer reporter) {
    this.reporter = reporter;
  }

  void reportRefusal(ActiveStream stream) {
    reporter.accept(stream.id());
  }

  public void addHolds(List<RefusalScope> scopes, long nowNanos) {
    endNanosByScope.values().removeIf(endNanos -> endNanos <= nowNanos);
    lastEndNanos = nowNanos + HOLD_NANOS;
    scopes.forEach(scope -> endNanosByScope.put(scope, lastEndNanos));
  }

  /** Returns for how long the timers of {@code stream} are held, or 0. */
  long getRemainingNanos(ActiveStream stream, long nowNanos) {
    if (nowNanos >= lastEndNanos) {
      return 0;
    }
    int tenantId = stream.tenant().getId();
    return Stream.of(
            new RefusalScope(tenantId, stream.id()),
            new RefusalScope(tenantId, PartitionRequest.ALL_STREAMS),
            new RefusalScope(Principal.ALL_TENANTS, PartitionRequest.ALL_STREAMS))
        .mapToLong(scope -> endNanosByScope.getOrDefault(scope, nowNanos) - nowNanos)
        .reduce(0, Math::max);
  }
}
