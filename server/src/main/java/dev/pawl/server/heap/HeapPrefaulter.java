package dev.pawl.server.heap;

import java.util.function.LongConsumer;

/**
 * Maps the heap's pages shortly before their first use, because page faults make a collection ten
 * times longer in a VM. G1 takes old regions from the start of the heap and young ones from its
 * end; any other order would only cost speed.
 */
final class HeapPrefaulter {
  /** A huge page. The kernel holds a lock of the process while it maps a chunk. */
  static final long CHUNK_BYTES = 2 << 20;

  /** About what one collection copies while instances are loaded. */
  static final long MAX_HEADROOM_BYTES = 256 << 20;

  private final long heapBytes;
  private final LongConsumer chunkMapper;

  /** The offsets between which nothing has been mapped. */
  private long gapStart;

  private long gapEnd;

  /** {@code chunkMapper} takes the offset of a chunk in the heap. */
  HeapPrefaulter(long heapBytes, LongConsumer chunkMapper) {
    this.heapBytes = heapBytes;
    this.chunkMapper = chunkMapper;
    gapEnd = heapBytes;
  }

  /** Maps the next chunk of each generation that needs one, and returns whether either did. */
  boolean mapNextChunks(long oldBytes, long youngBytes) {
    long previousGapBytes = gapEnd - gapStart;
    if (gapStart < Math.min(gapEnd, addHeadroom(oldBytes))) {
      chunkMapper.accept(gapStart);
      gapStart += CHUNK_BYTES;
    }
    if (gapEnd > Math.max(gapStart, heapBytes - addHeadroom(youngBytes))) {
      gapEnd -= CHUNK_BYTES;
      chunkMapper.accept(gapEnd);
    }
    return gapEnd - gapStart < previousGapBytes;
  }

  private static long addHeadroom(long usedBytes) {
    return usedBytes + Math.min(usedBytes, MAX_HEADROOM_BYTES);
  }
}
