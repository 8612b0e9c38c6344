package dev.pawl.engine.state;

/** What a {@link Tally} counts. Ordinals are stored. */
public enum Resource {
  INSTANCES,
  STATE_BYTES,
  TIMERS,
  FAILED_UPGRADES,
  SOURCES,
  BACKLOG_BYTES,
  DEAD_LETTERS,
  DEAD_LETTER_BYTES
}
