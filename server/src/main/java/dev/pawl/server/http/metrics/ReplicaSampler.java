package dev.pawl.server.http.metrics;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.server.core.Node;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every loop for the status of its replicas. Requests share a sample, so health checks, which
 * need no token, cannot load the loops. Thread-safe.
 */
public final class ReplicaSampler {
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long TIMEOUT_SECONDS = 5;

  private final Node node;
  private final List<? extends Executor> loops;
  private @Nullable CompletableFuture<List<ReplicaStatus>> sample;
  private long sampledAtNanos;

  public ReplicaSampler(Node node, List<? extends Executor> loops) {
    this.node = node;
    this.loops = loops;
  }

  /** Fails with {@link ErrorCode#UNAVAILABLE} if a loop does not answer. */
  public List<ReplicaStatus> getStatuses() {
    try {
      return getSample().copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException _) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "an event loop did not answer within " + TIMEOUT_SECONDS + " s");
    }
  }

  private synchronized CompletableFuture<List<ReplicaStatus>> getSample() {
    if (sample == null || (sample.isDone() && System.nanoTime() - sampledAtNanos > MAX_AGE_NANOS)) {
      sampledAtNanos = System.nanoTime();
      sample = CompletableFuture.completedFuture(List.of());
      for (int index = 0; index < loops.size(); index++) {
        sample =
            sample.thenCombine(
                CompletableFuture.supplyAsync(
                    node.getLoop(index)::getReplicaStatuses, loops.get(index)),
                (left, right) -> Stream.concat(left.stream(), right.stream()).toList());
      }
    }
    return sample;
  }
}
