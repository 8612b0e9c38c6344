package dev.pawl.bench.measurement;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What the senders of some tenants saw in one timed run. Those of other tenants can be merged in.
 *
 * @param elapsedNanos the duration, extended if the last acknowledgement exceeded the latency limit
 * @param goodputCount acknowledgements that arrived in the timed part, whenever they were sent
 * @param refusedCount messages that were rejected, or whose outcome is unknown
 * @param unsentCount messages that backpressure kept from being sent before the run ended
 * @param checkedTenantCount tenants with enough messages to have their own p99 checked
 * @param drainNanos from the start of the backlog upload to its last acknowledgement, or 0
 */
public record TrafficMeasurements(
    long acknowledgedCount,
    long elapsedNanos,
    long goodputCount,
    long refusedCount,
    long unsentCount,
    List<Window> windows,
    Latencies acksBeforeDisturbance,
    Latencies acksDuringDisturbance,
    int checkedTenantCount,
    int slowTenantCount,
    long drainNanos) {
  static final long ACK_P99_LIMIT_MILLIS = 50;
  public static final long OUTPUT_P99_LIMIT_MILLIS = 250;

  /**
   * The messages whose intended send time is in one 10-second interval.
   *
   * @param unaffectedAcks those of the keys with no replica on the faulty node; empty without one
   */
  public record Window(
      boolean isDisturbed, Latencies acks, Latencies unaffectedAcks, Latencies outputs) {
    boolean exceedsLimits() {
      return !isDisturbed
          && (acks.getPercentileMillis(99) > ACK_P99_LIMIT_MILLIS
              || outputs.getPercentileMillis(99) > OUTPUT_P99_LIMIT_MILLIS);
    }

    Window merge(Window other) {
      return new Window(
          isDisturbed || other.isDisturbed,
          Latencies.merge(acks, other.acks),
          Latencies.merge(unaffectedAcks, other.unaffectedAcks),
          Latencies.merge(outputs, other.outputs));
    }
  }

  public TrafficMeasurements merge(TrafficMeasurements other) {
    return new TrafficMeasurements(
        acknowledgedCount + other.acknowledgedCount,
        Math.max(elapsedNanos, other.elapsedNanos),
        goodputCount + other.goodputCount,
        refusedCount + other.refusedCount,
        unsentCount + other.unsentCount,
        IntStream.range(0, windows.size())
            .mapToObj(index -> windows.get(index).merge(other.windows.get(index)))
            .toList(),
        Latencies.merge(acksBeforeDisturbance, other.acksBeforeDisturbance),
        Latencies.merge(acksDuringDisturbance, other.acksDuringDisturbance),
        checkedTenantCount + other.checkedTenantCount,
        slowTenantCount + other.slowTenantCount,
        Math.max(drainNanos, other.drainNanos));
  }

  @JsonIgnore
  public long getAcknowledgedPerSecond() {
    return Math.round(acknowledgedCount * 1e9 / elapsedNanos);
  }

  /** Divides {@code totalNanos} among the acknowledged messages. */
  public double getMicrosPerMessage(long totalNanos) {
    return Math.round((double) totalNanos / Math.max(1, acknowledgedCount)) / 1e3;
  }

  /** Returns the union of all windows. */
  public Window mergeWindows() {
    return windows.stream().reduce(Window::merge).orElseThrow();
  }

  /** Returns one percentile of each window's {@code latencies}. */
  public List<Double> listPercentilesMillis(
      Function<Window, Latencies> latencies, double percentile) {
    return windows.stream()
        .map(latencies)
        .map(each -> each.getPercentileMillis(percentile))
        .toList();
  }

  public int countCheckedWindows() {
    return (int) windows.stream().filter(window -> !window.isDisturbed).count();
  }

  public int countSlowWindows() {
    return (int) windows.stream().filter(Window::exceedsLimits).count();
  }

  public boolean meetsLimits() {
    return refusedCount == 0 && unsentCount == 0 && slowTenantCount == 0 && countSlowWindows() == 0;
  }
}
