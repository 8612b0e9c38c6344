package dev.pawl.replication;

/**
 * The values of {@link LogEntry#type} other than those of {@linkplain LogEntry#isCommand commands}.
 */
final class EntryTypes {
  /** A leader's first entry, whose commit also commits every earlier entry. */
  static final byte TERM_START = 1;

  /** A {@link Membership}, which takes effect as soon as it is in the log. */
  static final byte MEMBERSHIP = 2;

  private EntryTypes() {}
}
