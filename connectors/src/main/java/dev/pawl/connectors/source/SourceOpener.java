package dev.pawl.connectors.source;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.NamedSource;
import dev.pawl.client.SourceGroup;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.routing.StreamRouting;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Opens the named sources of one Kafka partition: at first those of all streams together, and after
 * a failure that of one stream. The source's thread calls it.
 */
final class SourceOpener {
  /** {@code group} has supplied {@code source}, and is {@code allStreams} or a later open. */
  record OpenedSource(NamedSource source, SourceGroup group, SourceGroup allStreams) {}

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
  @Nullable CompletableFuture<OpenedSource> tryOpen(int streamId, boolean isAfterFailure) {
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
    SourceGroup all = group.resultNow();
    NamedSource source = all.takeSource(routing);
    if (source != null) {
      return CompletableFuture.completedFuture(new OpenedSource(source, all, all));
    }
    CompletableFuture<SourceGroup> oneStream = tryOpenGroup(streamId, isAfterFailure);
    return oneStream == null
        ? null
        : oneStream.thenApply(
            opened -> new OpenedSource(requireNonNull(opened.takeSource(routing)), opened, all));
  }

  /**
   * Returns the {@link HistoryMonitor history id} that {@code opened} has seen. A loss outside its
   * stream's partitions is left to the monitor, which replaces this opener.
   *
   * <p>Only the original partitions count restores, and the stream may be in none of them. So after
   * a restore this throws, and the next {@link #tryOpen} asks every partition again.
   */
  long computeHistoryId(OpenedSource opened) {
    if (opened.group().hasLaterRestoreThan(opened.allStreams())) {
      if (allStreams != null
          && allStreams.state() == Future.State.SUCCESS
          && allStreams.resultNow().equals(opened.allStreams())) {
        allStreams = null;
      }
      throw new PawlException(
          ErrorCode.UNAVAILABLE, "a restore has finished since the source was opened");
    }
    NamedSource source = opened.source();
    return source.getMarks().stream().mapToLong(SourceMark::historyEpoch).sum()
        + opened.allStreams().sumOtherHistoryEpochs(source.getRouting().slices());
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
