package dev.pawl.client.internal.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pawl.client.internal.message.OutgoingMessage;
import dev.pawl.client.internal.message.SendListener;
import dev.pawl.client.internal.message.SendOutcome;
import dev.pawl.client.internal.transport.Connection;
import dev.pawl.client.internal.transport.RandomIds;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.Router;
import dev.pawl.client.internal.transport.StreamResolver;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A producer's thread and lock. Callers append to batches under the lock. The thread transmits
 * them, applies the answers that connections pass to it, and runs callbacks outside the lock.
 *
 * <p>Under heavy load, callers take over transmitting and applying answers, once per millisecond,
 * so that batches and source partitions stay in one core's cache. The thread resumes when they
 * pause.
 */
public final class Sender {
  private static final int EXPIRY_INTERVAL_MILLIS = 100;
  private static final int IDLE_MILLIS = 1_000;
  private static final long CALLER_TURN_INTERVAL_NANOS = 1_000_000;
  private static final int CALLER_TURN_GRACE_MILLIS = 3;
  private static final Failure CLOSED = Failure.of(ErrorCode.UNAVAILABLE, "the producer is closed");

  private final Router router;
  private final StreamResolver streams;
  private final SourceEpochs epochs;
  private final SenderOptions options;
  private final long deliveryTimeoutMillis;
  private final Thread thread = Threads.createDaemon("pawl-producer", this::run);
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isSignaled = new AtomicBoolean();
  private final AtomicLong reportedFailureCount = new AtomicLong();

  /**
   * Until this time, the thread leaves the work to callers; 0 once it has resumed. Written under
   * the lock.
   */
  private volatile long callerTurnsEndMillis;

  // Guarded by this object's monitor.
  private final PendingSends pendingSends;

  private final Linger linger;
  private final BatchPool pool;

  /** Those of the partitions that this producer has sent to. */
  private final List<PartitionQueue> queues = new ArrayList<>();

  private @Nullable PartitionQueue[] queuesByPartition = new PartitionQueue[0];
  private final SplittableRandom random = new SplittableRandom(RandomIds.createLong());
  private final Set<Connection> unflushed = new HashSet<>();
  private long submitTimeMillis;
  private long nextSequence;
  private long nextTransmitNanos = System.nanoTime();
  private long nextCallerTurnNanos = nextTransmitNanos;
  private long nextExpiryMillis;
  private int untransmittedCount;
  private int waiterCount;
  private int flusherCount;
  private boolean isRunningCallbacks;
  private boolean isStopped;

  // Used by the thread only.
  private Completions dueCompletions = new Completions();

  public Sender(StreamResolver streams, SourceEpochs epochs, SenderOptions options) {
    this.streams = streams;
    router = streams.router();
    this.epochs = epochs;
    this.options = options;
    deliveryTimeoutMillis = options.deliveryTimeout().toMillis();
    pendingSends = new PendingSends(options);
    pool = new BatchPool(options.bufferBytes());
    linger = new Linger(options.maxLinger());
  }

  public void start() {
    thread.start();
  }

  public void enableDelegations() {
    pendingSends.enableDelegations();
  }

  /** It may block, so the caller must not have the lock. */
  public StreamRouting getRouting(int streamId) {
    return streams.getRouting(streamId);
  }

  Integer getOwnerId(int streamId) {
    return router.getStreamCache().getOwnerId(streamId);
  }

  boolean isEnabled(ClusterFeature feature) {
    return router.getRouting().clusterVersion() >= feature.getVersion();
  }

  SourceEpochs getEpochs() {
    return epochs;
  }

  Duration getDeliveryTimeout() {
    return options.deliveryTimeout();
  }

  /** Returns how many failures, in the order of their occurrence, have reached their callbacks. */
  long getReportedFailureCount() {
    return reportedFailureCount.get();
  }

  /** Returns when the current message was submitted. Needs the lock. */
  long getSubmitTimeMillis() {
    return submitTimeMillis;
  }

  /** Returns a sequence above all that this producer has created. Needs the lock. */
  long createSequence() {
    return nextSequence++;
  }

  /** Needs the lock. */
  long createRandomBits() {
    return random.nextLong();
  }

  /** Passes a message to its source, and returns false if it would have to wait and must not. */
  public boolean submit(
      StreamSource source,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag,
      boolean mayBlock) {
    int partition = message.getPartition(source.routing);
    return submit(source, partition, sequence, checksum, message, callback, tag, mayBlock);
  }

  public boolean submit(
      Source source,
      int partition,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag,
      boolean mayBlock) {
    long nowNanos = System.nanoTime();
    synchronized (this) {
      beginSubmission(nowNanos);
      return admit(
          source.getSourcePartition(partition),
          sequence,
          checksum,
          message,
          callback,
          tag,
          mayBlock);
    }
  }

