package dev.pawl.client.internal.admin;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.internal.transport.ClusterClient;
import dev.pawl.client.internal.transport.Futures;
import dev.pawl.client.internal.transport.TextCodec;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.DeadLetters;
import dev.pawl.protocol.PartitionRequest.EvictInstances;
import dev.pawl.protocol.PartitionRequest.EvictionPage;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.ListDeadLetters;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.PartitionRequest.MigrateInstances;
import dev.pawl.protocol.PartitionRequest.MigrationCounts;
import dev.pawl.protocol.PartitionRequest.MigrationPage;
import dev.pawl.protocol.PartitionRequest.ModuleId;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildInstances;
import dev.pawl.protocol.PartitionRequest.RebuildPage;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Joins the pages of a stream's partitions into one listing, for {@code Admin}. Thread-safe. */
public final class Listings {
  /** {@code nextPageToken} is null after the last page. */
  public record Page<T>(List<T> items, @Nullable String nextPageToken) {}

  private record DeadLetterPosition(int partition, long sequence) {}

  private record PageToken(int partition, byte[] position) {}

  private static final int LISTED_PARTITION_CONCURRENCY = 16;

  /** A page of dead letters ends with the partition's reply that brings it to this size. */
  private static final int DEAD_LETTER_PAGE_BYTES = 64 << 10;

  private static final int DEAD_LETTER_OVERHEAD_BYTES = 512;

  /** The same for a page of instances. */
  private static final int INSTANCE_PAGE_BYTES = 512 << 10;

  private static final int INSTANCE_OVERHEAD_BYTES = 256;

  private final ClusterClient client;

  public Listings(ClusterClient client) {
    this.client = client;
  }

  public void forEachInstance(int streamId, String module, Consumer<Instance> action) {
    forEachPage(
        streamId,
        token -> new ListInstances(streamId, module, token),
        InstancePage::nextPageToken,
        /* partialEffect= */ null,
        page -> page.instances().forEach(action));
  }

  public long evictInstances(ModuleId target, String module) {
    LongAdder count = new LongAdder();
    forEachPage(
        target.streamId(),
        token -> new EvictInstances(target.streamId(), module, token, target.moduleId()),
        EvictionPage::nextPageToken,
        "the eviction stopped, and may have evicted some instances",
        page -> count.add(page.evictedCount()));
    return count.sum();
  }

  public MigrationCounts migrateInstances(ModuleId target, String module) {
    AtomicReference<MigrationCounts> counts = new AtomicReference<>(MigrationCounts.ZERO);
    try {
      forEachPage(
          target.streamId(),
          token -> new MigrateInstances(target.streamId(), module, token, target.moduleId()),
          MigrationPage::nextPageToken,
          "the migration stopped, and may have converted some instances",
          page -> counts.accumulateAndGet(page.counts(), MigrationCounts::add));
    } catch (PawlException e) {
      throw explainOldNode(e, "a migration");
    }
    return requireNonNull(counts.get());
  }

  public Rebuilt rebuildInstance(int partition, RebuildInstances request) {
    RebuildPage page = new RebuildPage(List.of(), Bytes.EMPTY);
    while (page.results().isEmpty()) {
      page = Futures.await(client.call(partition, request.withPageToken(page.nextPageToken())));
      requireSupport(request, page);
    }
    if (page.results().get(0) instanceof NotRebuilt refusal) {
      throw refusal.failure().toException();
    }
    return (Rebuilt) page.results().get(0);
  }

