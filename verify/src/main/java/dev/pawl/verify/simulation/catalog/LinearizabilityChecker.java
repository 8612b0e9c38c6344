package dev.pawl.verify.simulation.catalog;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of one tenant's calls that respects real time, and in which the model gives
 * every answer that the clients got (Wing and Gong's algorithm, with visited states remembered).
 *
 * <p>A call of unknown outcome applies at most once, and never to an object that was created after
 * its client had returned.
 */
public final class LinearizabilityChecker {
  private record Configuration(BitSet applied, TenantModel state) {}

  private final List<CompletedCall> calls;
  private final Set<Configuration> visited = new HashSet<>();

  /** The answered call that the search could place last of all, if it fails. */
  private @Nullable CompletedCall furthestCall;

  private LinearizabilityChecker(List<CompletedCall> calls) {
    // Answered calls come first, so that unknown ones are tried only where they are needed.
    this.calls =
        calls.stream()
            .sorted(
                Comparator.comparing((CompletedCall call) -> call.answer() == null)
                    .thenComparingLong(CompletedCall::endNanos))
            .toList();
  }

  /** Returns the first call whose answer no order explains, or null if all answers are true. */
  public static @Nullable CompletedCall findUntrueAnswer(List<CompletedCall> calls) {
    LinearizabilityChecker checker = new LinearizabilityChecker(calls);
    return checker.search(new BitSet(), TenantModel.ABSENT) ? null : checker.furthestCall;
  }

  private boolean search(BitSet applied, TenantModel state) {
    int firstIndex = applied.nextClearBit(0);
    if (firstIndex == calls.size() || calls.get(firstIndex).answer() == null) {
      return true;
    } else if (!visited.add(new Configuration(applied, state))) {
      return false;
    }
    CompletedCall earliest = calls.get(firstIndex);
    if (furthestCall == null || earliest.endNanos() > furthestCall.endNanos()) {
      furthestCall = earliest;
    }
    for (int index = firstIndex; index < calls.size(); index = applied.nextClearBit(index + 1)) {
      CompletedCall call = calls.get(index);
      TenantModel next = call.startNanos() <= earliest.endNanos() ? apply(call, state) : null;
      if (next != null) {
        BitSet nextApplied = (BitSet) applied.clone();
        nextApplied.set(index);
        if (search(nextApplied, next)) {
          return true;
        }
      }
    }
    return false;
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
