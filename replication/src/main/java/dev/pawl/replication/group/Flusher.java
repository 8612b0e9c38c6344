package dev.pawl.replication.group;

import dev.pawl.replication.Replica;
import dev.pawl.replication.StateMachine;
import dev.pawl.replication.log.EntryCache;
import dev.pawl.replication.log.ReplicaLog;
import dev.pawl.replication.log.SnapshotMetadata;
import dev.pawl.replication.loop.FlushQueue;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.storage.LogEntry;
import dev.pawl.storage.WriteBatch;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes one state machine's changes to the store: collects them as of one entry, holds them until
 * that entry is committed, and releases the log once the store is durable. A flush that nobody has
 * requested may refer to recent entries, which then stay unreleased.
 */
final class Flusher {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  /** A flush also releases this part of the entries that may still stay, to delay the next one. */
  private static final double EARLY_RELEASE_FRACTION = 0.25;

  /** Changes that wait until {@code position} is committed. */
  private record Collected(
      WriteBatch batch, LogPosition position, Membership membership, HistoryEpochs epochs) {}

  private final Group group;
  private final HostContext host;
  private FlushQueue queue;
  private boolean isDeletionExpected;
  private long lastUncollectedBytes;

  /** The part of {@link ReplicaLog#getAppendedBytes} that is applied or overwritten. */
  private long appliedBytes;

  private @Nullable Collected collected;
  private long unflushedBytes;

  /** The size of the batch that the store is writing. */
  private long unwrittenBytes;

  /** This group's part of {@link HostContext#flushBytes}. */
  private long chargedBytes;

  private long deadlineNanos = NO_DEADLINE;
  private boolean isRequested;
  private boolean forbidsReferences;
  private boolean isInProgress;

  /** Whether the WAL needs space, so that the next write must become durable soon. */
  private boolean isSyncNeeded;

  private boolean isSyncInProgress;
  private boolean isClosed;

  Flusher(Group group) {
    this.group = group;
    host = group.host;
    queue = host.flushQueue;
    appliedBytes = group.log.getAppendedBytes();
  }

  void requestFlush() {
    forbidsReferences = true;
    isRequested = true;
  }

  void expectDeletion() {
    isDeletionExpected = true;
  }

  /** Counts a leader's entry toward the node's intake. A small entry may create large states. */
  void onProposed(StateMachine stateMachine, int entryBytes) {
    long addedRowBytes = stateMachine.getUncollectedBytes() - lastUncollectedBytes;
    long followerFreeBytes = Objects.requireNonNull(group.getLeader()).getMinFollowerFreeBytes();
    host.storage.addIntakeBytes(
        Math.max(entryBytes, addedRowBytes), followerFreeBytes, host.scheduler.getMonotonicTime());
    reserveSpace(stateMachine);
  }

  boolean isRequested() {
    return isRequested;
  }

  void onApplied(LogEntry entry) {
    unflushedBytes += EntryCache.getSizeBytes(entry);
    long appendedBytes = group.log.getAppendedBytes();
    appliedBytes =
        entry.index() == group.log.getLastIndex()
            ? appendedBytes
            : Math.min(appendedBytes, appliedBytes + EntryCache.getSizeBytes(entry));
    setDeadlineIfAbsent();
  }

  private void setDeadlineIfAbsent() {
    if (deadlineNanos == NO_DEADLINE) {
      // The jitter keeps groups that started together from flushing together.
      long intervalNanos = TimeUnit.MILLISECONDS.toNanos(host.config.flushIntervalMillis());
      deadlineNanos =
          host.getNowNanos() + intervalNanos - host.random.nextLong(intervalNanos / 2 + 1);
    }
  }

  void onHeartbeatInterval(long appliedIndex) {
    isRequested |= host.getNowNanos() >= deadlineNanos;
    if (!isSyncNeeded && !isSyncInProgress && group.log.isFlushNeeded(appliedIndex)) {
      isSyncNeeded = true;
      isRequested = true;
    }
  }

  /** Returns whether {@link #collect} should be called now. */
  boolean tryBegin() {
    if (isInProgress || !(isRequested || unflushedBytes >= host.config.flushThresholdBytes())) {
      return false;
    }
    FlushQueue nextQueue =
        isDeletionExpected && !host.storage.hasFreeSpace()
            ? host.deletionFlushQueue
            : host.flushQueue;
    if (!nextQueue.equals(queue)) {
      queue.remove(group);
      queue = nextQueue;
    }
    isInProgress = queue.tryBegin(group);
    return isInProgress;
  }

