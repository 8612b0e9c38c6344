package dev.pawl.replication.loop;

import dev.pawl.protocol.time.Clock;
import dev.pawl.replication.ReplicaListener;
import dev.pawl.replication.ReplicationConfig;
import dev.pawl.replication.StateMachine;
import dev.pawl.replication.host.ReplicaHost;
import dev.pawl.replication.log.EntryCache;
import dev.pawl.replication.quorum.Arbiter;
import dev.pawl.replication.quorum.DiskEvidence;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.transport.PeerTransport;
import dev.pawl.storage.Storage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The settings, services and budgets that the groups of one host share. */
public final class HostContext {
  public final int nodeId;
  public final ReplicationConfig config;
  public final long heartbeatIntervalNanos;
  public final long electionTimeoutNanos;

  /** The time without progress after which a leader or a disk counts as failed. */
  public final long maxStallNanos;

  /** The size of one append message or log read. */
  public final int chunkBytes;

  /** The size of a chunk that the {@link #catchUpThrottle} covers. */
  public final int throttledChunkBytes;

  public final RandomGenerator random;
  public final Storage storage;
  public final StateMachine.Factory stateMachineFactory;
  public final ReplicaListener listener;
  public final Scheduler scheduler;
  public final WalSyncer walSyncer;
  public final LinkMonitor linkMonitor;
  public final HandoverPacer handoverPacer;
  public final Peers peers;
  public final CatchUpThrottle catchUpThrottle;
  public final FlushQueue flushQueue;

  /** On a full volume, flushes that free space do not queue behind those that wait for it. */
  public final FlushQueue deletionFlushQueue;

  public final LogReadLimit logReadLimit;
  public final Overrides overrides;

  /** False while the cluster may have a node that does not understand demoted replicas. */
  public boolean isDemotionEnabled = true;

  /** False while the cluster may have a node that does not understand requests for history. */
  public boolean isHistoryCopyEnabled;

  /** False while this node may go back to a release that cannot read that part of a hard state. */
  public boolean isHistoryCompletionStored;

  public boolean isFreeSpaceReportEnabled;

  public boolean isApplyLagReportEnabled;
  public LongSupplier memoryLimitPermille = () -> Long.MAX_VALUE;

  /** False while the cluster may have a node that cannot load a salvaged store. */
  public boolean isSalvageEnabled;

  /** See {@link ReplicaHost#deferDemotions}. */
  public List<Integer> lateDemotionIds = List.of();

  /** See {@link ReplicaHost#setArbiters}; null if the groups have no arbiter. */
  public @Nullable IntFunction<@Nullable Arbiter> arbiters;

  /** False while the cluster may have a node that does not understand a {@link Lineage}. */
  public boolean isProvenRestartEnabled;

  /** The one copy in progress, which bounds their memory and bandwidth. */
  public @Nullable Object runningHistoryCopy;

  public DiskEvidence diskEvidence = DiskEvidence.NONE;

  /** The total size of the groups' {@link EntryCache}s. */
  public long cachedBytes;

  /** The batches of flushes, from their collection until the store has written them. */
  public long flushBytes;

  /** The last snapshot transfer's id. None is reused, or a follower could mix two transfers. */
  public long lastTransferId;

  public HostContext(
      int nodeId,
      ReplicationConfig config,
      Clock clock,
      RandomGenerator random,
      Storage storage,
      PeerTransport transport,
      StateMachine.Factory stateMachineFactory,
      ReplicaListener listener) {
    this.nodeId = nodeId;
    this.config = config;
    this.random = random;
    this.storage = storage;
    this.stateMachineFactory = stateMachineFactory;
    this.listener = listener;
    heartbeatIntervalNanos = TimeUnit.MILLISECONDS.toNanos(config.heartbeatIntervalMillis());
    electionTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(config.electionTimeoutMillis());
    maxStallNanos = 5 * electionTimeoutNanos;
    chunkBytes = Math.clamp(config.windowBytes() / 4, 1, PeerTransport.MAX_FRAME_BYTES / 4);
    throttledChunkBytes = Math.min(chunkBytes, CatchUpThrottle.MAX_CHUNK_BYTES);
    scheduler = new Scheduler(clock, heartbeatIntervalNanos);
    walSyncer = new WalSyncer(storage, scheduler, config, electionTimeoutNanos / 2);
    linkMonitor = new LinkMonitor(scheduler, electionTimeoutNanos);
    handoverPacer = new HandoverPacer(scheduler);
    peers =
        new Peers(
            nodeId,
            clock,
            transport,
            scheduler,
            walSyncer,
            linkMonitor,
            handoverPacer,
            config.maxClockSkewMillis());
    catchUpThrottle = new CatchUpThrottle(scheduler, config.catchUpBytesPerSecond());
    flushQueue = new FlushQueue(config.windowBytes());
    deletionFlushQueue = new FlushQueue(config.windowBytes());
    logReadLimit = new LogReadLimit(config.windowBytes());
    overrides = new Overrides(this);
  }

  public long getNowNanos() {
    return scheduler.getNowNanos();
  }
}
