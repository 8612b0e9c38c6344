package dev.pawl.storage.local;

import dev.pawl.storage.disk.FileSystem;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Allocates long-lived buffers for direct writes. Thread-safe.
 *
 * <p>A direct write gives the device one segment per physically contiguous piece of its buffer, and
 * a virtual disk has a cost per segment. So a large buffer is on huge pages, which can double that
 * disk's bandwidth. See journal/disk-bandwidth.md.
 */
final class WriteBuffers {
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MIN_HUGE_BUFFER_BYTES = 128 << 10;

  private WriteBuffers() {}

  /** Returns a zeroed, aligned, little-endian buffer of at least {@code sizeBytes}. */
  static ByteBuffer allocate(int sizeBytes) {
    boolean isHuge = sizeBytes >= MIN_HUGE_BUFFER_BYTES;
    int pageBytes = isHuge ? HUGE_PAGE_BYTES : FileSystem.BLOCK_BYTES;
    MemorySegment memory =
        Arena.ofAuto().allocate((long) Math.ceilDiv(sizeBytes, pageBytes) * pageBytes, pageBytes);
    if (isHuge) {
      MemoryAdvice.HUGE_PAGE.applyToRange(memory.address(), memory.byteSize());
      MemoryAdvice.COLLAPSE.applyToRange(memory.address(), memory.byteSize());
    }
    return memory.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }
}
