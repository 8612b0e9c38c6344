package dev.pawl.engine.quota;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.ExecutionRouter;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.runtime.ForwardBudget;
import dev.pawl.engine.runtime.QueueReserves;
import dev.pawl.engine.runtime.RefusalNotices;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.instances.Instances;
import dev.pawl.engine.state.memory.NodeMemory;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.memory.ResourceUsage;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.engine.state.rows.Streams;
import dev.pawl.engine.state.sources.ProducerSequences;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.RolloutCounts;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.values.StoredQuota;
import dev.pawl.replication.Replica;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks a tenant's usage in one partition against that partition's share of its quotas. */
public final class StorageQuotas {
  private static final int SHARES_PER_OUTBOX = 2;
  private static final int OUTBOX_SHARES_PER_TENANT = 8;
  private static final int REPEATING_SENDER_BYTES = 1 << 20;
  private static final int MIN_OVERDRAFT_BYTES = 1 << 20;

  /** A multiple of a larger share could overflow. */
  private static final long MAX_SHARE_BYTES = Long.MAX_VALUE >> 8;

  // Dead letters stop clients first, then forwarded messages, and last the timers that those need.
  private static final int FORWARDED_DEAD_LETTER_SHARES = 1;
  private static final int TIMER_DEAD_LETTER_SHARES = 2;

  /** A stream that holds less than a share divided by this is not refused for others' data. */
  private static final int SMALL_STREAM_DIVISOR = 4;

  // How far past the tenant's limit such streams may go together.
  private static final int RESERVED_BACKLOG_SHARES = 1;
  private static final int RESERVED_OUTBOX_SHARES = 4;
  private static final int RESERVED_DEAD_LETTER_SHARES = 2;

  /** The allowance of one partition for keys' sequences, however low {@code state-bytes} is. */
  private static final long MIN_SEQUENCE_BYTES = 64 << 10;

  /** The quotas that timers free, by deleting instances, timers or state. */
  private static final List<StoredQuota> INSTANCE_QUOTAS =
      List.of(StoredQuota.STATE_BYTES, StoredQuota.TIMERS, StoredQuota.INSTANCES);

  /** This many pairs of streams can forward to each other whatever the quota of sources. */
  private static final int MIN_STREAM_PAIR_COUNT = 64;

  /** About what an instance or a timer takes on a volume, besides its state. */
  private static final int ROW_BYTES = 128;

  /** About the memory of a stream's table in one partition, with some timers and outputs. */
  private static final int STREAM_TABLE_BYTES = 2 << 10;

  /** The index of this much stored data takes as much memory as a stream's table. */
  private static final long STORED_BYTES_PER_STREAM_TABLE = 50L * STREAM_TABLE_BYTES;

  /** A tenant may have this many stream tables in a partition, until some tenants are refused. */
  private static final int MIN_STREAM_TABLE_COUNT = 4;

  private final int partitionId;
  private final Replica replica;
  private final PartitionState state;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final NodeMemory memory;
  private final ForwardBudget forwardBudget;
  private final RefusalNotices notices;
  private final Streams streams;
  private final QuotaLoans loans;
  private final QuotaOverdrafts overdrafts;

  /** See {@link Replica#getTenantLimitBytes}. It is constant between the checks of one message. */
  private long volumeLimitBytes = Long.MAX_VALUE;

  /** Like {@link #volumeLimitBytes}, for the memory that the replicas' tables and indexes leave. */
  private long memoryLimitBytes = Long.MAX_VALUE;

  /** How many more stream tables fit before the partition refuses tenants for memory. */
  private long freeTableCount = Long.MAX_VALUE;

  public StorageQuotas(
      int partitionId,
      Replica replica,
      PartitionState state,
      StreamDirectory directory,
      Scheduler scheduler,
      NodeMemory memory,
      ForwardBudget forwardBudget,
      RefusalNotices notices) {
    this.partitionId = partitionId;
    this.replica = replica;
    this.state = state;
    this.directory = directory;
    this.scheduler = scheduler;
    this.memory = memory;
    this.forwardBudget = forwardBudget;
    this.notices = notices;
    streams = state.getStreams();
    loans = new QuotaLoans(state, directory, scheduler);
    overdrafts = new QuotaOverdrafts(notices);
  }

