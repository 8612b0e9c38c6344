package dev.pawl.replication;

import java.util.HashMap;
import java.util.Map;

/** The invariants of one group, checked against what all its state machines observe. */
final class GroupChecker {
  private final int groupId;
  private final Map<Long, Long> committedHashByCount = new HashMap<>();
  private final Map<Long, Long> committedHashByIndex = new HashMap<>();
  private final Map<Long, Integer> leaderIdByTerm = new HashMap<>();
  private long acknowledgedCount;
  private long confirmedReadCount;
  private long unknownOutcomeCount;

  GroupChecker(int groupId) {
    this.groupId = groupId;
  }

  /** Returns the number of commands up to the last one that any client saw. */
  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  long getConfirmedReadCount() {
    return confirmedReadCount;
  }

  long getUnknownOutcomeCount() {
    return unknownOutcomeCount;
  }

  /** A committed state is never lost or replaced: each command count has one hash, forever. */
  void checkCommittedState(long commandCount, long hash) {
    if (committedHashByCount.computeIfAbsent(commandCount, count -> hash) != hash) {
      fail("two different histories of " + commandCount + " commands are committed");
    }
  }

  /** Log matching: replicas apply the same entry, after the same history, at each index. */
  void checkCommittedEntry(long index, long hash) {
    if (committedHashByIndex.computeIfAbsent(index, key -> hash) != hash) {
      fail("two different entries are committed at index " + index);
    }
  }

  void checkLeader(long term, int leaderId) {
    if (leaderIdByTerm.computeIfAbsent(term, key -> leaderId) != leaderId) {
      fail("nodes " + leaderIdByTerm.get(term) + " and " + leaderId + " both lead term " + term);
    }
  }

  /** Linearizability: a read reflects everything that any client had seen before it started. */
  void checkRead(long countAtStart, long commandCount) {
    if (commandCount < countAtStart) {
      fail("a read saw " + commandCount + " commands after " + countAtStart + " were acknowledged");
    }
    confirmedReadCount++;
  }

  void onAcknowledged(long commandCount, long hash) {
    checkCommittedState(commandCount, hash);
    acknowledgedCount = Math.max(acknowledgedCount, commandCount);
  }

  void onOutcomeUnknown() {
    unknownOutcomeCount++;
  }

  /** Starts a new history, after an operator's override has given up acknowledged commands. */
  void forgetHistory() {
    committedHashByCount.clear();
    committedHashByIndex.clear();
    acknowledgedCount = 0;
  }

  void fail(String reason) {
    throw new AssertionError("group " + groupId + ": " + reason);
  }
}
