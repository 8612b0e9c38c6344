package dev.pawl.server.rendering;

import dev.pawl.client.Admin;
import dev.pawl.client.Admin.SubscriptionStatus;
import dev.pawl.client.ModuleStats;
import dev.pawl.client.RebuildSummary;
import dev.pawl.client.SliceStatus;
import dev.pawl.client.SourceStatus;
import dev.pawl.client.SubscriptionLag;
import dev.pawl.client.UsageRow;
import dev.pawl.protocol.CallbackCounts;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.MigrationCounts;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.StreamUsage;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.values.AuditEntry;
import dev.pawl.protocol.values.SliceMap;
import dev.pawl.protocol.values.Webhook;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Describes each kind of object once, for both the command line and the HTTP API. */
public final class Rows {
  private Rows() {}

  public static Row describeQuotas(Quotas quotas) {
    Row row = new Row();
    quotas.toLimits().forEach(limit -> row.add(limit.kind().getFieldName(), limit.value()));
    return row;
  }

  public static Row describeSlice(SliceStatus status) {
    SliceMap.Slice slice = status.slice();
    return new Row()
        .add("id", slice.id())
        .add("partition", slice.partition())
        .add("first_hash", HexFormat.of().toHexDigits(slice.getFirstHash()))
        .add("last_hash", HexFormat.of().toHexDigits(slice.getLastHash()))
        .add("instance_count", status.instanceCount());
  }

  public static Row describeToken(Token token) {
    return new Row()
        .add("id", token.id())
        .add("tenant", token.tenant())
        .add("role", token.role().name().toLowerCase(Locale.ROOT))
        .addTime("created_at", token.createdAtMillis())
        .addTime("expires_at", token.expiresAtMillis())
        .add("suspended", token.isSuspended())
        .add("name", token.name())
        .add("stream", token.stream());
  }

  public static Row describeAuditEntry(AuditEntry entry) {
    AuditEntry.Change change = entry.change();
    return new Row()
        .addTime("time", entry.timeMillis())
        .add("tenant", entry.tenant())
        .add("number", entry.number())
        .add("token_id", change.actor().tokenId())
        .add("token_name", change.actor().tokenName())
        .add("action", change.action())
        .add("target", change.target())
        .add("result", change.result())
        .add("detail", change.detail());
  }

  public static Row describeSubscription(SubscriptionStatus status) {
    SubscriptionLag lag = status.lag();
    return new Row()
        .add("name", status.name())
        .add("pending_count", lag == null ? null : lag.pendingCount())
        .add("pending_bytes", lag == null ? null : lag.pendingBytes())
        .add("oldest_pending_age_millis", lag == null ? null : lag.oldestPendingAgeMillis())
        .add("webhook", status.webhookUrl());
  }

  public static Row describeWebhook(String subscription, Webhook webhook) {
    return new Row()
        .add("name", subscription)
        .add("webhook", webhook.url())
        .add("secret", webhook.secret());
  }

  public static Row describeSource(SourceStatus source) {
    return new Row()
        .add("name", source.name())
        .add("id", source.id())
        .add("mark_count", source.markCount())
        .add("highest_sequence", source.highestSequence() < 0 ? null : source.highestSequence());
  }

  public static Row describeVersion(ModuleDefinition.Version version) {
    return new Row()
        .add("version", version.number())
        .add("size_bytes", version.sizeBytes())
        .addTime("deployed_at", version.deployedAtMillis())
        .add("layout", version.layout())
        .add("oldest_layout", version.isLayoutInferred() ? null : version.oldestLayout())
        .add("rollback_to", version.isRollback() ? version.restoredNumber() : null)
        .add("config_bytes", version.isExpired() ? null : version.configBytes())
        .add("sha256", version.sha256());
  }

  /** Describes the newest version, with the rollout that has deployed or restored it. */
  public static Row describeCurrentVersion(ModuleDefinition module) {
    Rollout rollout = module.findCurrentRollout();
    return describeVersion(module.getCurrentVersion())
        .add("rollout", rollout == null ? null : describeRollout(rollout));
  }

