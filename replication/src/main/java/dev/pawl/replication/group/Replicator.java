package dev.pawl.replication.group;

import dev.pawl.replication.Replica;
import dev.pawl.replication.log.EntryCache;
import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.replica.LogCursor;
import dev.pawl.replication.snapshot.HistoryCopy;
import dev.pawl.replication.snapshot.SnapshotSender;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.Append;
import dev.pawl.replication.transport.Message.AppendAccepted;
import dev.pawl.replication.transport.Message.AppendRejected;
import dev.pawl.replication.transport.Message.ApplyLag;
import dev.pawl.replication.transport.Message.KeepAlive;
import dev.pawl.replication.transport.Message.RecoveryTarget;
import dev.pawl.replication.transport.Message.SnapshotResponse;
import dev.pawl.replication.transport.Message.VolumeStatus;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replication to one follower. It is in one of three states:
 *
 * <ul>
 *   <li>streaming: sends entries without waiting, within the {@link InFlightWindow};
 *   <li>probing: sends only heartbeats, until one shows where the logs match;
 *   <li>sending a snapshot, because the log no longer holds what the follower needs.
 * </ul>
 *
 * <p>A follower whose volume is exhausted is <i>paused</i> while the quorum does not need it: it
 * stays in the probing state, and gets a snapshot only if that would free space.
 */
public final class Replicator {
  private static final System.Logger LOGGER = System.getLogger(Replicator.class.getName());
  private static final long MAX_RETENTION_SILENCE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final double MAX_SHRUNK_FRACTION = 0.85;
  private static final long SHRINK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  public final int nodeId;
  private final Group group;
  private final HostContext host;
  private final ReplicaLog log;
  private final InFlightWindow window;
  private LogCursor cursor;
  private @Nullable SnapshotSender snapshotSender;
  private boolean isProbing;
  private long probeId;
  private long nextIndex;
  private long sentCommitIndex;
  private long creditedBytes;
  private boolean isHeartbeatDue = true;
  private long lastResponseNanos;
  private boolean isPaused;

  /** The confirmation round that measures the round trip, or 0, and when it was sent. */
  private long timedRound;

  private long timedRoundNanos;

  /** Whether the follower's last rejection matched no entry. */
  private boolean isEmpty;

  /** The follower's last report, if that was of a full volume and has not expired. */
  private @Nullable VolumeStatus fullVolume;

  private long tenantLimitBytes = Long.MAX_VALUE;
  private long fullVolumeExpiryNanos;
  private long nextShrinkNanos;

  // These describe one boot of the follower.
  private long bootId = Envelope.UNKNOWN_BOOT;
  private long matchIndex;
  private long unappliedCount;
  private ApplyLag applyLag = ApplyLag.NONE;
  private long applyLagExpiryNanos;
  private long confirmedRound;
  private boolean isNormal;
  private boolean isWarm;
  private ProxyPoll proxyPoll;

  Replicator(Group group, int nodeId, long nextIndex) {
    this.group = group;
    this.nodeId = nodeId;
    this.nextIndex = nextIndex;
    host = group.host;
    log = group.log;
    window = new InFlightWindow(host.peers.get(nodeId), host.config.windowBytes());
    cursor = new LogCursor(group, host.throttledChunkBytes);
    lastResponseNanos = host.getNowNanos();
    creditedBytes = log.getAppendedBytes();
    proxyPoll = new ProxyPoll(group, nodeId);
  }

  public long getBootId() {
    return bootId;
  }

  public long getMatchIndex() {
    return matchIndex;
  }

  /** Returns where the follower's log will end once the frames in flight have arrived. */
  long getSentIndex() {
    return isStreaming() ? nextIndex - 1 : matchIndex;
  }

  ApplyLag getApplyLag() {
    return applyLag;
  }

  boolean hasAppliedRecentEntries() {
    return applyLag.lagMillis() > 0
        ? applyLag.lagMillis() <= ApplyBacklog.getMaxLagMillis(host)
        : unappliedCount <= Applier.MAX_UNAPPLIED_COUNT;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  /** Returns whether this follower's responses count toward commits and reads. */
  boolean isNormal() {
    return isNormal;
  }

  boolean isWarm() {
    return isWarm;
  }

  public long getSilenceNanos() {
    return host.getNowNanos() - lastResponseNanos;
  }

  public boolean isResponsive() {
    return getSilenceNanos() < host.electionTimeoutNanos;
  }

  boolean isStreaming() {
    return !isProbing && snapshotSender == null;
  }

  boolean isVolumeLow() {
    return tenantLimitBytes != Long.MAX_VALUE;
  }

  boolean isVolumeFull() {
    return fullVolume != null;
  }

  /** The space of a silent follower is of no use to a quorum. */
  long getTenantLimitBytes() {
    return isResponsive() ? tenantLimitBytes : 0;
  }

  boolean isVolumeExhausted() {
    return fullVolume != null && fullVolume.isExhausted();
  }

  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
  }

