package dev.pawl.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.pawl.client.internal.consumer.CursorCommitter;
import dev.pawl.client.internal.consumer.PageAccount;
import dev.pawl.client.internal.consumer.ReadPacer;
import dev.pawl.client.internal.consumer.SharedWatch;
import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.Retries;
import dev.pawl.client.internal.transport.Scheduler;
import dev.pawl.client.internal.transport.StreamResolver;
import dev.pawl.client.internal.transport.Threads;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.values.SliceMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
 * Reads outputs from each of a stream's partitions in a shard, each once and in the order of its
 * partition, and so of its key. It reads with its own cursor, so a failover neither repeats nor
 * reorders anything. It holds at most one page per partition. One thread at a time may use it.
 *
 * <p>A reader of all streams learns of added partitions from the pages of the others. It returns
 * every output after its cursor, or fails with {@link ErrorCode#CURSOR_EXPIRED}.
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
      Position position,
      long startedAtMillis,
      CompletableFuture<OutputPage> page,
      long refusedBytes) {}

  /** The consumer's progress in one partition. */
  private static final class Position {
    final int partition;
    long sequence;
    long checkedPosition;
    long endSequence = UNKNOWN_END;

    // These two belong to the partition's one read, on whichever thread that is.
    boolean hasEndedRead;
    long reservedBytes;

    /** Whether a page has been consumed. */
    boolean hasPage;

    Position(int partition, long sequence, long checkedPosition) {
      this.partition = partition;
      this.sequence = sequence;
      this.checkedPosition = checkedPosition;
    }
  }

  private final class WatchedReader implements SharedWatch.Reader {
    /** Ascending, as are the {@code positions}, to which a single stream adds none. */
    private final int[] partitions = listPartitions();

    @Override
    public ReadOutputs createRequest(int partition) {
      return OutputConsumer.this.createRequest(getPosition(partition), 0);
    }

    @Override
    public CompletableFuture<?> startRead(int partition) {
      return OutputConsumer.this.startRead(getPosition(partition), createRequest(partition));
    }

    @Override
    public void onIdlePage(int partition, OutputPage page) {
      endRead(getPosition(partition), 0, CompletableFuture.completedFuture(page));
    }

    @Override
    public void onFailure(int partition, PawlException failure) {
      endRead(getPosition(partition), 0, CompletableFuture.failedFuture(failure));
    }

    private Position getPosition(int partition) {
      return positions.get(Arrays.binarySearch(partitions, partition));
    }
  }

  private final ClusterClient client;
  private final Scheduler scheduler;
  private final ConsumerOptions options;
  private final int scope;
  private final StreamResolver streams;
  private final ReadPacer pacer;
  private final @Nullable CursorCommitter committer;
  private final SharedWatch.@Nullable Registration registration;
  private final BlockingQueue<Read> finishedReads = new LinkedBlockingQueue<>();
  private final PageAccount account;
  private final Map<Position, Future<?>> activeReads = new ConcurrentHashMap<>();

  private final long startDeadlineNanos = System.nanoTime() + START_TIMEOUT_NANOS;
  private final CountDownLatch unfinishedFirstReads;

  /** By ascending partition. */
  private final List<Position> positions = new ArrayList<>();

  /** The consumer's partitions are those of its shard from 1 to this count, unless it is 0. */
  private int densePartitionCount;

  private final Queue<Read> refusedReads = new ArrayDeque<>();
  private int unfinishedPartitionCount;
  private volatile boolean isClosed;

  OutputConsumer(ClusterClient client, ConsumerOptions options) {
    this.client = client;
    scheduler = client.getScheduler();
    this.options = options;
    streams = client.getStreamResolver();
    Partitioner partitioner = client.getRouting().partitioner();
    scope = Cursor.computeScope(partitioner, options.streamId());
    Cursor cursor = options.cursor();
    if (cursor != null) {
      cursor.requireScope(partitioner, options.streamId(), options.shard());
    }
    BitSet partitions = findPartitions(cursor);
    densePartitionCount =
        partitions.cardinality() == partitions.length() - 1
                && partitions.cardinality() >= options.shard().count()
            ? partitions.cardinality()
            : 0;
    pacer = new ReadPacer(partitions.cardinality());
    account = new PageAccount(options.budget()::tryAcquire, options.budget()::release);
    String subscription = options.subscription();
    committer =
        subscription == null ? null : new CursorCommitter(client, options.streamId(), subscription);
    partitions.stream()
        .filter(options.shard()::hasPartition)
        .mapToObj(
            partition ->
                cursor == null
                    ? new Position(partition, PartitionRequest.STORED_CURSOR, 0)
                    : new Position(
                        partition,
                        cursor.getSequence(partition),
                        cursor.getCheckedPosition(partition)))
        .forEach(positions::add);
    unfinishedPartitionCount = positions.size();
    if (cursor != null) {
      requireCursorSubscription(cursor);
    }
    unfinishedFirstReads = new CountDownLatch(positions.size());
    OutputWatcher watcher = options.watcher();
    registration =
        watcher == null || readsAllStreams() || positions.isEmpty()
            ? null
            : watcher.watch.register(
                options.streamId(),
                options.budget().getOwnerId(),
                listPartitions(),
                new WatchedReader());
    if (registration != null) {
      registration.start();
    } else {
      positions.forEach(position -> scheduleRequest(position, createRequest(position, 0), 0));
    }
  }

  private boolean readsAllStreams() {
    return options.streamId() == PartitionRequest.ALL_STREAMS;
  }

  /** Returns the partitions of all shards. A cursor may know more than the routing table. */
  private BitSet findPartitions(@Nullable Cursor cursor) {
    int[] cursorPartitions = cursor == null ? new int[0] : cursor.streamPartitions().toArray();
    int neededCount =
        Math.max(options.shard().count(), Arrays.stream(cursorPartitions).max().orElse(0));
    int partitionCount = client.getRouting().getPartitionCount();
    // A first cursor would be before the committed outputs of a partition that it does not know.
    if (neededCount > partitionCount || (cursor == null && readsAllStreams())) {
      partitionCount = client.fetchPartitionCount();
    }
    options.shard().requireCountWithin(partitionCount);
    SliceMap slices =
        readsAllStreams()
            ? SliceMap.ofAllPartitions(partitionCount)
            : client.getStreamRouting(options.streamId()).slices();
    if (readsAllStreams() && neededCount > partitionCount) {
      throw new PawlException(
          ErrorCode.CURSOR_EXPIRED,
          "the cursor has partition %d, but the cluster has %d since an operator accepted data loss"
              .formatted(neededCount, partitionCount));
    }
    return slices.toPartitionSet();
  }

  private int[] listPartitions() {
    return positions.stream().mapToInt(position -> position.partition).toArray();
  }

  /**
   * Starts to read the partitions that a reader of all streams has not known.
   *
   * @param existedAtStart whether only the routing table was behind
   */
  private void addPartitions(int partitionCount, boolean existedAtStart) {
    long sequence = existedAtStart && options.cursor() == null ? PartitionRequest.STORED_CURSOR : 0;
    while (densePartitionCount < partitionCount) {
      if (options.shard().hasPartition(++densePartitionCount)) {
        Position position = new Position(densePartitionCount, sequence, 0);
        position.hasEndedRead = true; // The wait for the first reads does not count it.
        positions.add(position);
        unfinishedPartitionCount++;
        scheduleRequest(position, createRequest(position, 0), 0);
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
    return positions.stream()
        .anyMatch(position -> position.sequence == PartitionRequest.STORED_CURSOR);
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

  private void awaitFirstReads() {
    awaitFirstReads(Duration.ofNanos(startDeadlineNanos - System.nanoTime()));
  }

  /**
   * Waits for every partition's first answer, so that the first {@link #poll} does not return the
   * fastest ones' outputs alone. Returns whether all have answered within {@code timeout}.
   */
  public boolean awaitFirstReads(Duration timeout) {
    try {
      return unfinishedFirstReads.await(timeout.toNanos(), NANOSECONDS);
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
    return options.stopsAtEnd() && unfinishedPartitionCount == 0;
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
          read.position().sequence = read.page().join().startCursor();
          read.position().checkedPosition = read.page().join().checkedPosition();
        }
      }
    }
    String subscription = options.subscription();
    return new Cursor(
        scope,
        subscription == null ? 0 : Cursor.computeSubscriptionTag(getSubscriptionId(), subscription),
        options.shard(),
        densePartitionCount,
        listPartitions(),
        positions.stream()
            .mapToLong(position -> Math.max(position.sequence, minSequence))
            .toArray(),
        positions.stream().mapToLong(position -> position.checkedPosition).toArray());
  }

  /** Tells the subscription that every returned output is processed, and waits for the answer. */
  public void commit() {
    Futures.await(commitAsync(getCursor()));
  }

  /** Tells the subscription that every output up to {@code cursor} is processed. */
  public CompletableFuture<Done> commitAsync(Cursor cursor) {
    if (committer == null) {
      throw new IllegalStateException("a consumer without a subscription cannot commit");
    }
    return committer.commit(
        cursor.getSequencesByPartition(
            client.getRouting().partitioner(), options.streamId(), options.shard()));
  }

  /** Stops reading. It commits nothing. */
  @Override
  public void close() {
    isClosed = true;
    activeReads.values().forEach(read -> read.cancel(false));
    account.close();
    if (registration != null) {
      registration.cancel();
    }
  }

  /** A page is read again only once its memory is reserved, so that it is not discarded twice. */
  private void repeatRefusedReads() {
    while (!refusedReads.isEmpty() && account.tryReserve(refusedReads.element().refusedBytes())) {
      Read refused = refusedReads.remove();
      refused.position().reservedBytes = refused.refusedBytes();
      readAtOnce(refused.position(), 0);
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
    Position position = read.position();
    if (read.page().isCompletedExceptionally()) {
      retryRead(position);
    }
    OutputPage page = findPage(read);
    if (page == null) {
      return;
    }
    if (readsAllStreams()) {
      addPartitions(page.partitionCount(), !position.hasPage);
    }
    position.hasPage = true;
    account.onPolled(page);
    outputs.addAll(page.outputs());
    position.sequence = page.nextCursor();
    position.checkedPosition = page.checkedPosition();
    if (options.stopsAtEnd() && position.endSequence == UNKNOWN_END) {
      position.endSequence = page.lastSequence();
    }
    if (page.nextCursor() >= position.endSequence) {
      unfinishedPartitionCount--;
    } else if (read.refusedBytes() > 0) {
      refusedReads.add(read);
    } else if (page.nextCursor() < page.lastSequence()) {
      readAtOnce(position, getWaitMillis());
    } else if (registration != null) {
      registration.readWhenBehind(position.partition, page.nextCursor());
    } else {
      scheduleRequest(
          position,
          createRequest(position, getWaitMillis()),
          pacer.getDelayMillis(read.startedAtMillis()));
    }
  }

  private int getWaitMillis() {
    return options.stopsAtEnd() ? 0 : ReadPacer.LONG_POLL_MILLIS;
  }

  private void readAtOnce(Position position, int waitMillis) {
    if (registration == null) {
      scheduleRequest(position, createRequest(position, waitMillis), 0);
    } else {
      registration.requestRead(position.partition, /* expectsOutputs= */ true);
    }
  }

  private void retryRead(Position position) {
    if (registration == null) {
      scheduleRequest(
          position, createRequest(position, getWaitMillis()), ReadPacer.MAX_INTERVAL_MILLIS);
    } else {
      registration.requestRead(position.partition, /* expectsOutputs= */ false);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleRequest(Position position, ReadOutputs request, long delayMillis) {
    scheduler.executeAfter(() -> startRead(position, request), delayMillis);
  }

  private ReadOutputs createRequest(Position position, int waitMillis) {
    return new ReadOutputs(
        options.streamId(),
        options.subscription(),
        position.sequence,
        waitMillis,
        position.checkedPosition,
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

  private CompletableFuture<?> startRead(Position position, ReadOutputs request) {
    if (isClosed) {
      return CompletableFuture.completedFuture(request);
    }
    long startedAtMillis = Threads.getMonotonicMillis();
    CompletableFuture<OutputPage> page =
        position.partition <= client.getRouting().getPartitionCount()
            ? sendRead(position, request)
            : streams
                .requirePartition(position.partition)
                .thenCompose(ignored -> sendRead(position, request));
    // The watcher counts a read until its answer, which a cancellation would not prevent.
    if (registration == null) {
      activeReads.put(position, page);
    }
    return page.whenComplete(
        (value, error) -> {
          activeReads.remove(position);
          if (!page.isCancelled()) {
            endRead(position, startedAtMillis, page);
          }
        });
  }

  private CompletableFuture<OutputPage> sendRead(Position position, ReadOutputs request) {
    return options.stopsAtEnd()
        ? client.call(position.partition, request)
        : client.call(position.partition, request, ReadPacer.LONG_POLL_TIMEOUT);
  }

  /** {@code page} is complete. */
  private void endRead(
      Position position, long startedAtMillis, CompletableFuture<OutputPage> page) {
    boolean isFirst = !position.hasEndedRead;
    position.hasEndedRead = true;
    long reservation = position.reservedBytes;
    position.reservedBytes = 0;
    if (!page.isCompletedExceptionally() && tryBindSubscription(page.join())) {
      finishedReads.add(admitPage(position, startedAtMillis, page.join(), reservation));
    } else {
      account.release(reservation);
      CompletableFuture<OutputPage> failure =
          page.isCompletedExceptionally()
              ? page
              : CompletableFuture.failedFuture(
                  new PawlException(
                      ErrorCode.NOT_FOUND,
                      "subscription " + options.subscription() + " was deleted"));
      finishedReads.add(new Read(position, startedAtMillis, failure, 0));
    }
    if (isFirst) {
      unfinishedFirstReads.countDown();
    }
  }

  /** Replaces a page that the budget refuses with an empty one that keeps the cursor. */
  private Read admitPage(
      Position position, long startedAtMillis, OutputPage page, long reservedBytes) {
    if (account.tryAdmit(page, reservedBytes)) {
      return new Read(position, startedAtMillis, CompletableFuture.completedFuture(page), 0);
    }
    long cursor = page.startCursor();
    OutputPage empty =
        new OutputPage(
            List.of(),
            cursor,
            page.lastSequence(),
            cursor,
            page.checkedPosition(),
            page.subscriptionId(),
            page.partitionCount());
    return new Read(
        position,
        startedAtMillis,
        CompletableFuture.completedFuture(empty),
        PageAccount.estimateBytes(page));
  }
}
