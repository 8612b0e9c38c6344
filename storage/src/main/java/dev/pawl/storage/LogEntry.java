package dev.pawl.storage;

/**
 * One entry of a group's log.
 *
 * @param type chosen by replication; {@link #COMMAND} marks a state machine's payload
 * @param payload never modified once the entry exists
 */
public record LogEntry(long index, long term, byte type, byte[] payload) {
  public static final byte COMMAND = 0;

  /**
   * A committed command without its inputs: the end of its payload, which only replay reads. Only
   * leaders of release 0.2.0 make these.
   */
  public static final byte COMMAND_WITHOUT_INPUTS = 3;

  /**
   * The only entry of a {@link HistoryChunk} that has the light owners' parts of this entry and of
   * some before it. It exists from cluster version 4, and is never in a log.
   */
  public static final byte EXTRACT = 4;

  /** Stands for an entry in which a reader's owner has no part. It is never stored. */
  public static final byte OMITTED = -1;

  /** Returns whether a state machine applies this entry. */
  public boolean isCommand() {
    return type == COMMAND || type == COMMAND_WITHOUT_INPUTS;
  }
}
