package dev.pawl.replication;

import dev.pawl.replication.Message.HistoryRequest;
import dev.pawl.replication.Message.HistoryResponse;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies the history that a replica's snapshots have skipped from the other replicas, newest chunk
 * first. It asks them in turn until it has a chunk with all inputs. A stored chunk is final, so the
 * copy is suspended while a missing source may have inputs that the others lack.
 */
final class HistoryCopy {
  private static final int MAX_EMPTY_HEARTBEAT_COUNT = 10;

  private final Group group;
  private long retryNanos;
  private long emptyHeartbeatCount;

  /** The entry whose predecessors are copied next, or null before the first search for it. */
  private @Nullable LogPosition successor;

  /** Null unless the copy runs or is suspended. */
  private @Nullable HistorySources sources;

  /** The entry at {@link #successor}, while a request for its predecessors is in flight. */
  private @Nullable LogEntry requestedEntry;

  private HistoryChunk chunk = HistoryChunk.EMPTY;
  private boolean isSearching;
  private boolean isSuspended;
  private boolean isFinished;

  HistoryCopy(Group group) {
    this.group = group;
  }

  /** A copy starts from an entry, so none is pending while an idle group's log stays empty. */
  boolean isPending() {
    return group.host.isHistoryCopyEnabled
        && !isFinished
        && (hasCommittedEntry() || emptyHeartbeatCount < MAX_EMPTY_HEARTBEAT_COUNT);
  }

  /**
   * Returns whether this replica may still get the entries before {@code index}. Two copies at one
   * entry must not wait for each other, so there this one is behind only if it waits for a silent
   * node, or if the requester is a new replica, for which no copy waits.
   */
  boolean isBehind(long index, int requesterId) {
    List<Integer> settledIds = group.demotionRules.getSettledVoters();
    boolean isBehindAtSuccessor =
        (isSuspended && sources != null && sources.hasSilentHolder())
            || (settledIds.contains(group.host.nodeId) && !settledIds.contains(requesterId));
    return index > group.log.getCommitIndex()
        || (isPending()
            && (successor == null
                || index < successor.index()
                || (index == successor.index() && isBehindAtSuccessor)));
  }

  private boolean hasCommittedEntry() {
    return group.log.getCommitIndex() > group.getInstalledIndex();
  }

  void onHeartbeatInterval() {
    if (sources != null) {
      if (group.host.getNowNanos() >= retryNanos) {
        onTimeout(sources);
      }
    } else if (!hasCommittedEntry()) {
      emptyHeartbeatCount = group.recovery.isNormal() ? emptyHeartbeatCount + 1 : 0;
    } else if (isPending()
        && !isSearching
        && (successor == null || group.host.runningHistoryCopy == null)
        && group.recovery.isNormal()) {
      isSearching = true;
      group.log.getWal().findHistoryStart(this::onHistoryStart);
    }
  }

  private void onTimeout(HistorySources sources) {
    if (requestedEntry != null) {
      sources.onTimeout();
      requestOrImport(sources, requestedEntry);
    } else if (isSuspended && sources.isWaitRequired()) {
      sources.getMissingIds().forEach(this::sendRequest);
    } else if (isSuspended) {
      resetCopy();
    }
  }

  void onResponse(int senderId, HistoryResponse response) {
    Peer sender = group.host.peers.get(senderId);
    sender.hasHistoryTimedOut = false;
    if (response.isBehind()) {
      sender.markHistoryMissing(group.host.getNowNanos());
    } else {
      sender.historyMissingSinceNanos = null;
    }
    if (sources == null || !response.successor().equals(successor)) {
      return;
    }
    if (isSuspended && (!response.isBehind() || sources.isSilent(senderId))) {
      resetCopy();
    } else if (requestedEntry != null && senderId == sources.getCurrentId()) {
      if (!response.chunk().entries().isEmpty()) {
        HistoryChunk received = correctWriteTime(senderId, response.chunk());
        chunk = chunk.entries().isEmpty() ? received : mergeInputs(received);
      }
      sources.onResponse(response.isBehind());
      requestOrImport(sources, requestedEntry);
    }
  }

  void finish() {
    isFinished = true;
    resetCopy();
  }

  /** Unless the copy is finished, a later heartbeat starts it again at the newest gap. */
  private void resetCopy() {
    sources = null;
    requestedEntry = null;
    isSuspended = false;
    releaseTurn();
  }

  private void releaseTurn() {
    if (equals(group.host.runningHistoryCopy)) {
      group.host.runningHistoryCopy = null;
    }
  }

