package dev.pawl.bench.measurement;

import dev.pawl.bench.measurement.TrafficMeasurements.Window;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records what one thread observes in a timed run. Read it only after that thread is done. */
public final class TrafficRecorder {
  private static final long ACK_LIMIT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(TrafficMeasurements.ACK_P99_LIMIT_MILLIS);
  private static final int MIN_CHECKED_TENANT_MESSAGES = 1_000;

  private final Timeline timeline;
  private final List<Latencies> acksByWindow;
  private final List<Latencies> unaffectedAcksByWindow;
  private final List<Latencies> outputsByWindow;
  private final Latencies acksBeforeDisturbance = new Latencies();
  private final Latencies acksDuringDisturbance = new Latencies();

  // A tenant's p99 is within the limit if at most 1% of its acknowledgements exceed the limit.
  private final long[] ackCountByTenant;
  private final long[] lateAckCountByTenant;

  /** Never read. It has the recording code compiled before the timed part starts. */
  private final @Nullable TrafficRecorder warmUpRecorder;

  private long acknowledgedCount;
  private long goodputCount;
  private long refusedCount;
  private long lastAckNanos;
  private long lastBacklogAckNanos;

  public TrafficRecorder(Timeline timeline, int tenantCount) {
    this.timeline = timeline;
    acksByWindow = createWindows(timeline);
    unaffectedAcksByWindow = createWindows(timeline);
    outputsByWindow = createWindows(timeline);
    ackCountByTenant = new long[tenantCount];
    lateAckCountByTenant = new long[tenantCount];
    Duration warmUp = Duration.ofNanos(timeline.startNanos() - timeline.warmUpStartNanos());
    warmUpRecorder =
        warmUp.isZero()
            ? null
            : new TrafficRecorder(
                Timeline.create(timeline.warmUpStartNanos(), Duration.ZERO, warmUp), tenantCount);
  }

  private static List<Latencies> createWindows(Timeline timeline) {
    return Stream.generate(Latencies::new).limit(timeline.getWindowCount()).toList();
  }

  /** Records the end of a send. A refusal has a latency too, because its key made no progress. */
  public void recordCompletion(
      int tenant, long sendTimeNanos, boolean isAcknowledged, long nowNanos) {
    goodputCount += isAcknowledged && timeline.isTimed(nowNanos) ? 1 : 0;
    if (sendTimeNanos == Timeline.BACKLOG) {
      lastBacklogAckNanos = nowNanos;
    } else if (timeline.isTimed(sendTimeNanos)) {
      recordLatency(tenant, sendTimeNanos, nowNanos - sendTimeNanos);
    } else {
      if (warmUpRecorder != null) {
        warmUpRecorder.recordCompletion(tenant, sendTimeNanos, isAcknowledged, nowNanos);
      }
      return;
    }
    if (isAcknowledged) {
      acknowledgedCount++;
      lastAckNanos = nowNanos;
    } else {
      refusedCount++;
    }
  }

  private void recordLatency(int tenant, long sendTimeNanos, long latencyNanos) {
    int windowIndex = timeline.getWindowIndex(sendTimeNanos);
    acksByWindow.get(windowIndex).recordNanos(latencyNanos);
    if (timeline.isDisturbed(sendTimeNanos)) {
      acksDuringDisturbance.recordNanos(latencyNanos);
    } else if (sendTimeNanos < timeline.disturbanceStartNanos()) {
      acksBeforeDisturbance.recordNanos(latencyNanos);
    }
    if (!timeline.isWindowDisturbed(windowIndex)) {
      ackCountByTenant[tenant]++;
      lateAckCountByTenant[tenant] += latencyNanos > ACK_LIMIT_NANOS ? 1 : 0;
    }
  }

  /** Records a completion a second time, because its key has no replica on the faulty node. */
  public void recordUnaffectedCompletion(long sendTimeNanos, long nowNanos) {
    recordInWindow(unaffectedAcksByWindow, sendTimeNanos, nowNanos);
  }

  public void recordOutput(long sendTimeNanos, long nowNanos) {
    recordInWindow(outputsByWindow, sendTimeNanos, nowNanos);
  }

  private void recordInWindow(List<Latencies> windows, long sendTimeNanos, long nowNanos) {
    if (timeline.isTimed(sendTimeNanos)) {
      windows.get(timeline.getWindowIndex(sendTimeNanos)).recordNanos(nowNanos - sendTimeNanos);
    }
  }

  /** Adds the observations of another thread in the same run. */
  public void add(TrafficRecorder other) {
    for (int index = 0; index < acksByWindow.size(); index++) {
      acksByWindow.get(index).add(other.acksByWindow.get(index));
      unaffectedAcksByWindow.get(index).add(other.unaffectedAcksByWindow.get(index));
      outputsByWindow.get(index).add(other.outputsByWindow.get(index));
    }
    acksBeforeDisturbance.add(other.acksBeforeDisturbance);
    acksDuringDisturbance.add(other.acksDuringDisturbance);
    for (int tenant = 0; tenant < ackCountByTenant.length; tenant++) {
      ackCountByTenant[tenant] += other.ackCountByTenant[tenant];
      lateAckCountByTenant[tenant] += other.lateAckCountByTenant[tenant];
    }
    acknowledgedCount += other.acknowledgedCount;
    goodputCount += other.goodputCount;
    refusedCount += other.refusedCount;
    lastAckNanos = Math.max(lastAckNanos, other.lastAckNanos);
    lastBacklogAckNanos = Math.max(lastBacklogAckNanos, other.lastBacklogAckNanos);
  }

  public TrafficMeasurements createMeasurements(long unsentCount) {
    boolean hasBacklog = lastBacklogAckNanos > 0;
    Timeline actual = hasBacklog ? timeline.withDisturbanceEnd(lastBacklogAckNanos) : timeline;
    int[] checkedTenants =
        IntStream.range(0, ackCountByTenant.length)
            .filter(tenant -> ackCountByTenant[tenant] >= MIN_CHECKED_TENANT_MESSAGES)
            .toArray();
    return new TrafficMeasurements(
        acknowledgedCount,
        Math.max(timeline.endNanos(), lastAckNanos - ACK_LIMIT_NANOS) - timeline.startNanos(),
        goodputCount,
        refusedCount,
        unsentCount,
        IntStream.range(0, acksByWindow.size())
            .mapToObj(
                index ->
                    new Window(
                        actual.isWindowDisturbed(index),
                        acksByWindow.get(index),
                        unaffectedAcksByWindow.get(index),
                        outputsByWindow.get(index)))
            .toList(),
        acksBeforeDisturbance,
        acksDuringDisturbance,
        checkedTenants.length,
        (int) IntStream.of(checkedTenants).filter(this::isSlow).count(),
        hasBacklog ? lastBacklogAckNanos - timeline.disturbanceStartNanos() : 0);
  }

  private boolean isSlow(int tenant) {
    return lateAckCountByTenant[tenant] * 100 > ackCountByTenant[tenant];
  }
}
