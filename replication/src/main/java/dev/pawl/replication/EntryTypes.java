package dev.pawl.replication;

import dev.pawl.replication.quorum.Membership;

/**
 * The values of {@link LogEntry#type} other than those of {@linkplain LogEntry#isCommand commands}.
 */
public final class EntryTypes {
  /** A leader's first entry, whose commit also commits every earlier entry. */
  public static final byte TERM_START = 1;

  /** A {@link Membership}, which takes effect as soon as it is in the log. */
  public static final byte MEMBERSHIP = 2;

  private EntryTypes() {}
}