  public void rebuildInstances(RebuildInstances request, Consumer<RebuildResult> action) {
    if (request.sinceMillis() != 0 && !request.isDryRun()) {
      // A time that one partition's history does not reach must change no other partition.
      rebuildInstances(request.createHistoryCheck(), result -> {});
    }
    LongAdder removedCount = new LongAdder();
    Consumer<RebuildResult> countRemovals =
        result -> removedCount.add(result instanceof Rebuilt it ? it.removedDeadLetterCount() : 0);
    try {
      forEachPage(
          request.streamId(),
          request::withPageToken,
          page -> requireSupport(request, page).nextPageToken(),
          request.isDryRun()
              ? null
              : "the rebuild stopped, and may have replaced some instances and applied their dead letters",
          page -> page.results().forEach(countRemovals.andThen(action)));
    } catch (PawlException e) {
      if (request.isDryRun() || removedCount.sum() == 0) {
        throw e;
      }
      PawlException counted =
          new PawlException(
              e.getCode(),
              "%s; it applied and removed at least %d dead letters, with no output"
                  .formatted(e.getMessage(), removedCount.sum()));
      counted.initCause(e.getCause());
      throw counted;
    }
  }

  /** A partition's first page has no effect, so a node that ignores a field rebuilds nothing. */
  private static RebuildPage requireSupport(RebuildInstances request, RebuildPage page) {
    if (request.config() == RebuildConfig.RECORDED && page.config() != request.config()) {
      throw RebuildConfig.createUnsupportedError();
    } else if (page.sinceMillis() != request.sinceMillis()) {
      throw BacktestModule.createUnsupportedError();
    }
    return page;
  }

  /**
   * Requests every page of each of a stream's partitions, from a few at a time.
   *
   * @param partialEffect what other pages may have done when one fails, or null if they only read
   */
  <P extends Record> void forEachPage(
      int streamId,
      Function<byte[], Request<P>> createRequest,
      Function<P, byte[]> getNextToken,
      @Nullable String partialEffect,
      Consumer<P> action) {
    record PageRead<T>(int partition, CompletableFuture<T> page) {}
    BiFunction<Integer, byte[], PageRead<P>> startRead =
        (partition, pageToken) ->
            new PageRead<>(partition, client.call(partition, createRequest.apply(pageToken)));
    Iterator<Integer> unread = client.listPartitions(streamId).iterator();
    Queue<PageRead<P>> reads = new ArrayDeque<>();
    boolean hasPage = false;
    while (unread.hasNext() || !reads.isEmpty()) {
      while (unread.hasNext() && reads.size() < LISTED_PARTITION_CONCURRENCY) {
        reads.add(startRead.apply(unread.next(), Bytes.EMPTY));
      }
      PageRead<P> read = reads.remove();
      P page;
      try {
        page = Futures.await(read.page());
      } catch (PawlException e) {
        throw partialEffect != null
                && (hasPage
                    || reads.stream().anyMatch(other -> Futures.mayHaveEffect(other.page())))
            ? e.toUnknownOutcome(partialEffect)
            : e;
      }
      hasPage = true;
      if (getNextToken.apply(page).length > 0) {
        reads.add(startRead.apply(read.partition(), getNextToken.apply(page)));
      }
      action.accept(page);
    }
  }

  public Page<DeadLetter> listDeadLetters(int streamId, @Nullable String pageToken) {
    BitSet partitions = getPartitions(streamId);
    DeadLetterPosition next =
        pageToken == null
            ? new DeadLetterPosition(partitions.nextSetBit(0), 0)
            : TextCodec.decode(DeadLetterPosition.class, pageToken, "page token");
    requirePartition(partitions, next.partition());
    List<DeadLetter> deadLetters = new ArrayList<>();
    long sizeBytes = 0;
    ReadAhead<DeadLetters> firstPages =
        new ReadAhead<>(partitions, new ListDeadLetters(streamId, 0), 1);
    while (next.partition() > 0) {
      if (sizeBytes >= DEAD_LETTER_PAGE_BYTES) {
        return new Page<>(deadLetters, TextCodec.encode(DeadLetterPosition.class, next));
      }
      List<DeadLetter> page =
          Futures.await(
                  next.sequence() == 0
                      ? firstPages.take(next.partition())
                      : client.call(
                          next.partition(), new ListDeadLetters(streamId, next.sequence())))
              .deadLetters();
      deadLetters.addAll(page);
      for (DeadLetter deadLetter : page) {
        sizeBytes += DEAD_LETTER_OVERHEAD_BYTES + deadLetter.input().length;
      }
      next =
          page.isEmpty()
              ? new DeadLetterPosition(partitions.nextSetBit(next.partition() + 1), 0)
              : new DeadLetterPosition(next.partition(), page.get(page.size() - 1).sequence());
    }
    return new Page<>(deadLetters, null);
  }

