package dev.pawl.replication.log;

import dev.pawl.replication.EntryTypes;
import dev.pawl.replication.log.HardState.MembershipEntry;
import dev.pawl.replication.loop.HostContext;
import dev.pawl.replication.loop.Scheduler;
import dev.pawl.replication.loop.WalSyncer;
import dev.pawl.replication.quorum.HistoryEpochs;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import dev.pawl.storage.GroupLog;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log and hard state: what is written, durable and committed, and who the members are.
 */
public final class ReplicaLog {
  private final int nodeId;
  private final GroupLog wal;
  private final WalSyncer walSyncer;
  private final Scheduler scheduler;
  private final EntryCache cache;
  private final OmittedInputs omittedInputs;
  private final Runnable onWrite;
  private final Set<Integer> retainingFollowerIds = new HashSet<>();

  private HardState hardState;
  private HardState durableHardState;
  private SnapshotMetadata storedCut = SnapshotMetadata.EMPTY;
  private MembershipEntry latestMembership =
      new MembershipEntry(LogPosition.ZERO, Membership.EMPTY);
  private long demotionExpiryNanos;
  private long durableIndex;
  private long commitIndex;
  private long releasedIndex;
  private long truncationCount;
  private long appendedBytes;
  private long lineageWriteCount;
  private long durableLineageWriteCount;
  private long lineageRound;

  /** Creates a log that is unusable until {@link #load}; {@code onWrite} must schedule a sync. */
  public ReplicaLog(HostContext host, GroupLog wal, Runnable onWrite) {
    this.wal = wal;
    this.onWrite = onWrite;
    walSyncer = host.walSyncer;
    scheduler = host.scheduler;
    cache = new EntryCache(host);
    hardState = HardState.decode(wal.getHardState(), wal.getLastIndex() == 0);
    Lineage lineage = hardState.lineage();
    if (lineage != null && lineage.continuityId() != host.storage.getContinuityId()) {
      hardState = hardState.withLineage(null);
    }
    durableHardState = hardState;
    omittedInputs = new OmittedInputs(hardState.isHistoryComplete() ? 0 : wal.getLastIndex());
    nodeId = host.nodeId;
  }

  /**
   * Aligns the log with a durable store. A store that the log does not lead up to is a snapshot:
   * one that was installed, or a flush of entries that committed without this disk.
   */
  public void load(SnapshotMetadata cut, boolean isSnapshot) {
    LogPosition position = cut.position();
    if (isSnapshot || !contains(position)) {
      if (!isSnapshot && position.index() < wal.getBaseIndex()) {
        // The store is an older copy than the WAL.
        saveLineage(null);
      }
      forgetLineages(_ -> true);
      saveHistoryComplete(false);
      wal.reset(position.index(), position.term());
      onWrite.run();
    }
    cache.clear();
    truncationCount++;
    storedCut = cut;
    commitIndex = position.index();
    durableIndex = wal.getLastIndex();
    releasedIndex = 0;
    release(cut.releasableIndex());
    findLatestMembership();
  }

  /** Returns whether the log has all entries that a store with this cut may refer to. */
  public boolean canResolveReferences(SnapshotMetadata cut) {
    return !cut.hasReferences()
        || (contains(cut.position()) && wal.getBaseIndex() <= cut.releasableIndex());
  }

  public HardState getHardState() {
    return hardState;
  }

  public void saveHardState(HardState newHardState) {
    hardState = newHardState;
    wal.saveHardState(newHardState.encode());
    onWrite.run();
  }

  public @Nullable Lineage findLineage() {
    return hardState.lineage();
  }

  public void saveLineage(@Nullable Lineage lineage) {
    if (!Objects.equals(lineage, hardState.lineage())) {
      lineageWriteCount++;
      saveHardState(hardState.withLineage(lineage));
    }
  }

  public void forgetLineages(IntPredicate isForgottenPeer) {
    lineageRound++;
    Lineage lineage = hardState.lineage();
    if (lineage != null) {
      saveLineage(lineage.withoutPeers(isForgottenPeer));
    }
  }

  /** Returns a number that changes with each call of {@link #forgetLineages}. */
  public long getLineageRound() {
    return lineageRound;
  }

  public long getLineageWriteCount() {
    return lineageWriteCount;
  }

  public boolean isLineageDurable() {
    return durableLineageWriteCount == lineageWriteCount;
  }

