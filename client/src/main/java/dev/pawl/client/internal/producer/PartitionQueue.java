package dev.pawl.client.internal.producer;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.transport.Connection;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.Router;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A producer's batches for one partition, from the open one to those in flight. After a failure of
 * a whole frame, it probes for the leader with one batch at a time, and then resends the rest in
 * order. The producer's lock guards it.
 */
final class PartitionQueue {
  /** A batch in flight is compacted once less than this fraction of it is unanswered. */
  private static final int COMPACTION_RATIO = 2;

  /** How long an unanswered probe, which may be a backlogged tenant's, delays the next batch. */
  private static final int PROBE_INTERVAL_MILLIS = 40;

  /** After this many frames with no answer, a batch that is not full waits to grow. */
  private static final int MAX_SENT_SINCE_ANSWER = 8;

  /** How long such a batch waits, or one whose connection is congested. */
  private static final int SLOW_NODE_INTERVAL_MILLIS = 5;

  /**
   * Short enough to learn of a failure before messages expire. It doubles with each, up to 16 s.
   */
  private static final int EPOCH_TIMEOUT_MILLIS = 500;

  private static final int MAX_EPOCH_TIMEOUT_SHIFT = 5;

  private final int partition;
  private final Router router;
  private final SourceEpochs epochs;
  private final PendingSends pendingSends;
  private final BatchPool pool;
  private final Consumer<Runnable> senderExecutor;
  private final PriorityQueue<Batch> queued =
      new PriorityQueue<>(Comparator.comparingLong(batch -> batch.serialNumber));
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();

  /** The newest queued batch, while it still takes messages. */
  private @Nullable Batch openBatch;

  private int lastBatchBytes;

  /** Rises with each counted failure, so that batches sent together count as one failure. */
  private long round;

  private boolean isFetchingEpoch;
  private int sentSinceAnswerCount;
  private long sentAtMillis;
  private int failureCount;
  private long retryAtMillis;
  private @Nullable Failure lastFailure;

  /** {@code senderExecutor} runs a task on the producer's thread, under its lock. */
  PartitionQueue(
      int partition,
      Router router,
      SourceEpochs epochs,
      PendingSends pendingSends,
      BatchPool pool,
      Consumer<Runnable> senderExecutor) {
    this.partition = partition;
    this.router = router;
    this.epochs = epochs;
    this.pendingSends = pendingSends;
    this.pool = pool;
    this.senderExecutor = senderExecutor;
  }

  Batch getOpenBatch() {
    if (openBatch == null || openBatch.isFull() || openBatch.isNearCapacity()) {
      int expectedBytes =
          openBatch == null ? lastBatchBytes * 3 / 2 : openBatch.getBody().getSize() * 4;
      openBatch = pool.acquire(Math.min(expectedBytes, Batch.TARGET_BYTES));
      queued.add(openBatch);
    }
    return openBatch;
  }

  boolean hasQueuedBatch() {
    return !queued.isEmpty();
  }

  void append(DetachedMessage message) {
    if (message.callback() instanceof SequencedSend send) {
      MessageCursor cursor =
          new MessageCursor().wrap(message.encoded(), 0, message.encoded().length);
      cursor.advance();
      cursor.setChecksum(send.createOrderTag());
    }
    Batch batch = getOpenBatch();
    batch.getBody().writeRaw(message.encoded(), 0, message.encoded().length);
    batch.noteHeader(message.epoch(), message.previousSequence());
    int flags =
        (message.mayBeApplied() ? Batch.MAY_BE_APPLIED : 0)
            | (message.sourcePartition().batchedCount++ == 0 ? Batch.FIRST_OF_SOURCE_PARTITION : 0);
    batch.add(
        message.sourcePartition(),
        message.callback(),
        message.tag(),
        message.deadlineMillis(),
        flags);
  }

