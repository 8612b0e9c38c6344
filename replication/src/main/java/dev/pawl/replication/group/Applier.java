package dev.pawl.replication.group;

import dev.pawl.replication.EntryTypes;
import dev.pawl.replication.GatedAction;
import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import dev.pawl.replication.log.EntryCache;
import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.replica.LogCursor;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.SnapshotStore.SnapshotSource;
import dev.pawl.storage.StoreReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Drives one {@link StateMachine} for its whole life, and is the {@link Replica} that it sees. The
 * applied index is ahead of the commit index while the state machine's own proposals are in flight,
 * even after leadership is lost.
 */
final class Applier implements Replica {
  /** A replica with no more committed entries than this to apply can lead within a few turns. */
  static final long MAX_UNAPPLIED_COUNT = 32;

  private static final int MAX_PREFETCH_ENTRY_COUNT = 256;

  private final Group group;
  private final ReplicaLog log;
  private final LogCursor cursor;
  private final Flusher flusher;
  private final ApplyBacklog backlog;
  private final CommitGate gate = new CommitGate();
  private final StoreReader store = this::readStore;
  private final StateMachine stateMachine;
  private long appliedIndex;
  private long prefetchedIndex;

  /**
   * How many entries up to the store's cut have yet to pass {@link StateMachine#resolveReferences}.
   */
  private long unresolvedCount;

  private boolean hasLostReferences;
  private Membership appliedMembership;
  private HistoryEpochs appliedEpochs;

  /** Present between the calls to onLeadershipGained and onLeadershipLost. */
  private @Nullable Leader leader;

  /**
   * The last entry that the state machine proposed on gaining leadership. It reserves the ids of
   * later work, so no successor may lack it.
   */
  private long startIndex;

  private boolean isWarm;
  private boolean isWaitingToApply;
  private boolean isClosed;

  /** Creates a state machine from the store. */
  Applier(Group group) {
    this.group = group;
    log = group.log;
    cursor = new LogCursor(group, group.host.chunkBytes);
    flusher = new Flusher(group);
    backlog = new ApplyBacklog(group.host, log);
    appliedIndex = log.getStoredCut().position().index();
    unresolvedCount = appliedIndex - log.getStoredCut().releasableIndex();
    hasLostReferences = log.getStoredCut().isSalvaged();
    appliedMembership = log.getStoredCut().membership();
    appliedEpochs = log.getStoredCut().epochs();
    stateMachine = group.host.stateMachineFactory.create(group.id, this);
  }

  boolean isLeading() {
    return leader != null;
  }

  /** Returns whether the state machine has, at some time, been warm and up to date. */
  boolean pollWarm() {
    isWarm =
        isWarm
            || (group.recovery.hasCaughtUp()
                && hasAppliedRecentEntries()
                && unresolvedCount == 0
                && stateMachine.isWarm());
    return isWarm;
  }

  /** See {@link StateMachine#isStuck}. */
  boolean isStuck() {
    return stateMachine.isStuck();
  }

  ApplyBacklog getBacklog() {
    return backlog;
  }

  /** The bound is above a handover's, so that its target does not hand back. */
  boolean hasAppliedRecentEntries() {
    return backlog.getLagMillis() > 0
        ? backlog.getLagMillis() <= ApplyBacklog.getMaxLagMillis(group.host) * 3 / 2
        : log.getCommitIndex() - appliedIndex <= MAX_UNAPPLIED_COUNT;
  }

  boolean isIdle() {
    return appliedIndex == log.getCommitIndex() && !flusher.isRequested();
  }

  void onHeartbeatInterval() {
    flusher.onHeartbeatInterval(appliedIndex);
  }

  /** Applies about {@code budgetBytes} of committed entries, opens the gate and flushes. */
  void process(int budgetBytes) {
    if (leader == null) {
      gate.failAll();
    } else if (leader.isSuspended()) {
      leader.getFetcher().cancelFetches();
      endLeadership();
    }
    if (!stateMachine.isLoaded()) {
      if (stateMachine.needsFlushToLoad()) {
        flushIfDue();
      }
      return;
    }
    log.getWal().setReferencedBytes(stateMachine.getReferableBytes());
    if (!resolveReferences(budgetBytes)) {
      return;
    }
    applyCommitted(budgetBytes);
    cursor.dropLargeEntry(appliedIndex);
    Leader elected = group.getLeader();
    if (leader == null
        && elected != null
        && elected.isEstablished()
        && !elected.isSuspended()
        // The first proposal would leave the target of a handover with too old a log to win.
        && !elected.getHandover().isInProgress()
        && log.getCommitIndex() == log.getLastIndex()
        && appliedIndex == log.getLastIndex()) {
      leader = elected;
      stateMachine.onLeadershipGained();
      if (group.id != Replica.CATALOG_GROUP_ID) {
        stateMachine.proposePending();
        startIndex = appliedIndex;
      }
    }
    if (leader != null) {
      gate.release(log.getCommitIndex(), leader);
    }
    flushIfDue();
  }

