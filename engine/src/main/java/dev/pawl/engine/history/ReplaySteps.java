package dev.pawl.engine.history;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.history.copies.CallbackOutput;
import dev.pawl.engine.log.Invocation;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.PartitionRequest.StepDetails;
import dev.pawl.protocol.PartitionRequest.StepOutput;
import org.jspecify.annotations.Nullable;

/** Describes the callbacks that a replay has run. */
record ReplaySteps(StreamDirectory directory, boolean isVerbose) {
  private static final int OVERHEAD_BYTES = 64;

  /** {@code instance} is as the callback has left it. */
  ReplayStep describeStep(
      Invocation invocation,
      DetachedInstance instance,
      DetachedInstance.Result result,
      boolean isMatch) {
    return new ReplayStep(
        ReplayRequests.describeCallback(invocation.getCallback()),
        invocation.getArgument(),
        invocation.getTimeMillis(),
        invocation.getModuleVersion(),
        invocation.getInput().toByteArray(),
        instance.getState().length,
        result.outputs().size(),
        result.trap(),
        isMatch,
        describeDetails(instance, result));
  }

  private @Nullable StepDetails describeDetails(
      DetachedInstance instance, DetachedInstance.Result result) {
    if (!isVerbose) {
      return null;
    }
    return new StepDetails(
        instance.getState(),
        instance.getTimers(),
        CallbackOutput.listOutputs(result.effects()).stream()
            .map(
                output ->
                    new StepOutput(output.payload().array(), output.findDestination(directory)))
            .toList(),
        result.logLines());
  }

  static int getSizeBytes(ReplayStep step) {
    int sizeBytes =
        OVERHEAD_BYTES + step.input().length + (step.trap() == null ? 0 : 3 * step.trap().length());
    StepDetails details = step.details();
    if (details == null) {
      return sizeBytes;
    }
    for (StepOutput output : details.outputs()) {
      sizeBytes += OVERHEAD_BYTES + output.payload().length;
      sizeBytes += output.destination() == null ? 0 : 3 * output.destination().key().length();
    }
    for (String line : details.logLines()) {
      sizeBytes += OVERHEAD_BYTES + 3 * line.length();
    }
    return sizeBytes + details.state().length + OVERHEAD_BYTES * (2 + details.timers().size());
  }
}