  public QuotaLoans getLoans() {
    return loans;
  }

  public void endTurn() {
    overdrafts.pollOverdrafts(this::isOverQuota, getNowNanos());
    volumeLimitBytes = replica.getTenantLimitBytes();
    long permille = Math.min(memory.getTenantLimitPermille(), replica.getMemoryLimitPermille());
    memoryLimitBytes =
        permille == Long.MAX_VALUE
            ? Long.MAX_VALUE
            : Math.ceilDiv(permille * (getMemoryWeightBytes(streams.getTotal()) + 1), 1_000);
    freeTableCount = memory.getFreeTableBytesPerReplica() / STREAM_TABLE_BYTES;
  }

  /** Returns the quota that a message must be refused for, or null. Its instances are in memory. */
  public @Nullable Failure checkMessage(ActiveStream stream, Slice key) {
    Tenant tenant = stream.tenant();
    if (isFarFromEveryLimit(tenant)) {
      return null;
    }
    // The keys that run a rollout's version are refused for its dead letters by checkRollouts.
    if (areDeadLettersFull(stream, 0, getRolloutDeadLetterBytes(stream))) {
      return describeFullDeadLetters(tenant);
    }
    return areOutboxesBacklogged(stream)
        ? describeFullOutboxes(tenant)
        : checkStoredData(stream, stream.modules(), key, /* mayOverdraw= */ false);
  }

  /** Returns why the tenant may not store the sequences of one more key, or null. */
  public @Nullable Failure checkNewSequenceRow(Tenant tenant) {
    long limitBytes =
        Math.max(MIN_SEQUENCE_BYTES, tenant.getQuotas().stateBytes() / tenant.getPartitionCount());
    return streams.getTenantUsage(tenant.getId()).getSequenceBytes() < limitBytes
        ? null
        : describeRefusal(
            tenant,
            StoredQuota.STATE_BYTES,
            " with keys' sequences, so a new key cannot have one; raise the quota, or replace the stream");
  }

  /** The partition's total is in the CPU cache, and is usually below half of one tenant's share. */
  private boolean isFarFromEveryLimit(Tenant tenant) {
    Quotas quotas = tenant.getQuotas();
    ResourceUsage total = streams.getTotal();
    long factor = 2L * tenant.getPartitionCount();
    return volumeLimitBytes == Long.MAX_VALUE
        && memoryLimitBytes == Long.MAX_VALUE
        && total.streamCount < freeTableCount
        && getQueuedBytes(total) * factor < quotas.backlogBytes()
        && total.get(Resource.STATE_BYTES) * factor < quotas.stateBytes()
        && total.get(Resource.TIMERS) * factor < quotas.timerCount()
        && total.get(Resource.INSTANCES) * factor < quotas.instanceCount();
  }

  private static long getStoredBytes(ResourceUsage usage) {
    return usage.get(Resource.STATE_BYTES)
        + getQueuedBytes(usage)
        + ROW_BYTES * (usage.get(Resource.INSTANCES) + usage.get(Resource.TIMERS));
  }

  /** Returns the stored bytes whose index would take as much memory as {@code usage} does. */
  private static long getMemoryWeightBytes(ResourceUsage usage) {
    return getStoredBytes(usage) + usage.streamCount * STORED_BYTES_PER_STREAM_TABLE;
  }

  private static long getQueuedBytes(ResourceUsage usage) {
    return usage.get(Resource.BACKLOG_BYTES)
        + usage.get(Resource.DEAD_LETTER_BYTES)
        + usage.get(Resource.OUTBOX_BYTES);
  }

  /**
   * Refuses the largest tenants while most of the partition's volumes, or this node's memory, are
   * low.
   */
  private @Nullable Failure checkVolume(Tenant tenant) {
    if (volumeLimitBytes == Long.MAX_VALUE && memoryLimitBytes == Long.MAX_VALUE) {
      return null;
    }
    long storedBytes = getStoredBytes(streams.getTenantUsage(tenant.getId()));
    Failure refusal = checkMemory(tenant);
    if (refusal != null || storedBytes < volumeLimitBytes) {
      return refusal;
    }
    return Failure.of(
        ErrorCode.QUOTA_EXCEEDED,
        ("the volumes of partition %d are nearly full, so it refuses tenants that store over %d bytes"
                + " in it, and this one stores %d; remove data, or have an operator add space")
            .formatted(partitionId, volumeLimitBytes, storedBytes));
  }

