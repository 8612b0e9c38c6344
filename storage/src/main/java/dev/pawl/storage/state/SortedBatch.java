package dev.pawl.storage.state;

import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.BatchBuffer;
import dev.pawl.storage.Row;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * The rows of a batch in key order, without those that a later change in the batch supersedes.
 *
 * <p>It sorts one {@code long} per row: a digit, which is a few bytes of the key and the count of
 * remaining bytes, above the row's ordinal. Rows with equal digits are sorted again by their next
 * digit, so no comparison follows a pointer.
 */
final class SortedBatch {
  private static final int LENGTH_BITS = 3;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;
  private static final int MAX_DIGIT_BYTES = LENGTH_MASK - 1;
  private static final int PREFETCH_ROW_COUNT = 32;

  /** The positions in [start, end), whose keys agree in their first {@code keyOffset} bytes. */
  private record Span(int start, int end, int keyOffset) {}

  private final BatchBuffer batch;
  private final long[] addresses;
  private final long[] sortKeys;
  private final int ordinalBits;
  private final int digitBytes;
  private final BitSet supersededPositions = new BitSet();
  private final Row row = new Row();

  /** The rows without their values, which fit in the CPU cache while they are sorted. */
  private final WireWriter keys = new WireWriter();

  private final IntArrayList keyOffsets = new IntArrayList();

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("unused")
  private int prefetchedSum;

  SortedBatch(BatchBuffer batch) {
    this.batch = batch;
    addresses =
        batch.listAddresses(
            listed -> {
              keyOffsets.addInt(keys.getSize());
              listed.writeKeyTo(keys);
            });
    ordinalBits = Integer.SIZE - Integer.numberOfLeadingZeros(addresses.length);
    digitBytes = Math.min(MAX_DIGIT_BYTES, (Long.SIZE - 1 - LENGTH_BITS - ordinalBits) / Byte.SIZE);
    sortKeys = new long[addresses.length];
    Arrays.setAll(sortKeys, ordinal -> ordinal);
    Deque<Span> unsortedSpans = new ArrayDeque<>(List.of(new Span(0, sortKeys.length, 0)));
    while (!unsortedSpans.isEmpty()) {
      sortByDigit(unsortedSpans.pop(), unsortedSpans);
    }
    batch.getRangeDeletions().forEach(this::applyDeletion);
  }

  void writeTo(RunWriter writer) throws IOException {
    for (int position = 0; position < sortKeys.length; position++) {
      prefetchRows(position);
      if (!supersededPositions.get(position)) {
        writer.add(viewRow(position));
      }
    }
    batch.getRangeDeletions().forEach(deletion -> writer.addDeletedRange(deletion.range()));
  }

  private void sortByDigit(Span span, Deque<Span> unsortedSpans) {
    for (int position = span.start; position < span.end; position++) {
      row.wrap(keys.getArray(), keyOffsets.getInt(getOrdinal(position)), keys.getSize());
      int remainingBytes = Math.min(row.getKeyLength() - span.keyOffset, digitBytes + 1);
      long digit = row.getKeyBytes(span.keyOffset, digitBytes) << LENGTH_BITS | remainingBytes;
      sortKeys[position] = digit << ordinalBits | getOrdinal(position);
    }
    Arrays.sort(sortKeys, span.start, span.end);
    int start = span.start;
    while (start < span.end) {
      long digit = sortKeys[start] >>> ordinalBits;
      int end = start + 1;
      while (end < span.end && sortKeys[end] >>> ordinalBits == digit) {
        end++;
      }
      if ((digit & LENGTH_MASK) <= digitBytes) {
        // These keys end within the digit, so they are equal, and the last ordinal wins.
        supersededPositions.set(start, end - 1);
      } else if (end - start > 1) {
        unsortedSpans.push(new Span(start, end, span.keyOffset + digitBytes));
      }
      start = end;
    }
  }

  /** At intervals, loads the next rows so that their misses overlap. */
  private void prefetchRows(int position) {
    if (position % PREFETCH_ROW_COUNT == 0) {
      int sum = 0;
      for (int next = position;
          next < Math.min(sortKeys.length, position + PREFETCH_ROW_COUNT);
          next++) {
        sum += batch.touchRow(addresses[getOrdinal(next)]);
      }
      prefetchedSum += sum;
    }
  }

  private void applyDeletion(BatchBuffer.RangeDeletion deletion) {
    int end = findPosition(deletion.range().end());
    for (int position = findPosition(deletion.range().start()); position < end; position++) {
      if (getOrdinal(position) < deletion.precedingRowCount()) {
        supersededPositions.set(position);
      }
    }
  }

  private int findPosition(byte[] key) {
    return BinarySearch.findFirst(
        0, sortKeys.length, position -> viewRow(position).compareKey(key) >= 0);
  }

  private int getOrdinal(int position) {
    return (int) (sortKeys[position] & ((1L << ordinalBits) - 1));
  }

  private Row viewRow(int position) {
    return batch.viewRow(addresses[getOrdinal(position)], row);
  }
}
