package dev.pawl.connectors.kafka;

import java.util.Map;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;

/**
 * Notices the new connections of a Kafka client, which reconnects silently. A broker cannot lose
 * records without closing its connections, but it can without a new leader epoch.
 */
public final class ConnectionCounter {
  private final Metric total;
  private Object lastValue;

  public ConnectionCounter(Map<MetricName, ? extends Metric> metrics) {
    total =
        metrics.values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findAny()
            .orElseThrow();
    lastValue = total.metricValue();
  }

  /** Returns whether the client has connected since the last call. */
  public boolean hasNewConnection() {
    Object previousValue = lastValue;
    lastValue = total.metricValue();
    return !lastValue.equals(previousValue);
  }
}
