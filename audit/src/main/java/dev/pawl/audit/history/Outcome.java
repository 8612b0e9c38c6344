package dev.pawl.audit.history;

/** What a client was told about a write. */
public enum Outcome {
  CONFIRMED,
  REJECTED,
  UNKNOWN
}