  void proposePending() {
    if (leader != null) {
      stateMachine.proposePending();
    }
  }

  void proposeMembership(Membership membership) {
    proposePending();
    markApplied(requireLeader().append(EntryTypes.MEMBERSHIP, membership.encode()));
  }

  void endLeadership() {
    if (leader != null) {
      gate.release(log.getCommitIndex(), leader);
      stateMachine.proposePending();
      leader = null;
      gate.failAll();
      stateMachine.onLeadershipLost();
    }
  }

  void close() {
    gate.failAll();
    isClosed = true;
    log.getWal().setReferencedBytes(0);
    flusher.close();
    group.host.logReadLimit.endAllReads(group);
    stateMachine.close();
  }

  @Override
  public int getLeaderId() {
    return group.getLeaderHint();
  }

  @Override
  public boolean hasCapacity() {
    return leader != null
        && leader.hasCapacity()
        && log.getCommitIndex() >= startIndex
        && (group.id == Replica.CATALOG_GROUP_ID
            || !group.host.storage.isIntakeRateExceeded(group.host.scheduler.getMonotonicTime()));
  }

  @Override
  public boolean isOutOfSpace() {
    return leader != null && !leader.hasSpace();
  }

  @Override
  public long getTenantLimitBytes() {
    return leader == null ? Long.MAX_VALUE : leader.getTenantLimitBytes();
  }

  @Override
  public long getMemoryLimitPermille() {
    return leader == null ? Long.MAX_VALUE : leader.getMemoryLimitPermille();
  }

  @Override
  public boolean isCongested() {
    return leader != null && leader.isCongested();
  }

  @Override
  public boolean isStalled() {
    return leader != null && leader.isStalled();
  }

  @Override
  public boolean isHandingOver() {
    return leader != null && leader.getHandover().isInProgress();
  }

  @Override
  public boolean isClockTrusted() {
    return group.host.peers.isClockTrusted(group.host.nodeId, log.getMembership());
  }

