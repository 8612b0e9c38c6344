package dev.pawl.engine.metrics;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** What one event loop's engine has done. Only that loop writes, and any thread may read. */
public final class EngineMetrics {
  private static final long MAX_CAUSE_AGE_NANOS = 5_000_000_000L;

  /** The upper bounds of the buckets of {@link #getAckLatencyCounts}, but for the last. */
  public static final List<Long> ACK_LATENCY_BOUNDS_MICROS =
      List.of(
          500L,
          1_000L,
          2_500L,
          5_000L,
          10_000L,
          25_000L,
          50_000L,
          100_000L,
          250_000L,
          1_000_000L,
          5_000_000L);

  private final Map<Integer, TenantMetrics> metricsByTenantId = new ConcurrentHashMap<>();
  private final Map<ErrorCode, Counter> refusalsByCode = new ConcurrentHashMap<>();
  private final List<Counter> ackLatencyCounts =
      Stream.generate(Counter::new).limit(ACK_LATENCY_BOUNDS_MICROS.size() + 1L).toList();
  private final Counter ackLatencySumMicros = new Counter();
  private final Counter instanceMemoryBytes = new Counter();
  private final Counter executionBytes = new Counter();
  private final Counter unflushedBytes = new Counter();
  private final Counter queuedBytes = new Counter();
  private final RolloutMetrics rollouts = new RolloutMetrics();

  public TenantMetrics getOrCreateTenant(int tenantId) {
    return metricsByTenantId.computeIfAbsent(tenantId, _ -> new TenantMetrics());
  }

  public Map<Integer, TenantMetrics> getMetricsByTenantId() {
    return Collections.unmodifiableMap(metricsByTenantId);
  }

  /**
   * Counts a message that was not applied. It is a retry if the client sends it again by itself.
   * One that only follows a rejected one counts as that does.
   */
  public void recordRejection(TenantMetrics tenant, Failure ownRejection, long nowNanos) {
    Failure rejection = findCause(tenant, ownRejection, nowNanos);
    switch (rejection.code()) {
      case UNAVAILABLE, NOT_LEADER, OUTCOME_UNKNOWN, OUT_OF_ORDER -> tenant.retries().add(1);
      default -> recordRefusals(tenant, rejection, 1, nowNanos);
    }
  }

  /** Counts messages that their client does not send again by itself. */
  public void recordRefusals(
      TenantMetrics tenant, Failure refusal, int messageCount, long nowNanos) {
    tenant.refusals().add(messageCount);
    tenant.lastRefusal().setRelease(new TenantMetrics.Refusal(refusal, nowNanos));
    refusalsByCode.computeIfAbsent(refusal.code(), _ -> new Counter()).add(messageCount);
  }

  private static Failure findCause(TenantMetrics tenant, Failure rejection, long nowNanos) {
    if (rejection.code() != ErrorCode.OUT_OF_ORDER) {
      tenant.lastCause().setPlain(new TenantMetrics.Refusal(rejection, nowNanos));
      return rejection;
    }
    TenantMetrics.Refusal cause = tenant.lastCause().getPlain();
    return cause != null && nowNanos - cause.timeNanos() < MAX_CAUSE_AGE_NANOS
        ? cause.failure()
        : rejection;
  }

  public Map<ErrorCode, Counter> getRefusalsByCode() {
    return Collections.unmodifiableMap(refusalsByCode);
  }

  /** Records the time from the arrival of messages on the loop to their acknowledgement. */
  public void recordAcks(long latencyMicros, int messageCount) {
    int index = Collections.binarySearch(ACK_LATENCY_BOUNDS_MICROS, latencyMicros);
    ackLatencyCounts.get(index < 0 ? -index - 1 : index).add(messageCount);
    ackLatencySumMicros.add(latencyMicros * messageCount);
  }

  public List<Counter> getAckLatencyCounts() {
    return ackLatencyCounts;
  }

  public Counter getAckLatencySumMicros() {
    return ackLatencySumMicros;
  }

  public Counter getInstanceMemoryBytes() {
    return instanceMemoryBytes;
  }

  public RolloutMetrics getRollouts() {
    return rollouts;
  }

  public Counter getExecutionBytes() {
    return executionBytes;
  }

  public Counter getUnflushedBytes() {
    return unflushedBytes;
  }

  public Counter getQueuedBytes() {
    return queuedBytes;
  }
}