  private void onHistoryStart(@Nullable LogEntry oldest) {
    isSearching = false;
    if (oldest == null) {
      finish();
      return;
    }
    successor = new LogPosition(oldest.term(), oldest.index());
    if (group.host.runningHistoryCopy == null && !isFinished) {
      group.host.runningHistoryCopy = this;
      sources = new HistorySources(group);
      requestOrImport(sources, oldest);
    }
  }

  private void requestOrImport(HistorySources sources, LogEntry oldest) {
    List<LogEntry> entries = chunk.entries();
    boolean isComplete = !entries.isEmpty() && entries.stream().noneMatch(HistoryCopy::lacksInputs);
    if (!isComplete && sources.hasCurrent()) {
      requestedEntry = oldest;
      sendRequest(sources.getCurrentId());
      return;
    }
    requestedEntry = null;
    boolean isWaitRequired = !isComplete && sources.isWaitRequired();
    // A source that lacks the successor may have the older inputs, so they get a new request.
    if (isWaitRequired || (!entries.isEmpty() && !lacksInputs(entries.getFirst()))) {
      entries = truncateAtMissingInputs(entries);
    }
    HistoryChunk imported = new HistoryChunk(entries, chunk.writeMillis());
    chunk = HistoryChunk.EMPTY;
    if (!entries.isEmpty()) {
      group
          .log
          .getWal()
          .importHistory(
              oldest,
              imported,
              isStored -> {
                if (isStored && !isFinished) {
                  group.log.getWal().findHistoryStart(next -> continueCopy(oldest, next));
                } else {
                  finish();
                }
              });
    } else if (isWaitRequired) {
      isSuspended = true;
      releaseTurn();
    } else {
      finish();
    }
  }

  /**
   * Keeps the first entry without inputs if this replica's log has it, since a gap closes only when
   * a chunk overlaps the older log. A read of that entry prefers the log's copy.
   */
  private List<LogEntry> truncateAtMissingInputs(List<LogEntry> entries) {
    for (int index = 0; index < entries.size(); index++) {
      LogEntry entry = entries.get(index);
      if (lacksInputs(entry)) {
        boolean closesGap = group.log.getWal().hasEntry(entry.index(), entry.term());
        return List.copyOf(entries.subList(0, closesGap ? index + 1 : index));
      }
    }
    return entries;
  }

  private void sendRequest(int sourceId) {
    retryNanos = group.host.getNowNanos() + group.host.electionTimeoutNanos;
    group.send(
        sourceId, Envelope.UNKNOWN_BOOT, new HistoryRequest(Objects.requireNonNull(successor)));
  }

  /**
   * Continues at the newest remaining gap, so that entries which this replica has are not stored
   * twice. If {@code next} does not precede {@code previous}, the imported chunk has expired.
   */
  private void continueCopy(LogEntry previous, @Nullable LogEntry next) {
    if (next == null || next.index() >= previous.index() || sources == null) {
      finish();
    } else {
      successor = new LogPosition(next.term(), next.index());
      sources.startChunk();
      requestOrImport(sources, next);
    }
  }

  /**
   * Gives a chunk the age that it has on a source whose clock is behind the leader's. A chunk that
   * is dated in that source's future was written before its clock went back, and keeps its time.
   */
  private HistoryChunk correctWriteTime(int sourceId, HistoryChunk received) {
    Peers peers = group.host.peers;
    long sourceMillis = peers.findEpochMillis(sourceId).orElse(Long.MIN_VALUE);
    if (received.writeMillis() > sourceMillis) {
      return received;
    }
    long leaderMillis = group.host.scheduler.getEpochMillis();
    if (group.getLeader() == null && group.getLeaderId() != Replica.NO_NODE) {
      leaderMillis = peers.findEpochMillis(group.getLeaderId()).orElse(leaderMillis);
    }
    long lagMillis = leaderMillis - sourceMillis;
    return lagMillis > group.host.config.maxClockSkewMillis()
        ? new HistoryChunk(received.entries(), received.writeMillis() + lagMillis)
        : received;
  }

  /** Returns the entries that both chunks have, each with its inputs if either has those. */
  private HistoryChunk mergeInputs(HistoryChunk other) {
    List<LogEntry> merged = new ArrayList<>();
    for (int index = 0; index < Math.min(chunk.entries().size(), other.entries().size()); index++) {
      LogEntry entry = chunk.entries().get(index);
      merged.add(lacksInputs(entry) ? other.entries().get(index) : entry);
    }
    return new HistoryChunk(merged, Math.min(chunk.writeMillis(), other.writeMillis()));
  }

  private static boolean lacksInputs(LogEntry entry) {
    return entry.type() == LogEntry.COMMAND_WITHOUT_INPUTS;
  }
}
