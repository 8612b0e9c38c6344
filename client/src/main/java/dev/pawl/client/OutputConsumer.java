package dev.pawl.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request.Done;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads outputs from every partition, each once and in the order of its partition, and so of its
 * key. It reads with its own cursor, so a failover neither repeats nor reorders anything. It holds
 * at most one page per partition. One thread at a time may use it.
 *
 * <p>It returns every output after its cursor, or fails with {@link ErrorCode#CURSOR_EXPIRED}.
 */
public final class OutputConsumer implements AutoCloseable {
  private static final int LONG_POLL_MILLIS = 5000;
  private static final Duration LONG_POLL_TIMEOUT = Duration.ofMillis(3L * LONG_POLL_MILLIS);

  /** A consumer that has caught up paces its reads to this total rate, within the next limit. */
  private static final int TARGET_READS_PER_SECOND = 1500;

  private static final int MAX_READ_INTERVAL_MILLIS = 100;
  private static final int MAX_OUTPUTS_PER_POLL = 10_000;

  /** The approximate memory of an output, apart from its key and payload. */
  private static final int OUTPUT_OVERHEAD_BYTES = 256;

  /** Longer than a failover. A partition that takes longer to answer delays no other. */
  private static final long START_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long UNKNOWN_END = Long.MAX_VALUE;

  /** A finished read. */
  private record Read(int index, long startedAtMillis, CompletableFuture<OutputPage> page) {}

  private final PawlClient client;
  private final Scheduler scheduler;
  private final ConsumerOptions options;
  private final int scope;
  private final int readIntervalMillis;
  private final BlockingQueue<Read> finishedReads = new LinkedBlockingQueue<>();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private final Map<Integer, Future<?>> activeReadsByIndex = new ConcurrentHashMap<>();

  private final long startDeadlineNanos = System.nanoTime() + START_TIMEOUT_NANOS;
  private final CountDownLatch unfinishedFirstReads;

  // Indexed by partition - 1.
  private final long[] sequences;
  private final long[] checkedPositions;
  private final long[] endSequences;
  private final AtomicLongArray committedSequences;

  private int unfinishedPartitionCount;
  private volatile boolean isClosed;

  OutputConsumer(PawlClient client, Scheduler scheduler, ConsumerOptions options) {
    this.client = client;
    this.scheduler = scheduler;
    this.options = options;
    Partitioner partitioner = client.getRouting().partitioner();
    int partitionCount = partitioner.partitionCount();
    scope = computeScope(partitioner, options.streamId());
    readIntervalMillis =
        Math.min(MAX_READ_INTERVAL_MILLIS, 1 + partitionCount * 1000 / TARGET_READS_PER_SECOND);
    unfinishedPartitionCount = partitionCount;
    endSequences = new long[partitionCount];
    Arrays.fill(endSequences, UNKNOWN_END);
    committedSequences = new AtomicLongArray(partitionCount);
    sequences = new long[partitionCount];
    Arrays.fill(sequences, PartitionRequest.STORED_CURSOR);
    Cursor cursor = options.cursor();
    if (cursor != null) {
      System.arraycopy(getSequences(cursor), 0, sequences, 0, partitionCount);
    }
    checkedPositions = cursor == null ? new long[partitionCount] : cursor.copyCheckedPositions();
    unfinishedFirstReads = new CountDownLatch(partitionCount);
    for (int index = 0; index < partitionCount; index++) {
      scheduleRead(index, 0, /* isFirst= */ true);
    }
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
    try {
      boolean unused =
          unfinishedFirstReads.await(startDeadlineNanos - System.nanoTime(), NANOSECONDS);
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
    List<Output> outputs = new ArrayList<>();
    while (outputs.isEmpty() && !isAtEnd()) {
      Read read = takeRead(deadlineNanos - System.nanoTime());
      if (read == null) {
        return outputs;
      }
      consumeRead(read, outputs);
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
    if (Arrays.stream(sequences).anyMatch(sequence -> sequence == PartitionRequest.STORED_CURSOR)) {
      awaitFirstReads();
      for (Read read : finishedReads) {
        if (!read.page().isCompletedExceptionally()) {
          sequences[read.index()] = read.page().join().startCursor();
          checkedPositions[read.index()] = read.page().join().checkedPosition();
        }
      }
    }
    return new Cursor(
        scope,
        Arrays.stream(sequences).map(sequence -> Math.max(sequence, 0)).toArray(),
        checkedPositions.clone());
  }

  /** Tells the subscription that every returned output is processed, and waits for the answer. */
  public void commit() {
    PawlClient.await(commitAsync(getCursor()));
  }

  /** Tells the subscription that every output up to {@code cursor} is processed. */
  public CompletableFuture<Done> commitAsync(Cursor cursor) {
    String subscription = options.subscription();
    if (subscription == null) {
      throw new IllegalStateException("a consumer without a subscription cannot commit");
    }
    long[] targets = getSequences(cursor);
    List<CompletableFuture<Long>> commits =
        IntStream.range(0, targets.length)
            .filter(index -> targets[index] > committedSequences.get(index))
            .mapToObj(index -> commitPartition(subscription, index, targets[index]))
            .toList();
    return PawlClient.collectResults(commits).thenApply(committed -> new Done());
  }

  /** Stops reading. It commits nothing. */
  @Override
  public void close() {
    isClosed = true;
    activeReadsByIndex.values().forEach(read -> read.cancel(false));
  }

  private CompletableFuture<Long> commitPartition(String subscription, int index, long sequence) {
    return client
        .call(index + 1, new CommitCursor(options.streamId(), subscription, sequence))
        .thenApply(done -> committedSequences.accumulateAndGet(index, sequence, Math::max));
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
      scheduleRead(index, MAX_READ_INTERVAL_MILLIS);
    }
    OutputPage page = findPage(read);
    if (page == null) {
      return;
    }
    bufferedBytes.addAndGet(-estimateBytes(page));
    outputs.addAll(page.outputs());
    sequences[index] = page.nextCursor();
    checkedPositions[index] = page.checkedPosition();
    if (options.stopsAtEnd() && endSequences[index] == UNKNOWN_END) {
      endSequences[index] = page.lastSequence();
    }
    if (page.nextCursor() >= endSequences[index]) {
      unfinishedPartitionCount--;
    } else if (page.nextCursor() < page.lastSequence()) {
      scheduleRead(index, 0);
    } else {
      // All partitions are read at the same times, so that their requests share socket writes.
      long nextReadMillis = (read.startedAtMillis() / readIntervalMillis + 1) * readIntervalMillis;
      scheduleRead(index, nextReadMillis - Threads.getMonotonicMillis());
    }
  }

  private void scheduleRead(int index, long delayMillis) {
    scheduleRead(index, delayMillis, /* isFirst= */ false);
  }

  private void scheduleRead(int index, long delayMillis, boolean isFirst) {
    ReadOutputs request =
        new ReadOutputs(
            options.streamId(),
            options.subscription(),
            sequences[index],
            options.stopsAtEnd() || isFirst ? 0 : LONG_POLL_MILLIS,
            checkedPositions[index]);
    scheduler.executeAfter(() -> startRead(index, request, isFirst), delayMillis);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startRead(int index, ReadOutputs request, boolean isFirst) {
    if (isClosed) {
      return;
    }
    long startedAtMillis = Threads.getMonotonicMillis();
    CompletableFuture<OutputPage> page =
        options.stopsAtEnd()
            ? client.call(index + 1, request)
            : client.call(index + 1, request, LONG_POLL_TIMEOUT);
    activeReadsByIndex.put(index, page);
    page.whenComplete(
        (value, error) -> {
          activeReadsByIndex.remove(index);
          if (value != null) {
            OutputPage admitted = admitPage(value);
            finishedReads.add(
                new Read(index, startedAtMillis, CompletableFuture.completedFuture(admitted)));
          } else if (!page.isCancelled()) {
            finishedReads.add(new Read(index, startedAtMillis, page));
          }
          if (isFirst) {
            unfinishedFirstReads.countDown();
          }
        });
  }

  /** Returns {@code page} or, if the buffer is full, an empty page that keeps the cursor. */
  private OutputPage admitPage(OutputPage page) {
    if (!page.outputs().isEmpty() && bufferedBytes.get() > Math.max(options.bufferBytes(), 0)) {
      long cursor = page.startCursor();
      return new OutputPage(List.of(), cursor, page.lastSequence(), cursor, page.checkedPosition());
    }
    bufferedBytes.addAndGet(estimateBytes(page));
    return page;
  }

  private static long estimateBytes(OutputPage page) {
    long sizeBytes = 0;
    for (Output output : page.outputs()) {
      sizeBytes += OUTPUT_OVERHEAD_BYTES + output.key().length() + output.payload().length;
    }
    return sizeBytes;
  }

  private long[] getSequences(Cursor cursor) {
    long[] result = cursor.copySequences();
    if (cursor.getScope() != scope || result.length != sequences.length) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the cursor belongs to another stream or cluster");
    }
    return result;
  }

  private static int computeScope(Partitioner partitioner, int streamId) {
    long hash =
        Partitioner.computeHash(
            partitioner.hashKey0(), partitioner.hashKey1() ^ streamId, Bytes.EMPTY, 0, 0);
    return (int) hash & Integer.MAX_VALUE;
  }
}
