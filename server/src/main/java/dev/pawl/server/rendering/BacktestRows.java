package dev.pawl.server.rendering;

import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.Destination;
import dev.pawl.protocol.PartitionRequest.NewTrap;
import dev.pawl.protocol.PartitionRequest.OutputDifference;
import dev.pawl.protocol.PartitionRequest.SkippedInstance;

/** Describes the results of a backtest, for both the command line and the HTTP API. */
public final class BacktestRows {
  private BacktestRows() {}

  public static String getType(BacktestFinding finding) {
    return switch (finding) {
      case OutputDifference it -> it.isAdded() ? "added" : "removed";
      case NewTrap _ -> "trap";
      case SkippedInstance _ -> "skipped";
    };
  }

  public static Row describeFinding(BacktestFinding finding) {
    Row row = new Row().add("type", getType(finding)).add("key", finding.key());
    return switch (finding) {
      case OutputDifference it -> {
        row.addTime("time", it.timeMillis()).add("callback", it.callback());
        if (it.destination() instanceof Destination(String stream, String key)) {
          row.add("destination_stream", stream).add("destination_key", key);
        }
        yield row.add("payload", it.payload());
      }
      case NewTrap it ->
          row.addTime("time", it.timeMillis())
              .add("callback", it.callback())
              .add("reason", it.reason())
              .add("input", it.input());
      case SkippedInstance it ->
          row.add("code", it.failure().code().name()).add("detail", it.failure().message());
    };
  }

  public static Row describeCounts(BacktestCounts counts) {
    return new Row()
        .add("type", "summary")
        .add("instance_count", counts.instanceCount())
        .add("skipped_instance_count", counts.skippedInstanceCount())
        .add("input_count", counts.inputCount())
        .add("added_output_count", counts.addedOutputCount())
        .add("removed_output_count", counts.removedOutputCount())
        .add("unchanged_output_count", counts.unchangedOutputCount())
        .add("trap_count", counts.trapCount())
        .add("recorded_trap_count", counts.recordedTrapCount())
        .add("total_fuel", counts.totalFuel())
        .add("max_fuel", counts.maxFuel());
  }
}