  /** Precedes a caller's calls of {@link #admit}. Needs the lock. */
  public void beginSubmission(long nowNanos) {
    if (nowNanos - nextCallerTurnNanos >= 0) {
      submitTimeMillis = Threads.getMonotonicMillis();
      runCallerTurn(nowNanos);
    }
  }

  /** The part of {@link #submit} that needs the lock. It releases the lock while it waits. */
  public boolean admit(
      SourcePartitionState sourcePartition,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag,
      boolean mayBlock) {
    Source source = sourcePartition.source;
    Failure tooLarge = message.checkLimits();
    while (!isStopped && !pendingSends.hasCapacity(sourcePartition, callback)) {
      if (tooLarge == null) {
        source.onBufferFull(sourcePartition, sequence);
      }
      if (!mayBlock) {
        return false;
      } else if (Thread.currentThread().equals(thread)) {
        break; // A callback cannot wait for its own thread to free space.
      }
      awaitTurn();
      submitTimeMillis = Threads.getMonotonicMillis();
    }
    if (isStopped) {
      throw CLOSED.toException();
    } else if (tooLarge != null) {
      source.refuseOversized(tooLarge, callback, tag);
    } else {
      source.admit(sourcePartition, sequence, checksum, message, callback, tag);
    }
    return true;
  }

  /** Ends a message that is not sent. Needs the lock. */
  void complete(SendListener callback, long tag, SendOutcome status, @Nullable Failure failure) {
    if (!pendingSends.hasCompletions()) {
      signal();
    }
    pendingSends.complete(callback, tag, status, failure);
  }

  /** Appends a message to its source partition. Needs the lock. */
  void append(
      SourcePartitionState sourcePartition,
      long epoch,
      long previousSequence,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag) {
    append(
        sourcePartition,
        sourcePartition.source.streamId,
        epoch,
        previousSequence,
        sequence,
        checksum,
        message,
        callback,
        tag);
  }

  void append(
      SourcePartitionState sourcePartition,
      int streamId,
      long epoch,
      long previousSequence,
      long sequence,
      int checksum,
      OutgoingMessage message,
      SendListener callback,
      long tag) {
    Backlog backlog = sourcePartition.backlog;
    Batch batch =
        backlog == null
            ? getQueue(sourcePartition.partition).getOpenBatch()
            : new Batch(BatchPool.MIN_CAPACITY_BYTES);
    int headerOffset = batch.getBody().getSize();
    WireWriter body =
        MessageCursor.writeHeader(
            batch.getBody(),
            streamId,
            sourcePartition.sourceId,
            epoch,
            previousSequence,
            sequence,
            checksum);
    if (callback instanceof SequencedSend send) {
      message.writeSequenced(body, headerOffset, send.sequenceEpoch, send.previousSequenceEpoch);
    } else {
      message.write(body);
    }
    batch.noteHeader(epoch, previousSequence);
    int flags = sourcePartition.mayBeApplied(sequence) ? Batch.MAY_BE_APPLIED : 0;
    pendingSends.reserve(
        sourcePartition,
        callback,
        batch.add(sourcePartition, callback, tag, submitTimeMillis + deliveryTimeoutMillis, flags));
    sourcePartition.lastSequence = Math.max(sourcePartition.lastSequence, sequence);
    sourcePartition.batchedCount++;
    if (backlog != null) {
      backlog.messages.add(batch.detach(0));
    }
    // During callers' turns, the thread has a timer for their end.
    if (untransmittedCount++ == 0 && callerTurnsEndMillis == 0) {
      signal();
    }
  }

  public synchronized void flush() {
    if (Thread.currentThread().equals(thread)) {
      throw new IllegalStateException("a send callback must not flush or close its producer");
    }
    flusherCount++;
    try {
      signal();
      while (!pendingSends.isEmpty() || isRunningCallbacks) {
        awaitTurn();
      }
    } finally {
      flusherCount--;
    }
  }