  /** Lets a group that has no membership yet start with {@code voters}. */
  public void saveInitialVoters(List<Integer> voters) {
    if (wal.getLastIndex() == 0 && hardState.initialVoters().isEmpty()) {
      saveHardState(hardState.withInitialVoters(voters));
      findLatestMembership();
    }
  }

  /** Records the membership version for which an empty replica is created. */
  public void saveJoinVersion(long version) {
    if (wal.getLastIndex() == 0 && hardState.joinVersion() == 0) {
      saveHardState(hardState.withJoinVersion(version));
    }
  }

  /** Lets a group whose voters have all lost their data start again, with an empty log. */
  public void saveRestartMembership(List<Integer> voters, long version) {
    saveHardState(hardState.withJoinVersion(version));
    saveInitialVoters(voters);
  }

  public void setLostDataFlag() {
    saveHardState(hardState.withLostDataFlag(true));
    saveLineage(null);
  }

  public void clearLostDataFlag() {
    if (hardState.hasLostData()) {
      saveHardState(hardState.withLostDataFlag(false));
    }
  }

  public OmittedInputs getOmittedInputs() {
    return omittedInputs;
  }

  public void saveHistoryComplete(boolean isComplete) {
    if (isComplete != hardState.isHistoryComplete()) {
      saveHardState(hardState.withHistoryComplete(isComplete));
    }
  }

  public boolean isFlaggedOnDisk() {
    return durableHardState.hasLostData();
  }

  public boolean isTermDurable() {
    return durableHardState.term() == hardState.term();
  }

  public long getBaseIndex() {
    return wal.getBaseIndex();
  }

  public long getLastIndex() {
    return wal.getLastIndex();
  }

  public LogPosition getLastPosition() {
    return getPosition(wal.getLastIndex());
  }

  /** Returns the position of {@code index}, which is in [base index, last index]. */
  public LogPosition getPosition(long index) {
    return new LogPosition(wal.getTerm(index), index);
  }

  /**
   * Returns whether {@code position} is newer than every entry of its history epoch in this log.
   * Those may reach a higher index, if they end with a crashed leader's unreplicated entries.
   */
  public boolean isPastEndOfItsEpoch(LogPosition position) {
    long epoch = HistoryEpochs.getEpochOfTerm(position.term());
    long lastTerm = HistoryEpochs.getFirstTerm(epoch + 1) - 1;
    long endIndex = findPossibleMatch(new LogPosition(lastTerm, wal.getLastIndex()));
    return endIndex < wal.getBaseIndex()
        ? storedCut.epochs().getEpochAt(position.index()) != epoch
        : getPosition(endIndex).isBefore(position);
  }

  public boolean contains(LogPosition position) {
    long index = position.index();
    return index >= wal.getBaseIndex()
        && index <= wal.getLastIndex()
        && wal.getTerm(index) == position.term();
  }

  /**
   * Returns the highest index up to {@code limit}'s at which a log that holds {@code limit} may
   * match this one. It is below the base index if none of the held entries may.
   */
  public long findPossibleMatch(LogPosition limit) {
    long index = Math.min(limit.index(), wal.getLastIndex());
    while (index >= wal.getBaseIndex() && wal.getTerm(index) > limit.term()) {
      index--;
    }
    return index;
  }

  /** Appends {@code entry}, replacing the uncommitted entries from its index. */
  public void append(LogEntry entry) {
    if (entry.index() <= commitIndex) {
      throw new IllegalStateException(
          "entry %d would overwrite commit index %d".formatted(entry.index(), commitIndex));
    }
    appendedBytes += entry.payload().length;
    boolean isTruncation = entry.index() <= wal.getLastIndex();
    if (isTruncation) {
      truncationCount++;
      durableIndex = Math.min(durableIndex, entry.index() - 1);
    }
    if (entry.type() == EntryTypes.MEMBERSHIP) {
      saveMembershipEntry(entry);
      demotionExpiryNanos = scheduler.getNowNanos() + EntryCache.MAX_ABSENCE_NANOS;
    } else if (entry.type() == LogEntry.COMMAND_WITHOUT_INPUTS) {
      saveHistoryComplete(false);
      omittedInputs.addEntry(entry.index(), hardState.hasLostData());
    }
    wal.append(entry);
    walSyncer.onAppended(EntryCache.getSizeBytes(entry));
    cache.add(entry);
    onWrite.run();
    if (isTruncation || entry.type() == EntryTypes.MEMBERSHIP) {
      findLatestMembership();
    }
  }

