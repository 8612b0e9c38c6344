package dev.pawl.client;

import dev.pawl.client.internal.message.OutgoingMessage;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Utf8;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A key and a payload, as views of the caller's arrays. A send copies them, so the message and its
 * arrays can be reused as soon as it returns.
 */
public final class Message implements OutgoingMessage {
  private byte[] key = Bytes.EMPTY;
  private int keyOffset;
  private int keyLength;
  private byte[] payload = Bytes.EMPTY;
  private int payloadOffset;
  private int payloadLength;

  /** Throws {@link ErrorCode#INVALID_ARGUMENT} if {@code key} has an unpaired surrogate. */
  public static Message of(String key, byte[] payload) {
    return of(Utf8.encode(key, "the key"), payload);
  }

  /** {@code key} must be UTF-8. */
  public static Message of(byte[] key, byte[] payload) {
    return new Message().setKey(key, 0, key.length).setPayload(payload, 0, payload.length);
  }

  /** The range must be UTF-8. */
  public Message setKey(byte[] array, int offset, int length) {
    keyOffset = Objects.checkFromIndexSize(offset, length, array.length);
    keyLength = length;
    key = array;
    return this;
  }

  public Message setPayload(byte[] array, int offset, int length) {
    payloadOffset = Objects.checkFromIndexSize(offset, length, array.length);
    payloadLength = length;
    payload = array;
    return this;
  }

  /** Returns why a cluster would refuse this message for its size, or null if it would not. */
  @Override
  public @Nullable Failure checkLimits() {
    if (keyLength > Limits.MAX_KEY_BYTES) {
      return createTooLarge("key", keyLength, Limits.MAX_KEY_BYTES);
    }
    return payloadLength > Limits.MAX_PAYLOAD_BYTES
        ? createTooLarge("payload", payloadLength, Limits.MAX_PAYLOAD_BYTES)
        : null;
  }

  /** Adds the key, the payload and their lengths to a checksum. */
  @Override
  public void updateChecksum(CRC32C checksum) {
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      checksum.update(keyLength >>> shift);
      checksum.update(payloadLength >>> shift);
    }
    checksum.update(key, keyOffset, keyLength);
    checksum.update(payload, payloadOffset, payloadLength);
  }

  @Override
  public int getPartition(StreamRouting routing) {
    return routing.getPartition(key, keyOffset, keyLength);
  }

  @Override
  public long computeKeyHash(StreamRouting routing) {
    return routing.computeKeyHash(key, keyOffset, keyLength);
  }

  /** Appends the bytes of {@code original} to {@code storage}, and becomes a view of them. */
  void setToCopy(Message original, WireWriter storage) {
    keyOffset = storage.getSize();
    keyLength = original.keyLength;
    payloadOffset = keyOffset + keyLength;
    payloadLength = original.payloadLength;
    storage.writeRaw(original.key, original.keyOffset, keyLength);
    storage.writeRaw(original.payload, original.payloadOffset, payloadLength);
    key = storage.getArray();
    payload = key;
  }

  @Override
  public void write(WireWriter writer) {
    writer.writeSized(key, keyOffset, keyLength).writeSized(payload, payloadOffset, payloadLength);
  }

  @Override
  public void writeSequenced(
      WireWriter writer, int headerOffset, long sequenceEpoch, long previousSequenceEpoch) {
    writer.writeSized(key, keyOffset, keyLength);
    MessageCursor.beginSequencedPayload(
            writer, headerOffset, sequenceEpoch, previousSequenceEpoch, payloadLength)
        .writeRaw(payload, payloadOffset, payloadLength);
  }

  private static Failure createTooLarge(String part, int size, int limit) {
    return Failure.of(
        ErrorCode.TOO_LARGE, part + " has " + size + " bytes, but the limit is " + limit);
  }
}
