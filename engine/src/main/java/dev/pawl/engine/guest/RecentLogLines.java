package dev.pawl.engine.guest;

import dev.pawl.engine.log.Slice;
import java.util.List;
import java.util.stream.IntStream;

/** The last lines that one callback has logged. Mutable, for reuse. */
final class RecentLogLines {
  static final int MAX_LINE_BYTES = 512;

  private static final int MAX_LINE_COUNT = 16;

  private final byte[] buffer = new byte[MAX_LINE_COUNT * MAX_LINE_BYTES];
  private final int[] lengths = new int[MAX_LINE_COUNT];

  /** {@code index} counts the callback's lines from 0. */
  void setLine(int index, Slice line) {
    int slot = index % MAX_LINE_COUNT;
    lengths[slot] = line.getLength();
    System.arraycopy(
        line.getArray(), line.getOffset(), buffer, slot * MAX_LINE_BYTES, lengths[slot]);
  }

  /** Returns views of the last of {@code lineCount} lines, oldest first. */
  List<Slice> listLines(int lineCount) {
    return lineCount == 0
        ? List.of()
        : IntStream.range(Math.max(0, lineCount - MAX_LINE_COUNT), lineCount)
            .map(index -> index % MAX_LINE_COUNT)
            .mapToObj(slot -> new Slice().wrap(buffer, slot * MAX_LINE_BYTES, lengths[slot]))
            .toList();
  }
}
