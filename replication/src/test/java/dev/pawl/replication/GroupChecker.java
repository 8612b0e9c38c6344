package dev.pawl.replication;

import dev.pawl.replication.quorum.HistoryEpochs;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The invariants of one group, checked against what all its state machines observe. All epochs
 * share one history, except where a test has called {@link #allowLoss}.
 */
public final class GroupChecker {
  private static final class History {
    final Map<Long, Long> committedHashByCount = new HashMap<>();
    final Map<Long, Long> committedHashByIndex = new HashMap<>();
    long acknowledgedCount;
  }

  /** What clients had seen when a read started. */
  record ReadStart(long historyEpoch, long commandCount) {}

  final InputChecker inputs;
  private final int groupId;
  private final NavigableMap<Long, History> historiesByFirstEpoch =
      new TreeMap<>(Map.of(0L, new History()));
  private final Map<Long, HistoryEpochs> epochsByLastEpoch = new HashMap<>();
  private final Map<Long, Integer> leaderIdByTerm = new HashMap<>();
  private long acknowledgedEpoch;
  private long acknowledgementCount;
  private long confirmedReadCount;
  private long unknownOutcomeCount;

  GroupChecker(int groupId, LongSupplier epochMillis) {
    this.groupId = groupId;
    inputs = new InputChecker(groupId, epochMillis);
  }

  /** Returns the number of commands up to the last one that any client saw in the newest epoch. */
  public long getAcknowledgedCount() {
    return getHistory(acknowledgedEpoch).acknowledgedCount;
  }

  /** Returns the number of commands that clients have seen in all histories together. */
  long getAcknowledgementCount() {
    return acknowledgementCount;
  }

  public long getConfirmedReadCount() {
    return confirmedReadCount;
  }

  public long getUnknownOutcomeCount() {
    return unknownOutcomeCount;
  }

  /** Lets the group give up acknowledged commands if it enters {@code historyEpoch}. */
  public void allowLoss(long historyEpoch) {
    historiesByFirstEpoch.put(historyEpoch, new History());
  }

  /** Stops checking against the past, after faults that exceed what the group tolerates. */
  void forgetHistory() {
    historiesByFirstEpoch.replaceAll((_, _) -> new History());
  }

  /** Returns whether no loss may lie between two epochs. */
  boolean isSameHistory(long historyEpoch, long otherEpoch) {
    return getHistory(historyEpoch).equals(getHistory(otherEpoch));
  }

  /** A committed state is never lost or replaced: each command count has one hash, forever. */
  void checkCommittedState(long historyEpoch, long commandCount, long hash) {
    Map<Long, Long> hashes = getHistory(historyEpoch).committedHashByCount;
    if (hashes.computeIfAbsent(commandCount, _ -> hash) != hash) {
      fail("two different histories of " + commandCount + " commands are committed");
    }
  }

  /** Log matching: replicas apply the same entry, after the same history, at each index. */
  void checkCommittedEntry(long historyEpoch, long index, long hash) {
    if (getHistory(historyEpoch).committedHashByIndex.computeIfAbsent(index, _ -> hash) != hash) {
      fail("two different entries are committed at index " + index);
    }
  }

  /** Every replica agrees on where an epoch, and each one before it, starts. */
  void checkEpochs(HistoryEpochs epochs) {
    HistoryEpochs expected = epochsByLastEpoch.computeIfAbsent(epochs.getLastEpoch(), _ -> epochs);
    if (!expected.equals(epochs)) {
      fail("one epoch has the histories " + expected + " and " + epochs);
    }
  }

  void checkLeader(long term, int leaderId) {
    if (leaderIdByTerm.computeIfAbsent(term, key -> leaderId) != leaderId) {
      fail("nodes " + leaderIdByTerm.get(term) + " and " + leaderId + " both lead term " + term);
    }
  }

  ReadStart startRead() {
    return new ReadStart(acknowledgedEpoch, getAcknowledgedCount());
  }

  /** Linearizability: a read reflects everything that any client had seen before it started. */
  void checkRead(ReadStart start, long historyEpoch, long commandCount) {
    if (historyEpoch < start.historyEpoch()
        || (isSameHistory(historyEpoch, start.historyEpoch())
            && commandCount < start.commandCount())) {
      fail("a read saw " + commandCount + " commands of epoch " + historyEpoch + " after " + start);
    }
    confirmedReadCount++;
  }

  void onAcknowledged(long historyEpoch, long commandCount, long hash) {
    checkCommittedState(historyEpoch, commandCount, hash);
    History history = getHistory(historyEpoch);
    if (commandCount > history.acknowledgedCount) {
      acknowledgementCount +=
          history.acknowledgedCount == 0 ? 1 : commandCount - history.acknowledgedCount;
      history.acknowledgedCount = commandCount;
    }
    acknowledgedEpoch = Math.max(acknowledgedEpoch, historyEpoch);
  }

  void onOutcomeUnknown() {
    unknownOutcomeCount++;
  }

  void fail(String reason) {
    throw new AssertionError("group " + groupId + ": " + reason);
  }

  private History getHistory(long historyEpoch) {
    return historiesByFirstEpoch.floorEntry(historyEpoch).getValue();
  }
}
