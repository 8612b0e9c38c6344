package dev.pawl.verify.simulation.catalog;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of one tenant's calls that respects real time, and in which the model gives
 * every answer that the clients got (Wing and Gong's algorithm, with visited states remembered).
 *
 * <p>A call of unknown outcome applies at most once, and never to an object that was created after
 * its client had returned.
 *
 * <p>The subsets of unknown calls make the search space exponential, so the search is best-first:
 * it prefers long orders with few unknown calls beyond those of the longest order so far. It omits
 * no order, and throws after {@link #MAX_CONFIGURATION_COUNT} configurations.
 */
public final class LinearizabilityChecker {
  /** A configuration takes up to about 2 KiB of heap. */
  private static final int MAX_CONFIGURATION_COUNT = 200_000;

  /** One extra unknown call costs as much as this many answers that are not yet explained. */
  private static final int UNKNOWN_CALL_COST = 30;

  /** The search has reached its limit, so the answers are neither proved nor disproved. */
  public static final class SearchLimitException extends RuntimeException {
    private final transient CompletedCall unexplainedCall;

    private SearchLimitException(CompletedCall unexplainedCall) {
      super("the search stopped after " + MAX_CONFIGURATION_COUNT + " configurations");
      this.unexplainedCall = unexplainedCall;
    }

    /** Returns the first call whose answer no visited order explains. */
    public CompletedCall getUnexplainedCall() {
      return unexplainedCall;
    }
  }

  private record Configuration(BitSet applied, TenantModel state) {}

  /**
   * A configuration that awaits expansion.
   *
   * @param firstIndex the index of its first call that is not applied
   * @param cost the lowest is expanded first
   */
  private record Candidate(Configuration configuration, int firstIndex, int cost) {}

  private final List<CompletedCall> calls;
  private final int answeredCount;
  private final Set<Configuration> visited = new HashSet<>();
  private final Queue<Candidate> candidates =
      new PriorityQueue<>(Comparator.comparingInt(Candidate::cost));

  /** The calls of the order that explains the longest prefix of {@link #calls}. */
  private BitSet furthestApplied = new BitSet();

  private LinearizabilityChecker(List<CompletedCall> calls) {
    this.calls =
        calls.stream()
            .sorted(
                Comparator.comparing((CompletedCall call) -> call.answer() == null)
                    .thenComparingLong(CompletedCall::endNanos))
            .toList();
    answeredCount = (int) calls.stream().filter(call -> call.answer() != null).count();
  }

  /**
   * Returns the first call whose answer no order explains, or null if all answers are true.
   *
   * @throws SearchLimitException if the search ends with no result
   */
  public static @Nullable CompletedCall findUntrueAnswer(List<CompletedCall> calls) {
    return new LinearizabilityChecker(calls).search();
  }

  private @Nullable CompletedCall search() {
    addCandidate(new Configuration(new BitSet(), TenantModel.ABSENT));
    while (furthestApplied.nextClearBit(0) < answeredCount) {
      CompletedCall unexplainedCall = calls.get(furthestApplied.nextClearBit(0));
      if (candidates.isEmpty()) {
        return unexplainedCall;
      } else if (visited.size() > MAX_CONFIGURATION_COUNT) {
        throw new SearchLimitException(unexplainedCall);
      }
      expandCandidate(candidates.remove());
    }
    return null;
  }

  private void expandCandidate(Candidate candidate) {
    BitSet applied = candidate.configuration().applied();
    CompletedCall earliest = calls.get(candidate.firstIndex());
    for (int index = candidate.firstIndex();
        index < calls.size();
        index = applied.nextClearBit(index + 1)) {
      CompletedCall call = calls.get(index);
      TenantModel next =
          call.startNanos() <= earliest.endNanos()
              ? apply(call, candidate.configuration().state())
              : null;
      if (next != null) {
        BitSet nextApplied = (BitSet) applied.clone();
        nextApplied.set(index);
        addCandidate(new Configuration(nextApplied, next));
      }
    }
  }

  private void addCandidate(Configuration configuration) {
    if (!visited.add(configuration)) {
      return;
    }
    int firstIndex = configuration.applied().nextClearBit(0);
    if (firstIndex > furthestApplied.nextClearBit(0)) {
      furthestApplied = configuration.applied();
    }
    BitSet extraUnknown = (BitSet) configuration.applied().clone();
    extraUnknown.clear(0, answeredCount);
    extraUnknown.andNot(furthestApplied);
    int cost = UNKNOWN_CALL_COST * extraUnknown.cardinality() - firstIndex;
    candidates.add(new Candidate(configuration, firstIndex, cost));
  }

  /** Returns the state after {@code call}, or null if it cannot, or need not, come next. */
  private static @Nullable TenantModel apply(CompletedCall call, TenantModel state) {
    Command.Result result = call.command().execute(state);
    if (call.answer() != null) {
      return call.answer().equals(result.answer()) ? result.state() : null;
    }
    String target = call.command().target();
    boolean hitsNamesake = target != null && state.isNewerThan(target, call.endNanos());
    return hitsNamesake || result.state().equals(state) ? null : result.state();
  }
}
