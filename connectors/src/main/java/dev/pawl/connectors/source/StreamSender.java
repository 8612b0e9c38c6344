package dev.pawl.connectors.source;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.NamedSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.SendCallback;
import dev.pawl.client.SendStatus;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.position.PartitionProgress;
import dev.pawl.connectors.source.SourceOpener.OpenedSource;
import dev.pawl.protocol.CatalogRequest.ResolveRoute;
import dev.pawl.protocol.CatalogRequest.RouteTarget;
import dev.pawl.protocol.CatalogRequest.SetSourceStart;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.MarkedMessage;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ConnectorBinding.SourceStart;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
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
      CompletableFuture<RouteTarget> target, long lastPosition, boolean followsHistoryId)
      implements State {}

  private record Resolved(RouteTarget target) implements State {}

  private record Opening(RouteTarget target, CompletableFuture<OpenedSource> source)
      implements State {}

  /** A namesake has no start, and only a member that still owns the partition can find it. */
  private record ConfirmingOwner(RouteTarget target, NamedSource source, long commitCount)
      implements State {}

  private record Binding(NamedSource source, CompletableFuture<SourceStart> start)
      implements State {}

  private record Sending(
      int streamId,
      NamedSource source,
      long highestMarkPosition,
      RecordFilter filter,
      AtomicReference<@Nullable Failure> firstFailure)
      implements State {}

  private final SourceContext context;
  private final Route route;
  private final PartitionProgress progress;
  private final SourceOpener opener;
  private final LegacyBindings legacyBindings;
  private final RecordQueue queue = new RecordQueue();

  // The producer's thread updates these two.
  private final AtomicInteger unansweredCount = new AtomicInteger();

  /** The highest position that a mark or an answer says is, or may be, applied. */
  private final AtomicLong highestAppliedPosition = new AtomicLong(-1);

  private State state = new Closed(System.nanoTime());
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private boolean hasUnflushedDeadLetters;
  private boolean isStreamMissing;
  private boolean hasPassedMarks;

  StreamSender(
      SourceContext context,
      Route route,
      PartitionProgress progress,
      SourceOpener opener,
      LegacyBindings legacyBindings) {
    this.legacyBindings = legacyBindings;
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
    return getFirstPosition() == LogPosition.NONE;
  }

  /** Returns the lowest position that a restart must read again, or {@link LogPosition#NONE}. */
  long getFirstPosition() {
    return Math.min(queue.getFirstPosition(), getUnverifiedPosition());
  }

  private long getUnverifiedPosition() {
    return state instanceof Sending sending
        ? sending.filter().getUnverifiedPosition()
        : LogPosition.NONE;
  }

  /** Returns whether every mark that can still skip a record was written by this sender. */
  boolean hasPassedMarks() {
    return hasPassedMarks
        || (state instanceof Sending sending && sending.filter().hasPassedMarks());
  }

  boolean isStreamMissing() {
    return isStreamMissing;
  }

  boolean isClosed() {
    return state instanceof Closed;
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
                resolving.target().isDone() ? checkStream(resolving) : resolving;
            case Resolved resolved -> openSource(resolved);
            case Opening opening ->
                opening.source().isDone() && unansweredCount.get() == 0
                    ? checkMarks(opening)
                    : opening;
            case ConfirmingOwner confirming -> findStart(confirming);
            case Binding binding -> binding.start().isDone() ? finishBinding(binding) : binding;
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
    RouteTarget known = context.targetsByRoute().get(route);
    if (known != null) {
      return new Resolved(known);
    } else if (!context.requestPermits().tryAcquire()) {
      return closed;
    }
    boolean writesDeadLetters = !(context.router() instanceof RecordRouter.Fixed);
    return new Resolving(
        context
            .client()
            .call(
                Routing.CATALOG_GROUP,
                new ResolveRoute(
                    route.tenant(), route.stream(), progress.getSourcePrefix(), writesDeadLetters))
            .thenCompose(this::learnOrigin)
            .whenComplete((_, _) -> context.requestPermits().release()),
        queue.getLastUnsentPosition(),
        progress.hasHistoryId());
  }

  /** The client needs a restored stream's hash function, and the tenant of every stream. */
  private CompletableFuture<RouteTarget> learnOrigin(RouteTarget target) {
    return context
        .client()
        .learnOrigins(Stream.ofNullable(target.stream()).toList())
        .thenApply(_ -> target);
  }

  private State checkStream(Resolving resolving) {
    RouteTarget target = PawlClient.await(resolving.target());
    Failure refusal = target.refusal();
    if (refusal == null) {
      context.targetsByRoute().put(route, target);
      return new Resolved(target);
    } else if (context.router() instanceof RecordRouter.Fixed) {
      // A missing fixed stream is a configuration error, so its records wait for it.
      isStreamMissing = true;
      if (unansweredCount.get() == 0) {
        progress.getDeliveryBound().onRefusedFrom(getDeliveredEnd());
      }
      throw refusal.toException();
    } else if (!resolving.followsHistoryId()) {
      // A restore of the stream causes a second read only if it changes the stored history id.
      return new Closed(System.nanoTime() + Duration.ofMillis(MIN_BACKOFF_MILLIS).toNanos());
    } else if (!progress.getDeliveryBound().tryDeliver(resolving.lastPosition())) {
      return resolving;
    }
    backoffMillis = MIN_BACKOFF_MILLIS;
    queue.resumeReread();
    long appliedEnd =
        Math.max(progress.getDeliveryBound().getEarlierEnd(), highestAppliedPosition.get() + 1);
    for (PendingRecord pending = queue.peekUnsent();
        pending != null && pending.position <= resolving.lastPosition();
        pending = queue.peekUnsent()) {
      if (target.isAfterRemoval()
          && progress.wasDelivered(pending.position, /* deliveredOffset= */ 0)
          && progress.isInLogOf(pending.position, progress.getSettledEnd())) {
        queue.removeUnsent();
      } else {
        if (refusal.code() != ErrorCode.NOT_FOUND) {
          progress.onOutOfReach(pending.position);
        }
        String prefix =
            pending.position < appliedEnd
                ? "OUTCOME_UNKNOWN: an earlier read may have applied this record; "
                : "";
        rejectUnsent(pending, prefix + refusal.code() + ": " + refusal.message());
      }
    }
    return new Closed(System.nanoTime());
  }

  private State openSource(Resolved resolved) {
    isStreamMissing = false;
    CompletableFuture<OpenedSource> source =
        opener.tryOpen(resolved.target().getStreamId(), isBackingOff());
    return source == null ? resolved : new Opening(resolved.target(), source);
  }

  private State checkMarks(Opening opening) {
    OpenedSource opened = PawlClient.await(opening.source());
    NamedSource source = opened.source();
    source.disableGapRecords();
    long historyId = opener.computeHistoryId(opened);
    progress.checkMarks(route, source.getMarks(), historyId);
    if (context.router() instanceof RecordRouter.Fixed) {
      context.streamHistories().saveHistory(historyId, opened.group(), source.getRouting());
    }
    RouteTarget target = opening.target();
    SourceStart stored = findOwnStart(target);
    if (stored != null) {
      return stored.isReleased()
          ? new ConfirmingOwner(target, source, progress.getDeliveryBound().requestCommit())
          : startSending(target.getStreamId(), source, stored);
    }
    target =
        legacyBindings.mergeWith(
            target, route, progress.getSourceName(), context.client().getRouting().partitioner());
    SourceStart imported = findOwnStart(target);
    if (imported != null) {
      return storeStart(source, imported);
    }
    return target.isNamesake()
        ? new ConfirmingOwner(target, source, progress.getDeliveryBound().requestCommit())
        : startSending(target.getStreamId(), source, null);
  }

  private @Nullable SourceStart findOwnStart(RouteTarget target) {
    String sourceName = progress.getSourceName();
    return target.starts().stream()
        .filter(start -> start.source().equals(sourceName))
        .findAny()
        .orElse(null);
  }

  private State findStart(ConfirmingOwner confirming) {
    if (progress.getDeliveryBound().getCommitCount() < confirming.commitCount()) {
      return confirming;
    }
    // Marks show that the stream has had records before, which it could lose again.
    boolean hasMarks =
        confirming.source().getMarks().stream().anyMatch(mark -> !mark.listMessages().isEmpty());
    return storeStart(
        confirming.source(),
        progress.createStreamStart(
            confirming.target().getStreamId(),
            getDeliveredEnd(),
            confirming.target().isAfterRemoval() && !hasMarks,
            requireNonNull(confirming.target().stream()).isRestored(),
            /* wasReleased= */ findOwnStart(confirming.target()) != null));
  }

  /** Returns the end of this member's deliveries under the name, once every send is answered. */
  private long getDeliveredEnd() {
    long firstPosition = Math.min(queue.getFirstPosition(), progress.getReadPosition());
    return Math.max(firstPosition, highestAppliedPosition.get() + 1);
  }

  private State storeStart(NamedSource source, SourceStart start) {
    context.targetsByRoute().remove(route);
    return new Binding(
        source, context.client().call(Routing.CATALOG_GROUP, new SetSourceStart(start)));
  }

  private State finishBinding(Binding binding) {
    SourceStart start = PawlClient.await(binding.start());
    return startSending(start.streamId(), binding.source(), start);
  }

  private State startSending(int streamId, NamedSource source, @Nullable SourceStart start) {
    long highestMarkPosition = RecordFilter.findHighestPosition(source.getMarks());
    highestAppliedPosition.accumulateAndGet(highestMarkPosition, Math::max);
    return new Sending(
        streamId,
        source,
        highestMarkPosition,
        new RecordFilter(route, progress, source.getMarks(), start),
        new AtomicReference<>());
  }

  private State sendRecords(Sending sending, long maxSentBytes) {
    Failure failure = sending.firstFailure().get();
    if (failure != null) {
      throw failure.toException();
    }
    if (queue.getSentBytes() < maxSentBytes) {
      queue.resumeReread();
    }
    for (PendingRecord pending = queue.peekUnsent();
        pending != null && queue.getSentBytes() < maxSentBytes;
        pending = queue.peekUnsent()) {
      // NamedSource would expect a replay to include the mark's own record, which may be gone.
      switch (sending.filter().decide(pending, findCoveringMarks(sending, pending))) {
        case RecordFilter.Skip() -> queue.removeUnsent();
        case RecordFilter.Reject(String reason) -> rejectUnsent(pending, reason);
        case RecordFilter.Send() -> {
          if (!progress.getDeliveryBound().tryDeliver(pending.position)
              || !trySend(sending, pending)) {
            return sending;
          }
          queue.markSent();
        }
      }
    }
    if (queue.isEmpty()) {
      sending.filter().verifyMarksBefore(progress.getReadPosition());
    }
    return sending;
  }

  private List<MarkedMessage> findCoveringMarks(Sending sending, PendingRecord pending) {
    if (pending.position > sending.highestMarkPosition()) {
      return List.of();
    }

    long keyHash = sending.source().getRouting().computeKeyHash(pending.key, 0, pending.key.length);
    SourceMark mark = sending.source().getMark(keyHash);
    return RecordFilter.findCoveringMarks(mark, keyHash, pending.position);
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
        .trySend(
            pending.position,
            sending.filter().computeChecksum(pending),
            pending.message,
            callback,
            0)) {
      return false;
    }
    unansweredCount.incrementAndGet();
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
    hasPassedMarks = hasPassedMarks();
    queue.rewind();
    if (getUnverifiedPosition() != LogPosition.NONE) {
      queue.rereadFrom(getFirstPosition());
    }
    context.targetsByRoute().remove(route);
    long reopenAtNanos = System.nanoTime() + Duration.ofMillis(backoffMillis).toNanos();
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    return new Closed(reopenAtNanos);
  }
}
