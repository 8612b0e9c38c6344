package dev.pawl.replication.snapshot;

import dev.pawl.replication.Replica;
import dev.pawl.replication.ReplicaStatus;
import dev.pawl.replication.log.OmittedInputs;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.loop.Peers;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.replica.LocalReplica;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.Message.HistoryCoverage;
import dev.pawl.replication.transport.Message.HistoryRequest;
import dev.pawl.replication.transport.Message.HistoryResponse;
import dev.pawl.replication.transport.Peer;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.HistoryGap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fills the gaps in a partition replica's history from the other replicas, newest chunk first. It
 * repeats three steps: it finds the newest gap, gets a chunk in a {@link HistoryRound}, and stores
 * that. It is complete when no gap is left, when a chunk exceeds the budgets of history, or when a
 * round proves that nothing older exists. Any other outcome is retried, without a time limit.
 *
 * <p>After the other gaps, an entry without its inputs counts as one; see {@link OmittedInputs}.
 *
 * <p>The completion is stored. After a restart, the copy still takes what any member has, but waits
 * for none.
 */
public final class HistoryCopy {
  /** The requests, one election timeout apart, after which a round goes on to the next source. */
  private static final int MAX_CONNECTED_ATTEMPT_COUNT = 10;

  private static final int MAX_DISCONNECTED_ATTEMPT_COUNT = 2;

  /** The election timeouts without a frame after which a source that has timed out is down. */
  private static final int MAX_SILENT_TIMEOUT_COUNT = 5;

  private static final long INCOMPLETE = -1;

  private final LocalReplica group;
  private final HostContext host;

  /** The result of the last search, or null before the first. */
  private @Nullable HistoryGap gap;

  /** Whether the last entry of {@link #gap} is stored, but without its inputs. */
  private boolean isInputGap;

  private @Nullable HistoryRound round;

  /** The members that timed out in the last round, if that found nothing to store. */
  private List<Integer> silentMemberIds = List.of();

  private boolean followsExtract;
  private int lastSourceId = Replica.NO_NODE;
  private int remainingAttemptCount;
  private long retryNanos;

  /** The storage's count of damage at the start of the last search. */
  private long searchedDamageCount;

  /** That count when the copy was complete. Further damage starts it again. */
  private long completedDamageCount = INCOMPLETE;

  private boolean isAwaitingStorage;
  private boolean isClosed;

  public HistoryCopy(LocalReplica group) {
    this.group = group;
    host = group.host;
  }

  /**
   * Returns whether this replica may lack history that it has to keep. A volume that is short of
   * space keeps none, and its copy continues once it has space again.
   */
  public boolean isPending() {
    return host.isHistoryCopyEnabled
        && group.id != Replica.CATALOG_GROUP_ID
        && (!isComplete() || getInputSearchIndex() > 0)
        && getWal().hasSpaceForHistory();
  }

  /** See {@link ReplicaStatus#isHistoryCopyDeferred}. */
  public boolean isDeferred() {
    return host.isHistoryCompletionStored
        && group.id != Replica.CATALOG_GROUP_ID
        && !group.log.getHardState().isHistoryComplete()
        && !getWal().hasSpaceForHistory();
  }

  /** See {@link ReplicaStatus#isRestoringHistory}. */
  public boolean isRestoring() {
    // After an upgrade, all nodes lack inputs at once, each of which has two other copies.
    return isPending()
        && (!isComplete() || group.log.getOmittedInputs().isReplacingLostData())
        && !isAwaitingOnlyDownMembers()
        && (group.log.getHardState().joinVersion() == 0
            || !group.log.getMembership().isVoter(host.nodeId));
  }

  /**
   * Returns what it means if this replica lacks the requested entries. Of several copies, the one
   * with the newest gap waits for no other. For equal gaps, that is the one that knows the gap's
   * last term.
   */
  HistoryCoverage getCoverage(HistoryRequest request) {
    long index = request.successor().index();
    if (index > group.log.getCommitIndex()
        || (isPending()
            && !isComplete()
            && (gap == null || isInputGap || precedesGap(request, gap)))) {
      return HistoryCoverage.BEHIND;
    }
    return isComplete() && getWal().hasSpaceForHistory()
        ? HistoryCoverage.COMPLETE
        : HistoryCoverage.UNKNOWN;
  }

  public void onHeartbeatInterval() {
    saveCompletionIfEnabled();
    if (isAwaitingStorage || host.getNowNanos() < retryNanos) {
      return;
    }
    if (round != null && gap != null) {
      onTimeout(round, gap);
    } else if (isPending()
        && group.isNormal()
        && group.log.getCommitIndex() > 0
        && ((gap == null && !isComplete()) || host.runningHistoryCopy == null)) {
      findGap();
    }
  }

