package dev.pawl.storage;

/**
 * One entry of a group's log.
 *
 * @param type chosen by replication; {@link #COMMAND} marks a state machine's payload
 * @param payload never modified once the entry exists
 */
public record LogEntry(long index, long term, byte type, byte[] payload) {
  public static final byte COMMAND = 0;
}
