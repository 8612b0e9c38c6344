package dev.pawl.engine.log;

import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * The difference between two versions of a byte range.
 *
 * <pre>
 * | old size * 2, + 1 if a new size follows | runs of: length, gap since the last run, XOR bytes | 0 |
 * </pre>
 *
 * <p>The shorter version counts as padded with zeros. XOR is its own inverse, so the delta that
 * takes a follower forward also takes a replay backward, and history needs no stored snapshots.
 */
public final class Delta {
  /** The size of the pages that {@link #applyRuns} reports. 64 of them hold the largest state. */
  public static final int PAGE_BYTES = Limits.MAX_STATE_BYTES / Long.SIZE;

  /** See {@link #readConstantSize}. */
  public static final int RESIZED = -1;

  private Delta() {}

  /**
   * XORs the runs that {@code reader} is about to read into {@code size} bytes of {@code target}.
   *
   * @return a bit for each page that a run covers
   */
  public static long applyRuns(WireReader reader, byte[] target, int targetOffset, int size) {
    byte[] source = reader.getArray();
    long pages = 0;
    int position = 0;
    for (int length = reader.readCount(); length > 0; length = reader.readCount()) {
      position += reader.readCount();
      int from = reader.skip(length);
      int to = targetOffset + position;
      xorBytes(target, to, source, from, target, to, Math.min(length, size - position));
      pages |= getPages(position, position + length);
      position += length;
    }
    return pages;
  }

  /** Like {@link #applyRuns}, for a whole delta that keeps the size of [start, end). */
  public static long applyInPlace(WireReader reader, byte[] target, int start, int end) {
    checkSize(readConstantSize(reader), end - start);
    return applyRuns(reader, target, start, end - start);
  }

  /** Like {@link #applyRuns}, but changes nothing. */
  public static long readPages(WireReader reader) {
    return applyRuns(reader, Bytes.EMPTY, 0, 0);
  }

  /** Reads the sizes of a delta, and returns {@link #RESIZED} unless they are equal. */
  public static int readConstantSize(WireReader reader) {
    int head = reader.readCount();
    if (head % 2 == 0) {
      return head / 2;
    }
    reader.readCount();
    return RESIZED;
  }

  /** Stores the XOR of two ranges in {@code target}, whose range may be one of the two. */
  public static void xorBytes(
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      byte[] target,
      int targetOffset,
      int length) {
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      long word =
          Bytes.getLong(left, leftOffset + index) ^ Bytes.getLong(right, rightOffset + index);
      Bytes.putLong(target, targetOffset + index, word);
    }
    for (; index < length; index++) {
      target[targetOffset + index] = (byte) (left[leftOffset + index] ^ right[rightOffset + index]);
    }
  }

  /** Returns a bit for each page that overlaps [{@code start}, {@code end}). */
  public static long getPages(int start, int end) {
    if (start >= end) {
      return 0;
    }
    return (-1L << (start / PAGE_BYTES)) & (-1L >>> (Long.SIZE - 1 - (end - 1) / PAGE_BYTES));
  }

  /** Writes what precedes a delta's runs. */
  public static void writeSizes(WireWriter writer, int oldSize, int newSize) {
    if (oldSize == newSize) {
      writer.writeVarint(2L * oldSize);
    } else {
      writer.writeVarint(2L * oldSize + 1).writeVarint(newSize);
    }
  }

  /**
   * Reads the sizes of a delta that was made from {@code oldSize} bytes, and returns the new one.
   */
  public static int readNewSize(WireReader reader, int oldSize) {
    int head = reader.readCount();
    checkSize(head / 2, oldSize);
    return head % 2 == 0 ? oldSize : reader.readCount();
  }

  /** Reads past a delta. */
  public static void skip(WireReader reader) {
    if (reader.readCount() % 2 != 0) {
      reader.readCount();
    }
    for (int length = reader.readCount(); length > 0; length = reader.readCount()) {
      reader.readCount();
      reader.skip(length);
    }
  }

  /** Reads a delta's old size, and returns whether a new size follows. */
  static boolean readIsResized(WireReader reader) {
    return reader.readCount() % 2 == 1;
  }

  /** Reads a delta of any encoding, and returns the version that follows {@code older}. */
  public static byte[] redo(WireReader reader, byte[] older) {
    if (FullState.isNext(reader)) {
      return FullState.read(reader).toByteArray();
    }
    return EditDelta.isNext(reader)
        ? EditDelta.redo(reader, older)
        : convert(reader, older, readNewSize(reader, older.length));
  }

  /**
   * Reads a delta, and returns the version that precedes {@code newer}. It throws for a {@link
   * FullState}, which does not contain that version.
   */
  public static byte[] undo(WireReader reader, byte[] newer) {
    if (FullState.isNext(reader)) {
      throw new IllegalStateException(
          "a full state of " + newer.length + " bytes cannot be undone");
    } else if (EditDelta.isNext(reader)) {
      return EditDelta.undo(reader, newer);
    }
    int head = reader.readCount();
    int oldSize = head / 2;
    checkSize(head % 2 == 0 ? oldSize : reader.readCount(), newer.length);
    return convert(reader, newer, oldSize);
  }

  static void checkSize(int expectedSize, int actualSize) {
    if (expectedSize != actualSize) {
      throw new IllegalStateException(
          "a delta for " + expectedSize + " bytes was applied to " + actualSize + " bytes");
    }
  }

  private static byte[] convert(WireReader reader, byte[] version, int size) {
    byte[] result = Arrays.copyOf(version, size);
    applyRuns(reader, result, 0, size);
    return result;
  }
}
