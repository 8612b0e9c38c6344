package dev.pawl.connectors;

import dev.pawl.client.NamedSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.SendCallback;
import dev.pawl.client.SendStatus;
import dev.pawl.connectors.DeliveryProgress.Bounds;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Frames;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one Kafka partition's records for one stream through a named source, with their {@link
 * LogPosition}s as sequences. After any failure it backs off, opens the source again, and resumes
 * from its marks. The source's thread calls it, and it never waits for Pawl.
 */
final class StreamSender {
  private static final Logger LOG = LoggerFactory.getLogger(StreamSender.class);
  private static final long MIN_BACKOFF_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 5000;
  private static final Set<ErrorCode> UNROUTABLE_CODES =
      EnumSet.of(ErrorCode.NOT_FOUND, ErrorCode.INVALID_ARGUMENT, ErrorCode.PERMISSION_DENIED);
  private static final Set<ErrorCode> FATAL_CODES =
      EnumSet.of(
          ErrorCode.CURSOR_EXPIRED,
          ErrorCode.CLUSTER_MISMATCH,
          ErrorCode.UNAUTHENTICATED,
          ErrorCode.PERMISSION_DENIED);

  private sealed interface State {}

  private record Closed(long reopenAtNanos) implements State {}

  /**
   * The answer holds for the records up to {@code lastPosition}, which preceded the request. {@code
   * followsHistoryId} says whether the partition's history id preceded it too.
   */
  private record Resolving(
      CompletableFuture<StreamDefinition> stream, long lastPosition, boolean followsHistoryId)
      implements State {}

  private record Resolved(int streamId) implements State {}

  private record Opening(int streamId, CompletableFuture<NamedSource> source) implements State {}

  private record Sending(
      int streamId,
      NamedSource source,
      long highestMarkPosition,
      Bounds earlierBounds,
      AtomicReference<@Nullable Failure> firstFailure)
      implements State {}

  private final SourceContext context;
  private final Route route;
  private final PartitionProgress progress;
  private final SourceOpener opener;
  private final StreamBindings bindings;
  private final RecordQueue queue = new RecordQueue();

  // The producer's thread updates these two.
  private final AtomicInteger unansweredCount = new AtomicInteger();

  /** The highest position that a mark or an answer says is, or may be, applied. */
  private final AtomicLong highestAppliedPosition = new AtomicLong(-1);

  private long highestSentPosition = -1;
  private State state = new Closed(System.nanoTime());
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private boolean hasUnflushedDeadLetters;

  StreamSender(
      SourceContext context,
      Route route,
      PartitionProgress progress,
      SourceOpener opener,
      StreamBindings bindings) {
    this.bindings = bindings;
    this.opener = opener;
    this.context = context;
    this.route = route;
    this.progress = progress;
  }

  Route getRoute() {
    return route;
  }

  RecordQueue getQueue() {
    return queue;
  }

  boolean isIdle() {
    return queue.isEmpty();
  }

  boolean isSending() {
    return state instanceof Sending;
  }

  boolean isClosed() {
    return state instanceof Closed;
  }

  /** Returns how far this sender has delivered the records of its stream's name. */
  Bounds getBounds() {
    long unansweredPosition = unansweredCount.get() > 0 ? highestSentPosition : -1;
    return new Bounds(
        Math.min(queue.getFirstPosition(), progress.getReadPosition()),
        Math.max(unansweredPosition, highestAppliedPosition.get()) + 1);
  }

  /** Returns whether nothing was acknowledged since the last failure. */
  boolean isBackingOff() {
    return backoffMillis > MIN_BACKOFF_MILLIS;
  }

