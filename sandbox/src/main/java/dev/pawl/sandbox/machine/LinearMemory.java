package dev.pawl.sandbox.machine;

import dev.pawl.sandbox.api.Trap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's linear memory, shared by all modules and initialised on demand like virtual memory.
 *
 * <p>A block is <em>mapped</em> when the current callback first touches it, which overwrites it
 * with the module's image. Unmapped blocks hold stale bytes of other callbacks and must never be
 * accessed. Resetting only clears the marks, so a callback costs what it touches, whatever the size
 * of the memory or the image.
 *
 * <p>Mapping a block also initialises the first {@link #OVERHANG_BYTES} of the next one, so a load
 * or store needs to check only the block in which it starts.
 */
public final class LinearMemory {
  public static final int PAGE_BYTES = 1 << 16;
  public static final int BLOCK_SHIFT = 9;
  public static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;

  public static final int OVERHANG_BYTES = Long.BYTES;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES + OVERHANG_BYTES];

  /**
   * Holds the contents instead of the array, which then only mirrors the ranges that are mapped.
   */
  public interface Backing {
    /**
     * Copies a valid range to the same indexes of {@code mirror}, and returns as {@link #map} does.
     */
    int mirrorRange(int address, int length, byte[] mirror);
  }

  private @Nullable Backing backing;
  private byte[] bytes = new byte[0];
  private boolean[] isMapped = new boolean[0];
  private int[] mappedBlocks = new int[0];
  private int mappedCount;
  private int sizeBytes;
  private MemoryImage image = MemoryImage.EMPTY;

  /** Returns the backing array, which {@link #setPageCount} and {@link #reset} may replace. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the mark of each block. Has an entry for every address below the size. */
  public boolean[] getMappedFlags() {
    return isMapped;
  }

  /** Returns the size of all its arrays. */
  public long getHeapBytes() {
    return bytes.length + isMapped.length + (long) Integer.BYTES * mappedBlocks.length;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public int getPageCount() {
    return sizeBytes / PAGE_BYTES;
  }

  @SuppressWarnings("ReferenceEquality") // Storing a reference costs a write barrier.
  public void reset(MemoryImage newImage, int pageCount) {
    for (int i = 0; i < mappedCount; i++) {
      isMapped[mappedBlocks[i]] = false;
    }
    mappedCount = 0;
    backing = null;
    if (image != newImage) {
      image = newImage;
    }
    setPageCount(pageCount);
  }

  public void setPageCount(int pageCount) {
    int newSizeBytes = pageCount * PAGE_BYTES;
    if (newSizeBytes + OVERHANG_BYTES > bytes.length) {
      // With its overhang, a power of two would take twice its size in the collector's regions.
      int capacityBytes = Math.max(pageCount, bytes.length / PAGE_BYTES * 5 / 4) * PAGE_BYTES;
      bytes = Arrays.copyOf(bytes, capacityBytes + OVERHANG_BYTES);
      isMapped = Arrays.copyOf(isMapped, (capacityBytes >> BLOCK_SHIFT) + 1);
      mappedBlocks = Arrays.copyOf(mappedBlocks, capacityBytes >> BLOCK_SHIFT);
    }
    sizeBytes = newSizeBytes;
  }

  /** Applies until the next {@link #reset}. */
  public void setBacking(Backing backing) {
    this.backing = backing;
  }

  public void checkBounds(long address, long length) {
    if (address + length > sizeBytes) {
      throw new Trap(
          "out of bounds memory access: %d bytes at address %d, memory size %d"
              .formatted(length, address, sizeBytes));
    }
  }

  /** Makes a range accessible, and returns how many blocks had to be initialised. */
  public int map(long address, long length) {
    checkBounds(address, length);
    if (length == 0) {
      return 0;
    }
    if (backing != null) {
      return backing.mirrorRange((int) address, (int) length, bytes);
    }
    int previousCount = mappedCount;
    int lastBlock = (int) (address + length - 1) >> BLOCK_SHIFT;
    for (int block = (int) address >> BLOCK_SHIFT; block <= lastBlock; block++) {
      if (!isMapped[block]) {
        mapBlock(block);
      }
    }
    return mappedCount - previousCount;
  }

  private void mapBlock(int block) {
    int start = block << BLOCK_SHIFT;
    int end = start + BLOCK_BYTES + (isMapped[block + 1] ? 0 : OVERHANG_BYTES);
    if (block > 0 && isMapped[block - 1]) {
      start += OVERHANG_BYTES;
    }
    System.arraycopy(ZEROS, 0, bytes, start, end - start);
    image.copyRuns(start, end, bytes, start);
    isMapped[block] = true;
    mappedBlocks[mappedCount++] = block;
  }

  /**
   * Returns the current contents as an image, which has the initial one as its base if {@code
   * sharesInitialImage}.
   */
  public MemoryImage captureImage(boolean sharesInitialImage) {
    image.streamRunAddresses().forEach(address -> map(address, 1));
    // A store that straddles two blocks may have written only to the overhang of the second.
    for (int block : Arrays.copyOf(mappedBlocks, mappedCount)) {
      map(Math.min((block + 1) << BLOCK_SHIFT, sizeBytes - 1), 1);
    }
    int[] blocks = Arrays.copyOf(mappedBlocks, mappedCount);
    Arrays.sort(blocks);
    return MemoryImage.capture(bytes, blocks, sharesInitialImage ? image : null);
  }
}