  public synchronized void stop() {
    isStopped = true;
    signal();
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller loops on its own condition.
  private void awaitTurn() {
    if (callerTurnsEndMillis != 0) {
      callerTurnsEndMillis = 0;
      signal();
    }
    waiterCount++;
    try {
      wait();
    } catch (InterruptedException e) {
      throw Threads.handleInterrupt();
    } finally {
      waiterCount--;
    }
  }

  private void postAnswer(Runnable answer) {
    answers.add(answer);
    if (Threads.getMonotonicMillis() >= callerTurnsEndMillis) {
      signal();
    }
  }

  private void signal() {
    if (!isSignaled.get() && !isSignaled.getAndSet(true)) {
      LockSupport.unpark(thread);
    }
  }

  private void runCallerTurn(long nowNanos) {
    nextCallerTurnNanos = nowNanos + CALLER_TURN_INTERVAL_NANOS;
    if (linger.isHeavilyLoaded() && waiterCount == 0 && !isStopped) {
      boolean isFirstTurn = callerTurnsEndMillis == 0;
      callerTurnsEndMillis = submitTimeMillis + CALLER_TURN_GRACE_MILLIS;
      applyAnswers();
      long dueNanos = transmit();
      if (dueNanos - nextCallerTurnNanos < 0) {
        nextCallerTurnNanos = dueNanos;
      }
      if (isFirstTurn || pendingSends.hasCompletions()) {
        signal();
      }
    }
  }

  private void run() {
    boolean isLastTurn = false;
    while (!isLastTurn) {
      isSignaled.set(false);
      long wakeUpNanos;
      synchronized (this) {
        isStopped |= router.isClosed();
        isLastTurn = isStopped;
        wakeUpNanos = runThreadTurn();
        dueCompletions = pendingSends.swapCompletions(dueCompletions);
        isRunningCallbacks = true;
      }
      dueCompletions.runAll(reportedFailureCount);
      synchronized (this) {
        isRunningCallbacks = false;
        if (waiterCount > 0) {
          notifyAll();
        }
      }
      if (!isSignaled.get()) {
        LockSupport.parkNanos(wakeUpNanos - System.nanoTime());
      }
    }
  }

  /** Returns when the thread must next wake up. */
  private long runThreadTurn() {
    long remainingMillis = callerTurnsEndMillis - Threads.getMonotonicMillis();
    if (remainingMillis > 0 && !isStopped) {
      return System.nanoTime() + MILLISECONDS.toNanos(remainingMillis);
    }
    callerTurnsEndMillis = 0;
    applyAnswers();
    if (isStopped) {
      expire(Long.MAX_VALUE, lastFailure -> CLOSED);
    }
    return transmit();
  }

  private void applyAnswers() {
    for (Runnable answer; (answer = answers.poll()) != null; ) {
      answer.run();
    }
  }

  /** Expires and transmits messages if it is time to, and returns when to do so next. */
  private long transmit() {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextTransmitNanos < 0 && flusherCount == 0) {
      return nextTransmitNanos;
    }
    long nowMillis = Threads.getMonotonicMillis();
    if (nowMillis >= nextExpiryMillis) {
      nextExpiryMillis = nowMillis + EXPIRY_INTERVAL_MILLIS;
      expire(nowMillis, cause -> Retries.createTimeoutFailure(options.deliveryTimeout(), cause));
    }
    long dueMillis =
        Math.min(nextExpiryMillis, pendingSends.resendBacklogs(nowMillis, this::getQueue));
    int activeQueueCount = (int) queues.stream().filter(PartitionQueue::hasQueuedBatch).count();
    dueMillis = Math.min(dueMillis, transmitQueues(nowMillis));
    if (untransmittedCount > 0 || !unflushed.isEmpty()) {
      nextTransmitNanos =
          nowNanos
              + linger.computeDelayNanos(
                  untransmittedCount, activeQueueCount, unflushed.size(), nowNanos);
      untransmittedCount = 0;
    }
    unflushed.forEach(Connection::flush);
    unflushed.clear();
    return nowNanos + MILLISECONDS.toNanos(dueMillis - nowMillis);
  }

  /**
   * Takes one batch from each queue in turn, starting at a random one, so that partitions share a
   * congested connection equally. Returns when a queue is next due.
   */
  private long transmitQueues(long nowMillis) {
    int firstIndex = queues.isEmpty() ? 0 : random.nextInt(queues.size());
    long dueMillis;
    do {
      dueMillis = Long.MAX_VALUE;
      for (int offset = 0; offset < queues.size(); offset++) {
        PartitionQueue queue = queues.get((firstIndex + offset) % queues.size());
        dueMillis = Math.min(dueMillis, queue.transmit(nowMillis, unflushed));
      }
    } while (dueMillis <= nowMillis);
    return dueMillis;
  }

  private void expire(long nowMillis, Function<@Nullable Failure, Failure> describeExpiry) {
    pendingSends.expireBacklogs(nowMillis, describeExpiry);
    queues.forEach(queue -> queue.expire(nowMillis, describeExpiry));
    if (pendingSends.isEmpty() && nowMillis - submitTimeMillis >= IDLE_MILLIS) {
      pool.onIdle();
    }
  }

  private PartitionQueue getQueue(int partition) {
    if (partition >= queuesByPartition.length) {
      queuesByPartition =
          Arrays.copyOf(queuesByPartition, router.getRouting().getPartitionCount() + 1);
    }
    PartitionQueue queue = queuesByPartition[partition];
    if (queue == null) {
      queue = new PartitionQueue(partition, router, epochs, pendingSends, pool, this::postAnswer);
      queuesByPartition[partition] = queue;
      queues.add(queue);
    }
    return queue;
  }
}