  /** Returns the last entry that need not stay in the cache for this follower. */
  long getUnneededIndex() {
    if (getSilenceNanos() >= EntryCache.MAX_ABSENCE_NANOS || isPaused) {
      return Long.MAX_VALUE;
    }
    return snapshotSender == null ? nextIndex - 1 : snapshotSender.getCoveredIndex();
  }

  /** Returns whether the follower needs nothing, and has been answering. */
  boolean isIdle(long confirmationRound) {
    return isStreaming()
        && isNormal
        && isWarm
        && fullVolume == null
        && !isVolumeLow()
        && matchIndex == log.getLastIndex()
        && sentCommitIndex == matchIndex
        && unappliedCount == 0
        && applyLag.lagMillis() == 0
        && confirmedRound == confirmationRound
        && getSilenceNanos() < host.electionTimeoutNanos / 2;
  }

  void sendKeepAlive() {
    send(new KeepAlive(sentCommitIndex));
  }

  void requestHeartbeat() {
    isHeartbeatDue = true;
  }

  /**
   * Times {@code round}, which this turn sends, unless an earlier one is unanswered. Call it for
   * all followers or for none, or one slow follower would count as this node's slow link.
   */
  void probeRoundTrip(long round) {
    if (timedRound == 0) {
      timedRound = round;
      timedRoundNanos = host.getNowNanos();
    }
    host.linkMonitor.onProbePending(nodeId);
  }

  private void endRoundTripProbe() {
    if (timedRound != 0) {
      host.linkMonitor.onProbeAnswered(nodeId, timedRoundNanos);
      timedRound = 0;
    }
  }

  void onHeartbeatInterval() {
    isHeartbeatDue = true;
    if (host.getNowNanos() >= applyLagExpiryNanos) {
      applyLag = ApplyLag.NONE;
    }
    if (host.getNowNanos() >= fullVolumeExpiryNanos) {
      fullVolume = null;
      tenantLimitBytes = Long.MAX_VALUE;
    }
    if (getSilenceNanos() >= MAX_RETENTION_SILENCE_NANOS
        || (isPaused && snapshotSender == null && host.getNowNanos() >= nextShrinkNanos)) {
      log.endRetention(id -> id == nodeId);
    }
    if (!isProbing && !isResponsive()) {
      startProbe(nextIndex);
    }
    if (!isNormal) {
      proxyPoll.onHeartbeatInterval();
    }
  }

  /** Stops streaming into a connection that has lost frames. */
  void onDisconnected() {
    if (isStreaming()) {
      startProbe(nextIndex);
    }
  }

  void onResponse(Envelope envelope) {
    // A report is unsolicited, so it does not show that the follower hears this leader.
    if (!(envelope.message() instanceof VolumeStatus || envelope.message() instanceof ApplyLag)) {
      lastResponseNanos = host.getNowNanos();
    }
    if (envelope.senderBootId() != bootId) {
      onNewBoot(envelope.senderBootId());
    }
    if (envelope.message() instanceof AppendAccepted accepted) {
      onAccepted(accepted);
    } else if (envelope.message() instanceof AppendRejected rejected) {
      onRejected(rejected);
    } else if (envelope.message() instanceof VolumeStatus report) {
      onVolumeStatus(report);
    } else if (envelope.message() instanceof ApplyLag report) {
      applyLag = report;
      applyLagExpiryNanos = host.getNowNanos() + host.electionTimeoutNanos;
    } else if (envelope.message() instanceof SnapshotResponse response && snapshotSender != null) {
      snapshotSender.onResponse(response);
    }
  }

