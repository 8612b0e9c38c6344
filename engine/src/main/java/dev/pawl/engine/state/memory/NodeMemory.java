package dev.pawl.engine.state.memory;

import dev.pawl.engine.state.PartitionState;
import dev.pawl.protocol.node.Pool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The memory budgets that all event loops of a node share. Thread-safe. */
public final class NodeMemory {
  /**
   * The sizes of the budgets.
   *
   * @param residentBytes for cached instances, and the data that displaces them: replicated tables,
   *     modules and the store's indexes
   * @param maxPinnedBytes the size of the data that displaces instances, and cannot be evicted, at
   *     which leaders refuse all tenants
   * @param markBytes the part of {@code residentBytes} past which leaders refuse new source marks
   * @param outboxBytes the same for the queues of outboxes
   * @param rebuildBytes for rebuilds, replays and queries
   * @param permitCount the permits of each {@link PermitQueue}
   * @param maxMessageOutputBytes a message whose modules have emitted this much starts no other
   * @param connectionBytes the part of {@code maxPinnedBytes} that HTTP connections can take at any
   *     time, and that new tables of streams therefore leave free
   */
  public record Capacities(
      long residentBytes,
      long maxPinnedBytes,
      long markBytes,
      long outboxBytes,
      long rebuildBytes,
      int permitCount,
      long maxMessageOutputBytes,
      long connectionBytes) {
    /** Permits the largest message, and has no HTTP connections. */
    public Capacities(
        long residentBytes,
        long maxPinnedBytes,
        long markBytes,
        long outboxBytes,
        long rebuildBytes,
        int permitCount) {
      this(
          residentBytes,
          maxPinnedBytes,
          markBytes,
          outboxBytes,
          rebuildBytes,
          permitCount,
          Long.MAX_VALUE,
          0);
    }
  }

  /** The part of {@code rebuildBytes} for the positions of paused replays. */
  private static final long PAUSED_REPLAY_BYTES = 2 << 20;

  /** A replica's fixed structures, and the buffers that its leader retains. */
  private static final long REPLICA_BYTES = 96 << 10;

  private final Capacities capacities;
  private final LongSupplier externalBytes;
  private final Pool rebuildPool;
  private final Pool pausedReplayPool = new Pool("paused_replay_bytes", PAUSED_REPLAY_BYTES);
  private final PoolWaiters rebuildWaiters = new PoolWaiters();
  private final PermitQueue applyPermits;
  private final PermitQueue outputPermits;
  private final AtomicInteger replicaCount = new AtomicInteger();
  private final AtomicLong tableBytes = new AtomicLong();

  /** {@code externalBytes} supplies the size of the resident data that is outside the engine. */
  public NodeMemory(Capacities capacities, LongSupplier externalBytes) {
    this.capacities = capacities;
    this.externalBytes = externalBytes;
    rebuildPool = new Pool("rebuild_bytes", capacities.rebuildBytes() - PAUSED_REPLAY_BYTES);
    applyPermits = new PermitQueue(capacities.permitCount());
    outputPermits = new PermitQueue(capacities.permitCount());
  }

  public Pool getRebuildPool() {
    return rebuildPool;
  }

  public Pool getPausedReplayPool() {
    return pausedReplayPool;
  }

  public PoolWaiters getRebuildWaiters() {
    return rebuildWaiters;
  }

  /** Returns the permits with which followers apply entries that exceed their loop's budgets. */
  public PermitQueue getApplyPermits() {
    return applyPermits;
  }

  /** Returns the permits with which leaders run messages that have large outputs. */
  public PermitQueue getOutputPermits() {
    return outputPermits;
  }

  public long getMaxMessageOutputBytes() {
    return capacities.maxMessageOutputBytes();
  }

  public void addReplicas(int count) {
    replicaCount.addAndGet(count);
  }

  /** Counts a change of some replica's {@link PartitionState#getTableBytes}. */
  public void addTableBytes(long bytes) {
    tableBytes.addAndGet(bytes);
  }

  public long getTableBytes() {
    return tableBytes.get() + replicaCount.get() * REPLICA_BYTES;
  }

  public long getMarkBytesPerReplica() {
    return capacities.markBytes() / replicaCount.get();
  }

  /** Returns each replica's part of what is free of three quarters of {@code maxPinnedBytes}. */
  public long getSpareBytesPerReplica() {
    return Math.max(0, capacities.maxPinnedBytes() / 4 * 3 - getPinnedBytes()) / replicaCount.get();
  }

  /** Returns what is free before {@link #getTenantLimitPermille} falls; may be negative. */
  public long getFreePinnedBytes() {
    return capacities.maxPinnedBytes() / 8 * 7 - getPinnedBytes();
  }

  public long getFreeTableBytesPerReplica() {
    return Math.max(0, getFreePinnedBytes() - capacities.connectionBytes()) / replicaCount.get();
  }

  public long getOutboxBytes() {
    return capacities.outboxBytes();
  }

  /** Returns what the other resident data leaves to the instances of all loops; may be negative. */
  public long getInstanceBytes() {
    return capacities.residentBytes() - getPinnedBytes();
  }

  /**
   * Returns the thousandths of a partition's data from which a tenant is refused. They are {@link
   * Long#MAX_VALUE} until the last eighth of {@code maxPinnedBytes} fills, and then fall from 1,000
   * to 0, so the largest tenants stop first.
   */
  public long getTenantLimitPermille() {
    double fraction =
        Math.max(0, capacities.maxPinnedBytes() - getPinnedBytes())
            / (capacities.maxPinnedBytes() / 8.0);
    return fraction > 1 ? Long.MAX_VALUE : (long) Math.ceil(fraction * 1_000);
  }

  private long getPinnedBytes() {
    return getTableBytes() + externalBytes.getAsLong();
  }

  /** A refusal makes the long replays of other tenants pause. */
  public boolean tryAcquireRebuildBytes(int tenantId, long bytes, long nowNanos) {
    boolean isAcquired = getRebuildPool().tryAcquire(tenantId, bytes);
    if (!isAcquired) {
      getRebuildWaiters().recordRefusal(tenantId, nowNanos);
    }
    return isAcquired;
  }
}
