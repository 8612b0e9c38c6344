package dev.pawl.verify.simulation.cluster;

/** Ends a run in which an invariant does not hold. */
public final class Violation extends RuntimeException {
  private final Invariant invariant;

  Violation(Invariant invariant, String message) {
    super(message);
    this.invariant = invariant;
  }

  public Invariant getInvariant() {
    return invariant;
  }
}
