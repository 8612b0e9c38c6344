package dev.pawl.audit.history;

/** The two modules on the audited stream. Their names in the cluster are those of the constants. */
public enum GuestModule {
  /** Runs build 0, never traps, and is never reset or replaced. */
  STABLE,
  /** Runs the builds from 1 on, traps on some messages, and is reset and replaced. */
  CHANGING
}
