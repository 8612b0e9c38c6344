package dev.pawl.replication.group;

import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.storage.LogEntry;
import java.util.concurrent.TimeUnit;

/**
 * Estimates for how long a replica would have to apply before it could lead, and says when its
 * leader should pause to keep that short. See journal/apply-lag.md.
 *
 * <p>Above the bound, the leader may still append half as much as this replica applies. So a long
 * backlog shrinks without stopping the group, and a replica that applies nothing stops nobody.
 */
final class ApplyBacklog {
  /** The rate is a mean over about this many election timeouts. */
  private static final int AVERAGING_ELECTION_TIMEOUTS = 2;

  private static final int MAX_PAUSE_IN_ELECTION_TIMEOUTS = 2;

  private final HostContext host;
  private final ReplicaLog log;
  private long startNanos;
  private long lastProgressNanos;

  /** The log's end when the backlog began. Only the sizes of later entries are known. */
  private long startIndex;

  /** The part of {@link ReplicaLog#getAppendedBytes} that is applied, or precedes the backlog. */
  private long appliedBytes;

  private boolean hasBacklog;
  private long newBytes;
  private long newCount;

  // Decaying totals of the backlog's applied entries.
  private double recentBytes;
  private double recentCount;
  private double recentNanos;

  private double allowedBytes;
  private long lagNanos;
  private boolean isPauseRequested;

  ApplyBacklog(HostContext host, ReplicaLog log) {
    this.host = host;
    this.log = log;
  }

  /** Returns the lag above which a leader slows down, unless another follower has less. */
  static long getMaxLagMillis(HostContext host) {
    return host.config.electionTimeoutMillis() / 2;
  }

  /** Returns the estimate, or 0 until there has been a backlog for {@link #getMaxLagMillis}. */
  long getLagMillis() {
    return Math.ceilDiv(lagNanos, TimeUnit.MILLISECONDS.toNanos(1));
  }

  boolean isPauseRequested() {
    return isPauseRequested;
  }

  void onApplied(LogEntry entry) {
    newBytes += entry.payload().length;
    newCount++;
    if (entry.index() > startIndex) {
      appliedBytes += entry.payload().length;
    }
  }

  /** Call it after each attempt to apply entries. */
  void update(long appliedIndex) {
    long nowNanos = host.getNowNanos();
    if (!hasBacklog || appliedIndex >= log.getCommitIndex()) {
      hasBacklog = appliedIndex < log.getCommitIndex();
      restart(nowNanos);
      return;
    }
    if (newCount > 0) {
      addProgress(nowNanos);
    }

    long idleNanos = nowNanos - lastProgressNanos;
    long maxLagNanos = TimeUnit.MILLISECONDS.toNanos(getMaxLagMillis(host));
    double unappliedBytes =
        (log.getAppendedBytes() - appliedBytes)
            + Math.max(0, startIndex - appliedIndex) * recentBytes / Math.max(1, recentCount);
    double bytesPerNano = recentBytes / Math.max(1, recentNanos + idleNanos);
    if (nowNanos - startNanos > maxLagNanos) {
      lagNanos = bytesPerNano == 0 ? idleNanos : (long) Math.ceil(unappliedBytes / bytesPerNano);
    }

    // A leader that has ignored this replica so far must not wait for all that it has added.
    double maxExcessBytes = lagNanos > maxLagNanos ? bytesPerNano * maxLagNanos / 2 : 0;
    allowedBytes =
        maxExcessBytes == 0
            ? unappliedBytes
            : Math.max(allowedBytes, unappliedBytes - maxExcessBytes);
    isPauseRequested =
        unappliedBytes > allowedBytes
            && idleNanos < MAX_PAUSE_IN_ELECTION_TIMEOUTS * host.electionTimeoutNanos;
  }

  private void addProgress(long nowNanos) {
    double averagingNanos = (double) AVERAGING_ELECTION_TIMEOUTS * host.electionTimeoutNanos;
    long elapsedNanos = nowNanos - lastProgressNanos;
    double decay = averagingNanos / (averagingNanos + elapsedNanos);
    recentBytes = recentBytes * decay + newBytes;
    recentCount = recentCount * decay + newCount;
    recentNanos = recentNanos * decay + elapsedNanos;
    allowedBytes -= newBytes / 2.0;
    lastProgressNanos = nowNanos;
    newBytes = 0;
    newCount = 0;
  }

  private void restart(long nowNanos) {
    startNanos = nowNanos;
    lastProgressNanos = nowNanos;
    startIndex = log.getLastIndex();
    appliedBytes = log.getAppendedBytes();
    newBytes = 0;
    newCount = 0;
    recentBytes = 0;
    recentCount = 0;
    recentNanos = 0;
    lagNanos = 0;
    isPauseRequested = false;
  }
}
