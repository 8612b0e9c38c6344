package dev.pawl.audit;

import dev.pawl.audit.Operation.Effect;
import dev.pawl.audit.history.Interval;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Searches for an order of a short history that explains every answer (Wing and Gong's algorithm,
 * with memoization). A definite operation takes effect within its interval, an unknown one at any
 * time after its start or never, and one that failed with a temporary error never.
 */
final class LinearizabilityChecker<S> {
  private record Configuration<S>(BitSet appliedIndexes, S state) {}

  private final List<Operation<S>> operations;
  private final Set<Configuration<S>> visited = new HashSet<>();

  private LinearizabilityChecker(List<Operation<S>> operations) {
    this.operations = operations;
  }

  static <S> boolean isLinearizable(S initialState, List<Operation<S>> history) {
    List<Operation<S>> effective =
        history.stream()
            .filter(operation -> operation.answer().isDefinite() || operation.answer().isUnknown())
            .toList();
    return new LinearizabilityChecker<>(effective).canComplete(new BitSet(), initialState);
  }

  private boolean canComplete(BitSet appliedIndexes, S state) {
    long deadlineNanos = findFirstEndNanos(appliedIndexes);
    if (deadlineNanos == Interval.NEVER) {
      return true;
    }
    if (!visited.add(new Configuration<>(appliedIndexes, state))) {
      return false;
    }
    for (int index = 0; index < operations.size(); index++) {
      Answer answer = operations.get(index).answer();
      if (appliedIndexes.get(index) || answer.interval().startNanos() > deadlineNanos) {
        continue;
      }
      Effect<S> effect = operations.get(index).specification().apply(state);
      boolean isCandidate =
          answer.isUnknown()
              ? !effect.nextState().equals(state)
              : effect.expectedResult().equals(answer.result());
      if (isCandidate) {
        BitSet nextIndexes = (BitSet) appliedIndexes.clone();
        nextIndexes.set(index);
        if (canComplete(nextIndexes, effect.nextState())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the earliest end of a definite operation that is not applied yet. */
  private long findFirstEndNanos(BitSet appliedIndexes) {
    long endNanos = Interval.NEVER;
    for (int index = 0; index < operations.size(); index++) {
      Answer answer = operations.get(index).answer();
      if (!appliedIndexes.get(index) && answer.isDefinite()) {
        endNanos = Math.min(endNanos, answer.interval().endNanos());
      }
    }
    return endNanos;
  }
}
