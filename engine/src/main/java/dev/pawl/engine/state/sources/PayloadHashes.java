package dev.pawl.engine.state.sources;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Hashes of the payloads of some applied sequences of one key and epoch. Mutable, for reuse.
 *
 * <p>It keeps the lowest sequences, which a restarted counter repeats first, and the highest, which
 * are the likeliest retries. It also keeps the one that was applied first, since a counter may
 * restart below it, and so replace the lowest.
 *
 * <pre>
 * unless empty: | sequence that was applied first | ascending: distance to the previous, hash u32 |
 * </pre>
 */
final class PayloadHashes {
  private static final int LOWEST_COUNT = 8;
  private static final int HIGHEST_COUNT = 32;
  private static final int MAX_COUNT = LOWEST_COUNT + 1 + HIGHEST_COUNT;

  private final long[] sequences = new long[MAX_COUNT + 1];
  private final int[] hashes = new int[MAX_COUNT + 1];
  private long firstAppliedSequence;
  private int count;

  /** Replaces the hashes with all that remains in {@code reader}. */
  void decode(WireReader reader) {
    firstAppliedSequence = reader.hasRemaining() ? reader.readVarint() : 0;
    long sequence = 0;
    for (count = 0; reader.hasRemaining(); count++) {
      sequence += reader.readVarint();
      sequences[count] = sequence;
      hashes[count] = reader.readInt();
    }
  }

  void encode(WireWriter writer) {
    if (count > 0) {
      writer.writeVarint(firstAppliedSequence);
    }
    for (int index = 0; index < count; index++) {
      writer.writeVarint(sequences[index] - (index == 0 ? 0 : sequences[index - 1]));
      writer.writeInt(hashes[index]);
    }
  }

  void clear() {
    count = 0;
  }

  /** Returns the index of a sequence's hash, or a negative value if it has none. */
  int findIndex(long sequence) {
    return Arrays.binarySearch(sequences, 0, count, sequence);
  }

  int getHash(int index) {
    return hashes[index];
  }

  /** Adds a sequence that has no hash. */
  void add(long sequence, int hash) {
    if (count == 0) {
      firstAppliedSequence = sequence;
    }
    int index = -findIndex(sequence) - 1;
    moveEntries(index, index + 1);
    sequences[index] = sequence;
    hashes[index] = hash;
    if (count > MAX_COUNT) {
      int droppedIndex = LOWEST_COUNT + (sequences[LOWEST_COUNT] == firstAppliedSequence ? 1 : 0);
      moveEntries(droppedIndex + 1, droppedIndex);
    }
  }

  /** Moves the entries from {@code sourceIndex} on to {@code targetIndex}. */
  private void moveEntries(int sourceIndex, int targetIndex) {
    int movedCount = count - sourceIndex;
    System.arraycopy(sequences, sourceIndex, sequences, targetIndex, movedCount);
    System.arraycopy(hashes, sourceIndex, hashes, targetIndex, movedCount);
    count = targetIndex + movedCount;
  }
}
