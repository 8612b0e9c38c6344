package dev.pawl.replication;

/** Something that leaves a group only after the state that it observed is committed. */
public interface GatedAction {
  /** The observed state is durable on a majority. */
  void onCommitted();

  /** Leadership was lost first: the observed state may or may not commit. */
  void onOutcomeUnknown();
}
