package dev.pawl.server.sizing;

import static dev.pawl.server.config.Resources.MIB;

import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.state.memory.MemoryBudget;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.engine.state.memory.QueueBudget;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.Limits;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.Pools;
import dev.pawl.server.config.Resources;
import dev.pawl.server.core.HeapUsage;
import dev.pawl.server.core.HeapUsage.Part;
import dev.pawl.server.heap.Account;
import java.util.List;
import java.util.Locale;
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

  /** Holds the largest request at each of its stages, and the pools' guarantees. */
  private static final long MIN_CLIENT_BYTES = 96 * MIB;

  /** The heap for which a node permits one client connection, and one event stream. */
  private static final long HEAP_BYTES_PER_CONNECTION = 512 << 10;

  /** A connection's channel, queues and TLS session. Its socket buffers are off the heap. */
  private static final long CONNECTION_BYTES = 32 << 10;

  /** The same, a thread's stack, and a head of ordinary size. */
  private static final long HTTP_CONNECTION_BYTES = 28 << 10;

  /** An event stream's cursors and first pages, while it holds no output. */
  private static final long HTTP_STREAM_BYTES = 32 << 10;

  private static final int MAX_HTTP_STREAMS = 8192;

  public static HeapPlan of(Resources resources) {
    return new HeapPlan(
        Resources.getHeapBytes(resources.memoryBytes()),
        resources.loopCount(),
        resources.instanceMemoryBytes());
  }

  public Pools createPools(OpenFiles files) {
    long maxRequestCount = files.getMaxHttpRequestCount();
    long connectionCount = heapBytes / HEAP_BYTES_PER_CONNECTION;
    long streamCount =
        Math.clamp(connectionCount, 1, Math.min(MAX_HTTP_STREAMS, maxRequestCount * 2 / 3));
    // A tenant with its share of streams has requests left for sends and commits.
    long requestCount =
        Math.min(Math.max(streamCount * 3 / 2, Pools.MIN_HTTP_REQUESTS), maxRequestCount);
    Pool clients = new Pool("client_bytes", getClientBytes());
    return new Pools(
        createCountPool(
            clients,
            "connections",
            Math.min(Math.max(connectionCount, 1024), files.getMaxClientCount()),
            CONNECTION_BYTES),
        createBytePool(clients, "frame_bytes", getClientPoolBytes()),
        createBytePool(clients, "call_bytes", getClientPoolBytes()),
        new Pool("catalog_calls", MAX_CATALOG_CALLS),
        createBytePool(clients, "reply_bytes", getClientPoolBytes()),
        new Pool("module_bytes", getModuleBytes()),
        new Pool(
            "http_connections",
            requestCount + Math.min(Pools.SPARE_HTTP_CONNECTIONS, requestCount / 3)),
        new Pool("http_requests", requestCount),
        createBytePool(clients, "http_body_bytes", getHttpBodyBytes()),
        createCountPool(clients, "http_streams", streamCount, HTTP_STREAM_BYTES),
        createBytePool(clients, "http_output_bytes", getHttpOutputBytes()),
        createBytePool(clients, "http_head_bytes", getHttpHeadBytes()),
        createBytePool(clients, "http_response_bytes", getHttpResponseBytes()));
  }

  /** The guarantee keeps small requests flowing while tenants fill the other pools. */
  private static Pool createBytePool(Pool parent, String name, long capacityBytes) {
    return parent.createChild(name, capacityBytes, 1, capacityBytes / 8);
  }

  private static Pool createCountPool(Pool parent, String name, long capacity, long unitBytes) {
    return parent.createChild(name, capacity, unitBytes, capacity / 8);
  }

  /** Returns the tree of all budgets. Its root's capacity is their sum. */
  public Account createAccounts(Pools pools, HeapUsage usage) {
    Pool httpConnections = pools.httpConnections();
    long residentBytes = getResidentBytes();
    return Account.createSum(
        "heap",
        Account.createParent(
            "clients",
            getClientBytes(),
            pools.listClientPools().stream().map(Account::createLeaf).toList()),
        createWorkAccount(usage),
        Account.createParent(
            "resident",
            residentBytes,
            List.of(
                createLeaf(usage, Part.INSTANCES, residentBytes),
                createLeaf(usage, Part.MODULES, getModuleBytes() * 5 / 4),
                createLeaf(usage, Part.TABLES, residentBytes),
                createLeaf(usage, Part.INDEXES, residentBytes),
                Account.createLeaf(
                    httpConnections.getName(),
                    httpConnections.getCapacity() * HTTP_CONNECTION_BYTES,
                    () -> getHttpConnectionBytes(pools)))));
  }

  private Account createWorkAccount(HeapUsage usage) {
    int partitionLoopCount = loopCount - 1;
    long loopInstanceBytes = getLoopInstanceBytes();
    return Account.createSum(
        "work",
        createLeaf(
            usage,
            Part.EXECUTIONS,
            partitionLoopCount * LoopServices.getMaxExecutionBytes(loopInstanceBytes)
                + getPermitCount() * PERMIT_BYTES),
        createLeaf(
            usage,
            Part.QUEUED_WORK,
            partitionLoopCount
                * (LoopServices.getMaxQueuedBytes(loopInstanceBytes)
                    + Pools.MAX_FORWARDED_BYTES_PER_LOOP)),
        createLeaf(
            usage,
            Part.UNFLUSHED_ROWS,
            getLoopQueueBytes() * QueueBudget.FULL_FACTOR * partitionLoopCount),
        createLeaf(usage, Part.LOG_ENTRIES, loopCount * getEntryCacheBytes()),
        createLeaf(usage, Part.REBUILDS, getRebuildBytes()));
  }

  private static Account createLeaf(HeapUsage usage, Part part, long capacityBytes) {
    return Account.createLeaf(
        part.name().toLowerCase(Locale.ROOT), capacityBytes, () -> usage.getUsedBytes(part));
  }

  private static long getHttpConnectionBytes(Pools pools) {
    return pools.httpConnections().getUsedAmount() * HTTP_CONNECTION_BYTES;
  }

  /** Returns what the pools of {@link Pools#listClientPools} may take together. */
  long getClientBytes() {
    return Math.max(heapBytes / 8 + Math.min(heapBytes / 56, 32 * MIB), MIN_CLIENT_BYTES);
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
  public EngineConfig createEngineConfig(Pools pools, LongSupplier externalBytes) {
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
        new NodeMemory(
            capacities, () -> externalBytes.getAsLong() + getHttpConnectionBytes(pools)));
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
    return getClientBytes() + createWorkAccount(_ -> 0).capacityBytes();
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
