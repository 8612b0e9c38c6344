package dev.pawl.engine.leader;

import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.Instances;
import dev.pawl.engine.state.Resource;
import dev.pawl.engine.state.ResourceUsage;
import dev.pawl.engine.state.StreamState;
import dev.pawl.engine.state.Streams;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Rollout;
import dev.pawl.protocol.RolloutCounts;
import dev.pawl.protocol.Sources;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Checks a tenant's usage in one partition against that partition's share of its quotas. */
final class StorageQuotas {
  private static final int SHARES_PER_OUTBOX = 2;
  private static final int OUTBOX_SHARES_PER_TENANT = 8;

  /** This many pairs of streams can forward to each other whatever the quota of sources. */
  private static final int MIN_STREAM_PAIR_COUNT = 64;

  private final LeaderContext leader;
  private final Streams streams;

  StorageQuotas(LeaderContext leader) {
    this.leader = leader;
    streams = leader.state().getStreams();
  }

  /** Returns the quota that a message must be refused for, or null. Its instances are in memory. */
  @Nullable Failure checkMessage(Tenant tenant, ActiveModule[] modules, Slice key) {
    Failure refusal = checkDeadLetters(tenant);
    return refusal != null ? refusal : checkResubmission(tenant, modules, key);
  }

  /**
   * Like {@link #checkMessage}, for a forwarded message, which the tenant's outboxes do not refuse:
   * they may be waiting for it.
   */
  @Nullable Failure checkForwarded(Tenant tenant, ActiveModule[] modules, Slice key) {
    Failure refusal = checkDeadLetters(tenant);
    return refusal != null ? refusal : checkStoredData(tenant, modules, key);
  }

  /**
   * Returns whether forwarded messages must wait for a stream's outbox. Clients can fill only half
   * of it, so that a stream which forwards to itself does not fill it under their load alone. Once
   * the tenant's outboxes are too large together, each is full unless it is empty.
   */
  boolean isOutboxFull(ActiveStream stream) {
    StreamState held = streams.find(stream.id());
    long outboxBytes = held == null ? 0 : held.getUsage().get(Resource.OUTBOX_BYTES);
    if (outboxBytes == 0) {
      return false;
    }
    long tenantBytes = streams.getTenantUsage(stream.tenant().getId()).get(Resource.OUTBOX_BYTES);
    return Math.max(outboxBytes / SHARES_PER_OUTBOX, tenantBytes / OUTBOX_SHARES_PER_TENANT)
            * getPartitionCount()
        >= stream.tenant().getQuotas().backlogBytes();
  }

  /** Returns why a stream may not take the first message from another outbox, or null. */
  @Nullable Failure checkNewForwardMark(Tenant tenant) {
    long limit =
        Math.max(
            tenant.getQuotas().sourceCount(), (long) MIN_STREAM_PAIR_COUNT * getPartitionCount());
    return streams.getTenantUsage(tenant.getId()).get(Resource.FORWARD_MARKS) < limit
        ? null
        : Tenant.describeQuota("source-count", limit);
  }

  private @Nullable Failure checkDeadLetters(Tenant tenant) {
    if (areDeadLettersFull(tenant)) {
      return describeShare(
          "backlog-bytes",
          tenant.getQuotas().backlogBytes(),
          " with dead letters; resubmit or discard them");
    }
    return null;
  }

  /**
   * Like {@link #checkMessage}, for a callback that removes a dead letter before it can add one.
   */
  @Nullable Failure checkResubmission(Tenant tenant, ActiveModule[] modules, Slice key) {
    if (areOutboxesBacklogged(tenant)) {
      return describeShare(
          "backlog-bytes",
          tenant.getQuotas().backlogBytes(),
          " with outputs and forwarded messages; consume and commit its outputs, and check that the"
              + " streams which it forwards to have modules and room in their quotas");
    }
    return checkStoredData(tenant, modules, key);
  }

  /** Returns whether the tenant has forwarded messages, and with them a full backlog. */
  private boolean areOutboxesBacklogged(Tenant tenant) {
    if (streams.getTotal().get(Resource.OUTBOX_BYTES) == 0) {
      return false;
    }
    ResourceUsage usage = streams.getTenantUsage(tenant.getId());
    long outboxBytes = usage.get(Resource.OUTBOX_BYTES);
    return outboxBytes > 0
        && (outboxBytes + usage.get(Resource.BACKLOG_BYTES)) * getPartitionCount()
            >= tenant.getQuotas().backlogBytes();
  }

  private @Nullable Failure checkStoredData(Tenant tenant, ActiveModule[] modules, Slice key) {
    Quotas quotas = tenant.getQuotas();
    if (hasReached(tenant, Resource.BACKLOG_BYTES, quotas.backlogBytes())) {
      return describeShare(
          "backlog-bytes",
          quotas.backlogBytes(),
          "; consume and commit its outputs, or delete an unused subscription");
    }
    if (hasReached(tenant, Resource.STATE_BYTES, quotas.stateBytes())) {
      return describeShare(
          "state-bytes", quotas.stateBytes(), " with instances and keys' sequences");
    }
    if (hasReached(tenant, Resource.TIMERS, quotas.timerCount())) {
      return describeShare("timer-count", quotas.timerCount(), "");
    }
    if (hasReached(tenant, Resource.INSTANCES, quotas.instanceCount()) && isNewKey(modules, key)) {
      return describeShare("instance-count", quotas.instanceCount(), "");
    }
    return null;
  }

