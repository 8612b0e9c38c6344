package dev.pawl.replication.group;

import dev.pawl.replication.GatedAction;
import java.util.ArrayDeque;

/** Holds actions until what they observed is committed. Each of its two queues keeps its order. */
final class CommitGate {
  private record Waiter(long index, long confirmationRound, GatedAction action) {}

  private final ArrayDeque<Waiter> commitWaiters = new ArrayDeque<>();
  private final ArrayDeque<Waiter> confirmationWaiters = new ArrayDeque<>();

  void add(long index, GatedAction action) {
    commitWaiters.add(new Waiter(index, 0, action));
  }

  void addConfirmed(long index, long confirmationRound, GatedAction action) {
    confirmationWaiters.add(new Waiter(index, confirmationRound, action));
  }

  /** Runs the actions that may pass. Those that they add wait for the next call. */
  void release(long commitIndex, Leader leader) {
    release(commitWaiters, commitIndex, 0);
    if (!confirmationWaiters.isEmpty()) {
      release(confirmationWaiters, commitIndex, leader.getConfirmedRound());
    }
  }

  void failAll() {
    fail(commitWaiters);
    fail(confirmationWaiters);
  }

  private static void release(ArrayDeque<Waiter> waiters, long commitIndex, long confirmedRound) {
    for (int remaining = waiters.size(); remaining > 0 && !waiters.isEmpty(); remaining--) {
      Waiter next = waiters.element();
      if (next.index() > commitIndex || next.confirmationRound() > confirmedRound) {
        return;
      }
      waiters.remove().action().onCommitted();
    }
  }

  private static void fail(ArrayDeque<Waiter> waiters) {
    for (int remaining = waiters.size(); remaining > 0 && !waiters.isEmpty(); remaining--) {
      waiters.remove().action().onOutcomeUnknown();
    }
  }
}
