package dev.pawl.engine.state.memory;

/** What a {@link ResourceUsage} counts. Ordinals are stored, so new constants go last. */
public enum Resource {
  INSTANCES,
  STATE_BYTES,
  TIMERS,
  SOURCES,
  BACKLOG_BYTES,
  DEAD_LETTERS,
  DEAD_LETTER_BYTES,
  SEQUENCED_KEYS,
  OUTBOX_BYTES,
  FORWARD_MARKS
}
