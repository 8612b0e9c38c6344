package dev.pawl.engine.log;

import java.util.Arrays;

/**
 * Where the runs of a {@link Delta} are, as noted while it was encoded. With them, a leader applies
 * and merges a delta without decoding it. Mutable, for reuse.
 */
public final class DeltaRuns {
  // The fields of a run.
  private static final int STATE_OFFSET = 0;
  private static final int LENGTH = 1;
  private static final int ENCODED_OFFSET = 2;
  private static final int FIELDS_PER_RUN = 3;

  private int[] fields = new int[4 * FIELDS_PER_RUN];
  private int fieldCount;
  private long pages;

  public void clear() {
    fieldCount = 0;
    pages = 0;
  }

  public void addRun(int stateOffset, int length, int encodedOffset) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldCount);
    }
    fields[fieldCount + STATE_OFFSET] = stateOffset;
    fields[fieldCount + LENGTH] = length;
    fields[fieldCount + ENCODED_OFFSET] = encodedOffset;
    fieldCount += FIELDS_PER_RUN;
    pages |= Delta.getPages(stateOffset, stateOffset + length);
  }

  /** Returns what {@link Delta#applyRuns} would. */
  public long getPages() {
    return pages;
  }

  /** XORs the runs of the {@code encoded} delta into the state that starts at {@code start}. */
  public void applyToState(byte[] encoded, byte[] instance, int start) {
    xorRuns(encoded, instance, start, STATE_OFFSET);
  }

  /** XORs the runs of the {@code encoded} delta into a delta at {@code start} with equal runs. */
  void mergeIntoDelta(byte[] encoded, byte[] records, int start) {
    xorRuns(encoded, records, start, ENCODED_OFFSET);
  }

  private void xorRuns(byte[] encoded, byte[] target, int start, int offsetField) {
    for (int run = 0; run < fieldCount; run += FIELDS_PER_RUN) {
      int from = fields[run + ENCODED_OFFSET];
      int to = start + fields[run + offsetField];
      Delta.xorBytes(target, to, encoded, from, target, to, fields[run + LENGTH]);
    }
  }

  /** Returns how many elements {@link #copyTo} writes. */
  int getCopyLength() {
    return 1 + fieldCount;
  }

  void copyTo(int[] target, int start) {
    target[start] = fieldCount;
    for (int index = 0; index < fieldCount; index++) {
      target[start + 1 + index] = fields[index];
    }
  }

  boolean equalsCopy(int[] copy, int start) {
    if (copy[start] != fieldCount) {
      return false;
    }
    int difference = 0;
    for (int index = 0; index < fieldCount; index++) {
      difference |= copy[start + 1 + index] ^ fields[index];
    }
    return difference == 0;
  }
}
