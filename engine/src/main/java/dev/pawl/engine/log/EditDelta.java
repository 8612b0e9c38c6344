package dev.pawl.engine.log;

import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * A {@link Delta} of a state in which bytes have moved, as they do in JSON when a number gains a
 * digit or a window slides. Like any delta it can be undone. {@link EditFinder} makes it.
 *
 * <pre>
 * delta: | old size * 2 + 1 | {@link #SIZE_OFFSET} + new size | length of the edits | 0 | edits | 0 |
 * edit:  | kept length | removed length | added length | XOR of the removed and added bytes |
 * </pre>
 *
 * <p>The shorter of the two counts as padded with zeros. There is at least one edit, and what
 * follows the last is kept.
 */
public final class EditDelta {
  /** No state is this large, so no other delta has such a new size. */
  private static final int SIZE_OFFSET = 2 * Limits.MAX_STATE_BYTES;

  private EditDelta() {}

  /** Returns whether a reader is at an edit delta, and consumes nothing. */
  public static boolean isNext(WireReader reader) {
    int start = reader.getPosition();
    WireReader sizes = new WireReader(reader.getArray(), start, start + reader.getRemaining());
    return sizes.readCount() % 2 == 1 && sizes.readCount() >= SIZE_OFFSET;
  }

  /** Writes what precedes {@code editBytes} of edits. */
  static void writeHeader(WireWriter writer, int oldSize, int newSize, int editBytes) {
    writer.writeVarint(2L * oldSize + 1).writeVarint((long) SIZE_OFFSET + newSize);
    writer.writeVarint(editBytes).writeVarint(0);
  }

  static void writeEdit(WireWriter writer, int keptLength, Slice removed, Slice added) {
    writer.writeVarint(keptLength).writeVarint(removed.getLength()).writeVarint(added.getLength());
    Slice longer = removed.getLength() > added.getLength() ? removed : added;
    Slice shorter = removed.getLength() > added.getLength() ? added : removed;
    int offset = writer.getSize();
    byte[] target =
        writer.writeRaw(longer.getArray(), longer.getOffset(), longer.getLength()).getArray();
    Delta.xorBytes(
        target,
        offset,
        shorter.getArray(),
        shorter.getOffset(),
        target,
        offset,
        shorter.getLength());
  }

  /**
   * Reads the sizes of a delta that was made from {@code oldSize} bytes, and returns the new one.
   */
  public static int readNewSize(WireReader reader, int oldSize) {
    return Delta.readNewSize(reader, oldSize) - SIZE_OFFSET;
  }

  /**
   * Reads what follows the sizes, and writes the version that follows {@code older}.
   *
   * @return the length of the prefix that precedes the first edit
   */
  public static int applyEdits(WireReader reader, Slice older, byte[] target, int targetOffset) {
    return convert(reader, /* isUndo= */ false, older, target, targetOffset);
  }

  static byte[] redo(WireReader reader, byte[] older) {
    byte[] newer = new byte[readNewSize(reader, older.length)];
    applyEdits(reader, Slice.of(older), newer, 0);
    return newer;
  }

  static byte[] undo(WireReader reader, byte[] newer) {
    byte[] older = new byte[reader.readCount() / 2];
    Delta.checkSize(reader.readCount() - SIZE_OFFSET, newer.length);
    convert(reader, /* isUndo= */ true, Slice.of(newer), older, 0);
    return older;
  }

  /**
   * Returns whether effects that start with an edit delta do the same as {@code xorEffects}, whose
   * result is {@code newer}.
   */
  static boolean areEffectsEquivalent(byte[] editEffects, byte[] xorEffects, byte[] newer) {
    WireReader editReader = new WireReader(editEffects);
    WireReader xorReader = new WireReader(xorEffects);
    byte[] older = Delta.undo(xorReader, newer);
    return new WireReader(editEffects).readCount() / 2 == older.length
        && Arrays.equals(redo(editReader, older), newer)
        && Arrays.equals(
            editEffects,
            editReader.getPosition(),
            editEffects.length,
            xorEffects,
            xorReader.getPosition(),
            xorEffects.length);
  }

  private static int convert(
      WireReader reader, boolean isUndo, Slice source, byte[] target, int targetOffset) {
    int editBytes = reader.readCount();
    reader.readCount();
    int editsEnd = reader.getPosition() + editBytes;
    int from = source.getOffset();
    int to = targetOffset;
    int prefixLength = -1;
    while (reader.getPosition() < editsEnd) {
      int keptLength = reader.readCount();
      prefixLength = prefixLength < 0 ? keptLength : prefixLength;
      System.arraycopy(source.getArray(), from, target, to, keptLength);
      from += keptLength;
      to += keptLength;
      int removedLength = reader.readCount();
      int addedLength = reader.readCount();
      int xorOffset = reader.skip(Math.max(removedLength, addedLength));
      int sourceLength = isUndo ? addedLength : removedLength;
      int targetLength = isUndo ? removedLength : addedLength;
      System.arraycopy(reader.getArray(), xorOffset, target, to, targetLength);
      Delta.xorBytes(
          target, to, source.getArray(), from, target, to, Math.min(sourceLength, targetLength));
      from += sourceLength;
      to += targetLength;
    }
    System.arraycopy(
        source.getArray(), from, target, to, source.getOffset() + source.getLength() - from);
    reader.readCount();
    return prefixLength;
  }
}
