package dev.pawl.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.pawl.client.internal.consumer.CursorCommitter;
import dev.pawl.client.internal.consumer.PageAccount;
import dev.pawl.client.internal.consumer.ReadPacer;
import dev.pawl.client.internal.consumer.SharedWatch;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.Scheduler;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads outputs from every partition of a shard, each once and in the order of its partition, and
 * so of its key. It reads with its own cursor, so a failover neither repeats nor reorders anything.
 * It holds at most one page per partition. One thread at a time may use it.
 *
 * <p>It returns every output after its cursor, or fails with {@link ErrorCode#CURSOR_EXPIRED}.
 */
public final class OutputConsumer implements AutoCloseable {
  private static final int MAX_OUTPUTS_PER_POLL = 10_000;

  /** Longer than a failover. A partition that takes longer to answer delays no other. */
  private static final long START_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long UNKNOWN_END = Long.MAX_VALUE;

  /** How often a consumer asks its budget again for pages that it has refused. */
  private static final long BUDGET_RETRY_NANOS = Duration.ofMillis(50).toNanos();

  /** A finished read. {@code refusedBytes} is the size of a page that the budget refused, or 0. */
  private record Read(
      int index, long startedAtMillis, CompletableFuture<OutputPage> page, long refusedBytes) {}

  private final class WatchedReader implements SharedWatch.Reader {
    @Override
    public ReadOutputs createRequest(int index) {
      return OutputConsumer.this.createRequest(index, 0);
    }

    @Override
    public CompletableFuture<?> startRead(int index) {
      return OutputConsumer.this.startRead(index, createRequest(index));
    }

    @Override
    public void onIdlePage(int index, OutputPage page) {
      endRead(index, 0, CompletableFuture.completedFuture(page));
    }

    @Override
    public void onFailure(int index, PawlException failure) {
      endRead(index, 0, CompletableFuture.failedFuture(failure));
    }
  }

  private final PawlClient client;
  private final Scheduler scheduler;
  private final ConsumerOptions options;
  private final int scope;
  private final int[] partitionIndexes;
  private final ReadPacer pacer;
  private final @Nullable CursorCommitter committer;
  private final SharedWatch.@Nullable Registration registration;
  private final BlockingQueue<Read> finishedReads = new LinkedBlockingQueue<>();
  private final PageAccount account;
  private final Map<Integer, Future<?>> activeReadsByIndex = new ConcurrentHashMap<>();

  private final long startDeadlineNanos = System.nanoTime() + START_TIMEOUT_NANOS;
  private final CountDownLatch unfinishedFirstReads;

  // Indexed by partition - 1.
  private final long[] sequences;
  private final long[] checkedPositions;
  private final long[] endSequences;

  // Indexed alike. An element belongs to the partition's one read, on whichever thread that is.
  private final boolean[] hasEndedRead;
  private final long[] reservedBytes;

  private final Queue<Read> refusedReads = new ArrayDeque<>();
  private int unfinishedPartitionCount;
  private volatile boolean isClosed;

  OutputConsumer(PawlClient client, Scheduler scheduler, ConsumerOptions options) {
    this.client = client;
    this.scheduler = scheduler;
    this.options = options;
    Partitioner partitioner = client.getRouting().partitioner();
    int partitionCount = partitioner.partitionCount();
    scope = Cursor.computeScope(partitioner, options.streamId());
    partitionIndexes = options.shard().listPartitionIndexes(partitionCount);
    pacer = new ReadPacer(partitionCount);
    account = new PageAccount(options.budget());
    String subscription = options.subscription();
    committer =
        subscription == null ? null : new CursorCommitter(client, options.streamId(), subscription);
    unfinishedPartitionCount = partitionIndexes.length;
    endSequences = new long[partitionCount];
    Arrays.fill(endSequences, UNKNOWN_END);
    Cursor cursor = options.cursor();
    if (cursor == null) {
      sequences = new long[partitionCount];
      Arrays.stream(partitionIndexes)
          .forEach(index -> sequences[index] = PartitionRequest.STORED_CURSOR);
      checkedPositions = new long[partitionCount];
    } else {
      cursor.requireScope(partitioner, options.streamId(), options.shard());
      sequences = cursor.copySequences();
      checkedPositions = cursor.copyCheckedPositions();
      requireCursorSubscription(cursor);
    }
    unfinishedFirstReads = new CountDownLatch(partitionIndexes.length);
    hasEndedRead = new boolean[partitionCount];
    reservedBytes = new long[partitionCount];
    OutputWatcher watcher = options.watcher();
    registration =
        watcher == null || options.streamId() == PartitionRequest.ALL_STREAMS
            ? null
            : watcher.watch.register(
                options.streamId(),
                options.budget().getOwnerId(),
                partitionIndexes,
                new WatchedReader());
    if (registration != null) {
      registration.start();
    } else {
      for (int index : partitionIndexes) {
        scheduleRequest(index, createRequest(index, 0), 0);
      }
    }
  }

  /** A position that stands for a committed cursor would skip outputs in any other subscription. */
  private void requireCursorSubscription(Cursor cursor) {
    int readId = cursor.decodeSubscriptionId(requireNonNullElse(options.subscription(), ""));
    if (readId == PartitionRequest.UNCHECKED || !hasUnknownStart()) {
      return;
    }
    if (committer == null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the cursor needs the subscription under which it was read");
    }
    committer.bindSubscription(readId);
  }

  private boolean hasUnknownStart() {
    return Arrays.stream(partitionIndexes)
        .anyMatch(index -> sequences[index] == PartitionRequest.STORED_CURSOR);
  }

  /**
   * Waits up to 5 seconds for every partition's first answer, and throws if one refuses the cursor,
   * the subscription or the token. Without this call, {@link #poll} throws that, perhaps after it
   * has returned outputs of other partitions.
   */
  public void checkStart() {
    awaitFirstReads();
    for (Read read : finishedReads) {
      if (read.page().isCompletedExceptionally()) {
        findPage(read);
      }
    }
  }

  /** Returns whether all have ended. */
  private boolean awaitFirstReads() {
    try {
      return unfinishedFirstReads.await(startDeadlineNanos - System.nanoTime(), NANOSECONDS);
    } catch (InterruptedException e) {
      throw Threads.handleInterrupt();
    }
  }

  /**
   * Returns the next outputs, and advances the cursor past them. The list is empty if none arrives
   * within {@code timeout}, or at the end.
   *
   * <p>A consumer that follows waits out any outage; one that stops at the end fails after the
   * client's timeout. A failure does not move the cursor, and the next poll tries again.
   */
  public List<Output> poll(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    account.releasePolled();
    List<Output> outputs = new ArrayList<>();
    while (outputs.isEmpty() && !isAtEnd()) {
      repeatRefusedReads();
      long remainingNanos = deadlineNanos - System.nanoTime();
      Read read =
          takeRead(
              refusedReads.isEmpty()
                  ? remainingNanos
                  : Math.min(remainingNanos, BUDGET_RETRY_NANOS));
      if (read != null) {
        consumeRead(read, outputs);
      } else if (deadlineNanos - System.nanoTime() <= 0) {
        return outputs;
      }
    }
    // A failed read stays queued for the next poll, so that its exception loses no output.
    for (Read read = finishedReads.peek();
        read != null
            && !read.page().isCompletedExceptionally()
            && outputs.size() < MAX_OUTPUTS_PER_POLL;
        read = finishedReads.peek()) {
      consumeRead(finishedReads.remove(), outputs);
    }
    return outputs;
  }

  /** Returns whether a consumer with {@link ConsumerOptions#stopsAtEnd} has returned everything. */
  public boolean isAtEnd() {
    return unfinishedPartitionCount == 0;
  }

  /**
   * Returns the position after the outputs that {@link #poll} has returned.
   *
   * <p>A consumer that was given no cursor learns from each partition where it starts, and waits
   * for that here in its first 5 seconds. Until a partition has answered, the cursor is before its
   * very first output, so that it cannot skip any.
   */
  public Cursor getCursor() {
    return createCursor(0);
  }

  /**
   * Like {@link #getCursor}, but where a partition has not answered, it stands for the
   * subscription's committed cursor. So it repeats no committed output. It suits only a reader that
   * stores each cursor before anyone commits it, and resumes from the last.
   */
  public Cursor getCursorFromCommitted() {
    return createCursor(committer == null ? 0 : PartitionRequest.STORED_CURSOR);
  }

  private Cursor createCursor(long minSequence) {
    if (hasUnknownStart()) {
      awaitFirstReads();
      for (Read read : finishedReads) {
        if (!read.page().isCompletedExceptionally()) {
          sequences[read.index()] = read.page().join().startCursor();
          checkedPositions[read.index()] = read.page().join().checkedPosition();
        }
      }
    }
    String subscription = options.subscription();
    return new Cursor(
        scope,
        subscription == null ? 0 : Cursor.computeSubscriptionTag(getSubscriptionId(), subscription),
        options.shard(),
        Arrays.stream(sequences).map(sequence -> Math.max(sequence, minSequence)).toArray(),
        checkedPositions.clone());
  }

  /** Tells the subscription that every returned output is processed, and waits for the answer. */
  public void commit() {
    PawlClient.await(commitAsync(getCursor()));
  }

  /** Tells the subscription that every output up to {@code cursor} is processed. */
  public CompletableFuture<Done> commitAsync(Cursor cursor) {
    if (committer == null) {
      throw new IllegalStateException("a consumer without a subscription cannot commit");
    }
    return committer.commit(cursor, options.shard());
  }

  /** Stops reading. It commits nothing. */
  @Override
  public void close() {
    isClosed = true;
    activeReadsByIndex.values().forEach(read -> read.cancel(false));
    account.close();
    if (registration != null) {
      registration.cancel();
    }
  }

  /** A page is read again only once its memory is reserved, so that it is not discarded twice. */
  private void repeatRefusedReads() {
    while (!refusedReads.isEmpty() && account.tryReserve(refusedReads.element().refusedBytes())) {
      Read refused = refusedReads.remove();
      reservedBytes[refused.index()] = refused.refusedBytes();
      readAtOnce(refused.index(), 0);
    }
  }

  private @Nullable Read takeRead(long timeoutNanos) {
    if (isClosed || client.isClosed()) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "the consumer or its client is closed");
    }
    try {
      return finishedReads.poll(timeoutNanos, NANOSECONDS);
    } catch (InterruptedException e) {
      throw Threads.handleInterrupt();
    }
  }

  /** Returns null after a failure that this consumer waits out, and throws any other. */
  private @Nullable OutputPage findPage(Read read) {
    try {
      return read.page().join();
    } catch (CompletionException e) {
      PawlException cause = (PawlException) requireNonNull(e.getCause());
      if (options.stopsAtEnd() || !Retries.isRetriable(cause.getCode())) {
        throw cause;
      }
      return null;
    }
  }

  private void consumeRead(Read read, List<Output> outputs) {
    int index = read.index();
    if (read.page().isCompletedExceptionally()) {
      retryRead(index);
    }
    OutputPage page = findPage(read);
    if (page == null) {
      return;
    }
    account.onPolled(page);
    outputs.addAll(page.outputs());
    sequences[index] = page.nextCursor();
    checkedPositions[index] = page.checkedPosition();
    if (options.stopsAtEnd() && endSequences[index] == UNKNOWN_END) {
      endSequences[index] = page.lastSequence();
    }
    if (page.nextCursor() >= endSequences[index]) {
      unfinishedPartitionCount--;
    } else if (read.refusedBytes() > 0) {
      refusedReads.add(read);
    } else if (page.nextCursor() < page.lastSequence()) {
      readAtOnce(index, getWaitMillis());
    } else if (registration != null) {
      registration.readWhenBehind(index, page.nextCursor());
    } else {
      scheduleRequest(
          index,
          createRequest(index, getWaitMillis()),
          pacer.getDelayMillis(read.startedAtMillis()));
    }
  }

  private int getWaitMillis() {
    return options.stopsAtEnd() ? 0 : ReadPacer.LONG_POLL_MILLIS;
  }

  private void readAtOnce(int index, int waitMillis) {
    if (registration == null) {
      scheduleRequest(index, createRequest(index, waitMillis), 0);
    } else {
      registration.requestRead(index, /* expectsOutputs= */ true);
    }
  }

  private void retryRead(int index) {
    if (registration == null) {
      scheduleRequest(index, createRequest(index, getWaitMillis()), ReadPacer.MAX_INTERVAL_MILLIS);
    } else {
      registration.requestRead(index, /* expectsOutputs= */ false);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleRequest(int index, ReadOutputs request, long delayMillis) {
    scheduler.executeAfter(() -> startRead(index, request), delayMillis);
  }

  private ReadOutputs createRequest(int index, int waitMillis) {
    return new ReadOutputs(
        options.streamId(),
        options.subscription(),
        sequences[index],
        waitMillis,
        checkedPositions[index],
        getSubscriptionId());
  }

  private int getSubscriptionId() {
    return committer == null ? PartitionRequest.UNCHECKED : committer.getSubscriptionId();
  }

  /** The first reads name no id, so partitions may answer them for different subscriptions. */
  private boolean tryBindSubscription(OutputPage page) {
    return committer == null
        || page.subscriptionId() == PartitionRequest.UNCHECKED
        || committer.bindSubscription(page.subscriptionId()) == page.subscriptionId();
  }

  private CompletableFuture<?> startRead(int index, ReadOutputs request) {
    if (isClosed) {
      return CompletableFuture.completedFuture(request);
    }
    long startedAtMillis = Threads.getMonotonicMillis();
    CompletableFuture<OutputPage> page =
        options.stopsAtEnd()
            ? client.call(index + 1, request)
            : client.call(index + 1, request, ReadPacer.LONG_POLL_TIMEOUT);
    // The watcher counts a read until its answer, which a cancellation would not prevent.
    if (registration == null) {
      activeReadsByIndex.put(index, page);
    }
    return page.whenComplete(
        (value, error) -> {
          activeReadsByIndex.remove(index);
          if (!page.isCancelled()) {
            endRead(index, startedAtMillis, page);
          }
        });
  }

  /** {@code page} is complete. */
  private void endRead(int index, long startedAtMillis, CompletableFuture<OutputPage> page) {
    boolean isFirst = !hasEndedRead[index];
    hasEndedRead[index] = true;
    long reservation = reservedBytes[index];
    reservedBytes[index] = 0;
    if (!page.isCompletedExceptionally() && tryBindSubscription(page.join())) {
      finishedReads.add(admitPage(index, startedAtMillis, page.join(), reservation));
    } else {
      account.release(reservation);
      CompletableFuture<OutputPage> failure =
          page.isCompletedExceptionally()
              ? page
              : CompletableFuture.failedFuture(
                  new PawlException(
                      ErrorCode.NOT_FOUND,
                      "subscription " + options.subscription() + " was deleted"));
      finishedReads.add(new Read(index, startedAtMillis, failure, 0));
    }
    if (isFirst) {
      unfinishedFirstReads.countDown();
    }
  }

  /** Replaces a page that the budget refuses with an empty one that keeps the cursor. */
  private Read admitPage(int index, long startedAtMillis, OutputPage page, long reservedBytes) {
    if (account.tryAdmit(page, reservedBytes)) {
      return new Read(index, startedAtMillis, CompletableFuture.completedFuture(page), 0);
    }
    long cursor = page.startCursor();
    OutputPage empty =
        new OutputPage(
            List.of(),
            cursor,
            page.lastSequence(),
            cursor,
            page.checkedPosition(),
            page.subscriptionId());
    return new Read(
        index,
        startedAtMillis,
        CompletableFuture.completedFuture(empty),
        PageAccount.estimateBytes(page));
  }
}
