package dev.pawl.server.rendering;

import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.Quotas;
import java.util.List;
import java.util.Locale;

/** Describes each kind of object once, for both the command line and the HTTP API. */
public final class Rows {
  private Rows() {}

  public static Row describeQuotas(Quotas quotas) {
    Row row = new Row();
    quotas.toLimits().forEach(limit -> row.add(limit.kind().getFieldName(), limit.value()));
    return row;
  }

  public static Row describeToken(Token token) {
    return new Row()
        .add("id", token.id())
        .add("tenant", token.tenant())
        .add("role", token.role().name().toLowerCase(Locale.ROOT))
        .addTime("created_at", token.createdAtMillis());
  }

  public static Row describeVersion(ModuleDefinition.Version version) {
    return new Row()
        .add("version", version.number())
        .add("size_bytes", version.sizeBytes())
        .addTime("deployed_at", version.deployedAtMillis())
        .add("layout", version.layout())
        .add("rollback_to", version.isRollback() ? version.restoredNumber() : null)
        .add("sha256", version.sha256());
  }

  public static Row describeInstance(Instance instance) {
    return new Row()
        .add("key", instance.key())
        .add("generation", instance.generation())
        .add("module_version", instance.moduleVersion())
        .add("timers", describeTimers(instance.timers()))
        .add("state", instance.state());
  }

  public static List<Row> describeTimers(List<Timer> timers) {
    return timers.stream()
        .map(timer -> new Row().add("id", timer.id()).addTime("deadline", timer.deadlineMillis()))
        .toList();
  }

  public static Row describeDeadLetter(DeadLetter letter) {
    return new Row()
        .add("id", letter.getId())
        .addTime("time", letter.timeMillis())
        .add("module", letter.module())
        .add("module_version", letter.moduleVersion())
        .add("key", letter.key())
        .add("callback", letter.callback())
        .add("argument", letter.argument())
        .add("reason", letter.reason())
        .add("input", letter.input());
  }

  public static Row describeLogLine(LogLine line) {
    return new Row()
        .addTime("time", line.timeMillis())
        .add("module", line.module())
        .add("key", line.key())
        .add("text", line.text());
  }
}
