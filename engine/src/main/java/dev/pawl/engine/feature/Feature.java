package dev.pawl.engine.feature;

/**
 * A part of the engine with its own package. Each replica of a partition has one instance of each.
 *
 * <p>Its constructor adds its rows and the handlers of its records to a {@link ReplicaScope}. It is
 * the only class of its package that sees the scopes: the others get just what they use.
 */
public interface Feature {
  /** Creates what the feature needs while this replica leads, and adds its requests and hooks. */
  void startTerm(LeaderScope term);
}