  public void onResponse(int senderId, HistoryResponse response) {
    Peer sender = host.peers.get(senderId);
    boolean isLate = sender.hasHistoryTimedOut;
    sender.hasHistoryTimedOut = false;
    if (gap == null || !response.successor().equals(getSuccessor(gap))) {
      return;
    }
    boolean hasEntries = !response.chunk().entries().isEmpty();
    if (round != null && senderId == round.getSourceId()) {
      lastSourceId = hasEntries ? senderId : lastSourceId;
      round.addAnswer(correctWriteTime(senderId, response.chunk()), response.coverage());
      continueRound(round, gap);
    } else if (isLate && hasEntries && !isInputGap) {
      // This source may keep a longer history than the one that has ended the copy.
      completedDamageCount = INCOMPLETE;
    }
  }

  public void close() {
    isClosed = true;
    round = null;
    gap = null;
    releaseTurn();
  }

  private boolean isComplete() {
    return completedDamageCount == getWal().getDamageCount();
  }

  private boolean isAwaitingOnlyDownMembers() {
    long timeoutMillis =
        TimeUnit.NANOSECONDS.toMillis(MAX_SILENT_TIMEOUT_COUNT * host.electionTimeoutNanos);
    return !silentMemberIds.isEmpty()
        && silentMemberIds.stream()
            .noneMatch(id -> host.peers.hasSentFrameWithin(id, timeoutMillis));
  }

  private boolean precedesGap(HistoryRequest request, HistoryGap ownGap) {
    long index = request.successor().index();
    return index < ownGap.successorIndex()
        || (index == ownGap.successorIndex() && request.lastTerm() == 0 && getLastTerm(ownGap) > 0);
  }

  /** Proven restarts show cluster version 4, which a request with a term needs. */
  private long getLastTerm(HistoryGap requested) {
    return host.isProvenRestartEnabled ? requested.lastTerm() : 0;
  }

  private GroupLog getWal() {
    return group.log.getWal();
  }

  /** From cluster version 4, no leader omits inputs. */
  private long getInputSearchIndex() {
    return group.log.getOmittedInputs().getSearchIndex(host.isHistoryCompletionStored);
  }

  private void findGap() {
    if (isComplete()) {
      findInputGap();
      return;
    }
    isAwaitingStorage = true;
    searchedDamageCount = getWal().getDamageCount();
    long commitIndex = group.log.getCommitIndex();
    boolean includesUncopied =
        host.isHistoryCompletionStored && !group.log.getHardState().isHistoryComplete();
    getWal().findHistoryGap(includesUncopied, found -> onGapFound(found, commitIndex));
  }

  private void findInputGap() {
    long index = getInputSearchIndex();
    if (index == 0) {
      markComplete();
      return;
    }
    isAwaitingStorage = true;
    host.runningHistoryCopy = this;
    long commitIndex = group.log.getCommitIndex();
    InputSearch search = new InputSearch(index);
    getWal()
        .readHistory(
            Math.min(index + 1, group.log.getLastIndex()),
            search,
            () -> {
              isAwaitingStorage = false;
              if (isClosed) {
                return;
              }
              group
                  .log
                  .getOmittedInputs()
                  .advanceSearch(index, search.getSearchIndex(!isComplete()));
              gap = getInputSearchIndex() > 0 ? search.getGap() : null;
              isInputGap = true;
              if (gap == null) {
                findGap();
              } else {
                startRound(gap, commitIndex);
              }
            });
  }

  private void onGapFound(@Nullable HistoryGap found, long commitIndex) {
    isAwaitingStorage = false;
    if (isClosed) {
      return;
    }
    gap = found;
    isInputGap = false;
    if (found != null && searchedDamageCount > 0) {
      // This gap may be newer than the stored completion.
      group.log.saveHistoryComplete(false);
    }
    if (found == null) {
      markComplete();
    } else {
      startRound(found, commitIndex);
    }
  }

  private void startRound(HistoryGap found, long commitIndex) {
    if (found.successorIndex() > commitIndex) {
      requestSuccessor(found);
      scheduleRetry(host.heartbeatIntervalNanos);
    } else if (host.runningHistoryCopy == null || equals(host.runningHistoryCopy)) {
      host.runningHistoryCopy = this;
      round = new HistoryRound(group, lastSourceId, isInputGap, followsExtract);
      continueRound(round, found);
    }
  }

  /** A request names the entry after the gap, which an idle group appends only when asked. */
  private void requestSuccessor(HistoryGap found) {
    if (group.isLeader()) {
      group.requestEntryAfter(found.successorIndex() - 1);
      group.activate();
    } else if (group.getLeaderId() != Replica.NO_NODE) {
      sendRequest(group.getLeaderId(), found);
    }
  }

