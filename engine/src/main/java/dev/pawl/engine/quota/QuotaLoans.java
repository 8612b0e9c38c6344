package dev.pawl.engine.quota;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.schedule.Tenant;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.memory.ResourceUsage;
import dev.pawl.protocol.PartitionRequest.ExchangeQuotaUse;
import dev.pawl.protocol.PartitionRequest.QuotaKey;
import dev.pawl.protocol.PartitionRequest.QuotaReport;
import dev.pawl.protocol.PartitionRequest.QuotaUse;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.StoredQuota;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How much of each stored quota one partition may use: an equal share among those that have the
 * tenant's slices, or more if the tenant's other partitions leave theirs unused. It asks the
 * catalog's leader for a loan from half of its share on, so that steady growth never waits. A new
 * leader asks again. See journal/resource-pools.md.
 */
public final class QuotaLoans {

  /** After this time without a decision, as while the catalog is down, the limit is final. */
  private static final long DECISION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Each term of the catalog starts at a random round, so closer rounds are of the same term. */
  private static final long MAX_ROUND_DISTANCE = 1L << 32;

  private static final long NOT_WAITING = Long.MIN_VALUE;

  /** The use of one quota in one round, by this partition and by all. */
  private record Decision(QuotaUse own, QuotaUse total) {
    long computeLimit(long quota) {
      double fraction = (double) own.weight() / Math.max(1, total.weight());
      return (long) Math.ceil(own.amount() + fraction * (quota - total.amount()));
    }
  }

  private static final class Loan {
    final QuotaKey key;
    @Nullable Decision decision;
    long decidedAtNanos = Long.MIN_VALUE;
    long waitingUntilNanos = NOT_WAITING;

    Loan(QuotaKey key) {
      this.key = key;
    }
  }

  private final PartitionState state;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final Map<QuotaKey, Loan> loansByKey = new LinkedHashMap<>();
  private final Map<QuotaKey, QuotaUse> reportedUsesByKey = new LinkedHashMap<>();
  private long reportedRound;

  QuotaLoans(PartitionState state, StreamDirectory directory, Scheduler scheduler) {
    this.state = state;
    this.directory = directory;
    this.scheduler = scheduler;
  }

  /** Returns what counts toward a quota. Keys' sequences have an allowance of their own. */
  static long getAmount(ResourceUsage usage, StoredQuota kind) {
    return switch (kind) {
      case INSTANCES -> usage.get(Resource.INSTANCES);
      case STATE_BYTES -> usage.get(Resource.STATE_BYTES) - usage.getSequenceBytes();
      case TIMERS -> usage.get(Resource.TIMERS);
      case BACKLOG_BYTES -> usage.get(Resource.BACKLOG_BYTES);
      case DEAD_LETTER_BYTES -> usage.get(Resource.DEAD_LETTER_BYTES);
    };
  }

  /** Returns this partition's limit, and asks for a loan if the tenant is near its share. */
  long getLimit(Tenant tenant, StoredQuota kind) {
    return getLimit(
        new QuotaKey(tenant.getId(), kind),
        tenant.getQuotas().getLimit(kind),
        tenant.getPartitionCount());
  }

  /** Returns by how much the tenant exceeds this partition's limit, which may be negative. */
  long getExcess(int tenantId, StoredQuota kind) {
    QuotaKey key = new QuotaKey(tenantId, kind);
    return getAmount(key) - getLimit(key, getQuota(key), countPartitions(key));
  }

  private long getQuota(QuotaKey key) {
    Quotas quotas = directory.getDefinitions().getQuotas(key.tenantId());
    return quotas.getLimit(key.quota());
  }

  private long getLimit(QuotaKey key, long quota, int partitionCount) {
    long share = Math.ceilDiv(quota, partitionCount);
    Loan loan = getAmount(key) >= share / 2 ? loansByKey.computeIfAbsent(key, Loan::new) : null;
    return loan == null || loan.decision == null
        ? share
        : Math.max(share, loan.decision.computeLimit(quota));
  }

  /** Returns whether a limit that has been reached may be about to rise, and if so hastens that. */
  boolean awaitDecision(Tenant tenant, StoredQuota kind) {
    QuotaKey key = new QuotaKey(tenant.getId(), kind);
    long quota = tenant.getQuotas().getLimit(kind);
    Loan loan = loansByKey.get(key);
    if (loan == null || getAmount(key) >= quota) {
      return false;
    }
    Decision decision = loan.decision;
    if (decision != null
        && decision.total().amount() - decision.own().amount() + getAmount(key) >= quota) {
      return false;
    }
    if (loan.waitingUntilNanos == NOT_WAITING) {
      loan.waitingUntilNanos = getNowNanos() + DECISION_TIMEOUT_NANOS;
    }
    return isWaiting(loan);
  }

  public QuotaReport exchangeUse(ExchangeQuotaUse request) {
    if (request.round() == reportedRound + 1) {
      request.totals().forEach(this::decideLoan);
    }
    // The sum may be of either answer to a repeated request, so both are the same, even if a
    // delayed request of an earlier round arrives between them.
    long roundDistance = reportedRound - request.round();
    if (roundDistance < 0 || roundDistance > MAX_ROUND_DISTANCE) {
      reportedRound = request.round();
      reportedUsesByKey.clear();
      request.keys().forEach(key -> reportedUsesByKey.put(key, measureUse(key)));
    }
    loansByKey.keySet().removeIf(key -> measureUse(key).weight() == 0);
    return new QuotaReport(
        reportedUsesByKey.values().stream().filter(use -> use.amount() > 0).toList(),
        loansByKey.values().stream()
            .sorted(
                Comparator.comparingLong(
                    loan -> isWaiting(loan) ? Long.MIN_VALUE : loan.decidedAtNanos))
            .limit(ExchangeQuotaUse.MAX_KEY_COUNT)
            .map(loan -> loan.key)
            .toList(),
        loansByKey.values().stream().anyMatch(this::isWaiting));
  }

  private void decideLoan(QuotaUse total) {
    Loan loan = loansByKey.get(total.key());
    QuotaUse own = reportedUsesByKey.get(total.key());
    // A smaller total has another answer for this partition, such as its previous leader's. With
    // it, the limit could exceed the quota.
    if (loan != null
        && own != null
        && own.amount() <= total.amount()
        && own.weight() <= total.weight()) {
      loan.decision = new Decision(own, total);
      loan.decidedAtNanos = getNowNanos();
      loan.waitingUntilNanos = NOT_WAITING;
    }
  }

  private QuotaUse measureUse(QuotaKey key) {
    long share = Math.ceilDiv(getQuota(key), countPartitions(key));
    return new QuotaUse(key, getAmount(key), Math.max(0, getAmount(key) - share / 2));
  }

  private boolean isWaiting(Loan loan) {
    return getNowNanos() < loan.waitingUntilNanos;
  }

  private long getAmount(QuotaKey key) {
    return getAmount(state.getStreams().getTenantUsage(key.tenantId()), key.quota());
  }

  private int countPartitions(QuotaKey key) {
    return directory.getDefinitions().countTenantPartitions(key.tenantId());
  }

  private long getNowNanos() {
    return scheduler.getNowNanos();
  }
}
