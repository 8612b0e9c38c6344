package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.HistoryEpoch;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Watches Pawl's <em>history id</em>: the sum of its partitions' history epochs, which rises
 * whenever an operator's override may have lost acknowledged messages. A stream with new records
 * learns it from its marks, and this class serves the others. The source's thread calls it, and it
 * never waits for Pawl.
 */
final class HistoryMonitor {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final PawlClient client;
  private @Nullable CompletableFuture<List<HistoryEpoch>> request;
  private long nextRequestNanos = System.nanoTime();

  HistoryMonitor(PawlClient client) {
    this.client = client;
  }

  static long computeHistoryId(List<SourceMark> marks) {
    return marks.stream().mapToLong(SourceMark::historyEpoch).sum();
  }

  /** Returns the history id once in each interval, unless Pawl has not answered. */
  OptionalLong pollHistoryId() {
    if (request == null && System.nanoTime() - nextRequestNanos >= 0) {
      request = client.callPartitions(new GetHistoryEpoch());
    }
    CompletableFuture<List<HistoryEpoch>> answered = request;
    if (answered == null || !answered.isDone()) {
      return OptionalLong.empty();
    }
    request = null;
    nextRequestNanos = System.nanoTime() + INTERVAL.toNanos();
    return answered.isCompletedExceptionally()
        ? OptionalLong.empty()
        : OptionalLong.of(answered.join().stream().mapToLong(HistoryEpoch::epoch).sum());
  }
}
