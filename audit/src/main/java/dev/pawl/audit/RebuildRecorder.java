package dev.pawl.audit;

import static dev.pawl.audit.PipelineRecorder.FIRST_STREAM;
import static dev.pawl.audit.PipelineRecorder.MODULE;
import static dev.pawl.audit.PipelineRecorder.SECOND_STREAM;

import dev.pawl.audit.checkers.PipelineChecker;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.Report;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PawlException;
import java.util.Set;

/**
 * Rebuilds the stages of a {@link PipelineRecorder} under load. All their versions count alike, so
 * no state may change, and {@link PipelineChecker} finds a message that a rebuild loses or repeats.
 */
record RebuildRecorder(Workload workload) {
  /** The documented results of a lost history, and of a concurrent change of the module. */
  private static final Set<ErrorCode> EXPECTED_CODES =
      Set.of(ErrorCode.HISTORY_EXPIRED, ErrorCode.GENERATION_MISMATCH);

  void rebuildStage() {
    String stream = Workload.drawBelow(2) == 0 ? FIRST_STREAM : SECOND_STREAM;
    try {
      workload
          .client
          .getAdmin()
          .rebuildInstances(
              workload.tenant,
              stream,
              MODULE,
              /* isDryRun= */ false,
              RebuildConfig.CURRENT,
              this::checkResult);
    } catch (PawlException e) {
      recordFailure(e.toFailure());
    }
  }

  private void checkResult(RebuildResult result) {
    switch (result) {
      case NotRebuilt refusal -> recordFailure(refusal.failure());
      case Rebuilt rebuilt when rebuilt.isChanged() ->
          workload.history.violations.add(
              Promise.REBUILD_MATCHES,
              "%s had count %d, and was rebuilt to %d"
                  .formatted(
                      rebuilt.before().key(),
                      Report.decodeState(rebuilt.before().state()),
                      Report.decodeState(rebuilt.after().state())));
      case Rebuilt _ -> workload.history.incrementCounter("rebuild.CONFIRMED");
    }
  }

  private void recordFailure(Failure failure) {
    if (EXPECTED_CODES.contains(failure.code())) {
      workload.history.incrementCounter("rebuild." + failure.code());
    } else {
      workload.recordError("rebuild", failure.code().name(), failure.message());
    }
  }
}
