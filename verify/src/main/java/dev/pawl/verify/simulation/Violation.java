package dev.pawl.verify.simulation;

/** Ends a run in which an invariant does not hold. */
final class Violation extends RuntimeException {
  private final Invariant invariant;

  Violation(Invariant invariant, String message) {
    super(message);
    this.invariant = invariant;
  }

  Invariant getInvariant() {
    return invariant;
  }
}
