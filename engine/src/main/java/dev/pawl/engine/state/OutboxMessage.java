package dev.pawl.engine.state;

import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.BackupItem.SavedForward;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * The encoding of a message in an {@link OutboxQueue}.
 *
 * <pre>
 * | sequence u64 | hop count u8 | sender's key, sized | key, sized | payload, sized |
 * </pre>
 *
 * <p>An erased message keeps its sequence and its size. Its hop count is -1, and zeros follow.
 */
public final class OutboxMessage {
  private static final int HOP_COUNT_OFFSET = Long.BYTES;
  private static final int SENDER_KEY_OFFSET = HOP_COUNT_OFFSET + 1;
  private static final byte ERASED_HOP_COUNT = -1;

  /** What a message costs in memory and in the store besides its encoding. */
  private static final int OVERHEAD_BYTES = 64;

  private OutboxMessage() {}

  static byte[] encode(long sequence, int hopCount, Slice senderKey, Slice key, Slice payload) {
    int contentBytes = senderKey.getLength() + key.getLength() + payload.getLength();
    WireWriter writer = new WireWriter(SENDER_KEY_OFFSET + 3 * Integer.BYTES + contentBytes);
    senderKey.writeTo(writer.writeLong(sequence).writeByte(hopCount));
    key.writeTo(writer);
    payload.writeTo(writer);
    return writer.toByteArray();
  }

  static byte[] createErasedCopy(byte[] message) {
    byte[] erased = new byte[message.length];
    System.arraycopy(message, 0, erased, 0, HOP_COUNT_OFFSET);
    erased[HOP_COUNT_OFFSET] = ERASED_HOP_COUNT;
    return erased;
  }

  public static boolean isErased(byte[] message) {
    return getHopCount(message) == ERASED_HOP_COUNT;
  }

  /** Returns a number that rises along a queue, and that its partition never commits again. */
  public static long getSequence(byte[] message) {
    return Bytes.getLong(message, 0);
  }

  public static int getHopCount(byte[] message) {
    return message[HOP_COUNT_OFFSET];
  }

  public static int getChargedBytes(byte[] message) {
    return message.length + OVERHEAD_BYTES;
  }

  /** Returns the key of the instance that sent the message. */
  public static Slice viewSenderKey(byte[] message) {
    return viewField(message, SENDER_KEY_OFFSET);
  }

  public static Slice viewKey(byte[] message) {
    return viewField(message, getContentOffset(message));
  }

  /** Returns the offset of the key and the payload, which the destination receives. */
  public static int getContentOffset(byte[] message) {
    Slice senderKey = viewSenderKey(message);
    return senderKey.getOffset() + senderKey.getLength();
  }

  public static SavedForward toBackupItem(OutboxQueue.Id queueId, byte[] message) {
    WireReader reader = new WireReader(message, SENDER_KEY_OFFSET, message.length);
    return new SavedForward(
        queueId.streamId(),
        reader.readSized(),
        queueId.destinationStreamId(),
        queueId.destinationPartition(),
        getSequence(message),
        getHopCount(message),
        reader.readSized(),
        reader.readSized());
  }

  private static Slice viewField(byte[] message, int offset) {
    return new Slice().readFrom(new WireReader(message, offset, message.length));
  }
}