  void collect(
      StateMachine stateMachine, long appliedIndex, Membership membership, HistoryEpochs epochs) {
    long minReferencedIndex = getMinReferencedIndex(appliedIndex);
    isRequested = false;
    forbidsReferences = false;
    isDeletionExpected = false;
    unflushedBytes = 0;
    deadlineNanos = NO_DEADLINE;
    WriteBatch batch = new WriteBatch();
    stateMachine.collectChanges(batch, minReferencedIndex);
    collected = new Collected(batch, group.log.getPosition(appliedIndex), membership, epochs);
  }

  private long getMinReferencedIndex(long appliedIndex) {
    // Damage to a referenced entry makes the whole store unusable, and only a peer can replace it.
    boolean isSoleVoter = group.log.getMembership().voters().size() == 1;
    if (forbidsReferences || unflushedBytes == 0 || isSoleVoter) {
      return StateMachine.NO_REFERENCES;
    }
    long flushIndex = group.log.getWal().getFlushIndex();
    return flushIndex + 1 + (long) ((appliedIndex - flushIndex) * EARLY_RELEASE_FRACTION);
  }

  void writeIfCommitted(StateMachine stateMachine) {
    if (collected == null) {
      return;
    }
    boolean isComplete = stateMachine.continueCollecting();
    chargeBatch(collected.batch().getSizeBytes());
    if (!isComplete) {
      group.activate();
      return;
    }
    queue.remove(group);
    long index = collected.position().index();
    long releasableIndex = Math.min(index, stateMachine.getFirstReferencedIndex() - 1);
    SnapshotMetadata cut =
        new SnapshotMetadata(
            collected.position(),
            group.getTerm(),
            collected.membership(),
            collected.epochs(),
            releasableIndex);
    // Entries may commit without this disk.
    if (index > group.log.getCommitIndex()
        || (cut.hasReferences() && index > group.log.getDurableIndex())) {
      return;
    }
    WriteBatch batch = collected.batch();
    collected = null;
    if (cut.hasReferences()) {
      setDeadlineIfAbsent(); // If the group stays idle, that flush replaces them.
    }
    cut.writeTo(batch);
    group.log.setStoredCut(cut);
    unwrittenBytes = batch.getSizeBytes();
    queue.addUnwrittenBytes(unwrittenBytes);
    boolean isSynced = isSyncNeeded && !isRequested;
    group.store.write(batch, () -> onVisible(stateMachine), () -> onDurable(cut, isSynced));
    if (isSynced) {
      isSyncNeeded = false;
      isSyncInProgress = true;
    }
    // A restarted node needs its copy of the catalog before any leader can tell what is committed.
    if (isSynced || group.id == Replica.CATALOG_GROUP_ID) {
      group.store.requestSync();
    }
  }

  /**
   * Tells the storage how much the changes in memory and the unapplied entries will take, so that
   * intake leaves it free.
   */
  void reserveSpace(StateMachine stateMachine) {
    lastUncollectedBytes = stateMachine.getUncollectedBytes();
    long uncollectedBytes = Math.max(unflushedBytes, lastUncollectedBytes);
    long collectedBytes = collected == null ? 0 : collected.batch().getSizeBytes();
    long unappliedBytes = group.log.getAppendedBytes() - appliedBytes;
    group.store.setUnflushedBytes(
        unappliedBytes + uncollectedBytes + collectedBytes + unwrittenBytes);
  }

  void close() {
    group.store.setUnflushedBytes(0);
    isClosed = true;
    queue.remove(group);
    releaseUnwrittenBytes();
  }

  private void releaseUnwrittenBytes() {
    queue.addUnwrittenBytes(-unwrittenBytes);
    unwrittenBytes = 0;
    chargeBatch(0);
  }

  private void chargeBatch(long sizeBytes) {
    host.flushBytes += sizeBytes - chargedBytes;
    chargedBytes = sizeBytes;
  }

  private void onVisible(StateMachine stateMachine) {
    if (!isClosed) {
      isInProgress = false;
      releaseUnwrittenBytes();
      stateMachine.onChangesStored();
      group.activate();
    }
  }

  private void onDurable(SnapshotMetadata cut, boolean isSynced) {
    if (!isClosed) {
      isSyncInProgress &= !isSynced;
      group.log.release(cut.releasableIndex());
    }
  }
}