  public Page<Instance> listInstances(int streamId, String module, @Nullable String pageToken) {
    return joinInstancePages(
        streamId,
        pageToken,
        /* firstReadCount= */ 1,
        position -> new ListInstances(streamId, module, position),
        page -> page);
  }

  /** Joins partitions' pages. It calls {@code toInstancePage} once for each reply that it uses. */
  <P extends Record> Page<Instance> joinInstancePages(
      int streamId,
      @Nullable String pageToken,
      int firstReadCount,
      Function<byte[], Request<P>> createRequest,
      Function<P, InstancePage> toInstancePage) {
    BitSet partitions = getPartitions(streamId);
    PageToken next =
        pageToken == null
            ? new PageToken(partitions.nextSetBit(0), Bytes.EMPTY)
            : TextCodec.decode(PageToken.class, pageToken, "page token");
    requirePartition(partitions, next.partition());
    List<Instance> instances = new ArrayList<>();
    ReadAhead<P> firstPages =
        new ReadAhead<>(partitions, createRequest.apply(Bytes.EMPTY), firstReadCount);
    long sizeBytes = 0;
    while (next.partition() > 0) {
      if (sizeBytes >= INSTANCE_PAGE_BYTES) {
        return new Page<>(instances, TextCodec.encode(PageToken.class, next));
      }
      InstancePage page =
          toInstancePage.apply(
              Futures.await(
                  next.position().length == 0
                      ? firstPages.take(next.partition())
                      : client.call(next.partition(), createRequest.apply(next.position()))));
      instances.addAll(page.instances());
      for (Instance instance : page.instances()) {
        sizeBytes += INSTANCE_OVERHEAD_BYTES + instance.key().length() + instance.state().length;
      }
      byte[] position = page.nextPageToken();
      next =
          new PageToken(
              position.length == 0 ? partitions.nextSetBit(next.partition() + 1) : next.partition(),
              position);
    }
    return new Page<>(instances, null);
  }

  /**
   * Adds the remedy to the refusal of a node that does not know the request for {@code operation}.
   */
  static PawlException explainOldNode(PawlException error, String operation) {
    return String.valueOf(error.getMessage()).contains("unknown kind of Request")
        ? new PawlException(
            error.getCode(),
            error.getMessage() + "; " + operation + " needs release 0.3.0 on every node")
        : error;
  }

  private BitSet getPartitions(int streamId) {
    return client.getStreamRouting(streamId).slices().toPartitionSet();
  }

  private static void requirePartition(BitSet partitions, int partition) {
    if (partition < 1 || !partitions.get(partition)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the page token belongs to another stream");
    }
  }

  /**
   * The first pages of consecutive partitions. The more of them have fitted into a listing's page,
   * the more it reads ahead, so a sparse listing takes few round trips and a dense one wastes no
   * read.
   */
  private final class ReadAhead<P extends Record> {
    private final Request<P> request;
    private final Queue<CompletableFuture<P>> reads = new ArrayDeque<>();
    private final BitSet partitions;
    private int lastPartition;
    private int depth;

    ReadAhead(BitSet partitions, Request<P> request, int firstDepth) {
      depth = firstDepth - 1;
      this.partitions = partitions;
      this.request = request;
    }

    /** {@code partition} must follow that of the previous call. */
    CompletableFuture<P> take(int partition) {
      depth = Math.min(depth + 1, LISTED_PARTITION_CONCURRENCY);
      for (int next = partitions.nextSetBit(Math.max(partition, lastPartition + 1));
          next > 0 && reads.size() < depth;
          next = partitions.nextSetBit(next + 1)) {
        reads.add(client.call(next, request));
        lastPartition = next;
      }
      return reads.remove();
    }
  }
}
