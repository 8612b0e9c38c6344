package dev.pawl.verify.simulation.catalog;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one request does to a {@link TenantModel}.
 *
 * @param target the object that it names and that must exist, or null if there is none
 * @param scopeCheck returns the answer if the caller's token does not reach the target, or null
 * @param effect runs only if the target exists
 */
public record Command(
    String description,
    @Nullable String target,
    Function<TenantModel, @Nullable String> scopeCheck,
    Function<TenantModel, Result> effect) {
  /** The answer of a successful command whose reply has nothing to compare. */
  public static final String DONE = "done";

  /** The answer of a command whose target does not exist. */
  public static final String NOT_FOUND = "NOT_FOUND";

  /** The next state, and the answer in a form that can be compared. */
  public record Result(TenantModel state, String answer) {}

  /** A command of the operator, whose token reaches everything. */
  public Command(
      String description, @Nullable String target, Function<TenantModel, Result> effect) {
    this(description, target, _ -> null, effect);
  }

  Result execute(TenantModel state) {
    String outOfScopeAnswer = scopeCheck.apply(state);
    if (outOfScopeAnswer != null) {
      return new Result(state, outOfScopeAnswer);
    }
    return target == null || state.has(target) ? effect.apply(state) : new Result(state, NOT_FOUND);
  }
}