  /**
   * Sends what is due.
   *
   * @param confirmationRound the leader's latest
   * @param lastIndex the last entry to send; see {@link Deferral}
   */
  void process(long confirmationRound, long lastIndex) {
    creditNewEntries();
    if (snapshotSender != null) {
      snapshotSender.process();
      if (snapshotSender.isFinished()) {
        if (host.isHistoryCopyEnabled && group.id != Replica.CATALOG_GROUP_ID && !isPaused) {
          Objects.requireNonNull(group.getLeader())
              .requestEntryAfter(snapshotSender.getCoveredIndex());
        }
        startProbe(Math.min(snapshotSender.getCoveredIndex(), log.getLastIndex()) + 1);
      }
    }
    if (isPaused && isStreaming()) {
      startProbe(nextIndex);
    }
    boolean hasMore = isStreaming();
    while (hasMore && nextIndex <= lastIndex && window.hasRoom()) {
      hasMore = trySendEntries(lastIndex, confirmationRound);
    }
    boolean isCommitDue =
        group.id == Replica.CATALOG_GROUP_ID
            && isStreaming()
            && sentCommitIndex < log.getCommitIndex();
    if (isHeartbeatDue || isCommitDue) {
      sendAppend(List.of(), confirmationRound);
    }
  }

  public void send(Message message) {
    group.send(nodeId, bootId, message);
  }

  /** Releases the window and any snapshot transfer. */
  void cancelInFlight() {
    window.clear();
    if (snapshotSender != null) {
      snapshotSender.close();
      snapshotSender = null;
    }
  }

  private void onNewBoot(long newBootId) {
    if (bootId != Envelope.UNKNOWN_BOOT) {
      startProbe(nextIndex);
    }
    bootId = newBootId;
    matchIndex = 0;
    unappliedCount = 0;
    applyLag = ApplyLag.NONE;
    timedRound = 0;
    confirmedRound = 0;
    isNormal = false;
    isWarm = false;
    proxyPoll = new ProxyPoll(group, nodeId);
    isHeartbeatDue = true;
  }

  private void onAccepted(AppendAccepted accepted) {
    if (accepted.verifiedIndex() > log.getLastIndex()) {
      return;
    }
    matchIndex = Math.max(matchIndex, Math.min(accepted.durableIndex(), accepted.verifiedIndex()));
    unappliedCount = accepted.unappliedCount();
    confirmedRound = Math.max(confirmedRound, accepted.confirmationRound());
    if (confirmedRound >= timedRound) {
      endRoundTripProbe();
    }
    isNormal |= accepted.isNormal();
    isWarm = accepted.isWarm();
    window.removeThrough(matchIndex);
    if (isProbing && !isPaused && accepted.verifiedIndex() >= nextIndex - 1) {
      isProbing = false;
      nextIndex = accepted.verifiedIndex() + 1;
    }
  }

  private void onRejected(AppendRejected rejected) {
    endRoundTripProbe(); // A rejection names no round.
    if (rejected.probeId() != probeId || snapshotSender != null || isPaused) {
      return;
    }
    long index = log.findPossibleMatch(rejected.hint());
    isEmpty = index == 0;
    if (index < rejected.committed().index()) {
      onDivergence(rejected.committed());
    } else if (needsHistoryCopy() && group.isServing()) {
      startSnapshot(false);
    } else if (needsHistoryCopy() && canServeWithoutEmptyFollowers()) {
      return; // The follower rejects each heartbeat, until one arrives after this term's commit.
    } else if (index < log.getBaseIndex()) {
      startSnapshot(false);
    } else {
      startProbe(index + 1);
    }
  }

  /**
   * Returns whether the follower is empty, and needs a snapshot that covers all earlier terms.
   * Their leaders may have run release 0.2.0 and omitted inputs, which only a {@link HistoryCopy}
   * gets from the other replicas.
   */
  private boolean needsHistoryCopy() {
    return isEmpty
        && host.isHistoryCopyEnabled
        && group.id != Replica.CATALOG_GROUP_ID
        && (log.getBaseIndex() > 0 || log.getPosition(1).term() != group.getTerm());
  }

  /**
   * A snapshot needs a commit in this term, for which an empty follower waits if others can make
   * it.
   */
  private boolean canServeWithoutEmptyFollowers() {
    Leader leader = Objects.requireNonNull(group.getLeader());
    return !leader.isSuspended()
        && log.getMembership()
            .hasQuorum(
                id -> {
                  Replicator other = leader.getReplicator(id);
                  return other == null || (other.isResponsive() && !other.isEmpty);
                });
  }

