package dev.pawl.replication;

import dev.pawl.replication.Message.HistoryRequest;
import dev.pawl.replication.Message.HistoryResponse;
import dev.pawl.storage.HistoryChunk;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the history that a replica's snapshots have skipped from the other replicas, newest chunk
 * first. It asks them in turn until it has a chunk with all inputs.
 */
final class HistoryCopy {
  /** The requests, one election timeout apart, after which a silent source is left out. */
  private static final int MAX_CONNECTED_ATTEMPT_COUNT = 30;

  private static final int MAX_DISCONNECTED_ATTEMPT_COUNT = 2;
  private static final int MAX_EMPTY_HEARTBEAT_COUNT = 10;

  private final Group group;
  private final List<Integer> sourceIds = new ArrayList<>();
  private int sourceIndex;
  private int attemptCount;
  private long retryNanos;
  private long emptyHeartbeatCount;

  /** The oldest entry here, while a request for its predecessors is in flight. */
  private @Nullable LogEntry successor;

  private HistoryChunk chunk = HistoryChunk.EMPTY;
  private boolean isSearching;
  private boolean isQueued;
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

  private boolean hasCommittedEntry() {
    return group.log.getCommitIndex() > group.getInstalledIndex();
  }

  void onHeartbeatInterval() {
    HostContext host = group.host;
    if (successor != null && host.getNowNanos() >= retryNanos) {
      Peer source = host.peers.get(sourceIds.get(sourceIndex));
      boolean mayAnswer =
          source.isConnected
              && !source.hasHistoryTimedOut
              && source.syncDelayNanos < host.maxStallNanos;
      if (attemptCount
          >= (mayAnswer ? MAX_CONNECTED_ATTEMPT_COUNT : MAX_DISCONNECTED_ATTEMPT_COUNT)) {
        source.hasHistoryTimedOut |= mayAnswer;
        sourceIds.remove(/* index */ sourceIndex);
        attemptCount = 0;
      }
      requestOrImport(successor);
    } else if (!hasCommittedEntry()) {
      emptyHeartbeatCount = group.recovery.isNormal() ? emptyHeartbeatCount + 1 : 0;
    } else if (isPending()
        && !isSearching
        && (!isQueued || host.runningHistoryCopy == null)
        && group.recovery.isNormal()) {
      isSearching = true;
      group.log.getWal().findHistoryStart(this::onHistoryStart);
    }
  }

  void onResponse(int senderId, HistoryResponse response) {
    group.host.peers.get(senderId).hasHistoryTimedOut = false;
    if (successor == null
        || response.successor().index() != successor.index()
        || senderId != sourceIds.get(sourceIndex)) {
      return;
    }
    attemptCount = 0;
    if (response.chunk().entries().isEmpty()) {
      sourceIds.remove(/* index */ sourceIndex);
    } else {
      HistoryChunk received = correctWriteTime(senderId, response.chunk());
      chunk = chunk.entries().isEmpty() ? received : mergeInputs(received);
      sourceIndex++;
    }
    requestOrImport(successor);
  }

  void finish() {
    isFinished = true;
    successor = null;
    if (equals(group.host.runningHistoryCopy)) {
      group.host.runningHistoryCopy = null;
    }
  }

  private void onHistoryStart(@Nullable LogEntry oldest) {
    isSearching = false;
    isQueued = true;
    if (oldest == null) {
      finish();
    } else if (group.host.runningHistoryCopy == null && !isFinished) {
      group.host.runningHistoryCopy = this;
      // A replica that a move has replaced is among the settled voters, and is deleted afterwards.
      Stream.concat(
              group.log.getMembership().getAllMembers().stream(),
              group.demotionRules.getSettledVoters().stream())
          .distinct()
          .filter(id -> id != group.host.nodeId)
          .forEach(sourceIds::add);
      requestOrImport(oldest);
    }
  }

  private void requestOrImport(LogEntry oldest) {
    List<LogEntry> entries = chunk.entries();
    if (sourceIndex < sourceIds.size()
        && (entries.isEmpty() || entries.stream().anyMatch(HistoryCopy::lacksInputs))) {
      successor = oldest;
      attemptCount++;
      retryNanos = group.host.getNowNanos() + group.host.electionTimeoutNanos;
      group.send(
          sourceIds.get(sourceIndex),
          Envelope.UNKNOWN_BOOT,
          new HistoryRequest(new LogPosition(oldest.term(), oldest.index())));
    } else if (entries.isEmpty()) {
      finish();
    } else {
      group
          .log
          .getWal()
          .importHistory(
              oldest,
              chunk,
              isStored -> {
                if (isStored && !isFinished) {
                  group.log.getWal().findHistoryStart(next -> continueCopy(oldest, next));
                } else {
                  finish();
                }
              });
      successor = null;
      chunk = HistoryChunk.EMPTY;
      sourceIndex = 0;
    }
  }

  /**
   * Continues at the newest remaining gap, so that entries which this replica has are not stored
   * twice. If {@code next} does not precede {@code previous}, the imported chunk has expired.
   */
  private void continueCopy(LogEntry previous, @Nullable LogEntry next) {
    if (next == null || next.index() >= previous.index() || isFinished) {
      finish();
    } else {
      requestOrImport(next);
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
