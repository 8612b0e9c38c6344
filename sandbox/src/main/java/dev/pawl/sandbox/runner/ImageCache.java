package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_BYTES;
import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_SHIFT;
import static dev.pawl.sandbox.machine.LinearMemory.OVERHANG_BYTES;
import static dev.pawl.sandbox.machine.Machine.UNSAFE;

import dev.pawl.sandbox.machine.MemoryImage;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import jdk.internal.misc.Unsafe;

/**
 * The blocks of a {@link MemoryImage} that callbacks have touched, off the heap, where a stub can
 * copy them. A table has an entry for each block. Java copies the others from the image.
 */
public final class ImageCache extends Allocation {
  /** The entries that are no offset. */
  static final int ZERO_ENTRY = 0;

  static final int UNCACHED_ENTRY = 1;

  /** Any other entry is the block's offset in {@link Region#IMAGES}, shifted by this. */
  static final int ENTRY_SHIFT = 6;

  /** A block is followed by its overhang. */
  static final int COPIED_BYTES = BLOCK_BYTES + OVERHANG_BYTES;

  private static final int STRIDE_BYTES = 576;

  /**
   * Has no block of any image. As the region's first page, it keeps offsets above the other
   * entries.
   */
  public static final ImageCache EMPTY = new ImageCache(0, 0, 0, UNCACHED_ENTRY);

  final int firstBlock;

  /** The table has one more entry, for all other blocks. */
  final int blockCount;

  private ImageCache(int firstBlock, int blockCount, int cachedCount, int lastEntry) {
    super(Region.IMAGES, getTableBytes(blockCount) + (long) cachedCount * STRIDE_BYTES);
    this.firstBlock = firstBlock;
    this.blockCount = blockCount;
    UNSAFE.putInt(getAddress() + (long) Integer.BYTES * blockCount, lastEntry);
  }

  /**
   * Caches a part of an image.
   *
   * @param blocks those to cache, in the order in which to store them
   * @param hotCount how many of the first {@code blocks} to prefetch
   * @param baseCache for the blocks that equal those of the image's base. It is never freed.
   */
  public static ImageCache create(
      MemoryImage image, int[] blocks, int hotCount, ImageCache baseCache) {
    var addresses = image.streamRunAddresses().summaryStatistics();
    int endBlock = addresses.getCount() == 0 ? 0 : (addresses.getMax() >> BLOCK_SHIFT) + 1;
    int firstBlock = Math.clamp((addresses.getMin() >> BLOCK_SHIFT) - 1, 0, endBlock);
    int[] ownBlocks =
        Arrays.stream(blocks).filter(block -> differsFromBase(image, block)).toArray();
    ImageCache cache =
        new ImageCache(firstBlock, endBlock - firstBlock, ownBlocks.length, ZERO_ENTRY);
    for (int block = firstBlock; block < endBlock; block++) {
      int baseEntry = image.getBase() == null ? ZERO_ENTRY : baseCache.getEntry(block);
      cache.setEntry(block, differsFromBase(image, block) ? UNCACHED_ENTRY : baseEntry);
    }
    long firstCopy = cache.getAddress() + getTableBytes(cache.blockCount);
    byte[] buffer = new byte[COPIED_BYTES];
    for (int index = 0; index < ownBlocks.length; index++) {
      long copy = firstCopy + (long) index * STRIDE_BYTES;
      readBlock(image, ownBlocks[index], buffer);
      UNSAFE.copyMemory(buffer, Unsafe.ARRAY_BYTE_BASE_OFFSET, null, copy, COPIED_BYTES);
      cache.setEntry(ownBlocks[index], (int) ((copy - Region.IMAGES.getAddress()) >> ENTRY_SHIFT));
    }
    long ownHotCount =
        Arrays.stream(blocks, 0, hotCount).filter(it -> differsFromBase(image, it)).count();
    cache.hotStart = cache.getAddress();
    cache.hotEnd = firstCopy + ownHotCount * STRIDE_BYTES;
    return cache;
  }

  /** Caches all of an image that has no base. */
  public static ImageCache createComplete(MemoryImage image) {
    int[] blocks = IntStream.rangeClosed(0, image.getEndAddress() >> BLOCK_SHIFT).toArray();
    return create(image, blocks, 0, EMPTY);
  }

  /** Fills {@code buffer} with a block and its overhang. */
  static void readBlock(MemoryImage image, int block, byte[] buffer) {
    Arrays.fill(buffer, (byte) 0);
    image.copyRuns(block << BLOCK_SHIFT, (block << BLOCK_SHIFT) + COPIED_BYTES, buffer, 0);
  }

  int getEntry(int block) {
    long index = Math.min(Integer.toUnsignedLong(block - firstBlock), blockCount);
    return UNSAFE.getInt(getAddress() + Integer.BYTES * index);
  }

  private void setEntry(int block, int entry) {
    long index = Objects.checkIndex(block - firstBlock, blockCount);
    UNSAFE.putInt(getAddress() + Integer.BYTES * index, entry);
  }

  private static boolean differsFromBase(MemoryImage image, int block) {
    return image.hasRunIn(block << BLOCK_SHIFT, (block << BLOCK_SHIFT) + COPIED_BYTES);
  }

  private static long getTableBytes(int blockCount) {
    return VirtualMemory.roundUp(Integer.BYTES * (blockCount + 1L), 1 << ENTRY_SHIFT);
  }
}