  /**
   * Passes the oldest queued batch to its connection, if it may be sent now.
   *
   * @param unflushed receives that connection
   * @return when to call again if no answer arrives first, or {@link Long#MAX_VALUE}
   */
  long transmit(long nowMillis, Set<Connection> unflushed) {
    Batch batch = queued.peek();
    if (batch == null) {
      return Long.MAX_VALUE;
    }
    boolean isHeldToGrow =
        batch == openBatch && !batch.isFull() && sentSinceAnswerCount >= MAX_SENT_SINCE_ANSWER;
    long dueMillis =
        Math.max(retryAtMillis, isHeldToGrow ? sentAtMillis + SLOW_NODE_INTERVAL_MILLIS : 0);
    if (nowMillis < dueMillis) {
      return dueMillis;
    }
    if (batch.needsEpoch() && !tryAssignEpoch(batch, nowMillis)) {
      return Long.MAX_VALUE;
    }
    Router.Route route = chooseRoute();
    Connection connection = route.connection();
    if (connection != null && connection.isReady() && connection.isCongested()) {
      return nowMillis + SLOW_NODE_INTERVAL_MILLIS;
    }
    dequeueOldest();
    Set<String> tokenIds = pendingSends.collectTokenIds(batch);
    if (batch.getPendingCount() == 0) {
      pool.release(batch);
    } else if (connection == null) {
      requeueOrFail(batch, requireNonNull(route.failure()), round, nowMillis);
    } else if (startFlight(batch, tokenIds, route, connection, nowMillis)) {
      unflushed.add(connection);
    } else {
      requeueOrFail(
          batch, Failure.of(ErrorCode.UNAVAILABLE, "the connection closed"), round, nowMillis);
    }
    return queued.isEmpty() ? Long.MAX_VALUE : nowMillis;
  }

  private Batch dequeueOldest() {
    Batch batch = queued.remove();
    lastBatchBytes = batch.getBody().getSize();
    if (batch == openBatch) {
      openBatch = null;
    }
    return batch;
  }

  /** Also asks for the next epoch early, so that only an idle producer has to wait for one. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private boolean tryAssignEpoch(Batch batch, long nowMillis) {
    SourceEpochs.Epoch epoch = epochs.find(partition, nowMillis);
    if (!isFetchingEpoch && (epoch == null || epoch.needsRefresh(nowMillis))) {
      isFetchingEpoch = true;
      epochs
          .fetch(
              partition,
              router
                  .getLinkQuality()
                  .extendTimeout(
                      Duration.ofMillis(
                          EPOCH_TIMEOUT_MILLIS << Math.min(failureCount, MAX_EPOCH_TIMEOUT_SHIFT))))
          .whenComplete((value, error) -> senderExecutor.accept(() -> onEpochFetched(error)));
    }
    if (epoch != null) {
      batch.assignEpoch(epoch.value());
    }
    return epoch != null;
  }

  /** A failure counts as one of the batch that waits for the epoch, which has had no effect. */
  private void onEpochFetched(@Nullable Throwable error) {
    isFetchingEpoch = false;
    Batch waiting = queued.peek();
    if (error != null
        && error.getCause() instanceof PawlException cause
        && waiting != null
        && waiting.needsEpoch()) {
      requeueOrFail(
          dequeueOldest(), Retries.describeUnsent(cause), round, Threads.getMonotonicMillis());
    }
  }

  private boolean startFlight(
      Batch batch,
      Set<String> tokenIds,
      Router.Route route,
      Connection connection,
      long nowMillis) {
    batch.prepareFrame();
    Flight flight = new Flight(batch, route);
    if (!connection.enqueue(Frames.SEND, partition, tokenIds, batch.getBody(), flight)) {
      return false;
    }
    flights.add(flight);
    sentSinceAnswerCount++;
    sentAtMillis = nowMillis;
    retryAtMillis = failureCount == 0 ? 0 : nowMillis + PROBE_INTERVAL_MILLIS;
    return true;
  }

  /** Fails messages whose deadline has passed, and frees the space of answered ones. */
  void expire(long nowMillis, Function<@Nullable Failure, Failure> describeExpiry) {
    for (Flight flight : List.copyOf(flights)) {
      Batch batch = flight.batch;
      expireMessages(batch, nowMillis, /* isInFlight= */ true, describeExpiry);
      if (batch.getPendingCount() == 0) {
        flight.finish();
      } else if (batch.getPendingCount() * COMPACTION_RATIO < batch.getSize()) {
        batch.compact();
      }
    }
    for (Batch batch : queued) {
      if (batch == openBatch && batch.earliestDeadlineMillis <= nowMillis) {
        openBatch = null;
      }
      expireMessages(batch, nowMillis, /* isInFlight= */ false, describeExpiry);
    }
    queued.removeIf(batch -> batch.getPendingCount() == 0);
  }

  /**
   * Follows the batches sent since the last failure, even if another request has made the router
   * doubt their node.
   */
  private Router.Route chooseRoute() {
    Flight newest = flights.peekLast();
    return newest != null && newest.sentInRound == round
        ? newest.route
        : router.routeToGroup(partition);
  }

