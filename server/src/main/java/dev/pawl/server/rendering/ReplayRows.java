package dev.pawl.server.rendering;

import dev.pawl.protocol.PartitionRequest.Destination;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.PartitionRequest.StepDetails;
import dev.pawl.protocol.PartitionRequest.StepOrigin;
import dev.pawl.protocol.PartitionRequest.StepOutput;
import java.util.AbstractList;
import java.util.List;

/** Describes the result of a replay, for both the command line and the HTTP API. */
public final class ReplayRows {
  private ReplayRows() {}

  /** Omits the steps. */
  public static Row describeReplay(String key, Replay replay) {
    StepOrigin origin = replay.origin();
    Row row =
        origin == null
            ? new Row().add("key", key)
            : new Row().add("key", origin.key()).add("previous_state", origin.previousState());
    return row.add("matches", replay.isMatch())
        .add("from_creation", replay.isFromCreation())
        .add("skipped_count", replay.skippedCount())
        .add("step_count", replay.stepCount())
        .add("replayed_state", replay.replayedState())
        .add("stored_state", replay.storedState());
  }

  public static List<Row> describeReplaySteps(Replay replay) {
    long firstNumber = replay.stepCount() - replay.steps().size() + 1;
    // A view, since the rows take several times the memory of the steps.
    return new AbstractList<>() {
      @Override
      public Row get(int index) {
        return describeReplayStep(firstNumber + index, replay.steps().get(index));
      }

      @Override
      public int size() {
        return replay.steps().size();
      }
    };
  }

  private static Row describeReplayStep(long number, ReplayStep step) {
    Row row =
        new Row()
            .add("step", number)
            .addTime("time", step.timeMillis())
            .add("callback", step.callback())
            .add("argument", step.argument())
            .add("module_version", step.moduleVersion())
            .add("state_size", step.stateSize())
            .add("output_count", step.outputCount())
            .add("matches", step.isMatch())
            .add("trap", step.trap())
            .add("input", step.input());
    StepDetails details = step.details();
    return details == null
        ? row
        : row.add("state", details.state())
            .add("timers", Rows.describeTimers(details.timers()))
            .add("outputs", details.outputs().stream().map(ReplayRows::describeOutput).toList())
            .add("logs", details.logLines());
  }

  private static Row describeOutput(StepOutput output) {
    Row row = new Row();
    if (output.destination() instanceof Destination(String stream, String key)) {
      row.add("destination_stream", stream).add("destination_key", key);
    }
    return row.add("payload", output.payload());
  }
}
