package dev.pawl.audit.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One callback, as its output reports it.
 *
 * @param build the number that was compiled into the binary that ran it
 * @param argument the message's id, the timer's id or the previous version
 * @param count the number of callbacks in the instance's lifetime, including this one
 */
public record Step(
    Kind kind,
    int build,
    long argument,
    long timeMillis,
    long randomValue,
    long count,
    long digest,
    long generation,
    long receivedAtNanos) {
  /** In the order of the guest's codes. */
  public enum Kind {
    MESSAGE,
    TIMER,
    UPGRADE
  }

  public static Step decode(byte[] payload, long generation, long receivedAtNanos) {
    ByteBuffer fields = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
    return new Step(
        Kind.values()[(int) fields.getLong()],
        (int) fields.getLong(),
        fields.getLong(),
        fields.getLong(),
        fields.getLong(),
        fields.getLong(),
        fields.getLong(),
        generation,
        receivedAtNanos);
  }

  public boolean startsLifetime() {
    return count == 1;
  }
}
