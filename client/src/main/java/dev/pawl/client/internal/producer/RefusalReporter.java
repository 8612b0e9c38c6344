package dev.pawl.client.internal.producer;

import dev.pawl.client.internal.message.BatchResult;
import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.protocol.NodeRequest.HoldTimers;
import dev.pawl.protocol.NodeRequest.ReportRefusal;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Has a stream's timers held in every partition, when one partition keeps a sender's messages from
 * the others. A failed report changes no result.
 */
record RefusalReporter(ClusterClient client, int streamId) {
  private static final Duration TIMEOUT = Duration.ofMillis(HoldTimers.INTERVAL_MILLIS);

  /** Reports in each interval until {@code step} completes, since its refusals are retried. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void reportWhilePending(CompletableFuture<?> step) {
    var timer =
        client
            .getScheduler()
            .schedule(
                () -> {
                  if (!step.isDone()) {
                    sendReport();
                    reportWhilePending(step);
                  }
                },
                HoldTimers.INTERVAL_MILLIS);
    step.whenComplete((result, error) -> timer.cancel(false));
  }

  /** Returns the result of {@code step}, once a failure that a retry may avoid is reported. */
  <T> CompletableFuture<T> reportFailure(CompletableFuture<T> step) {
    return step.exceptionallyCompose(
        error ->
            (error instanceof CompletionException ? error.getCause() : error)
                        instanceof PawlException cause
                    && cause.getCode().isTemporary()
                ? sendReport().thenCompose(isTaken -> step)
                : step);
  }

  /** Like {@link #reportFailure}, for a batch that its sender repeats as a whole. */
  CompletableFuture<List<BatchResult>> reportFailedMessages(
      CompletableFuture<List<BatchResult>> batch) {
    return batch.thenCompose(
        results ->
            results.stream()
                    .anyMatch(it -> it.failure() != null && it.failure().code().isTemporary())
                ? sendReport().thenCompose(isTaken -> batch)
                : batch);
  }

  /** Completes with whether a node has taken the report. */
  private CompletableFuture<Boolean> sendReport() {
    return CompletableFuture.completedFuture(new ReportRefusal(streamId))
        .thenCompose(report -> client.callAnyNode(report, TIMEOUT))
        .handle((done, error) -> error == null);
  }
}