  /** Returns the callback that marks everything written so far as durable. */
  public Runnable prepareSync() {
    HardState writtenHardState = hardState;
    long lastIndex = wal.getLastIndex();
    long expectedTruncationCount = truncationCount;
    long writtenLineageCount = lineageWriteCount;
    return () -> {
      durableHardState = writtenHardState;
      durableLineageWriteCount = writtenLineageCount;
      if (truncationCount == expectedTruncationCount) {
        durableIndex = lastIndex;
      }
    };
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /**
   * Returns a number that changes whenever entries are replaced, which invalidates earlier reads.
   */
  public long getTruncationCount() {
    return truncationCount;
  }

  public Membership getMembership() {
    return latestMembership.membership();
  }

  /** Returns an index at or after that of the latest membership's entry. */
  long getMembershipIndex() {
    return latestMembership.position().index();
  }

  /**
   * Returns the entry after which a replica that is probably restarting will need the log, or
   * {@link Long#MAX_VALUE}. Every replica caches those entries, since it may lead by then.
   */
  public long getRecentDemotionIndex() {
    return getMembership().demoted().isEmpty() || scheduler.getNowNanos() >= demotionExpiryNanos
        ? Long.MAX_VALUE
        : getMembershipIndex();
  }

  public boolean isMembershipCommitted() {
    return commitIndex > 0 && latestMembership.position().index() <= commitIndex;
  }

  /** Returns the last cut that was handed to the store, which every later read of it sees. */
  public SnapshotMetadata getStoredCut() {
    return storedCut;
  }

  public void setStoredCut(SnapshotMetadata cut) {
    storedCut = cut;
  }

  /** Lets the WAL reclaim the entries up to {@code index}, which the store durably covers. */
  public void release(long index) {
    if (index > releasedIndex) {
      releasedIndex = index;
      wal.release(index);
    }
  }

  /** Keeps the entries that {@code followerId} needs after a snapshot, however long it takes. */
  public void startRetention(int followerId) {
    if (retainingFollowerIds.add(followerId)) {
      wal.setExtendedRetention(true);
    }
  }

  public void endRetention(Predicate<Integer> isFollowerDone) {
    if (retainingFollowerIds.removeIf(isFollowerDone) && retainingFollowerIds.isEmpty()) {
      wal.setExtendedRetention(false);
    }
  }

  /** Returns whether a durable flush as of {@code appliedIndex} would help to free old segments. */
  public boolean isFlushNeeded(long appliedIndex) {
    return appliedIndex > releasedIndex && wal.isFlushNeeded();
  }

  /** Returns the size of all payloads that this object has appended. */
  public long getAppendedBytes() {
    return appendedBytes;
  }

  public EntryCache getCache() {
    return cache;
  }

  /** Returns the underlying log, whose entries only this object may change. */
  public GroupLog getWal() {
    return wal;
  }

  private void saveMembershipEntry(LogEntry entry) {
    // Entries that are not in the log stay listed: the truncation may not survive a crash.
    // So does the last committed one, since a crash may also undo the flush that covers it.
    long committedIndex =
        hardState.membershipEntries().stream()
            .map(MembershipEntry::position)
            .filter(listed -> listed.index() <= commitIndex && contains(listed))
            .mapToLong(LogPosition::index)
            .max()
            .orElse(wal.getBaseIndex());
    List<MembershipEntry> entries = new ArrayList<>(hardState.membershipEntries());
    entries.removeIf(listed -> listed.position().index() < committedIndex);
    LogPosition position = new LogPosition(entry.term(), entry.index());
    Membership membership = Membership.decode(entry.payload());
    entries.add(new MembershipEntry(position, membership));
    saveHardState(hardState.withMembershipEntries(entries));
    forgetLineages(
        id -> !membership.isVoterOfEachHalf(id) || !membership.isVoterOfEachHalf(nodeId));
  }

  private void findLatestMembership() {
    latestMembership = findMembershipEntry();
    if (latestMembership.position().index() == 0) {
      Membership initial =
          new Membership(
              hardState.initialVoters(), List.of(), List.of(), List.of(), hardState.joinVersion());
      latestMembership = new MembershipEntry(LogPosition.ZERO, initial);
    }
  }

  private MembershipEntry findMembershipEntry() {
    MembershipEntry latest = new MembershipEntry(storedCut.position(), storedCut.membership());
    for (MembershipEntry entry : hardState.membershipEntries()) {
      long index = entry.position().index();
      if (index > latest.position().index() && contains(entry.position())) {
        latest = entry;
      }
    }
    return latest;
  }
}
