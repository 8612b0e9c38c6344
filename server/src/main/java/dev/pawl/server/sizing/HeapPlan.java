package dev.pawl.server.sizing;

import static dev.pawl.server.config.Resources.MIB;

import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.ForwardBudget;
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
import dev.pawl.server.heap.MeteredExecutor;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;

/**
 * Divides a node's heap into all of its budgets. Those for work in progress are fixed. The rest is
 * for resident data, of which cached instances get what modules, tables and indexes leave. On a
 * small node, the largest message and the pools of resident data shrink with that rest.
 *
 * @param loopCount one loop for the catalog, and the rest for partitions
 * @param maxInstanceBytes the setting {@code instance-memory-mib}
 * @param maxThreadCount how many modules the cores permit to load, and to compile, at a time
 */
public record HeapPlan(
    long heapBytes,
    int loopCount,
    long maxInstanceBytes,
    int maxThreadCount,
    boolean hasNativeTier) {
  /** From this {@code memory-mib} for each loop on, the budgets fit. */
  public static final int MIN_MEMORY_MIB_PER_LOOP = 320;

  /** The rest is for garbage and fixed structures. */
  private static final int BUDGETED_PERCENT = 90;

  /** Compilations are brief, so they may take half of the room for garbage. */
  private static final int PEAK_PERCENT = 95;

  /** Two of the largest request fit, so that one tenant cannot hold a whole pool. */
  private static final long MIN_POOL_BYTES = 3L * Limits.MAX_CLIENT_FRAME_BYTES;

  /** The replay of the longest history fits. */
  private static final long MIN_REBUILD_BYTES = 40 * MIB;

  /** A message's outputs exist five times on their leader, and four times on a follower. */
  private static final long OUTPUT_COPY_COUNT = 9;

  private static final long MAX_MESSAGE_OUTPUT_BYTES =
      (long) Limits.MAX_MODULES_PER_STREAM * Limits.MAX_OUTPUT_BYTES_PER_CALLBACK;

  /** Resident data gets this much above its minimum before messages may grow. */
  private static final long PREFERRED_RESIDENT_BYTES = 112 * MIB;

  /** From there on, each byte of a message's outputs leaves four more to resident data. */
  private static final long SPARE_BYTES_PER_OUTPUT_BYTE = OUTPUT_COPY_COUNT + 4;

  /** Holds the replicas of 240 partitions, and some modules, tables and HTTP connections. */
  private static final long MIN_PINNED_BYTES = 80 * MIB;

  /** What the load of the largest binary holds besides its result. */
  private static final long MAX_LOAD_BYTES = 144 * MIB;

  /** The most that a compilation to machine code held; see journal/native-tier-review.md. */
  private static final long NATIVE_COMPILATION_BYTES = 72 * MIB;

  private static final long HEAP_BYTES_PER_COMPILER_THREAD = 2048 * MIB;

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
        resources.instanceMemoryBytes(),
        resources.getIoThreadCount(),
        resources.hasNativeTier());
  }

  /** Returns the threads that validate and load modules, and do other background work. */
  public MeteredExecutor createLoaderThreads() {
    return new MeteredExecutor("pawl-background-", getThreadCount(), getLoadBytes() * 5 / 3);
  }

  /** Returns the threads of the native tier, which start with its first task. */
  public MeteredExecutor createCompilerThreads() {
    return new MeteredExecutor("pawl-compiler-", getThreadCount(), NATIVE_COMPILATION_BYTES);
  }

  public Pools createPools(OpenFiles files) {
    // With the spare connections, they leave most of the pinned memory to modules and tables.
    long maxRequestCount =
        Math.min(files.getMaxHttpRequestCount(), getPinnedBytes() * 2 / 7 / HTTP_CONNECTION_BYTES);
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
        createWorkAccount(usage, getPermitBytes()),
        createLeaf(usage, Part.COMPILATIONS, getCompilationBytes()),
        Account.createParent(
            "resident",
            residentBytes,
            List.of(
                createLeaf(usage, Part.INSTANCES, residentBytes),
                createLeaf(usage, Part.FLUSHES, residentBytes),
                createLeaf(usage, Part.MODULES, getModuleBytes() * 5 / 4),
                createLeaf(usage, Part.TABLES, residentBytes),
                createLeaf(usage, Part.INDEXES, residentBytes),
                Account.createLeaf(
                    httpConnections.getName(),
                    httpConnections.getCapacity() * HTTP_CONNECTION_BYTES,
                    () -> getHttpConnectionBytes(pools)))));
  }

  private Account createWorkAccount(HeapUsage usage, long permitBytes) {
    int partitionLoopCount = loopCount - 1;
    long loopInstanceBytes = getLoopInstanceBytes();
    return Account.createSum(
        "work",
        createLeaf(
            usage,
            Part.EXECUTIONS,
            partitionLoopCount * LoopServices.getMaxExecutionBytes(loopInstanceBytes)
                + permitBytes),
        createLeaf(
            usage,
            Part.QUEUED_WORK,
            partitionLoopCount
                * (LoopServices.getMaxQueuedBytes(loopInstanceBytes)
                    + ForwardBudget.getArrivalLimitBytes(loopInstanceBytes))),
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
    return Math.min(getMaxModuleBytes(), getPinnedBytes() / 5 * 3);
  }

  private long getMaxModuleBytes() {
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
            getPinnedBytes(),
            getMarkBytes(),
            getOutboxBytes(),
            getRebuildBytes(),
            getPermitCount(),
            getMessageOutputBytes() == MAX_MESSAGE_OUTPUT_BYTES
                ? Long.MAX_VALUE
                : getMessageOutputBytes(),
            pools.httpConnections().getCapacity() * HTTP_CONNECTION_BYTES);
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
    return getFixedBytes() + getPermitBytes() + getCompilationBytes() + getResidentBytes();
  }

  /**
   * Returns whether the heap is too small for the minimums that let each budget hold its largest
   * item.
   */
  public boolean isOvercommitted() {
    return getSpareBytes() < getPermitBytes();
  }

  /** Returns the budgets that do not depend on what the others leave. */
  private long getFixedBytes() {
    return getClientBytes() + createWorkAccount(_ -> 0, /* permitBytes= */ 0).capacityBytes();
  }

  /** Returns what is left for permits and for more than the minimum of resident data. */
  private long getSpareBytes() {
    long budgetedBytes =
        Math.min(
            heapBytes / 100 * BUDGETED_PERCENT,
            heapBytes / 100 * PEAK_PERCENT - getCompilationBytes());
    return budgetedBytes - getFixedBytes() - getMinPinnedBytes() - getMinInstanceBytes();
  }

  /** Returns the outputs of one message that a permit covers. */
  private long getMessageOutputBytes() {
    long spareBytes = (getSpareBytes() - PREFERRED_RESIDENT_BYTES) / getPermitCount();
    return Math.clamp(
        spareBytes / SPARE_BYTES_PER_OUTPUT_BYTE / MIB * MIB,
        Limits.MAX_OUTPUT_BYTES_PER_CALLBACK,
        MAX_MESSAGE_OUTPUT_BYTES);
  }

  private long getPermitBytes() {
    return getPermitCount() * OUTPUT_COPY_COUNT * getMessageOutputBytes();
  }

  /** Returns the bound on the resident data that cannot be evicted. */
  private long getPinnedBytes() {
    return getMinPinnedBytes() + Math.max(0, getSpareBytes() - getPermitBytes());
  }

  private long getMinPinnedBytes() {
    return Math.max(heapBytes / 7, Math.min(MIN_PINNED_BYTES, heapBytes / 2));
  }

  private long getMinInstanceBytes() {
    return (loopCount - 1) * MemoryBudget.MIN_BYTES;
  }

  private long getResidentBytes() {
    return getPinnedBytes() + getMinInstanceBytes();
  }

  private int getThreadCount() {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_COMPILER_THREAD, 1, maxThreadCount);
  }

  /**
   * A deployed binary takes at most half of the modules' pool, and its load 1.5 times as much
   * again.
   */
  private long getLoadBytes() {
    return Math.min(getMaxModuleBytes() / 4 * 3, MAX_LOAD_BYTES);
  }

  private long getCompilationBytes() {
    return getThreadCount() * (getLoadBytes() + (hasNativeTier ? NATIVE_COMPILATION_BYTES : 0));
  }

  private long getMarkBytes() {
    return Math.min(heapBytes / 8, getPinnedBytes() / 5 * 2);
  }

  private long getOutboxBytes() {
    return getMarkBytes() / 2;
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