  /** A paused follower misses deletions, so a snapshot replaces its rows once they have shrunk. */
  private void onVolumeStatus(VolumeStatus report) {
    fullVolume = report.isFull() ? report : null;
    tenantLimitBytes = report.tenantLimitBytes();
    fullVolumeExpiryNanos = host.getNowNanos() + host.electionTimeoutNanos;
    if (isPaused
        && snapshotSender == null
        && host.getNowNanos() >= nextShrinkNanos
        && log.getStoredCut().position().index() > matchIndex
        && group.store.getSizeBytes() < MAX_SHRUNK_FRACTION * report.storeBytes()) {
      nextShrinkNanos = host.getNowNanos() + SHRINK_INTERVAL_NANOS;
      startSnapshot(false);
    }
  }

  /**
   * The follower has committed an entry that this log lacks. Its data is replaced only if an
   * override has given that entry up: its epoch is over, and ends before that entry in this log.
   * Any other difference means that acknowledged data is missing here, so this node stops.
   */
  private void onDivergence(LogPosition committed) {
    long epoch = HistoryEpochs.getEpochOfTerm(committed.term());
    String description =
        "group %d: node %d has committed entry %d of term %d, which leader %d lacks"
            .formatted(group.id, nodeId, committed.index(), committed.term(), host.nodeId);
    if (epoch == HistoryEpochs.getEpochOfTerm(group.getTerm())
        || !log.isPastEndOfItsEpoch(committed)) {
      throw new IllegalStateException(
          description
              + ", and no override has given it up. Stop the group's nodes, and delete the data of"
              + " those whose history is wrong");
    }
    LOGGER.log(
        System.Logger.Level.WARNING,
        description + ". An override has given it up, so a snapshot replaces that replica");
    matchIndex = 0;
    startSnapshot(true);
  }

  private void startProbe(long newNextIndex) {
    cancelInFlight();
    cursor = new LogCursor(group, host.throttledChunkBytes);
    isProbing = true;
    isHeartbeatDue = true;
    probeId++;
    nextIndex = newNextIndex;
  }

  private void startSnapshot(boolean isForced) {
    cancelInFlight();
    isProbing = false;
    log.startRetention(nodeId);
    long minTerm = needsHistoryCopy() && group.isServing() && !isPaused ? group.getTerm() : 0;
    snapshotSender =
        new SnapshotSender(group, this::send, isForced, isPaused && !isForced, minTerm);
    group.activate();
  }

  /** Returns false if the next entry is not in memory. */
  private boolean trySendEntries(long lastIndex, long confirmationRound) {
    if (nextIndex <= log.getBaseIndex() || cursor.isMissing(nextIndex)) {
      startSnapshot(false);
      return false;
    }
    boolean isThrottled = isThrottled();
    if (isThrottled && !host.catchUpThrottle.tryAcquireBytes(group, 0)) {
      return false;
    }
    int maxBytes = isThrottled ? host.throttledChunkBytes : host.chunkBytes;
    List<LogEntry> entries = new ArrayList<>();
    int sizeBytes = 0;
    for (long index = nextIndex; index <= lastIndex && sizeBytes < maxBytes; index++) {
      LogEntry entry = cursor.get(index);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      sizeBytes += EntryCache.getSizeBytes(entry);
    }
    if (entries.isEmpty()) {
      return false;
    }
    sendAppend(entries, confirmationRound);
    nextIndex += entries.size();
    cursor.dropLargeEntry(nextIndex - 1);
    window.add(nextIndex - 1, sizeBytes);
    if (isThrottled) {
      host.catchUpThrottle.releaseBytes(-sizeBytes);
    }
    return true;
  }

  private boolean isThrottled() {
    return Objects.requireNonNull(group.getLeader()).mayThrottle(nodeId, nextIndex);
  }

  /** With a quarter more than its group's intake, a throttled follower always gains on the log. */
  private void creditNewEntries() {
    long newBytes = log.getAppendedBytes() - creditedBytes;
    creditedBytes += newBytes;
    if (newBytes > 0 && (snapshotSender != null || (!isProbing && isThrottled()))) {
      host.catchUpThrottle.releaseBytes(newBytes + newBytes / 4);
    }
  }

  private void sendAppend(List<LogEntry> entries, long confirmationRound) {
    LogPosition previous = log.getPosition(Math.max(nextIndex - 1, log.getBaseIndex()));
    RecoveryTarget target = isNormal ? null : proxyPoll.createRecoveryTarget();
    sentCommitIndex = log.getCommitIndex();
    send(
        new Append(
            probeId,
            previous,
            sentCommitIndex,
            confirmationRound,
            isHeartbeatDue,
            target,
            entries));
    isHeartbeatDue = false;
  }
}
