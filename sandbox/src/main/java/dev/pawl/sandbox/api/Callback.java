package dev.pawl.sandbox.api;

/** The entry points of a guest. Ordinals are stored in the log. */
public enum Callback {
  /** {@code on_message()}. */
  MESSAGE,
  /** {@code on_timer(id)}. */
  TIMER,
  /** {@code on_upgrade(previous_version)}. */
  UPGRADE
}
