package dev.pawl.server;

import static dev.pawl.server.config.Resources.MIB;

import dev.pawl.engine.EngineConfig;
import dev.pawl.engine.leader.LoopServices;
import dev.pawl.engine.state.MemoryBudget;
import dev.pawl.engine.state.NodeMemory;
import dev.pawl.engine.state.QueueBudget;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.Pool;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.Pools;
import dev.pawl.server.config.Resources;
import java.util.function.LongSupplier;

/**
 * Divides a node's heap into all of its budgets. Those for work in progress are fixed. The rest is
 * for resident data, of which cached instances get what modules, tables and indexes leave.
 *
 * @param loopCount one loop for the catalog, and the rest for partitions
 * @param maxInstanceBytes the setting {@code instance-memory-mib}
 */
public record HeapPlan(long heapBytes, int loopCount, long maxInstanceBytes) {
  /** The rest is for garbage and fixed structures. */
  private static final int BUDGETED_PERCENT = 90;

  /** Two of the largest request fit, so that one tenant cannot hold a whole pool. */
  private static final long MIN_POOL_BYTES = 3L * Limits.MAX_CLIENT_FRAME_BYTES;

  /** The replay of the longest history fits. */
  private static final long MIN_REBUILD_BYTES = 40 * MIB;

  /**
   * The largest message's outputs exist five times on their leader, and four times on a follower.
   */
  private static final long PERMIT_BYTES =
      9L * Limits.MAX_MODULES_PER_STREAM * Limits.MAX_OUTPUT_BYTES_PER_CALLBACK;

  private static final long HEAP_BYTES_PER_PERMIT = 8192 * MIB;
  private static final long LARGE_HEAP_BYTES = 8192 * MIB;

  private static final int MAX_CATALOG_CALLS = 256;

  /** A connection's TLS buffers, and one read from its socket. */
  private static final long CONNECTION_BYTES = 128 << 10;

  /** An event stream's positions, requests and socket buffers, while it holds no output. */
  private static final long HTTP_STREAM_BYTES = 64 << 10;

  private static final int MAX_HTTP_STREAMS = 8192;

  static HeapPlan of(Resources resources) {
    return new HeapPlan(
        Resources.getHeapBytes(resources.memoryBytes()),
        resources.loopCount(),
        resources.instanceMemoryBytes());
  }

  public Pools createPools(OpenFiles files) {
    long maxRequestCount = files.getMaxHttpRequestCount();
    long streamCount =
        Math.clamp(
            heapBytes / 8 / HTTP_STREAM_BYTES,
            1,
            Math.min(MAX_HTTP_STREAMS, maxRequestCount * 2 / 3));
    return new Pools(
        new Pool(
            "connections",
            Math.min(Math.max(heapBytes / 4 / CONNECTION_BYTES, 1024), files.getMaxClientCount())),
        new Pool("frame_bytes", getClientPoolBytes()),
        new Pool("call_bytes", getClientPoolBytes()),
        new Pool("catalog_calls", MAX_CATALOG_CALLS),
        new Pool("reply_bytes", getClientPoolBytes()),
        new Pool("module_bytes", getModuleBytes()),
        // A tenant with its share of streams has requests left for sends and commits.
        new Pool(
            "http_requests",
            Math.min(Math.max(streamCount * 3 / 2, Pools.MIN_HTTP_REQUESTS), maxRequestCount)),
        new Pool("http_body_bytes", getHttpBodyBytes()),
        new Pool("http_streams", streamCount),
        new Pool("http_output_bytes", getHttpOutputBytes()),
        new Pool("http_head_bytes", getHttpHeadBytes()),
        new Pool("http_response_bytes", getHttpResponseBytes()));
  }

  /** Returns the size of each of the pools for clients' frames, calls and replies. */
  long getClientPoolBytes() {
    return Math.max(heapBytes / 48, MIN_POOL_BYTES);
  }

  long getModuleBytes() {
    return Math.clamp(heapBytes / 4 - 128 * MIB, heapBytes / 8, heapBytes / 8 + 1024 * MIB);
  }