  private void expireMessages(
      Batch batch,
      long nowMillis,
      boolean isInFlight,
      Function<@Nullable Failure, Failure> describeExpiry) {
    if (batch.earliestDeadlineMillis > nowMillis) {
      return;
    }
    Failure failure = describeExpiry.apply(lastFailure);
    for (int index = 0; index < batch.getSize(); index++) {
      if (batch.isPending(index) && batch.getDeadlineMillis(index) <= nowMillis) {
        if (isInFlight) {
          batch.setFlag(index, Batch.MAY_BE_APPLIED);
        }
        pendingSends.fail(batch.detach(index), failure);
      }
    }
  }

  /** Handles a failure of all pending messages of a batch that is neither queued nor in flight. */
  private void requeueOrFail(Batch batch, Failure failure, long sentInRound, long nowMillis) {
    boolean isRetriable = Retries.isRetriable(failure.code());
    for (int index = 0; index < batch.getSize(); index++) {
      if (!isRetriable && batch.isPending(index)) {
        pendingSends.refuse(batch, index, failure, nowMillis);
      } else if (Retries.isIndefinite(failure.code())) {
        batch.setFlag(index, Batch.MAY_BE_APPLIED);
      }
    }
    if (isRetriable) {
      queued.add(batch);
      lastFailure = failure;
      if (sentInRound == round) {
        round++;
        retryAtMillis = nowMillis + Retries.getDelayMillis(++failureCount);
      }
    }
  }

  /** One attempt of a batch. The I/O thread passes its answers to the sender. */
  private final class Flight implements Connection.Handler, SendResults.Visitor {
    private final Batch batch;
    private final Router.Route route;
    private final long sentInRound = round;

    /** Used by the I/O thread only. */
    private int unansweredCount;

    private boolean isFinished;
    private long answeredAtMillis;

    Flight(Batch batch, Router.Route route) {
      this.batch = batch;
      this.route = route;
      unansweredCount = batch.getSize();
    }

    @Override
    public boolean onFrame(byte[] frame) {
      if (Frames.getType(frame) == Frames.FAILURE) {
        Failure failure = Frames.decodeFailure(frame);
        senderExecutor.accept(() -> onFailure(failure));
        return true;
      }
      SendResults.read(frame, (first, count, outcome, rejection) -> unansweredCount -= count);
      senderExecutor.accept(() -> onResults(frame));
      return unansweredCount <= 0;
    }

    @Override
    public void onClose(Failure cause) {
      senderExecutor.accept(
          () -> onFailure(Failure.of(ErrorCode.OUTCOME_UNKNOWN, cause.message())));
    }

    @Override
    public void visit(
        int firstOrdinal, int count, SendResults.Outcome outcome, @Nullable Failure rejection) {
      boolean isDuplicate = outcome == SendResults.Outcome.DUPLICATE;
      int endIndex = batch.findIndex(firstOrdinal + count);
      int startIndex = batch.findIndex(firstOrdinal);
      batch.prefetchSourcePartitions(startIndex, endIndex);
      for (int index = startIndex; index < endIndex; index++) {
        if (!batch.isPending(index)) {
          continue;
        }
        if (rejection == null) {
          pendingSends.acknowledge(batch, index, isDuplicate, answeredAtMillis);
        } else {
          pendingSends.refuse(batch, index, rejection, answeredAtMillis);
        }
      }
      if (rejection != null && rejection.code() == ErrorCode.NOT_LEADER) {
        router.onFailure(partition, route.nodeId(), rejection);
      } else if (rejection != null && rejection.code() == ErrorCode.SOURCE_EXPIRED) {
        epochs.discard(partition);
      } else if (rejection != null) {
        router.getStreamCache().onFailure(rejection);
      }
    }

    private void onResults(byte[] frame) {
      if (isFinished) {
        return;
      }
      answeredAtMillis = Threads.getMonotonicMillis();
      sentSinceAnswerCount = 0;
      failureCount = 0;
      retryAtMillis = 0;
      lastFailure = null;
      SendResults.read(frame, this);
      if (batch.getPendingCount() == 0) {
        finish();
        pool.release(batch);
      }
    }

    private void onFailure(Failure failure) {
      if (isFinished) {
        return;
      }
      finish();
      if (Retries.isRetriable(failure.code())) {
        router.onFailure(partition, route.nodeId(), failure);
      }
      requeueOrFail(
          batch, router.explainFailure(failure), sentInRound, Threads.getMonotonicMillis());
    }

    private void finish() {
      isFinished = true;
      flights.remove(this);
    }
  }
}