  /**
   * Takes one step. Flush the dead letters before the next: if the stream is created meanwhile, a
   * later record moves the mark past them, and a restart would take them for duplicates.
   */
  void advance(long maxSentBytes) {
    if (queue.removeAcknowledged()) {
      backoffMillis = MIN_BACKOFF_MILLIS;
    }
    try {
      state =
          switch (state) {
            case Closed closed ->
                System.nanoTime() - closed.reopenAtNanos() >= 0 ? resolveStream(closed) : closed;
            case Resolving resolving ->
                resolving.stream().isDone() ? checkStream(resolving) : resolving;
            case Resolved resolved -> openSource(resolved);
            case Opening opening ->
                opening.source().isDone() && unansweredCount.get() == 0
                    ? checkMarks(opening)
                    : opening;
            case Sending sending -> sendRecords(sending, maxSentBytes);
          };
    } catch (PawlException e) {
      // A tenant can write the marks of its own streams, so they must not stop other streams.
      if (FATAL_CODES.contains(e.getCode())
          || (e.getCode() == ErrorCode.SOURCE_MISMATCH
              && context.router() instanceof RecordRouter.Fixed)) {
        throw e;
      }
      state = backOff(e);
    }
  }

  private State resolveStream(Closed closed) {
    Integer knownId = context.streamIdsByRoute().get(route);
    if (knownId != null) {
      return new Resolved(knownId);
    } else if (!context.requestPermits().tryAcquire()) {
      return closed;
    }
    return new Resolving(
        context
            .client()
            .call(Frames.CATALOG_GROUP, new DescribeStream(route.tenant(), route.stream()))
            .whenComplete((_, _) -> context.requestPermits().release()),
        queue.getLastUnsentPosition(),
        progress.hasHistoryId());
  }

  private State checkStream(Resolving resolving) {
    int streamId;
    try {
      streamId = PawlClient.await(resolving.stream()).id();
    } catch (PawlException e) {
      // A missing fixed stream is a configuration error, so its records wait for it.
      if (!UNROUTABLE_CODES.contains(e.getCode())
          || context.router() instanceof RecordRouter.Fixed) {
        throw e;
      }
      if (!resolving.followsHistoryId()) {
        // A restore of the stream causes a second read only if it changes the stored history id.
        return new Closed(System.nanoTime() + Duration.ofMillis(MIN_BACKOFF_MILLIS).toNanos());
      }
      if (!bindings.tryBindMissing(route, e.getCode() == ErrorCode.PERMISSION_DENIED, getBounds())
          || !bindings.getDeliveryLimit().allowsDelivery(resolving.lastPosition())) {
        return resolving;
      }
      backoffMillis = MIN_BACKOFF_MILLIS;
      queue.resumeReread();
      for (PendingRecord pending = queue.peekUnsent();
          pending != null && pending.position <= resolving.lastPosition();
          pending = queue.peekUnsent()) {
        String prefix =
            bindings.mayBeApplied(route, pending.position)
                ? "OUTCOME_UNKNOWN: an earlier read may have applied this record; "
                : "";
        bindings.addDelivery(pending.position);
        context.deadLetters().write(pending.record, prefix + e.getCode() + ": " + e.getMessage());
        queue.removeUnsent();
      }
      return new Closed(System.nanoTime());
    }
    context.streamIdsByRoute().put(route, streamId);
    return new Resolved(streamId);
  }

  private State openSource(Resolved resolved) {
    CompletableFuture<NamedSource> source = opener.tryOpen(resolved.streamId());
    return source == null ? resolved : new Opening(resolved.streamId(), source);
  }

  private State checkMarks(Opening opening) {
    NamedSource source = PawlClient.await(opening.source());
    progress.checkMarks(route, source.getMarks());
    long highestMarkPosition =
        source.getMarks().stream().mapToLong(SourceMark::sequence).max().orElseThrow();
    Bounds earlierBounds =
        bindings.tryBindStream(
            route,
            context.client().getRouting().partitioner(),
            opening.streamId(),
            source.getMarks().stream().anyMatch(mark -> !mark.listMessages().isEmpty()),
            getBounds());
    if (earlierBounds == null) {
      return opening;
    }
    highestAppliedPosition.accumulateAndGet(highestMarkPosition, Math::max);
    return new Sending(
        opening.streamId(), source, highestMarkPosition, earlierBounds, new AtomicReference<>());
  }

