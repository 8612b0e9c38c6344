package dev.pawl.server.http.metrics;

import dev.pawl.client.Admin;
import dev.pawl.client.Admin.SubscriptionStatus;
import dev.pawl.client.SubscriptionLag;
import dev.pawl.client.UsageRow;
import dev.pawl.protocol.PartitionRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Formats the whole cluster's usage and lag for Prometheus. It reads committed values from every
 * partition. Names have no character that a label would have to escape.
 */
public final class UsageMetrics {
  /** Measuring a lag reads an index of the backlog, so only the largest backlogs have series. */
  private static final int MAX_MEASURED_STREAM_COUNT = 20;

  private final StringBuilder text = new StringBuilder();
  private final Map<String, List<UsageRow>> rowsByLabels = new TreeMap<>();
  private final Map<String, List<SubscriptionLag>> lagsByLabels = new TreeMap<>();

  private UsageMetrics() {}

  public static String fetchSample(Admin admin) {
    UsageMetrics metrics = new UsageMetrics();
    List<UsageRow> rows = admin.listUsage(null);
    metrics.rowsByLabels.putAll(
        rows.stream().collect(Collectors.groupingBy(row -> "tenant=\"" + row.tenant() + "\"")));
    metrics.fetchLags(admin, PartitionRequest.ALL_STREAMS, "");
    rows.stream()
        .filter(row -> row.usage().backlogBytes() > 0)
        .sorted(Comparator.comparingLong(row -> -row.usage().backlogBytes()))
        .limit(MAX_MEASURED_STREAM_COUNT)
        .forEach(
            row ->
                metrics.fetchLags(
                    admin,
                    row.usage().streamId(),
                    "tenant=\"%s\",stream=\"%s\",".formatted(row.tenant(), row.stream())));
    return metrics.formatSample();
  }

  private void fetchLags(Admin admin, int streamId, String labels) {
    for (SubscriptionStatus status : admin.describeSubscriptions(streamId)) {
      if (status.lag() != null) {
        lagsByLabels.put(labels + "subscription=\"" + status.name() + "\"", List.of(status.lag()));
      }
    }
  }

  private String formatSample() {
    writeSums(
        "usage_messages_applied_total",
        "Applied messages",
        rowsByLabels,
        row -> row.totals().appliedMessageCount());
    writeSums(
        "usage_fuel_total",
        "Fuel of committed callbacks",
        rowsByLabels,
        row -> row.totals().fuelUsed());
    writeSums("usage_instances", "Instances", rowsByLabels, row -> row.usage().instanceCount());
    writeSums(
        "usage_state_bytes", "Size of the states", rowsByLabels, row -> row.usage().stateBytes());
    writeSums(
        "usage_backlog_bytes",
        "Retained outputs and forwarded messages",
        rowsByLabels,
        row -> row.usage().backlogBytes());
    writeSums(
        "usage_dead_letters", "Dead letters", rowsByLabels, row -> row.usage().deadLetterCount());
    writeSums(
        "subscription_pending_outputs",
        "Uncommitted outputs",
        lagsByLabels,
        SubscriptionLag::pendingCount);
    writeSums(
        "subscription_pending_bytes",
        "Size of those outputs",
        lagsByLabels,
        SubscriptionLag::pendingBytes);
    writeSums(
        "subscription_lag_seconds",
        "Age of the oldest of those outputs",
        lagsByLabels,
        lag -> TimeUnit.MILLISECONDS.toSeconds(lag.oldestPendingAgeMillis()));
    return text.toString();
  }

  private <T> void writeSums(
      String name, String help, Map<String, List<T>> itemsByLabels, ToLongFunction<T> value) {
    Metrics.writeHeader(text, name, Metrics.getType(name), help);
    itemsByLabels.forEach(
        (labels, items) ->
            Metrics.writeValue(
                text, name + "{" + labels + "}", items.stream().mapToLong(value).sum()));
  }
}