  private void continueRound(HistoryRound current, HistoryGap requested) {
    if (current.getSourceId() != Replica.NO_NODE) {
      Peer source = host.peers.get(current.getSourceId());
      remainingAttemptCount =
          source.isConnected ? MAX_CONNECTED_ATTEMPT_COUNT : MAX_DISCONNECTED_ATTEMPT_COUNT;
      sendAttempt(current.getSourceId(), requested);
      return;
    }
    round = null;
    HistoryChunk chunk = current.getChunkToStore();
    silentMemberIds = chunk.entries().isEmpty() ? current.getSilentMemberIds() : List.of();
    followsExtract = chunk.isExtract();
    if (!chunk.entries().isEmpty()) {
      isAwaitingStorage = true;
      getWal().importHistory(requested, chunk, result -> onImported(requested, result));
    } else if (current.isHistoryExhausted()) {
      endSearch(requested);
    } else if (current.getLostInputCount() > 0) {
      skipInputs(requested, current.getLostInputCount());
      findGap();
    } else {
      scheduleRetry(host.electionTimeoutNanos);
    }
  }

  /** A source that has timed out before gets one short attempt, since other copies wait. */
  private void sendAttempt(int sourceId, HistoryGap requested) {
    boolean hasTimedOut = host.peers.get(sourceId).hasHistoryTimedOut;
    remainingAttemptCount = hasTimedOut ? 0 : remainingAttemptCount - 1;
    retryNanos =
        host.getNowNanos()
            + (hasTimedOut ? host.heartbeatIntervalNanos : host.electionTimeoutNanos);
    sendRequest(sourceId, requested);
  }

  private void sendRequest(int sourceId, HistoryGap requested) {
    group.send(
        sourceId,
        Envelope.UNKNOWN_BOOT,
        new HistoryRequest(getSuccessor(requested), getLastTerm(requested)));
  }

  private void onTimeout(HistoryRound current, HistoryGap requested) {
    if (remainingAttemptCount > 0) {
      sendAttempt(current.getSourceId(), requested);
    } else {
      host.peers.get(current.getSourceId()).hasHistoryTimedOut = true;
      current.skipSource();
      continueRound(current, requested);
    }
  }

  private void onImported(HistoryGap filled, HistoryGap.ImportResult result) {
    isAwaitingStorage = false;
    if (isClosed) {
      return;
    }
    switch (result) {
      case STORED -> {
        skipInputs(filled, 1);
        findGap();
      }
      case OVER_BUDGET -> endSearch(filled);
      case FAILED -> scheduleRetry(host.electionTimeoutNanos);
    }
  }

  /** Nothing before the successor of {@code last} can be copied. */
  private void endSearch(HistoryGap last) {
    skipInputs(last, last.successorIndex() - 1);
    markComplete();
  }

  private void skipInputs(HistoryGap skipped, long entryCount) {
    if (isInputGap) {
      long index = skipped.successorIndex() - 1;
      group.log.getOmittedInputs().advanceSearch(index, index - entryCount);
    }
  }

  /** Ends the search for gaps. That for inputs continues at the next heartbeat. */
  private void markComplete() {
    completedDamageCount = isInputGap ? completedDamageCount : searchedDamageCount;
    silentMemberIds = List.of();
    saveCompletionIfEnabled();
    releaseTurn();
  }

  private void saveCompletionIfEnabled() {
    if (host.isHistoryCompletionStored && isComplete() && getInputSearchIndex() == 0) {
      group.log.saveHistoryComplete(true);
    }
  }

  private void scheduleRetry(long delayNanos) {
    retryNanos = host.getNowNanos() + delayNanos;
    releaseTurn();
  }

  private void releaseTurn() {
    if (equals(host.runningHistoryCopy)) {
      host.runningHistoryCopy = null;
    }
  }

  private static LogPosition getSuccessor(HistoryGap gap) {
    return new LogPosition(gap.successorTerm(), gap.successorIndex());
  }

  /**
   * Gives a chunk the age that it has on a source whose clock is behind the leader's. A chunk that
   * is dated in that source's future was written before its clock went back, and keeps its time.
   */
  private HistoryChunk correctWriteTime(int sourceId, HistoryChunk received) {
    Peers peers = host.peers;
    long sourceMillis = peers.findEpochMillis(sourceId).orElse(Long.MIN_VALUE);
    if (received.entries().isEmpty() || received.writeMillis() > sourceMillis) {
      return received;
    }
    long leaderMillis = host.scheduler.getEpochMillis();
    if (!group.isLeader() && group.getLeaderId() != Replica.NO_NODE) {
      leaderMillis = peers.findEpochMillis(group.getLeaderId()).orElse(leaderMillis);
    }
    long lagMillis = leaderMillis - sourceMillis;
    return lagMillis > host.config.maxClockSkewMillis()
        ? new HistoryChunk(received.entries(), received.writeMillis() + lagMillis)
        : received;
  }
}