  long getHttpHeadBytes() {
    return Math.max(heapBytes / 128, 8 * MIB);
  }

  long getHttpBodyBytes() {
    return Math.max(heapBytes / 64, 2L * Pools.MAX_HTTP_BODY_BYTES);
  }

  long getHttpResponseBytes() {
    return Math.max(heapBytes / 64, 48 * MIB);
  }

  long getHttpOutputBytes() {
    return Math.max(heapBytes / 32, Math.clamp(heapBytes / 8, MIN_POOL_BYTES, 2 * MIN_POOL_BYTES));
  }

  /**
   * Returns how much of the newest log each loop keeps for replicas that lag. Reading it back
   * instead would burden a disk whose slowness is the usual cause of the lag.
   */
  public long getEntryCacheBytes() {
    return (heapBytes + Math.max(0, heapBytes - LARGE_HEAP_BYTES)) / 32 / loopCount;
  }

  /** {@code externalBytes} supplies the size of the loaded modules and of the store's indexes. */
  public EngineConfig createEngineConfig(LongSupplier externalBytes) {
    NodeMemory.Capacities capacities =
        new NodeMemory.Capacities(
            getResidentBytes(),
            Math.max(getResidentBytes(), isOvercommitted() ? heapBytes / 2 : 0),
            getMarkBytes(),
            getOutboxBytes(),
            getRebuildBytes(),
            getPermitCount());
    return new EngineConfig(
        getLoopInstanceBytes(),
        getLoopQueueBytes(),
        loopCount - 1,
        new NodeMemory(capacities, externalBytes));
  }

  /** Returns the limit on cached instances while no other data is resident. */
  public long getInstanceBytes() {
    return Math.min(maxInstanceBytes, MemoryBudget.computeLimitBytes(getResidentBytes()));
  }

  /** Returns the sum of all budgets. */
  public long getTotalBytes() {
    return getWorkBytes() + getResidentBytes();
  }

  /**
   * Returns whether the heap is too small for the minimums that let each budget hold its largest
   * item.
   */
  public boolean isOvercommitted() {
    return getTotalBytes() > getBudgetedBytes();
  }

  private long getBudgetedBytes() {
    return heapBytes / 100 * BUDGETED_PERCENT;
  }

  private long getResidentBytes() {
    return Math.max(
        getBudgetedBytes() - getWorkBytes(),
        getModuleBytes()
            + getMarkBytes()
            + getOutboxBytes()
            + (loopCount - 1) * MemoryBudget.MIN_BYTES);
  }

  private long getWorkBytes() {
    long loopBytes =
        LoopServices.getMaxWorkBytes(getLoopInstanceBytes())
            + QueueBudget.FULL_FACTOR * getLoopQueueBytes()
            + Pools.MAX_FORWARDED_BYTES_PER_LOOP;
    return 3 * getClientPoolBytes()
        + getHttpHeadBytes()
        + getHttpBodyBytes()
        + getHttpResponseBytes()
        + getHttpOutputBytes()
        + loopCount * getEntryCacheBytes()
        + (loopCount - 1) * loopBytes
        + getRebuildBytes()
        + getPermitCount() * PERMIT_BYTES;
  }

  private long getMarkBytes() {
    return heapBytes / 8;
  }

  private long getOutboxBytes() {
    return heapBytes / 16;
  }

  private long getRebuildBytes() {
    return Math.max(
        heapBytes / 64, Math.clamp(heapBytes / 16, MIN_REBUILD_BYTES, 2 * MIN_REBUILD_BYTES));
  }

  private int getPermitCount() {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_PERMIT, 1, loopCount - 1);
  }

  private long getLoopInstanceBytes() {
    return maxInstanceBytes / (loopCount - 1);
  }

  private long getLoopQueueBytes() {
    return Math.max(heapBytes / 64 / (loopCount - 1), QueueBudget.MIN_LIMIT_BYTES);
  }
}
