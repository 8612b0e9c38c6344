package dev.pawl.engine.state.sources;

import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * One epoch of a key's sequences, decoded from the state of the key's row. Mutable, for reuse.
 *
 * <pre>
 * row:   | 0x80 0x00 | has expired epochs u8 | ascending: epoch, its fields, sized |
 * epoch: | is reuse suspected u8 | {@link SequenceRanges}, sized | {@link PayloadHashes} |
 * </pre>
 *
 * <p>Before cluster version 4, a row is only the ranges of epoch 0, which never start with those
 * two bytes. Past its limits, a row drops its lowest epoch above 0, and every epoch between 0 and
 * the lowest that remains is undecidable. Only epoch 0 and the other epoch that was written last
 * have hashes.
 */
public final class KeySequences {
  public static final int MAX_BYTES = 16 << 10;

  private static final int MARKER_BYTE = 0x80;
  private static final int EXPIRY_FLAG_OFFSET = 2;
  private static final int HEADER_BYTES = 3;

  private final SequenceRanges ranges = new SequenceRanges();
  private final PayloadHashes hashes = new PayloadHashes();
  private final WireReader reader = new WireReader(Bytes.EMPTY);
  private byte[] array = Bytes.EMPTY;
  private int start;
  private int end;
  private long epoch;
  private boolean isRangesOnly;
  private boolean isEpochExpired;
  private boolean isReuseSuspected;

  /** Decodes {@code newEpoch} from a row's state, which must not change while this is in use. */
  public KeySequences decode(byte[] newArray, int newStart, int newEnd, long newEpoch) {
    array = newArray;
    start = newStart;
    end = newEnd;
    epoch = newEpoch;
    isRangesOnly = isRangesOnly(array, start, end);
    isEpochExpired = false;
    isReuseSuspected = false;
    hashes.clear();
    ranges.decode(array, start, isRangesOnly && epoch == 0 ? end : start);
    if (!isRangesOnly) {
      findEpoch();
    }
    return this;
  }

  /** Returns whether a row's state has the format of cluster version 3. */
  public static boolean isRangesOnly(byte[] array, int start, int end) {
    return end - start < HEADER_BYTES
        || array[start] != (byte) MARKER_BYTE
        || array[start + 1] != 0;
  }

  private void findEpoch() {
    boolean mayBeExpired = epoch > 0 && array[start + EXPIRY_FLAG_OFFSET] != 0;
    for (reader.wrap(array, start + HEADER_BYTES, end); reader.hasRemaining(); ) {
      long storedEpoch = reader.readVarint();
      int length = reader.readCount();
      int offset = reader.skip(length);
      if (storedEpoch == epoch) {
        isReuseSuspected = reader.wrap(array, offset, offset + length).readBoolean();
        int rangesLength = reader.readCount();
        ranges.decode(array, reader.skip(rangesLength), reader.getPosition());
        hashes.decode(reader);
        return;
      }
      mayBeExpired &= storedEpoch == 0 || storedEpoch > epoch;
    }
    isEpochExpired = mayBeExpired;
  }

  public boolean isEpochExpired() {
    return isEpochExpired;
  }

  public SequenceRanges.Status getStatus(long sequence) {
    return isEpochExpired ? SequenceRanges.Status.UNDECIDABLE : ranges.getStatus(sequence);
  }

  /** Returns whether a message with an applied sequence counts as a retry of the applied one. */
  public boolean isRetry(long sequence, int payloadHash) {
    int index = hashes.findIndex(sequence);
    return index < 0 ? !isReuseSuspected : hashes.getHash(index) == payloadHash;
  }

  public boolean hasHash(long sequence) {
    return hashes.findIndex(sequence) >= 0;
  }

  /** Returns whether repeats without a hash are refused, until a new highest sequence applies. */
  public boolean isReuseSuspected() {
    return isReuseSuspected;
  }

  /** Adds a sequence that is unapplied. */
  void add(long sequence) {
    isReuseSuspected &= sequence < ranges.getHighestSequence();
    ranges.add(sequence);
  }

  void addHash(long sequence, int payloadHash) {
    hashes.add(sequence, payloadHash);
  }

  void suspectReuse() {
    isReuseSuspected = true;
  }

  /** Drops this epoch's hashes. The caller also has {@link #encode} drop those of the others. */
  void dropHashes() {
    hashes.clear();
  }

  /** Writes a row in the format of cluster version 3, and returns true, if it still has that. */
  boolean tryEncodeRangesOnly(WireWriter writer) {
    if (isRangesOnly) {
      ranges.encode(writer);
    }
    return isRangesOnly;
  }

  /**
   * Writes the whole row to an empty {@code writer}.
   *
   * @param dropsOtherHashes whether the other epochs above 0 lose their hashes
   */
  void encode(WireWriter writer, boolean dropsOtherHashes) {
    writer.writeByte(MARKER_BYTE).writeByte(0);
    writer.writeByte(isRangesOnly ? 0 : array[start + EXPIRY_FLAG_OFFSET]);
    if (isRangesOnly && epoch > 0 && end > start) {
      int sizedStart = writer.writeVarint(0).beginSized();
      writer.writeBoolean(false).writeSized(array, start, end - start).endSized(sizedStart);
    }
    boolean isWritten = false;
    int positiveCount = epoch > 0 ? 1 : 0;
    reader.wrap(array, isRangesOnly ? end : start + HEADER_BYTES, end);
    while (reader.hasRemaining()) {
      long storedEpoch = reader.readVarint();
      int length = reader.readCount();
      int offset = reader.skip(length);
      if (!isWritten && storedEpoch >= epoch) {
        encodeEpoch(writer);
        isWritten = true;
      }
      if (storedEpoch != epoch) {
        positiveCount += storedEpoch > 0 ? 1 : 0;
        int keptLength =
            dropsOtherHashes && storedEpoch > 0 ? getLengthBeforeHashes(offset) : length;
        writer.writeVarint(storedEpoch).writeSized(array, offset, keptLength);
      }
    }
    if (!isWritten) {
      encodeEpoch(writer);
    }
    for (;
        positiveCount > Limits.MAX_SEQUENCE_EPOCHS_PER_KEY || writer.getSize() > MAX_BYTES;
        positiveCount--) {
      dropLowestEpoch(writer);
    }
  }

  private int getLengthBeforeHashes(int epochOffset) {
    int position = reader.getPosition();
    int rangesLength = reader.wrap(array, epochOffset + 1, end).readCount();
    int hashesOffset = reader.getPosition() + rangesLength;
    reader.wrap(array, position, end);
    return hashesOffset - epochOffset;
  }

  private void encodeEpoch(WireWriter writer) {
    int epochStart = writer.writeVarint(epoch).beginSized();
    int rangesStart = writer.writeBoolean(isReuseSuspected).beginSized();
    ranges.encode(writer);
    writer.endSized(rangesStart);
    hashes.encode(writer);
    writer.endSized(epochStart);
  }

  private void dropLowestEpoch(WireWriter writer) {
    byte[] row = writer.getArray();
    reader.wrap(row, HEADER_BYTES, writer.getSize());
    int droppedStart;
    long droppedEpoch;
    do {
      droppedStart = reader.getPosition();
      droppedEpoch = reader.readVarint();
      reader.skip(reader.readCount());
    } while (droppedEpoch == 0);
    System.arraycopy(row, reader.getPosition(), row, droppedStart, reader.getRemaining());
    writer.truncate(droppedStart + reader.getRemaining());
    row[EXPIRY_FLAG_OFFSET] = 1;
  }
}
