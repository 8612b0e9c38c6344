package dev.pawl.server.http.metrics;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.metrics.EngineMetrics;
import dev.pawl.protocol.CallbackCounts;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.RolloutCounts;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Definitions;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metrics of one rollout in which this node has run callbacks. Names need no escaping. */
record RolloutSeries(String labels, Rollout rollout, long changedAtMillis, RolloutCounts counts) {
  private static final int MAX_ROLLOUT_COUNT = 100;

  /** Writes the series of the most recent rollouts. */
  static void write(
      StringBuilder text, List<EngineMetrics> engines, @Nullable Definitions definitions) {
    List<RolloutSeries> all = definitions == null ? List.of() : listSeries(engines, definitions);
    writeGauge(
        text,
        all,
        "percent",
        "Share of keys on a rollout's new version",
        rollout -> rollout.isRolledBack() ? 0 : rollout.percent());
    writeGauge(
        text,
        all,
        "stopped",
        "Whether the cluster has stopped a rollout",
        rollout -> rollout.state() == Rollout.State.STOPPED ? 1 : 0);
    writeCounter(text, all, "callbacks", CallbackCounts::callbackCount);
    writeCounter(text, all, "traps", CallbackCounts::trapCount);
    writeCounter(text, all, "fuel", CallbackCounts::fuelUsed);
    writeCounter(text, all, "outputs", CallbackCounts::outputCount);
  }

  private static List<RolloutSeries> listSeries(
      List<EngineMetrics> engines, Definitions definitions) {
    return engines.stream()
        .flatMap(engine -> engine.getRollouts().getCountsByModule().keySet().stream())
        .distinct()
        .flatMap(id -> Stream.ofNullable(findSeries(engines, definitions, id)))
        .sorted(Comparator.comparingLong(RolloutSeries::changedAtMillis).reversed())
        .limit(MAX_ROLLOUT_COUNT)
        .toList();
  }

  private static @Nullable RolloutSeries findSeries(
      List<EngineMetrics> engines, Definitions definitions, ModuleId id) {
    ModuleDefinition module = definitions.findModule(id);
    Rollout rollout = module == null ? null : module.findCurrentRollout();
    if (module == null || rollout == null) {
      return null;
    }
    StreamDefinition stream = requireNonNull(definitions.findStream(id.streamId()));
    return new RolloutSeries(
        "tenant=\"%s\",stream=\"%s\",module=\"%s\""
            .formatted(stream.tenant(), stream.name(), module.name()),
        rollout,
        module.getCurrentVersion().deployedAtMillis(),
        engines.stream()
            .map(engine -> engine.getRollouts().getCountsByModule())
            .map(counts -> counts.getOrDefault(id, RolloutCounts.NONE).selectRollout(rollout))
            .reduce(RolloutCounts.NONE, RolloutCounts::add));
  }

  private static void writeGauge(
      StringBuilder text,
      List<RolloutSeries> all,
      String subject,
      String help,
      ToLongFunction<Rollout> selector) {
    String name = "rollout_" + subject;
    Metrics.writeHeader(text, name, "gauge", help);
    for (RolloutSeries series : all) {
      series.writeValue(text, name, series.rollout.version(), selector.applyAsLong(series.rollout));
    }
  }

  private static void writeCounter(
      StringBuilder text,
      List<RolloutSeries> all,
      String subject,
      ToLongFunction<CallbackCounts> selector) {
    String name = "rollout_" + subject + "_total";
    Metrics.writeHeader(text, name, "counter", "The " + subject + " of each version of a rollout");
    for (RolloutSeries series : all) {
      series.writeValue(
          text,
          name,
          series.rollout.previousVersion(),
          selector.applyAsLong(series.counts.previous()));
      series.writeValue(
          text, name, series.rollout.version(), selector.applyAsLong(series.counts.next()));
    }
  }

  private void writeValue(StringBuilder text, String name, int version, long value) {
    Metrics.writeValue(text, name + "{" + labels + ",version=\"" + version + "\"}", value);
  }
}