  @Override
  public long propose(byte[] payload) {
    markApplied(requireLeader().append(LogEntry.COMMAND, payload));
    flusher.onProposed(stateMachine, payload.length);
    return appliedIndex;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public HistoryEpochs getHistoryEpochs() {
    return appliedEpochs;
  }

  @Override
  public void afterCommit(GatedAction action) {
    gate.add(leader == null ? Long.MAX_VALUE : appliedIndex, action);
    group.activate();
  }

  @Override
  public void afterConfirmedCommit(GatedAction action) {
    gate.addConfirmed(
        appliedIndex, leader == null ? Long.MAX_VALUE : leader.requestConfirmation(), action);
    group.activate();
  }

  @Override
  public void requestFlush() {
    // A state machine may ask in every turn while it waits, which must not cause the next turn.
    if (!flusher.isRequested()) {
      group.activate();
    }
    flusher.requestFlush();
  }

  @Override
  public void requestDeletionFlush() {
    group.store.expectDeletion();
    flusher.expectDeletion();
    requestFlush();
  }

  @Override
  public void resumeApplying() {
    group.activate();
  }

  @Override
  public void discardSpeculativeState() {
    group.discardSpeculativeState();
  }

  @Override
  public StoreReader getStore() {
    return store;
  }

  @Override
  public SnapshotSource openSnapshot() {
    return group.store.openSnapshot();
  }

  @Override
  public void findHistoryStarts(Consumer<IntToLongFunction> callback) {
    log.getWal()
        .findHistoryStarts(
            getProposalTimeReader(), starts -> runIfOpen(() -> callback.accept(starts)));
  }

  @Override
  public void readHistory(long fromIndex, GroupLog.HistoryVisitor visitor, Runnable onDone) {
    log.getWal().readHistory(fromIndex, visitor, () -> runIfOpen(onDone));
  }

  @Override
  public void fetchCommands(
      List<LogPosition> positions, Predicate<byte[]> consumer, Runnable onDone) {
    requireLeader().getFetcher().startFetch(positions, consumer, () -> runIfOpen(onDone));
  }

  /** Returns a function for {@link GroupLog#exportHistory}. */
  ToLongFunction<LogEntry> getProposalTimeReader() {
    StateMachine machine = stateMachine;
    return entry -> entry.isCommand() ? machine.getProposalMillis(entry.payload()) : Long.MAX_VALUE;
  }

  private <T> void readStore(Function<StoreReader.View, T> query, Consumer<T> callback) {
    group.store.read(query, result -> runIfOpen(() -> callback.accept(result)));
  }

  private void runIfOpen(Runnable callback) {
    if (!isClosed) {
      callback.run();
      group.activate();
    }
  }

  /**
   * Reads about {@code budgetBytes} of the entries that the store refers to; returns whether all
   * are read.
   */
  private boolean resolveReferences(int budgetBytes) {
    if (hasLostReferences) {
      hasLostReferences = false;
      List<String> lines = stateMachine.discardReferences();
      if (!lines.isEmpty()) {
        group.store.saveSalvageReport(lines);
      }
    }
    for (long remainingBytes = budgetBytes; unresolvedCount > 0; unresolvedCount--) {
      if (remainingBytes <= 0) {
        group.activate();
        return false;
      }
      LogEntry entry = readEntry(appliedIndex - unresolvedCount + 1);
      if (entry == null) {
        return false;
      } else if (entry.isCommand()) {
        stateMachine.resolveReferences(entry.index(), entry.payload());
      }
      remainingBytes -= EntryCache.getSizeBytes(entry);
    }
    return true;
  }

  private void applyCommitted(int budgetBytes) {
    long remainingBytes = budgetBytes;
    while (appliedIndex < log.getCommitIndex() && !isClosed) {
      if (remainingBytes <= 0) {
        group.activate();
        return;
      }
      if (isWaitingToApply && !stateMachine.pollReadyToApply()) {
        cursor.dropLargeEntry(Long.MAX_VALUE);
        return;
      }
      LogEntry entry = readEntry(appliedIndex + 1);
      if (entry == null) {
        return;
      }
      isWaitingToApply = entry.isCommand() && !stateMachine.apply(entry.index(), entry.payload());
      if (isWaitingToApply) {
        prefetchAfter(entry.index());
        cursor.dropLargeEntry(Long.MAX_VALUE);
        return;
      }
      markApplied(entry);
      remainingBytes -= EntryCache.getSizeBytes(entry);
    }
  }

  /**
   * A leader proposes an entry in every turn, and a store read takes at least one. A follower that
   * read for one entry at a time would fall ever further behind, and be slow to take over.
   */
  private void prefetchAfter(long waitingIndex) {
    long lastIndex = Math.min(log.getCommitIndex(), waitingIndex + MAX_PREFETCH_ENTRY_COUNT);
    for (long index = Math.max(prefetchedIndex, waitingIndex) + 1; index <= lastIndex; index++) {
      LogEntry entry = cursor.peek(index);
      if (entry == null || (entry.isCommand() && !stateMachine.prefetch(entry.payload()))) {
        return;
      }
      prefetchedIndex = index;
    }
  }

  private @Nullable LogEntry readEntry(long index) {
    if (cursor.isMissing(index)) {
      throw new IllegalStateException(
          "group %d: committed entry %d is in neither the store nor the log"
              .formatted(group.id, index));
    }
    return cursor.get(index);
  }

  private void markApplied(LogEntry entry) {
    appliedIndex = entry.index();
    appliedEpochs = appliedEpochs.withEntry(entry.term(), entry.index());
    if (entry.type() == EntryTypes.MEMBERSHIP) {
      appliedMembership = Membership.decode(entry.payload());
    } else if (!entry.isCommand() && entry.type() != EntryTypes.TERM_START) {
      throw new IllegalStateException(
          "entry %d of group %d has the unknown type %d"
              .formatted(entry.index(), group.id, entry.type()));
    }
    flusher.onApplied(entry);
    backlog.onApplied(entry);
  }

  private void flushIfDue() {
    if (isClosed) {
      return;
    }
    if (flusher.tryBegin()) {
      proposePending();
      flusher.collect(stateMachine, appliedIndex, appliedMembership, appliedEpochs);
    }
    flusher.writeIfCommitted(stateMachine);
    flusher.reserveSpace(stateMachine);
  }

  private Leader requireLeader() {
    if (leader == null) {
      throw new IllegalStateException(
          "group %d: node %d acts as the leader but does not lead"
              .formatted(group.id, group.host.nodeId));
    }
    return leader;
  }
}
