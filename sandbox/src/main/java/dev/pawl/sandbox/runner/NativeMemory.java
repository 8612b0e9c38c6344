package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_BYTES;
import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_SHIFT;
import static dev.pawl.sandbox.machine.Machine.UNSAFE;

import dev.pawl.sandbox.machine.LinearMemory;
import dev.pawl.sandbox.machine.MemoryImage;
import java.util.BitSet;
import java.util.Objects;
import jdk.internal.misc.Unsafe;

/**
 * The linear memory of a native callback, as Java sees it.
 *
 * <p>Host calls are written for an array. So each range that one maps is copied to the same indexes
 * of the interpreter's array, and back when the call ends.
 */
final class NativeMemory implements LinearMemory.Backing {
  /** A host call may write only to this many of the ranges that it has mapped last. */
  private static final int MAX_OPEN_RANGE_COUNT = 8;

  private final GuestSpace space;
  private final int[] openAddresses = new int[MAX_OPEN_RANGE_COUNT];
  private final int[] openLengths = new int[MAX_OPEN_RANGE_COUNT];
  private int openCount;
  private MemoryImage image = MemoryImage.EMPTY;
  private ImageCache cache = ImageCache.EMPTY;

  /** The blocks that the current callback has mapped and the cache lacks. */
  final BitSet uncachedBlocks = new BitSet();

  NativeMemory(GuestSpace space) {
    this.space = space;
  }

  void startCallback(MemoryImage newImage, ImageCache newCache) {
    image = newImage;
    cache = newCache;
    openCount = 0;
    uncachedBlocks.clear();
    space.put(HostContext.IMAGE_TABLE, cache.getAddress());
    space.put(HostContext.IMAGE_FIRST_BLOCK, cache.firstBlock);
    space.put(HostContext.IMAGE_BLOCK_COUNT, cache.blockCount);
  }

  /** Maps a range within the memory's size, and returns how many blocks had to be initialized. */
  int mapRange(long address, long length) {
    int mappedCount = 0;
    for (long at = address & -BLOCK_BYTES; length > 0 && at < address + length; at += BLOCK_BYTES) {
      if (!space.isMapped(at)) {
        mappedCount++;
        if (!space.mapBlock((int) (at >> BLOCK_SHIFT), image, cache)) {
          uncachedBlocks.set((int) (at >> BLOCK_SHIFT));
        }
      }
    }
    return mappedCount;
  }

  @Override
  public int mirrorRange(int address, int length, byte[] mirror) {
    writeBack(mirror); // The new range may overlap one that has been written.
    int mappedCount = mapRange(address, length);
    Objects.checkFromIndexSize(address, length, mirror.length);
    UNSAFE.copyMemory(
        null, space.memory + address, mirror, Unsafe.ARRAY_BYTE_BASE_OFFSET + address, length);
    openAddresses[openCount % MAX_OPEN_RANGE_COUNT] = address;
    openLengths[openCount++ % MAX_OPEN_RANGE_COUNT] = length;
    return mappedCount;
  }

  void endHostCall(byte[] mirror) {
    writeBack(mirror);
    openCount = 0;
  }

  private void writeBack(byte[] mirror) {
    for (int index = 0; index < Math.min(openCount, MAX_OPEN_RANGE_COUNT); index++) {
      int address = openAddresses[index];
      Objects.checkFromIndexSize(address, openLengths[index], mirror.length);
      UNSAFE.copyMemory(
          mirror,
          Unsafe.ARRAY_BYTE_BASE_OFFSET + address,
          null,
          space.memory + address,
          openLengths[index]);
    }
  }
}
