package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_BYTES;
import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_SHIFT;
import static dev.pawl.sandbox.machine.LinearMemory.OVERHANG_BYTES;
import static dev.pawl.sandbox.machine.Machine.UNSAFE;

import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.compiler.ContextLayout;
import dev.pawl.sandbox.graph.Check;
import dev.pawl.sandbox.machine.Machine;
import dev.pawl.sandbox.machine.MemoryImage;
import jdk.internal.misc.Unsafe;

/**
 * One executor's address space: a stack, the context, the linear memory with 4 GiB of inaccessible
 * space after it, and the shadow.
 *
 * <p>As in {@link LinearMemory}, a block is mapped when a callback first touches it. Unlike there,
 * all other memory is zero, because each callback starts by clearing the blocks of the last one.
 */
final class GuestSpace {
  static final int WORDS_PER_BLOCK = BLOCK_BYTES / Machine.BYTES_PER_WORD;

  /** A 32-bit index and the largest offset stay below this. */
  private static final long REACH_BYTES = (1L << 32) + (1 << 26);

  private static final long HUGE_PAGE_BYTES = VirtualMemory.HUGE_PAGE_BYTES;
  private static final long RESERVED_BYTES = 2 * (HUGE_PAGE_BYTES + REACH_BYTES + HUGE_PAGE_BYTES);

  /** Keeps a byte and its shadow in different sets of the cache. */
  private static final int SHADOW_OFFSET = 2048;

  private static final int HALF_BLOCK_BYTES = BLOCK_BYTES / 2;

  final long memory;
  private final long start;
  private final long shadow;
  private final byte[] blockBuffer = new byte[ImageCache.COPIED_BYTES];

  GuestSpace() {
    start = VirtualMemory.reserve(RESERVED_BYTES);
    memory = start + HUGE_PAGE_BYTES;
    long shadowPages = memory + REACH_BYTES + HUGE_PAGE_BYTES;
    shadow = shadowPages + SHADOW_OFFSET;
    long writableBytes = GuestRuntime.MAX_MEMORY_BYTES + VirtualMemory.PAGE_BYTES;
    long context = memory - HostContext.SIZE_BYTES;
    try {
      VirtualMemory.protect(
          context, HostContext.SIZE_BYTES + writableBytes, VirtualMemory.READ_WRITE);
      VirtualMemory.protect(shadowPages, REACH_BYTES + HUGE_PAGE_BYTES, VirtualMemory.READ);
      VirtualMemory.protect(shadowPages, writableBytes, VirtualMemory.READ_WRITE);
    } catch (VirtualMemory.UnavailableException e) {
      release();
      throw e;
    }
    // A guest can read any page of the shadow, which must not allocate a huge one.
    VirtualMemory.advise(start, RESERVED_BYTES, VirtualMemory.MADV_NOHUGEPAGE);
    VirtualMemory.advise(memory, writableBytes, VirtualMemory.MADV_HUGEPAGE);
    VirtualMemory.advise(shadowPages, writableBytes, VirtualMemory.MADV_HUGEPAGE);

    put(HostContext.SHADOW, shadow);
    put(HostContext.MODULE_TAG + Long.BYTES, CrashReports.MARKER);
    put(
        ContextLayout.STACK_LIMIT,
        memory + HostContext.STACK_TOP - ContextLayout.STACK_BUDGET_BYTES);
    put(ContextLayout.CANONICAL_NAN_64, Double.doubleToLongBits(Double.NaN));
    put(ContextLayout.CANONICAL_NAN_32, Float.floatToIntBits(Float.NaN));
    for (int offset = 0; offset < BLOCK_BYTES; offset++) {
      int accessibleBytes = Math.min(Check.MAX_BYTES, BLOCK_BYTES - offset);
      UNSAFE.putByte(memory + HostContext.SHADOW_PATTERNS + offset, (byte) accessibleBytes);
    }
  }

  /**
   * Returns the most memory that the space takes if no linear memory exceeds {@code memoryBytes}.
   */
  static long getResidentBytes(long memoryBytes) {
    return 2 * VirtualMemory.roundUp(memoryBytes + VirtualMemory.PAGE_BYTES, HUGE_PAGE_BYTES)
        + HostContext.SIZE_BYTES / 4;
  }

  void release() {
    VirtualMemory.release(start, RESERVED_BYTES);
  }

  /** {@code offset} is relative to address 0 of the linear memory. */
  long get(int offset) {
    return UNSAFE.getLong(memory + offset);
  }

  void put(int offset, long value) {
    UNSAFE.putLong(memory + offset, value);
  }

  boolean isMapped(long address) {
    return UNSAFE.getByte(shadow + address) != 0;
  }

  /** Maps an unmapped block within the memory's size, and returns whether {@code cache} had it. */
  boolean mapBlock(int block, MemoryImage image, ImageCache cache) {
    long address = (long) block << BLOCK_SHIFT;
    boolean hasPrevious = isMapped(address - 1);
    boolean hasNext = isMapped(address + BLOCK_BYTES);
    int entry = cache.getEntry(block);
    int skippedBytes = hasPrevious ? OVERHANG_BYTES : 0;
    int copiedBytes = (hasNext ? BLOCK_BYTES : ImageCache.COPIED_BYTES) - skippedBytes;
    long target = memory + address + skippedBytes;
    if (entry == ImageCache.UNCACHED_ENTRY) {
      ImageCache.readBlock(image, block, blockBuffer);
      UNSAFE.copyMemory(
          blockBuffer, Unsafe.ARRAY_BYTE_BASE_OFFSET + skippedBytes, null, target, copiedBytes);
    } else if (entry != ImageCache.ZERO_ENTRY) {
      long source = Region.IMAGES.getAddress() + ((long) entry << ImageCache.ENTRY_SHIFT);
      UNSAFE.copyMemory(source + skippedBytes, target, copiedBytes);
    }

    long mappedCount = get(HostContext.MAPPED_COUNT);
    UNSAFE.putInt(memory + HostContext.MAPPED_LIST + Integer.BYTES * mappedCount, (int) address);
    put(HostContext.MAPPED_COUNT, mappedCount + 1);
    long patterns = memory + HostContext.SHADOW_PATTERNS;
    UNSAFE.copyMemory(patterns, shadow + address, hasNext ? HALF_BLOCK_BYTES : BLOCK_BYTES);
    if (hasNext) {
      UNSAFE.copyMemory(patterns, shadow + address + HALF_BLOCK_BYTES, HALF_BLOCK_BYTES);
    }
    if (hasPrevious) {
      UNSAFE.copyMemory(patterns, shadow + address - HALF_BLOCK_BYTES, HALF_BLOCK_BYTES);
    }
    return entry != ImageCache.UNCACHED_ENTRY;
  }
}