  private State sendRecords(Sending sending, long maxSentBytes) {
    Failure failure = sending.firstFailure().get();
    if (failure != null) {
      throw failure.toException();
    }
    if (queue.getSentBytes() < maxSentBytes) {
      queue.resumeReread();
    }
    Bounds earlierBounds = sending.earlierBounds();
    for (PendingRecord pending = queue.peekUnsent();
        pending != null && queue.getSentBytes() < maxSentBytes;
        pending = queue.peekUnsent()) {
      long markPosition = findMarkPosition(sending, pending);
      if (pending.position <= markPosition) {
        skipDuplicate(pending, LogPosition.getEpoch(markPosition));
      } else if (pending.position < earlierBounds.settledEnd()) {
        skipDuplicate(pending, LogPosition.getEpoch(earlierBounds.settledEnd()));
      } else if (pending.position < earlierBounds.unknownEnd()) {
        rejectUnsent(
            pending,
            "OUTCOME_UNKNOWN: stream %s is new, and this record may have been applied to an earlier stream of that name, or be a dead letter already"
                .formatted(route));
      } else if (bindings.getDeliveryLimit().allowsDelivery(pending.position)
          && trySend(sending, pending)) {
        queue.markSent();
      } else {
        break;
      }
    }
    return sending;
  }

  private long findMarkPosition(Sending sending, PendingRecord pending) {
    if (pending.position > sending.highestMarkPosition()) {
      return Sources.NO_SEQUENCE;
    }
    Partitioner partitioner = context.client().getRouting().partitioner();
    int partition = partitioner.getPartition(sending.streamId(), pending.key);
    return sending.source().getMarks().get(partition - 1).sequence();
  }

  /**
   * {@link NamedSource} would expect a replay to include the mark's own record, which compaction or
   * truncation may have removed. A record below the mark was applied if it was in the mark's log.
   */
  private void skipDuplicate(PendingRecord pending, int markEpoch) {
    if (LogPosition.getEpoch(pending.position) != markEpoch
        && !progress.getLog().hasEpoch(markEpoch)) {
      String reason =
          "OUTCOME_UNKNOWN: Pawl has applied records of leader epoch %d, which Kafka has lost, and may or may not have applied this one"
              .formatted(markEpoch);
      rejectUnsent(pending, reason);
    } else {
      queue.removeUnsent();
    }
  }

  private void rejectUnsent(PendingRecord pending, String reason) {
    context.deadLetters().write(pending.record, reason);
    hasUnflushedDeadLetters = true;
    queue.removeUnsent();
  }

  private boolean trySend(Sending sending, PendingRecord pending) {
    if (hasUnflushedDeadLetters) {
      context.deadLetters().flush();
      hasUnflushedDeadLetters = false;
    }
    SendCallback callback =
        (_, status, failure) -> {
          if (status.isAcknowledged()) {
            pending.isAcknowledged = true;
          } else {
            sending.firstFailure().compareAndSet(null, failure);
          }
          if (status != SendStatus.REJECTED) {
            highestAppliedPosition.accumulateAndGet(pending.position, Math::max);
          }
          unansweredCount.decrementAndGet();
        };
    if (!sending
        .source()
        .trySend(pending.position, progress.getTopicChecksum(), pending.message, callback, 0)) {
      return false;
    }
    unansweredCount.incrementAndGet();
    highestSentPosition = pending.position;
    bindings.addDelivery(pending.position);
    return true;
  }

  private State backOff(PawlException cause) {
    LOG.warn(
        "Source {} retries stream {} in {} ms: {}: {}",
        progress.getSourceName(),
        route,
        backoffMillis,
        cause.getCode(),
        cause.getMessage());
    queue.rewind();
    context.streamIdsByRoute().remove(route);
    long reopenAtNanos = System.nanoTime() + Duration.ofMillis(backoffMillis).toNanos();
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    return new Closed(reopenAtNanos);
  }
}
