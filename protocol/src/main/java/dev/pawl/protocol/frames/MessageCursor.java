package dev.pawl.protocol.frames;

import dev.pawl.protocol.Sources;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * Writes the messages of a SEND frame, and steps through them without allocating.
 *
 * <pre>
 * | stream id u32 | source id u64 | epoch u64 | previous sequence i64 | sequence i64 |
 * | checksum u32 | key length varint | key | payload length varint | payload |
 * </pre>
 *
 * <p>The previous sequence is the last that this source sent to this partition. The checksum is the
 * sender's choice: the partition stores it with the source's mark, and compares it on a retry.
 *
 * <p>A <em>sequenced</em> message has the source id {@link Sources#SEQUENCED_ID}, and its sequence
 * identifies it within its stream and key. If its sender has unanswered messages of that key, the
 * previous sequence is that of the last one, and the epoch is the highest of theirs. It applies
 * only after both. Either could be a duplicate, which proves nothing about earlier messages, so its
 * checksum is an {@link OrderTag}.
 *
 * <p>If its <em>sequence epoch</em>, or that of its predecessors, is not 0, its payload starts with
 * those two as u64, and its sequence is inverted. A node that does not know them refuses it.
 */
public final class MessageCursor {
  private static final int SOURCE_ID_OFFSET = 4;
  private static final int EPOCH_OFFSET = 12;
  private static final int PREVIOUS_SEQUENCE_OFFSET = 20;
  private static final int SEQUENCE_OFFSET = 28;
  private static final int CHECKSUM_OFFSET = 36;
  private static final int HEADER_BYTES = 40;
  private static final int SEQUENCE_EPOCHS_BYTES = 2 * Long.BYTES;

  private final WireReader reader = new WireReader(Bytes.EMPTY);
  private int start;
  private int keyOffset;
  private int keyLength;
  private int payloadOffset;
  private int payloadLength;
  private boolean hasSequenceEpochs;

  /** Writes a message's header. The caller then writes the key and payload with writeSized. */
  public static WireWriter writeHeader(
      WireWriter writer,
      int streamId,
      long sourceId,
      long epoch,
      long previousSequence,
      long sequence,
      int checksum) {
    return writer
        .writeInt(streamId)
        .writeLong(sourceId)
        .writeLong(epoch)
        .writeLong(previousSequence)
        .writeLong(sequence)
        .writeInt(checksum);
  }

  /**
   * Follows the key of the sequenced message that starts at {@code headerOffset}. The caller then
   * writes the payload with writeRaw.
   */
  public static WireWriter beginSequencedPayload(
      WireWriter writer,
      int headerOffset,
      long sequenceEpoch,
      long previousSequenceEpoch,
      int payloadLength) {
    if (sequenceEpoch == 0 && previousSequenceEpoch == 0) {
      return writer.writeVarint(payloadLength);
    }
    int sequenceOffset = headerOffset + SEQUENCE_OFFSET;
    Bytes.putLong(
        writer.getArray(), sequenceOffset, ~Bytes.getLong(writer.getArray(), sequenceOffset));
    return writer
        .writeVarint(SEQUENCE_EPOCHS_BYTES + payloadLength)
        .writeLong(sequenceEpoch)
        .writeLong(previousSequenceEpoch);
  }

  /** Positions this cursor before the messages in [{@code start}, {@code end}) of an array. */
  public MessageCursor wrap(byte[] array, int start, int end) {
    reader.wrap(array, start, end);
    return this;
  }

  /** Moves to the next message, and returns whether there is one. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    start = reader.skip(HEADER_BYTES);
    keyLength = reader.readCount();
    keyOffset = reader.skip(keyLength);
    payloadLength = reader.readCount();
    payloadOffset = reader.skip(payloadLength);
    hasSequenceEpochs =
        Bytes.getLong(getArray(), start + SEQUENCE_OFFSET) < 0
            && isSequenced()
            && payloadLength >= SEQUENCE_EPOCHS_BYTES;
    if (hasSequenceEpochs) {
      payloadOffset += SEQUENCE_EPOCHS_BYTES;
      payloadLength -= SEQUENCE_EPOCHS_BYTES;
    }
    return true;
  }

  public byte[] getArray() {
    return reader.getArray();
  }

  public int getStart() {
    return start;
  }

  public int getEnd() {
    return reader.getPosition();
  }

  public int getStreamId() {
    return Bytes.getInt(getArray(), start);
  }

  public long getSourceId() {
    return Bytes.getLong(getArray(), start + SOURCE_ID_OFFSET);
  }

  public boolean isSequenced() {
    return getSourceId() == Sources.SEQUENCED_ID;
  }

  /**
   * Returns whether this message is the next that a source sent, with the same epoch, after the one
   * that starts at {@code otherStart} of the same array.
   */
  public boolean isNextOfSource(int otherStart) {
    byte[] array = getArray();
    long otherSequence = Bytes.getLong(array, otherStart + SEQUENCE_OFFSET);
    return getStreamId() == Bytes.getInt(array, otherStart)
        && getSourceId() == Bytes.getLong(array, otherStart + SOURCE_ID_OFFSET)
        && !isSequenced()
        && getEpoch() == Bytes.getLong(array, otherStart + EPOCH_OFFSET)
        && getPreviousSequence() == otherSequence
        && getSequence() > otherSequence;
  }

  public long getEpoch() {
    return Bytes.getLong(getArray(), start + EPOCH_OFFSET);
  }

  public void setEpoch(long epoch) {
    Bytes.putLong(getArray(), start + EPOCH_OFFSET, epoch);
  }

  public long getPreviousSequence() {
    return Bytes.getLong(getArray(), start + PREVIOUS_SEQUENCE_OFFSET);
  }

  public long getSequence() {
    long written = Bytes.getLong(getArray(), start + SEQUENCE_OFFSET);
    return hasSequenceEpochs ? ~written : written;
  }

  public long getSequenceEpoch() {
    return hasSequenceEpochs ? Bytes.getLong(getArray(), payloadOffset - SEQUENCE_EPOCHS_BYTES) : 0;
  }

  /** Returns the sequence epoch of both predecessors. */
  public long getPreviousSequenceEpoch() {
    return hasSequenceEpochs ? Bytes.getLong(getArray(), payloadOffset - Long.BYTES) : 0;
  }

  public int getChecksum() {
    return Bytes.getInt(getArray(), start + CHECKSUM_OFFSET);
  }

  public void setChecksum(int checksum) {
    Bytes.putInt(getArray(), start + CHECKSUM_OFFSET, checksum);
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getPayloadOffset() {
    return payloadOffset;
  }

  public int getPayloadLength() {
    return payloadLength;
  }
}
