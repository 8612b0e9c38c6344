package dev.pawl.verify.simulation.cluster;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * What the guest emits in each callback, after a marker and in this order. A partition's outputs
 * therefore show the order of its committed callbacks, and all that the model needs to repeat them.
 *
 * @param stateHash of the whole state before the callback; 0 if it was empty
 * @param messageId 0 in a timer or an upgrade
 * @param digest of the other fields, the key and the payload
 * @param argument the timer id or the previous version
 * @param ordinal the index among the outputs of one callback
 */
public record GuestOutput(
    long random,
    long stateHash,
    long timeMillis,
    long messageId,
    long digest,
    Kind kind,
    int argument,
    int version,
    int ordinal) {
  private static final int SIZE_BYTES = 64;

  /** The callback that emitted it. */
  public enum Kind {
    MESSAGE,
    TIMER,
    UPGRADE
  }

  public static GuestOutput decode(byte[] payload) {
    Invariant.P4_ORDERED_OUTPUTS.require(
        payload.length == SIZE_BYTES && Bytes.getLong(payload, 0) == DurabilityMonitor.MARKER,
        "a consumer got %d bytes that the guest did not emit",
        payload.length);
    WireReader reader = new WireReader(payload, Long.BYTES, payload.length);
    return new GuestOutput(
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        Kind.values()[reader.readInt()],
        reader.readInt(),
        reader.readInt(),
        reader.readInt());
  }

  public byte[] encode() {
    return new WireWriter(SIZE_BYTES)
        .writeLong(DurabilityMonitor.MARKER)
        .writeLong(random)
        .writeLong(stateHash)
        .writeLong(timeMillis)
        .writeLong(messageId)
        .writeLong(digest)
        .writeInt(kind.ordinal())
        .writeInt(argument)
        .writeInt(version)
        .writeInt(ordinal)
        .toByteArray();
  }

  public GuestOutput withResult(long stateHash, long digest, int ordinal) {
    return new GuestOutput(
        random, stateHash, timeMillis, messageId, digest, kind, argument, version, ordinal);
  }
}