  public static Row describeMigration(MigrationCounts counts) {
    return new Row()
        .add("converted_count", counts.convertedCount())
        .add("failed_count", counts.failedCount())
        .add("left_behind_count", counts.leftBehindCount());
  }

  public static Row describeRollout(Rollout rollout) {
    return new Row()
        .add("state", rollout.state().name().toLowerCase(Locale.ROOT))
        .add("percent", rollout.percent())
        .add("version", rollout.version())
        .add("previous_version", rollout.previousVersion())
        .add("stop_reason", rollout.stopReason());
  }

  public static Row describeModuleStats(ModuleStats stats) {
    Rollout rollout = stats.module().lastRollout();
    return new Row()
        .add("rollout", rollout == null ? null : describeRollout(rollout))
        .add("versions", stats.versions().stream().map(Rows::describeVersionStats).toList());
  }

  public static Row describeVersionStats(ModuleStats.VersionStats stats) {
    CallbackCounts counts = stats.callbacks();
    return new Row()
        .add("version", stats.version())
        .add("instance_count", stats.instanceCount())
        .add("callback_count", counts == null ? null : counts.callbackCount())
        .add("trap_count", counts == null ? null : counts.trapCount())
        .add("output_count", counts == null ? null : counts.outputCount())
        .add("fuel_used", counts == null ? null : counts.fuelUsed())
        .add(
            "fuel_per_callback",
            counts == null ? null : counts.fuelUsed() / Math.max(1, counts.callbackCount()));
  }

  public static Row describeInstance(Instance instance) {
    return new Row()
        .add("key", instance.key())
        .add("generation", instance.generation())
        .add("etag", instance.etag())
        .add("module_version", instance.moduleVersion())
        .add("timers", describeTimers(instance.timers()))
        .add("state", instance.state());
  }

  public static Row describeRebuilt(Rebuilt rebuilt) {
    return describeInstance(rebuilt.after())
        .add("previous_timers", describeTimers(rebuilt.before().timers()))
        .add("previous_state", rebuilt.before().state())
        .add("is_changed", rebuilt.isChanged())
        .add("input_count", rebuilt.inputCount())
        .add("skipped_count", rebuilt.skippedCount())
        .add("removed_dead_letter_count", rebuilt.removedDeadLetterCount());
  }

  public static Row describeRebuildSummary(RebuildSummary summary) {
    return new Row()
        .add("rebuilt_count", summary.rebuiltCount())
        .add("changed_count", summary.changedCount())
        .add("aborted_count", summary.abortedCount())
        .add("failed_count", summary.failedCount())
        .add("skipped_count", summary.skippedCount())
        .add("removed_dead_letter_count", summary.removedDeadLetterCount());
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
        .add("input", letter.input())
        .add("logs", letter.logLines());
  }

  public static Row describeLogLine(LogLine line) {
    return new Row()
        .addTime("time", line.timeMillis())
        .add("module", line.module())
        .add("key", line.key())
        .add("text", line.text());
  }

  /** Has a row for each stream of a tenant, and one without a name for its removed streams. */
  public static List<Row> describeUsage(Admin admin, @Nullable String tenant) {
    return admin.listUsage(tenant).stream()
        .map(
            row ->
                addUsage(tenant == null ? new Row().add("tenant", row.tenant()) : new Row(), row))
        .toList();
  }

  private static Row addUsage(Row row, UsageRow source) {
    StreamUsage usage = source.usage();
    return row.add("stream", source.stream())
        .add("instance_count", usage.instanceCount())
        .add("state_bytes", usage.stateBytes())
        .add("timer_count", usage.timerCount())
        .add("backlog_bytes", usage.backlogBytes())
        .add("dead_letter_count", usage.deadLetterCount())
        .add("failed_upgrade_count", usage.failedUpgradeCount())
        .add("applied_message_count", source.totals().appliedMessageCount())
        .add("fuel_used", source.totals().fuelUsed())
        .addTime("history_start", source.historyStartMillis())
        .add("dead_letter_bytes", usage.deadLetterBytes());
  }
}
