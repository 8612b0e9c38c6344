package dev.pawl.storage.state;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The part of a run that stays in memory. Immutable.
 *
 * <pre>
 * index  entries, sized | range tombstones | Bloom filter | count of key blocks 4, unless it is 0
 * entry  block length 4 | block checksum 4 | the block's last row, without its value
 * </pre>
 *
 * In a run of large rows, <i>key blocks</i> follow the others, and repeat all rows without their
 * values. So a merge finds out which rows are garbage without reading them.
 */
final class RunIndex {
  private static final int CHECKSUM_OFFSET = Integer.BYTES;
  private static final int LAST_ROW_OFFSET = 2 * Integer.BYTES;

  private final byte[] entries;
  private final int[] entryOffsets;

  /** The file offset of each block, and then the end of the last. */
  private final long[] blockOffsets;

  private final RangeSet deletedRanges;
  private final BloomFilter filter;

  private final @Nullable RunIndex keyIndex;

  private RunIndex(
      byte[] entries,
      int[] entryOffsets,
      long[] blockOffsets,
      RangeSet deletedRanges,
      BloomFilter filter,
      @Nullable RunIndex keyIndex) {
    this.entries = entries;
    this.entryOffsets = entryOffsets;
    this.blockOffsets = blockOffsets;
    this.deletedRanges = deletedRanges;
    this.filter = filter;
    this.keyIndex = keyIndex;
  }

  /** Decodes an index, or throws {@link MalformedDataException}. */
  static RunIndex decode(WireReader reader) {
    byte[] entries = reader.readSized();
    RangeSet deletedRanges = RangeSet.decode(reader);
    BloomFilter filter = BloomFilter.decode(reader);
    int keyBlockCount = reader.hasRemaining() ? reader.readInt() : 0;
    IntArrayList offsets = new IntArrayList();
    Row row = new Row();
    for (int offset = 0; offset < entries.length; offset = row.getEnd()) {
      offsets.addInt(offset);
      row.wrap(entries, offset + LAST_ROW_OFFSET, entries.length);
    }
    int[] entryOffsets = offsets.toIntArray();
    long[] blockOffsets = new long[entryOffsets.length + 1];
    for (int block = 0; block < entryOffsets.length; block++) {
      int length = Bytes.getInt(entries, entryOffsets[block]);
      if (length <= 0) {
        throw new MalformedDataException("block " + block + " has length " + length);
      }
      blockOffsets[block + 1] = blockOffsets[block] + length;
    }
    RunIndex all = new RunIndex(entries, entryOffsets, blockOffsets, deletedRanges, filter, null);
    if (keyBlockCount == 0) {
      return all;
    }
    int rowBlockCount = entryOffsets.length - keyBlockCount;
    if (keyBlockCount < 0 || rowBlockCount <= 0) {
      throw new MalformedDataException(
          keyBlockCount + " of " + entryOffsets.length + " blocks cannot be key blocks");
    }
    return all.slice(0, rowBlockCount, all.slice(rowBlockCount, entryOffsets.length, null));
  }

  private RunIndex slice(int startBlock, int endBlock, @Nullable RunIndex sliceKeyIndex) {
    return new RunIndex(
        entries,
        Arrays.copyOfRange(entryOffsets, startBlock, endBlock),
        Arrays.copyOfRange(blockOffsets, startBlock, endBlock + 1),
        deletedRanges,
        filter,
        sliceKeyIndex);
  }

  boolean hasKeyBlocks() {
    return keyIndex != null;
  }

  /** Returns the index of the key blocks, or this one if there are none. Its blocks are last. */
  RunIndex getKeyIndex() {
    return keyIndex == null ? this : keyIndex;
  }

  int getBlockCount() {
    return entryOffsets.length;
  }

  long getBlockOffset(int block) {
    return blockOffsets[block];
  }

  long getDataBytes() {
    return blockOffsets[getBlockCount()];
  }

  int getChecksum(int block) {
    return Bytes.getInt(entries, entryOffsets[block] + CHECKSUM_OFFSET);
  }

  Row viewLastRow(int block, Row row) {
    return row.wrap(entries, entryOffsets[block] + LAST_ROW_OFFSET, entries.length);
  }

  /** Returns the block that contains the byte at {@code offset}, or else the block count. */
  int findBlock(long offset) {
    int index = Arrays.binarySearch(blockOffsets, offset);
    return index >= 0 ? index : -index - 2;
  }

  RangeSet getDeletedRanges() {
    return deletedRanges;
  }

  boolean mayContain(int keyHash) {
    return filter.mayContain(keyHash);
  }

  /** Collects the index of a run that is being written. */
  static final class Builder {
    private final WireWriter entries = new WireWriter();
    private final IntArrayList keyHashes = new IntArrayList();
    private final List<KeyRange> deletedRanges = new ArrayList<>();
    private int keyBlockCount;

    void addKey(Row row) {
      keyHashes.addInt(row.hashKey());
    }

    void addBlock(int length, int checksum, Row lastRow) {
      lastRow.writeKeyTo(entries.writeInt(length).writeInt(checksum));
    }

    /** Key blocks follow all others. */
    void addKeyBlock(int length, int checksum, Row lastRow) {
      addBlock(length, checksum, lastRow);
      keyBlockCount++;
    }

    void addDeletedRange(KeyRange range) {
      deletedRanges.add(range);
    }

    boolean isEmpty() {
      return keyHashes.isEmpty() && deletedRanges.isEmpty();
    }

    void encode(WireWriter writer) {
      writer.writeSized(entries.getArray(), 0, entries.getSize());
      new RangeSet(deletedRanges).encode(writer);
      BloomFilter.encode(keyHashes, writer);
      if (keyBlockCount > 0) {
        writer.writeInt(keyBlockCount);
      }
    }
  }
}
