package dev.pawl.server.rendering;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.values.InstanceQuery;

/** The results of a query, as the command line and the HTTP API show them. */
public final class QueryRows {
  private QueryRows() {}

  /** Fields are not named {@code state}, so that no import takes them for a whole state. */
  public static Row describeMatch(InstanceQuery query, Instance instance) {
    return query.fields().isEmpty()
        ? Rows.describeInstance(instance)
        : new Row()
            .add("key", instance.key())
            .add("fields", new Row.Json(new String(instance.state(), UTF_8)));
  }

  public static Row describeCounts(InstanceQuery.Summary summary) {
    return new Row()
        .add("count", summary.count())
        .add("unreadable_count", summary.unreadableCount());
  }

  public static Row describeSummary(InstanceQuery.Summary summary) {
    return describeCounts(summary)
        .add(
            "unreadable_samples",
            summary.unreadableSamples().stream()
                .map(sample -> new Row().add("key", sample.key()).add("reason", sample.reason()))
                .toList());
  }
}
