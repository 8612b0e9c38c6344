package dev.pawl.connectors;

import dev.pawl.client.NamedSource;
import dev.pawl.client.PawlClient;
import dev.pawl.client.SendCallback;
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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one Kafka partition's records for one stream through a named source, with their offsets as
 * sequences. After any failure it backs off, opens the source again, and resumes from its marks.
 * The source's thread calls it, and it never waits for Pawl.
 */
final class StreamSender {
  private static final Logger LOG = LoggerFactory.getLogger(StreamSender.class);
  private static final int MAX_IN_FLIGHT_RECORDS = 20_000;
  private static final long MIN_BACKOFF_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 5000;
  private static final Set<ErrorCode> UNROUTABLE_CODES =
      EnumSet.of(ErrorCode.NOT_FOUND, ErrorCode.INVALID_ARGUMENT, ErrorCode.PERMISSION_DENIED);
  private static final Set<ErrorCode> FATAL_CODES =
      EnumSet.of(ErrorCode.SOURCE_MISMATCH, ErrorCode.UNAUTHENTICATED, ErrorCode.PERMISSION_DENIED);

  private sealed interface State {}

  private record Closed(long reopenAtNanos) implements State {}

  /** The answer holds for the first {@code recordCount} records, which preceded the request. */
  private record Resolving(CompletableFuture<StreamDefinition> stream, int recordCount)
      implements State {}

  private record Opening(int streamId, CompletableFuture<NamedSource> source) implements State {}

  private record Sending(
      int streamId, NamedSource source, AtomicReference<@Nullable Failure> firstFailure)
      implements State {}

  private final SourceContext context;
  private final Route route;
  private final String sourceName;

  // Both are in offset order, and every sent record precedes every unsent one.
  private final Deque<PendingRecord> sent = new ArrayDeque<>();
  private final Deque<PendingRecord> unsent = new ArrayDeque<>();

  private State state = new Closed(System.nanoTime());
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private long bufferedBytes;

  StreamSender(SourceContext context, Route route, String sourceName) {
    this.context = context;
    this.route = route;
    this.sourceName = sourceName;
  }

  void add(PendingRecord pending) {
    unsent.addLast(pending);
    bufferedBytes += pending.sizeBytes;
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  /** Returns the lowest offset that is not acknowledged, or {@link Long#MAX_VALUE}. */
  long getFirstPendingOffset() {
    PendingRecord first = sent.isEmpty() ? unsent.peekFirst() : sent.peekFirst();
    return first == null ? Long.MAX_VALUE : first.record.offset();
  }

  /** Returns whether this sender has neither records nor an open source. */
  boolean isUnused() {
    return state instanceof Closed && bufferedBytes == 0;
  }

  /**
   * Takes one step. Flush the dead letters before the next: if the stream is created meanwhile, a
   * later record moves the mark past them, and a restart would take them for duplicates.
   */
  void advance() {
    while (!sent.isEmpty() && sent.getFirst().isAcknowledged) {
      bufferedBytes -= sent.removeFirst().sizeBytes;
      backoffMillis = MIN_BACKOFF_MILLIS;
    }
    try {
      state =
          switch (state) {
            case Closed closed ->
                System.nanoTime() - closed.reopenAtNanos() >= 0 ? resolveStream() : closed;
            case Resolving resolving ->
                resolving.stream().isDone() ? openSource(resolving) : resolving;
            case Opening opening -> opening.source().isDone() ? checkMarks(opening) : opening;
            case Sending sending -> sendRecords(sending);
          };
    } catch (PawlException e) {
      if (FATAL_CODES.contains(e.getCode())) {
        throw e;
      }
      state = backOff(e);
    }
  }

  private State resolveStream() {
    DescribeStream request = new DescribeStream(route.tenant(), route.stream());
    return new Resolving(context.client().call(Frames.CATALOG_GROUP, request), unsent.size());
  }

  private State openSource(Resolving resolving) {
    int streamId;
    try {
      streamId = PawlClient.await(resolving.stream()).id();
    } catch (PawlException e) {
      // A missing fixed stream is a configuration error, so its records wait for it.
      if (!UNROUTABLE_CODES.contains(e.getCode())
          || context.router() instanceof RecordRouter.Fixed) {
        throw e;
      }
      for (int index = 0; index < resolving.recordCount(); index++) {
        PendingRecord pending = unsent.removeFirst();
        context.deadLetters().write(pending.record, e.getCode() + ": " + e.getMessage());
        bufferedBytes -= pending.sizeBytes;
      }
      return new Closed(System.nanoTime());
    }
    return new Opening(streamId, context.producer().openSourceAsync(streamId, sourceName));
  }

  private State checkMarks(Opening opening) {
    NamedSource source = PawlClient.await(opening.source());
    for (SourceMark mark : source.getMarks()) {
      if (mark.sequence() != Sources.NO_SEQUENCE && mark.checksum() != context.topicChecksum()) {
        throw new PawlException(
            ErrorCode.SOURCE_MISMATCH,
            ("the topic was recreated: stream %s has offset %d of source %s from an earlier topic"
                    + " of that name; use another --name to read the new topic")
                .formatted(route, mark.sequence(), sourceName));
      }
    }
    return new Sending(opening.streamId(), source, new AtomicReference<>());
  }

  private State sendRecords(Sending sending) {
    Failure failure = sending.firstFailure().get();
    if (failure != null) {
      throw failure.toException();
    }
    while (!unsent.isEmpty()
        && sent.size() < MAX_IN_FLIGHT_RECORDS
        && trySend(sending, unsent.getFirst())) {
      sent.addLast(unsent.removeFirst());
    }
    return sending;
  }

  private boolean trySend(Sending sending, PendingRecord pending) {
    long offset = pending.record.offset();
    Partitioner partitioner = context.client().getRouting().partitioner();
    int partition =
        partitioner.getPartition(sending.streamId(), pending.key, 0, pending.key.length);
    // NamedSource expects a replay to include the mark's own record, which compaction may have
    // removed, so duplicates are skipped here.
    if (offset <= sending.source().getMarks().get(partition - 1).sequence()) {
      pending.isAcknowledged = true;
      return true;
    }
    SendCallback callback =
        (_, status, failure) -> {
          if (status.isAcknowledged()) {
            pending.isAcknowledged = true;
          } else {
            sending.firstFailure().compareAndSet(null, failure);
          }
        };
    return sending.source().trySend(offset, context.topicChecksum(), pending.message, callback, 0);
  }

  private State backOff(PawlException cause) {
    LOG.warn(
        "Source {} retries stream {} in {} ms: {}: {}",
        sourceName,
        route,
        backoffMillis,
        cause.getCode(),
        cause.getMessage());
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
    long reopenAtNanos = System.nanoTime() + Duration.ofMillis(backoffMillis).toNanos();
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    return new Closed(reopenAtNanos);
  }
}