  /** Returns the quota that a put must be refused for, or null. */
  @Nullable Failure checkPut(Tenant tenant, boolean addsInstance, boolean addsState) {
    Quotas quotas = tenant.getQuotas();
    if (addsState && hasReached(tenant, Resource.STATE_BYTES, quotas.stateBytes())) {
      return describeShare("state-bytes", quotas.stateBytes(), "");
    }
    return addsInstance && hasReached(tenant, Resource.INSTANCES, quotas.instanceCount())
        ? describeShare("instance-count", quotas.instanceCount(), "")
        : null;
  }

  @Nullable Failure checkNewSource(Tenant tenant) {
    long limit = tenant.getQuotas().sourceCount();
    if (streams.getTenantUsage(tenant.getId()).get(Resource.SOURCES) < limit) {
      return null;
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

  boolean areTimersPaused(Tenant tenant) {
    return areDeadLettersFull(tenant)
        || areOutboxesBacklogged(tenant)
        || checkConversion(tenant) != null;
  }

  /**
   * Returns why {@code on_upgrade} may not run, or null. Every other callback is then refused or
   * paused too. Conversions and timers go on somewhat past the state quota, because they are how
   * states shrink and expire.
   */
  @Nullable Failure checkConversion(Tenant tenant) {
    Quotas quotas = tenant.getQuotas();
    String advice = ", so the instance's on_upgrade cannot run";
    if (hasReached(tenant, Resource.BACKLOG_BYTES, quotas.backlogBytes())) {
      return describeShare("backlog-bytes", quotas.backlogBytes(), advice);
    }
    return hasReached(
            tenant, Resource.STATE_BYTES, 2 * Math.min(quotas.stateBytes(), Long.MAX_VALUE / 2))
        ? describeShare("state-bytes", quotas.stateBytes(), advice)
        : null;
  }

  /**
   * Returns why a message may not run the new version of a rollout, or null. Its instances are
   * prepared.
   */
  @Nullable Failure checkRollouts(ActiveStream stream, Slice key) {
    for (ActiveModule module : stream.modules()) {
      Rollout rollout = module.findCountedRollout();
      if (rollout != null && areDeadLettersExcessive(stream.tenant(), module)) {
        byte[] instance = requireNonNull(leader.state().getInstances().find(module.getId(), key));
        if (Callbacks.getVersion(module, key, instance) == rollout.version()) {
          return Failure.of(
              ErrorCode.QUOTA_EXCEEDED,
              ("the key runs version %d of module %s, whose dead letters in partition %d have taken"
                      + " half of what backlog-bytes left free; resubmit or discard them")
                  .formatted(rollout.version(), module.getName(), leader.partitionId()));
        }
      }
    }
    return null;
  }

  /**
   * A rollout's new version may hold no more of the dead letters' allowance than it leaves free.
   */
  boolean areDeadLettersExcessive(Tenant tenant, ActiveModule module) {
    Rollout rollout = module.findCountedRollout();
    RolloutCounts counts = leader.state().getRolloutTotals().getCounts(module.getId());
    if (rollout == null
        || counts.version() != rollout.version()
        || counts.next().trapCount() == 0) {
      return false;
    }
    long usedBytes = streams.getTenantUsage(tenant.getId()).get(Resource.DEAD_LETTER_BYTES);
    long ownBytes = Math.min(usedBytes, counts.next().deadLetterBytes());
    return (usedBytes + ownBytes) * getPartitionCount() >= tenant.getQuotas().backlogBytes();
  }

  /** Failed upgrades may fill half of the dead letters' allowance. */
  boolean hasRoomForUpgradeDeadLetter(Tenant tenant) {
    return !hasReached(tenant, Resource.DEAD_LETTER_BYTES, tenant.getQuotas().backlogBytes() / 2);
  }

  /** Dead letters have an allowance of their own, the size of the backlog quota. */
  private boolean areDeadLettersFull(Tenant tenant) {
    return hasReached(tenant, Resource.DEAD_LETTER_BYTES, tenant.getQuotas().backlogBytes());
  }

  private int getPartitionCount() {
    return leader.loop().directory().getDefinitions().getPartitioner().partitionCount();
  }

  private boolean hasReached(Tenant tenant, Resource resource, long quota) {
    int partitionCount = getPartitionCount();
    // The partition's total is in the CPU cache, and is usually below one tenant's share.
    return streams.getTotal().get(resource) * partitionCount >= quota
        && streams.getTenantUsage(tenant.getId()).get(resource) * partitionCount >= quota;
  }

  private boolean isNewKey(ActiveModule[] modules, Slice key) {
    return Arrays.stream(modules)
        .noneMatch(
            module ->
                Instances.exists(
                    requireNonNull(leader.state().getInstances().find(module.getId(), key))));
  }

  private Failure describeShare(String name, long quota, String advice) {
    String message = Tenant.describeQuota(name, quota).message();
    return Failure.of(
        ErrorCode.QUOTA_EXCEEDED,
        message + " in the share of partition " + leader.partitionId() + advice);
  }
}
