package dev.pawl.connectors.source;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.NamedSource;
import dev.pawl.client.SourceGroup;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.routing.StreamRouting;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Opens the named sources of one Kafka partition: at first those of all streams together, and after
 * a failure that of one stream. The source's thread calls it.
 */
final class SourceOpener {
  private final SourceContext context;
  private final String sourceName;
  private @Nullable CompletableFuture<SourceGroup> allStreams;

  SourceOpener(SourceContext context, String sourceName) {
    this.context = context;
    this.sourceName = sourceName;
  }

  /**
   * Returns null if the caller must ask again later.
   *
   * @param isAfterFailure holds the stream's timers, since its records wait in every partition
   */
  @Nullable CompletableFuture<NamedSource> tryOpen(int streamId, boolean isAfterFailure) {
    CompletableFuture<SourceGroup> group = allStreams;
    if (group == null) {
      allStreams = tryOpenGroup(PartitionRequest.ALL_STREAMS, /* isAfterFailure= */ false);
      return null;
    } else if (!group.isDone()) {
      return null;
    } else if (group.isCompletedExceptionally()) {
      allStreams = null;
      return CompletableFuture.failedFuture(group.exceptionNow());
    }
    StreamRouting routing = context.client().getStreamRouting(streamId);
    NamedSource source = group.resultNow().takeSource(routing);
    if (source != null) {
      return CompletableFuture.completedFuture(source);
    }
    CompletableFuture<SourceGroup> oneStream = tryOpenGroup(streamId, isAfterFailure);
    return oneStream == null
        ? null
        : oneStream.thenApply(opened -> requireNonNull(opened.takeSource(routing)));
  }

  /**
   * Returns the {@link HistoryMonitor history id} that a source of {@link #tryOpen} has seen. A
   * change outside its stream's partitions is left to the monitor, which replaces this opener.
   */
  long computeHistoryId(NamedSource source) {
    return source.getMarks().stream().mapToLong(SourceMark::historyEpoch).sum()
        + requireNonNull(allStreams)
            .resultNow()
            .sumOtherHistoryEpochs(source.getRouting().slices());
  }

  private @Nullable CompletableFuture<SourceGroup> tryOpenGroup(
      int streamId, boolean isAfterFailure) {
    Semaphore permits = context.requestPermits();
    if (!permits.tryAcquire()) {
      return null;
    }
    CompletableFuture<SourceGroup> group =
        isAfterFailure
            ? context.producer().reopenSourceGroup(streamId, sourceName)
            : context.producer().openSourceGroup(streamId, sourceName);
    return group.whenComplete((_, _) -> permits.release());
  }
}
