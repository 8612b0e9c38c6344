package dev.pawl.replication.group;

import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.loop.HostContext;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the follower of three voters that receives entries only once they are committed, and in
 * batches. No guarantee depends on the choice: a commit needs a majority either way.
 *
 * <p>During a <i>trial</i>, both followers receive every entry at once. The one that more of its
 * commits did not need is then deferred, until the next trial. That starts periodically, and as
 * soon as an entry has been on only one disk for the fallback timeout.
 *
 * <p>Under light load, a frame and a sync cost far more than the entries in them. So committed
 * entries wait until they fill a batch, or for up to half a heartbeat interval. A full batch leaves
 * with the next entry, so that it shares the frames and wake-ups of that turn.
 */
final class Deferral {
  private static final long MIN_FALLBACK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long TRIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long TRIAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int FULL_BATCH_BYTES = 64 << 10;

  private final Group group;
  private final HostContext host;
  private final ReplicaLog log;
  private final Replicator first;
  private final Replicator second;
  private @Nullable Replicator deferred;

  /** The end of the current trial or deferral. */
  private long periodEndNanos;

  /** The trial's commits that {@link #first} missed, minus those that {@link #second} missed. */
  private int missedCommitDifference;

  private boolean hasTrialCommit;

  /** An entry that has been on one disk since {@link #waitStartNanos}. */
  private long awaitedIndex;

  private long waitStartNanos;

  /** The last entry that the deferred follower may receive. Later commits form the open batch. */
  private long releasedIndex;

  private long lastSeenIndex;
  private long batchBytes;
  private long batchDeadlineNanos;

  /** {@code followers} are the two other voters, in the order in which they campaign. */
  Deferral(Group group, List<Replicator> followers) {
    this.group = group;
    host = group.host;
    log = group.log;
    first = followers.getFirst();
    second = followers.getLast();
    startTrial();
  }

  /** Returns the last entry to send to {@code follower} now. */
  long getLastSendableIndex(Replicator follower) {
    return follower.equals(deferred) ? releasedIndex : log.getLastIndex();
  }

  void onCommitAdvanced(long committedBytes) {
    if (batchBytes == 0) {
      batchDeadlineNanos = host.scheduler.getNextMultipleNanos(host.heartbeatIntervalNanos / 2);
    }
    batchBytes += committedBytes;
    if (deferred == null) {
      hasTrialCommit = true;
      missedCommitDifference += Boolean.compare(hasMissedCommit(first), hasMissedCommit(second));
    }
  }

  void process() {
    releaseBatchIfDue();
    if (deferred == null && hasTrialCommit && host.getNowNanos() >= periodEndNanos) {
      finishTrial();
    }
    if (deferred == null) {
      return;
    }
    Replicator immediate = getOther(deferred);
    if (!immediate.isStreaming()
        || !immediate.isNormal()
        || host.getNowNanos() >= periodEndNanos
        || pollFallbackTimeout(immediate, getFallbackTimeoutNanos(deferred))) {
      startTrial();
    }
  }

  private void releaseBatchIfDue() {
    boolean hasNewEntry = log.getLastIndex() > lastSeenIndex;
    lastSeenIndex = log.getLastIndex();
    if (deferred == null
        || (hasNewEntry && batchBytes >= FULL_BATCH_BYTES)
        || batchBytes >= host.chunkBytes
        || host.getNowNanos() >= batchDeadlineNanos) {
      releasedIndex = log.getCommitIndex();
      batchBytes = 0;
    } else if (batchBytes > 0) {
      host.scheduler.wakeAt(group, batchDeadlineNanos);
    }
  }

  private void startTrial() {
    deferred = null;
    periodEndNanos = host.getNowNanos() + TRIAL_NANOS;
    missedCommitDifference = 0;
    hasTrialCommit = false;
    awaitedIndex = 0;
  }

  /** If the leader's own disk is the slow one, commits need both followers. */
  private void finishTrial() {
    Replicator slower = missedCommitDifference > 0 ? first : second;
    long localLagNanos =
        host.walSyncer.getDelayNanos() - host.peers.get(slower.nodeId).syncDelayNanos;
    if (localLagNanos > getFallbackTimeoutNanos(slower) / 2) {
      startTrial();
    } else {
      deferred = slower;
      // The jitter keeps the groups' trials, and their extra writes, from coinciding.
      periodEndNanos =
          host.getNowNanos() + host.random.nextLong(TRIAL_INTERVAL_NANOS / 2, TRIAL_INTERVAL_NANOS);
    }
  }

  /**
   * The timeout starts at an entry's first sync, not at its append. If all disks are slow, smaller
   * batches would only add to their load.
   */
  private boolean pollFallbackTimeout(Replicator immediate, long timeoutNanos) {
    if (awaitedIndex <= log.getCommitIndex()) {
      awaitedIndex = Math.max(log.getDurableIndex(), immediate.getMatchIndex());
      waitStartNanos = host.getNowNanos();
    }
    long fallbackNanos = waitStartNanos + timeoutNanos;
    if (awaitedIndex > log.getCommitIndex()) {
      host.scheduler.wakeAt(group, fallbackNanos);
    }
    return host.getNowNanos() >= fallbackNanos;
  }

  /** Saturated disks differ by a whole sync, and {@code follower} would need two for its copy. */
  private long getFallbackTimeoutNanos(Replicator follower) {
    long copyNanos = 2 * host.peers.get(follower.nodeId).syncDelayNanos;
    return Math.max(MIN_FALLBACK_TIMEOUT_NANOS, Math.min(copyNanos, host.heartbeatIntervalNanos));
  }

  private boolean hasMissedCommit(Replicator follower) {
    return !follower.isNormal() || follower.getMatchIndex() < log.getCommitIndex();
  }

  private Replicator getOther(Replicator follower) {
    return follower.equals(first) ? second : first;
  }
}
