package dev.pawl.connectors;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.NamedSource;
import dev.pawl.client.SourceGroup;
import dev.pawl.protocol.PartitionRequest;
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

  /** Returns null if the caller must ask again later. */
  @Nullable CompletableFuture<NamedSource> tryOpen(int streamId) {
    CompletableFuture<SourceGroup> group = allStreams;
    if (group == null) {
      allStreams = tryOpenGroup(PartitionRequest.ALL_STREAMS);
      return null;
    } else if (!group.isDone()) {
      return null;
    } else if (group.isCompletedExceptionally()) {
      allStreams = null;
      return CompletableFuture.failedFuture(group.exceptionNow());
    }
    NamedSource source = group.resultNow().takeSource(streamId);
    if (source != null) {
      return CompletableFuture.completedFuture(source);
    }
    CompletableFuture<SourceGroup> oneStream = tryOpenGroup(streamId);
    return oneStream == null
        ? null
        : oneStream.thenApply(opened -> requireNonNull(opened.takeSource(streamId)));
  }

  private @Nullable CompletableFuture<SourceGroup> tryOpenGroup(int streamId) {
    Semaphore permits = context.requestPermits();
    return permits.tryAcquire()
        ? context
            .producer()
            .openSourceGroup(streamId, sourceName)
            .whenComplete((_, _) -> permits.release())
        : null;
  }
}