  private @Nullable Failure checkMemory(Tenant tenant) {
    long weightBytes = getMemoryWeightBytes(streams.getTenantUsage(tenant.getId()));
    if (weightBytes < memoryLimitBytes) {
      return null;
    }
    return Failure.of(
        ErrorCode.QUOTA_EXCEEDED,
        ("the memory of a replica of partition %d is nearly full, so it refuses tenants that store %d bytes or more"
                + " in it, counting %d for each stream, and this one stores %d; remove data or streams, or have an operator raise memory-mib")
            .formatted(partitionId, memoryLimitBytes, STORED_BYTES_PER_STREAM_TABLE, weightBytes));
  }

  /**
   * Returns why a stream that has no table in the partition may not get one, or null. A tenant may
   * hold no more tables than it leaves free, so its streams alone never get another refused.
   */
  private @Nullable Failure checkStreamTable(Tenant tenant, int streamId) {
    int heldCount = streams.getTenantUsage(tenant.getId()).streamCount;
    int minCount = memoryLimitBytes == Long.MAX_VALUE ? MIN_STREAM_TABLE_COUNT : 1;
    if (heldCount < Math.max(freeTableCount, minCount) || streams.find(streamId) != null) {
      return null;
    }
    return Failure.of(
        ErrorCode.QUOTA_EXCEEDED,
        ("the tenant has %d streams in partition %d, but may hold no more than it leaves free, and memory is free for %d;"
                + " remove streams, or have an operator raise memory-mib")
            .formatted(heldCount, partitionId, freeTableCount));
  }

  /**
   * Like {@link #checkMessage}, for a forwarded message, which the tenant's outboxes do not refuse:
   * they may be waiting for it.
   */
  public @Nullable Failure checkForwarded(ActiveStream stream, Slice key) {
    return doDeadLettersBlockForwarding(stream)
        ? describeFullDeadLetters(stream.tenant())
        : checkStoredData(stream, stream.modules(), key, /* mayOverdraw= */ true);
  }

  /** Only its own dead letters stop a stream: those of an earlier stage may be waiting for it. */
  private boolean doDeadLettersBlockForwarding(ActiveStream stream) {
    return areDeadLettersFull(stream, FORWARDED_DEAD_LETTER_SHARES, 0)
        && getAmount(stream, Resource.DEAD_LETTER_BYTES) > 0;
  }

  public Set<StoredQuota> getReachedInstanceQuotas(Tenant tenant) {
    Set<StoredQuota> reached = EnumSet.noneOf(StoredQuota.class);
    INSTANCE_QUOTAS.stream().filter(kind -> hasReached(tenant, kind)).forEach(reached::add);
    return reached;
  }

