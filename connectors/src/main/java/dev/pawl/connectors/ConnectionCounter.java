package dev.pawl.connectors;

import java.util.Map;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;

/**
 * Notices the new connections of a Kafka client, which reconnects silently. A broker cannot lose
 * records without closing its connections, but it can without a new leader epoch.
 */
final class ConnectionCounter {
  private final Metric total;
  private Object lastValue;

  ConnectionCounter(Map<MetricName, ? extends Metric> metrics) {
    total =
        metrics.values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .findAny()
            .orElseThrow();
    lastValue = total.metricValue();
  }

  /** Returns whether the client has connected since the last call. */
  boolean hasNewConnection() {
    Object previousValue = lastValue;
    lastValue = total.metricValue();
    return !lastValue.equals(previousValue);
  }
}