  /**
   * Returns whether full outboxes and dead letters may be waiting for a quota that timers free. It
   * holds well below the limit, or each expiry would pause the next.
   */
  private boolean isNearInstanceQuota(Tenant tenant) {
    for (StoredQuota kind : INSTANCE_QUOTAS) {
      if (hasUsedHalfShare(tenant, kind)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether forwarded messages must wait for a stream's outbox. Clients can fill only half
   * of it, so that a stream which forwards to itself does not fill it under their load alone. Once
   * the tenant's outboxes are too large together, each is full unless it is empty.
   */
  public boolean isOutboxFull(ActiveStream stream) {
    long outboxBytes = getAmount(stream, Resource.OUTBOX_BYTES);
    if (outboxBytes == 0) {
      return false;
    }
    long tenantBytes = streams.getTenantUsage(stream.tenant().getId()).get(Resource.OUTBOX_BYTES);
    return Math.max(outboxBytes / SHARES_PER_OUTBOX, tenantBytes / OUTBOX_SHARES_PER_TENANT)
            * stream.tenant().getPartitionCount()
        >= stream.tenant().getQuotas().backlogBytes();
  }

  /**
   * Returns whether a message may add to its stream's outbox, which may create queues. A later
   * stage has more room than an earlier one, so that it can empty the earlier one's queues.
   */
  private boolean hasRoomForQueues(ActiveStream stream, int hopCount) {
    int reserve =
        hopCount > 0 && getAmount(stream, Resource.OUTBOX_BYTES) == 0
            ? ForwardBudget.MAX_PRIORITY - Limits.MAX_HOP_COUNT
            : 0;
    return forwardBudget.hasRoomForQueues(stream.tenant().getId(), hopCount + reserve);
  }

  /** Returns whether even callbacks that messages wait for may not run, since they might send. */
  public boolean areQueuesExhausted(ActiveStream stream) {
    int tenantId = stream.tenant().getId();
    return !forwardBudget.hasRoomForQueues(tenantId, ForwardBudget.MAX_PRIORITY)
        && !forwardBudget.getReserves().hasRoom(tenantId, stream.id(), ExecutionRouter.NO_HOPS);
  }

  /** Like {@link #hasRoomForQueues}, but a forwarded message may use the {@link QueueReserves}. */
  public boolean reserveQueues(ActiveStream stream, int hopCount) {
    QueueReserves reserves = forwardBudget.getReserves();
    if (hasRoomForQueues(stream, hopCount)) {
      return true;
    } else if (hopCount > 0 && reserves.hasRoom(stream.tenant().getId(), stream.id(), hopCount)) {
      reserves.acquireReserve(stream.tenant().getId(), stream.id());
      return true;
    }
    return false;
  }

  /** Timers that send and repeat free no quota, but expiring timers may be due after them. */
  public boolean hasRoomForRepeatingSender(Tenant tenant) {
    long excessBytes =
        streams.getTenantUsage(tenant.getId()).get(Resource.OUTBOX_BYTES) - REPEATING_SENDER_BYTES;
    return excessBytes / OUTBOX_SHARES_PER_TENANT * tenant.getPartitionCount()
        < tenant.getQuotas().backlogBytes();
  }

  /** Returns why a stream may not take the first message from another outbox, or null. */
  public @Nullable Failure checkNewForwardMark(ActiveStream stream) {
    Tenant tenant = stream.tenant();
    long limit =
        Math.max(
            tenant.getQuotas().sourceCount(),
            (long) MIN_STREAM_PAIR_COUNT * tenant.getPartitionCount());
    // Receipts count too, and are about as many. A restore leaves up to as many of both again.
    int countPerMark = stream.definition().isRestored() ? 4 : 2;
    return streams.getTenantUsage(tenant.getId()).get(Resource.FORWARD_MARKS) / countPerMark < limit
        ? checkMarkMemory(tenant, Resource.FORWARD_MARKS)
        : Tenant.describeQuota("source-count", limit);
  }

  private Failure describeFullDeadLetters(Tenant tenant) {
    return describeLimit(
        tenant, StoredQuota.DEAD_LETTER_BYTES, " with dead letters; resubmit or discard them");
  }

  private Failure describeFullOutboxes(Tenant tenant) {
    return describeRefusal(
        tenant,
        StoredQuota.BACKLOG_BYTES,
        " with outputs and forwarded messages; consume and commit its outputs, and check that the"
            + " streams which it forwards to have modules and room in their quotas");
  }

  /**
   * Like {@link #checkForwarded}, for a callback that removes a dead letter before it can add one.
   * It does not wait for an outbox that may be waiting for that removal.
   */
  public @Nullable Failure checkResubmission(
      ActiveStream stream, ActiveModule module, Slice key, boolean isTimer) {
    Tenant tenant = stream.tenant();
    if (areQueuesExhausted(stream)
        || (isOutboxFull(stream)
            && !(isTimer && isNearInstanceQuota(tenant))
            && !doDeadLettersBlockForwarding(stream))) {
      return describeFullOutboxes(tenant);
    }
    return isTimer
        ? checkTimerQuotas(stream, "")
        : checkStoredData(stream, new ActiveModule[] {module}, key, hasPipelines(tenant));
  }

  /** Returns whether the tenant's forwarded messages, or they and its outputs, stop the stream. */
  private boolean areOutboxesBacklogged(ActiveStream stream) {
    Tenant tenant = stream.tenant();
    ResourceUsage usage = streams.getTenantUsage(tenant.getId());
    long outboxBytes = usage.get(Resource.OUTBOX_BYTES);
    if (outboxBytes == 0 || getQueuedBytes(usage) < getShareBytes(tenant) / 2) {
      return false;
    }
    long ownOutboxBytes = getPipelineAmount(stream, Resource.OUTBOX_BYTES);
    // Outboxes borrow nothing, because they would only lengthen the delay of a pipeline.
    return isFull(
            tenant, outboxBytes - getShareBytes(tenant), ownOutboxBytes, RESERVED_OUTBOX_SHARES)
        || (outboxBytes < getShareBytes(tenant)
            && isFull(
                tenant,
                outboxBytes + getExcess(tenant, StoredQuota.BACKLOG_BYTES),
                ownOutboxBytes + getPipelineAmount(stream, Resource.BACKLOG_BYTES),
                RESERVED_BACKLOG_SHARES));
  }

  private boolean isBacklogFull(ActiveStream stream) {
    Tenant tenant = stream.tenant();
    return hasReached(tenant, StoredQuota.BACKLOG_BYTES)
        && isFull(
            tenant,
            getExcess(tenant, StoredQuota.BACKLOG_BYTES),
            getPipelineAmount(stream, Resource.BACKLOG_BYTES),
            RESERVED_BACKLOG_SHARES);
  }

  /**
   * Returns whether a stream that holds {@code ownBytes} must stop, while its tenant is {@code
   * excessBytes} past a limit of {@code backlog-bytes}.
   */
  private boolean isFull(Tenant tenant, long excessBytes, long ownBytes, int reservedShareCount) {
    long shareBytes = getShareBytes(tenant);
    return excessBytes >= 0
        && (ownBytes * SMALL_STREAM_DIVISOR >= shareBytes
            || excessBytes / reservedShareCount >= shareBytes);
  }

  private long getShareBytes(Tenant tenant) {
    return Math.ceilDiv(tenant.getQuotas().backlogBytes(), tenant.getPartitionCount());
  }

  /** A stream must stop for a later stage, or it would acknowledge what cannot be delivered. */
  private long getPipelineAmount(ActiveStream stream, Resource resource) {
    return directory.getForwardGraph().sumDownstream(stream.id(), id -> getAmount(id, resource));
  }

  private long getExcess(Tenant tenant, StoredQuota kind) {
    return getAmount(tenant, kind) - loans.getLimit(tenant, kind);
  }

  private @Nullable Failure checkStoredData(
      ActiveStream stream, ActiveModule[] modules, Slice key, boolean mayOverdraw) {
    Tenant tenant = stream.tenant();
    if (isBacklogFull(stream)) {
      return describeLimit(
          tenant,
          StoredQuota.BACKLOG_BYTES,
          "; consume and commit its outputs, or delete an unused subscription");
    }
    Failure refusal = checkStreamTable(tenant, stream.id());
    if (refusal != null) {
      return refusal;
    }
    for (StoredQuota kind : INSTANCE_QUOTAS) {
      if (hasReached(tenant, kind) && (kind != StoredQuota.INSTANCES || isNewKey(modules, key))) {
        return mayOverdraw && tryOverdraw(tenant)
            ? checkVolume(tenant)
            : describeLimit(tenant, kind, "");
      }
    }
    return checkVolume(tenant);
  }

  /** Reports that a due timer may not commit during a hold. */
  public void onTimerDeferred(Tenant tenant) {
    overdrafts.onTimerDeferred(tenant.getId(), getNowNanos());
  }

  /** Returns whether clients' messages may not forward; see {@link QuotaOverdrafts}. */
  public boolean isOverdrawn(Tenant tenant) {
    return notices.isOverdrawn(tenant.getId(), getNowNanos());
  }

  private boolean tryOverdraw(Tenant tenant) {
    return getOverdraftBytes(tenant.getId()) < getMaxOverdraftBytes(tenant)
        && overdrafts.tryOverdraw(tenant.getId(), getNowNanos());
  }

  private boolean isOverQuota(int tenantId) {
    return getOverdraftBytes(tenantId) > 0;
  }

  /** Returns about how much of a volume the tenant takes beyond its instance quotas. */
  private long getOverdraftBytes(int tenantId) {
    long overdraftBytes = 0;
    for (StoredQuota kind : INSTANCE_QUOTAS) {
      long excess = Math.max(0, loans.getExcess(tenantId, kind));
      overdraftBytes += kind == StoredQuota.STATE_BYTES ? excess : excess * ROW_BYTES;
    }
    return overdraftBytes;
  }

  /** An overdraft may be as large as the outboxes that it empties. */
  private long getMaxOverdraftBytes(Tenant tenant) {
    return MIN_OVERDRAFT_BYTES
        + OUTBOX_SHARES_PER_TENANT * Math.min(getShareBytes(tenant), MAX_SHARE_BYTES);
  }

  /** Timers must run after the largest overdraft, whose last message can exceed it, to repay it. */
  private long getOverdraftReserveBytes(Tenant tenant) {
    return hasPipelines(tenant) ? 2 * getMaxOverdraftBytes(tenant) : 0;
  }

  private boolean hasPipelines(Tenant tenant) {
    return streams.getTenantUsage(tenant.getId()).get(Resource.FORWARD_MARKS) > 0;
  }

  private long getNowNanos() {
    return scheduler.getNowNanos();
  }

  /** Returns the quota that a put must be refused for, or null. */
  public @Nullable Failure checkPut(ActiveStream stream, boolean addsInstance, boolean addsState) {
    Tenant tenant = stream.tenant();
    if (addsState && hasReached(tenant, StoredQuota.STATE_BYTES)) {
      return describeLimit(tenant, StoredQuota.STATE_BYTES, "");
    }
    if (addsInstance && hasReached(tenant, StoredQuota.INSTANCES)) {
      return describeLimit(tenant, StoredQuota.INSTANCES, "");
    }
    Failure refusal = addsInstance || addsState ? checkVolume(tenant) : null;
    return refusal == null ? checkStreamTable(tenant, stream.id()) : refusal;
  }

  /** Returns why a rebuild may not give an instance more timers, or null. */
  public @Nullable Failure checkAddedTimers(Tenant tenant) {
    return hasReached(tenant, StoredQuota.TIMERS)
        ? describeLimit(tenant, StoredQuota.TIMERS, "")
        : null;
  }

  /**
   * A tenant may hold no more marks of one {@code kind} than it leaves free in the partition. Those
   * of forwarded messages never expire, and their messages are acknowledged, so they may take the
   * node's spare memory, and take no room from sources.
   */
  private @Nullable Failure checkMarkMemory(Tenant tenant, Resource kind) {
    ProducerSequences marks = state.getMarks();
    long maxBytes = memory.getMarkBytesPerReplica();
    long usedCount = marks.getCount();
    if (kind == Resource.FORWARD_MARKS) {
      maxBytes = Math.max(2 * maxBytes, marks.getSizeBytes() + memory.getSpareBytesPerReplica());
    } else {
      usedCount -= streams.getTotal().get(Resource.FORWARD_MARKS);
    }
    int capacity = ProducerSequences.getCapacity(maxBytes);
    long freeCount = capacity - usedCount;
    long heldCount = streams.getTenantUsage(tenant.getId()).get(kind);
    return heldCount < freeCount
        ? null
        : Failure.of(
            ErrorCode.QUOTA_EXCEEDED,
            ("the tenant has %d source marks in this partition, but may hold no more than it leaves free, and %d of %d are free;"
                    + " reuse or delete sources, send fewer and larger batches, or have an operator raise memory-mib")
                .formatted(heldCount, Math.max(freeCount, 0), capacity));
  }

  /**
   * Like {@link #checkNewSource}, for a mark that is logged without a message. It creates the table
   * of {@code streamId}, which outlives the mark.
   */
  public @Nullable Failure checkOpen(Tenant tenant, int streamId) {
    Failure refusal = checkNewSource(tenant);
    if (refusal == null && streams.find(streamId) == null) {
      refusal = checkMemory(tenant);
    }
    return refusal == null ? checkStreamTable(tenant, streamId) : refusal;
  }

  public @Nullable Failure checkNewSource(Tenant tenant) {
    long limit = tenant.getQuotas().sourceCount();
    if (streams.getTenantUsage(tenant.getId()).get(Resource.SOURCES) < limit) {
      return checkMarkMemory(tenant, Resource.SOURCES);
    }
    return Failure.of(
        ErrorCode.QUOTA_EXCEEDED,
        Tenant.describeQuota("source-count", limit).message()
            + " in this partition. Each named source counts, and so does each producer or"
            + " idempotency key of the last "
            + Duration.ofMillis(Sources.MARK_RETENTION_MILLIS).toMinutes()
            + " minutes; send fewer and larger batches, reuse sources, or have an operator run"
            + " 'pawl tenant quota --source-count'");
  }

  /** Returns whether the tenant has no room for what a timer might add. */
  public boolean areTimersPaused(ActiveStream stream) {
    Tenant tenant = stream.tenant();
    if (checkConversion(stream) != null || areQueuesExhausted(stream)) {
      return true;
    }
    return isNearInstanceQuota(tenant)
        ? areDeadLettersFull(stream, TIMER_DEAD_LETTER_SHARES, 0)
        : areDeadLettersFull(stream, 0, 0)
            || areOutboxesBacklogged(stream)
            || !hasRoomForQueues(stream, ExecutionRouter.NO_HOPS);
  }

  /**
   * Returns why {@code on_upgrade} may not run, or null. Every other callback is then refused or
   * paused too. Conversions and timers go on somewhat past the state quota, because they are how
   * states shrink and expire.
   */
  public @Nullable Failure checkConversion(ActiveStream stream) {
    return checkTimerQuotas(stream, ", so the instance's on_upgrade cannot run");
  }

  private @Nullable Failure checkTimerQuotas(ActiveStream stream, String advice) {
    Tenant tenant = stream.tenant();
    if (isBacklogFull(stream)) {
      return describeLimit(tenant, StoredQuota.BACKLOG_BYTES, advice);
    }
    return hasReached(tenant, StoredQuota.STATE_BYTES)
            && (getAmount(tenant, StoredQuota.STATE_BYTES) - getOverdraftReserveBytes(tenant)) / 2
                >= loans.getLimit(tenant, StoredQuota.STATE_BYTES)
        ? describeLimit(tenant, StoredQuota.STATE_BYTES, advice)
        : checkVolume(tenant);
  }

  /**
   * Returns why a message may not run the new version of a rollout, or one that a rollback has
   * withdrawn, or null. Its instances are prepared.
   */
  public @Nullable Failure checkRollouts(ActiveStream stream, Slice key) {
    if (streams.getTotal().get(Resource.DEAD_LETTER_BYTES) == 0) {
      return null;
    }
    for (ActiveModule module : stream.modules()) {
      byte[] instance = requireNonNull(state.getInstances().find(module.getId(), key));
      int version = module.getInstanceVersion(key, instance);
      Rollout rollout = module.findCountedRollout();
      // Only the last rollout has counts, so any of the stream's dead letters may be an earlier
      // one's.
      if ((rollout != null && version == rollout.version())
          ? areDeadLettersExcessive(stream.tenant(), module)
          : isWithdrawn(module, key, version)
              && exceedsFreeAllowance(
                  stream.tenant(), getAmount(stream, Resource.DEAD_LETTER_BYTES))) {
        return Failure.of(
            ErrorCode.QUOTA_EXCEEDED,
            ("the key runs version %d of module %s, whose dead letters in partition %d have taken"
                    + " half of what backlog-bytes left free; resubmit or discard them")
                .formatted(version, module.getName(), partitionId));
      }
    }
    return null;
  }

  private static boolean isWithdrawn(ActiveModule module, Slice key, int version) {
    int targetVersion = module.getTargetVersion(key);
    return version != targetVersion && module.getUpgradePlan(targetVersion).isWithdrawn(version);
  }

  /**
   * A rollout's new version may hold no more of the dead letters' allowance than it leaves free.
   */
  public boolean areDeadLettersExcessive(Tenant tenant, ActiveModule module) {
    return exceedsFreeAllowance(tenant, getRolloutDeadLetterBytes(module));
  }

  private boolean exceedsFreeAllowance(Tenant tenant, long deadLetterBytes) {
    long usedBytes = getAmount(tenant, StoredQuota.DEAD_LETTER_BYTES);
    return deadLetterBytes > 0
        && usedBytes + Math.min(usedBytes, deadLetterBytes)
            >= loans.getLimit(tenant, StoredQuota.DEAD_LETTER_BYTES);
  }

  /** Failed upgrades may fill half of the partition's share of the dead letters' allowance. */
  public boolean hasRoomForUpgradeDeadLetter(Tenant tenant) {
    return 2 * getAmount(tenant, StoredQuota.DEAD_LETTER_BYTES) * tenant.getPartitionCount()
        < tenant.getQuotas().backlogBytes();
  }

  /**
   * Returns whether the dead letters are past their limit by at least {@code extraShareCount}, and
   * stop the stream. {@code ignoredBytes} of its own do not count against it.
   */
  private boolean areDeadLettersFull(ActiveStream stream, int extraShareCount, long ignoredBytes) {
    Tenant tenant = stream.tenant();
    if (!hasReached(tenant, StoredQuota.DEAD_LETTER_BYTES)) {
      return false;
    }
    long excessBytes = getExcess(tenant, StoredQuota.DEAD_LETTER_BYTES);
    return (extraShareCount == 0
            || excessBytes * tenant.getPartitionCount() / extraShareCount
                >= tenant.getQuotas().backlogBytes())
        && isFull(
            tenant,
            excessBytes,
            getPipelineAmount(stream, Resource.DEAD_LETTER_BYTES) - ignoredBytes,
            RESERVED_DEAD_LETTER_SHARES);
  }

  private long getRolloutDeadLetterBytes(ActiveStream stream) {
    long sizeBytes = 0;
    for (ActiveModule module : stream.modules()) {
      sizeBytes += getRolloutDeadLetterBytes(module);
    }
    return sizeBytes;
  }

  private long getRolloutDeadLetterBytes(ActiveModule module) {
    Rollout rollout = module.findCountedRollout();
    if (rollout == null) {
      return 0;
    }
    RolloutCounts counts = state.getRolloutTotals().getCounts(module.getId());
    return counts.version() == rollout.version() ? counts.next().deadLetterBytes() : 0;
  }

  private long getAmount(ActiveStream stream, Resource resource) {
    return getAmount(stream.id(), resource);
  }

  private long getAmount(int streamId, Resource resource) {
    StreamState held = streams.find(streamId);
    return held == null ? 0 : held.getUsage().get(resource);
  }

  private boolean hasReached(Tenant tenant, StoredQuota kind) {
    return hasUsedHalfShare(tenant, kind)
        && getAmount(tenant, kind) >= loans.getLimit(tenant, kind);
  }

  private boolean hasUsedHalfShare(Tenant tenant, StoredQuota kind) {
    long quota = tenant.getQuotas().getLimit(kind);
    long factor = 2L * tenant.getPartitionCount();
    return QuotaLoans.getAmount(streams.getTotal(), kind) * factor >= quota
        && getAmount(tenant, kind) * factor >= quota;
  }

  private long getAmount(Tenant tenant, StoredQuota kind) {
    return QuotaLoans.getAmount(streams.getTenantUsage(tenant.getId()), kind);
  }

  private boolean isNewKey(ActiveModule[] modules, Slice key) {
    return Arrays.stream(modules)
        .noneMatch(
            module ->
                Instances.exists(requireNonNull(state.getInstances().find(module.getId(), key))));
  }

  /** Clients retry by themselves while the limit may still rise. */
  private Failure describeLimit(Tenant tenant, StoredQuota kind, String advice) {
    if (loans.awaitDecision(tenant, kind)) {
      return Failure.of(
          ErrorCode.UNAVAILABLE,
          "partition %d has reached its share of the %s quota, and is borrowing more; retry"
              .formatted(partitionId, kind.getOptionName()));
    }
    return describeRefusal(tenant, kind, advice);
  }

  private Failure describeRefusal(Tenant tenant, StoredQuota kind, String advice) {
    Failure refusal = Tenant.describeQuota(kind.getOptionName(), tenant.getQuotas().getLimit(kind));
    return Failure.of(
        ErrorCode.QUOTA_EXCEEDED,
        refusal.message() + " in the share of partition " + partitionId + advice);
  }
}
