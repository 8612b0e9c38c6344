package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.machine.Machine.UNSAFE;

import java.util.BitSet;
import jdk.internal.misc.Unsafe;

/** Address space from which the process allocates whole pages, on huge pages. Thread-safe. */
final class Region {
  /** Every address is in reach of a relative jump from every other. */
  static final Region CODE = new Region((2L << 30) - (4 << 20), VirtualMemory.READ_EXECUTE);

  static final Region IMAGES = new Region(16L << 30, VirtualMemory.READ_WRITE);

  private final long address;
  private final long sizeBytes;
  private final int protection;
  private final BitSet usedPages = new BitSet();

  /** The rest is inaccessible. A multiple of the size of a huge page. */
  private long accessibleBytes;

  private Region(long sizeBytes, int protection) {
    this.sizeBytes = sizeBytes;
    this.protection = protection;
    address = VirtualMemory.reserve(sizeBytes);
    VirtualMemory.advise(address, sizeBytes, VirtualMemory.MADV_HUGEPAGE);
  }

  long getAddress() {
    return address;
  }

  /** Returns the address of the lowest free range of {@code byteCount}. */
  synchronized long allocate(long byteCount) {
    int pageCount = countPages(byteCount);
    int firstPage = usedPages.nextClearBit(0);
    for (int next = usedPages.nextSetBit(firstPage);
        next >= 0 && next - firstPage < pageCount;
        next = usedPages.nextSetBit(firstPage)) {
      firstPage = usedPages.nextClearBit(next);
    }
    long endBytes = (long) (firstPage + pageCount) * VirtualMemory.PAGE_BYTES;
    if (endBytes > sizeBytes) {
      throw new VirtualMemory.UnavailableException("no free range of " + byteCount + " bytes");
    }
    if (endBytes > accessibleBytes) {
      long addedBytes =
          VirtualMemory.roundUp(endBytes, VirtualMemory.HUGE_PAGE_BYTES) - accessibleBytes;
      VirtualMemory.protect(address + accessibleBytes, addedBytes, protection);
      accessibleBytes += addedBytes;
    }
    usedPages.set(firstPage, firstPage + pageCount);
    return address + (long) firstPage * VirtualMemory.PAGE_BYTES;
  }

  synchronized void free(long start, long byteCount) {
    int firstPage = (int) ((start - address) / VirtualMemory.PAGE_BYTES);
    VirtualMemory.advise(start, roundToPages(byteCount), VirtualMemory.MADV_DONTNEED);
    usedPages.clear(firstPage, firstPage + countPages(byteCount));
  }

  /** Fills an allocation of code, whose pages are never writable and executable at once. */
  synchronized void writeCode(long start, byte[] bytes) {
    long byteCount = roundToPages(bytes.length);
    VirtualMemory.protect(start, byteCount, VirtualMemory.READ_WRITE);
    UNSAFE.copyMemory(bytes, Unsafe.ARRAY_BYTE_BASE_OFFSET, null, start, bytes.length);
    VirtualMemory.protect(start, byteCount, protection);
    // The change of protection has left small pages. Small modules wait until a huge page is full.
    long hugeStart = start & -VirtualMemory.HUGE_PAGE_BYTES;
    long slackBytes =
        byteCount > VirtualMemory.HUGE_PAGE_BYTES / 4 ? VirtualMemory.HUGE_PAGE_BYTES - 1 : 0;
    long hugeEnd = (start + byteCount + slackBytes) & -VirtualMemory.HUGE_PAGE_BYTES;
    if (hugeEnd > hugeStart) {
      VirtualMemory.advise(hugeStart, hugeEnd - hugeStart, VirtualMemory.MADV_COLLAPSE);
    }
  }

  static long roundToPages(long byteCount) {
    return (long) countPages(byteCount) * VirtualMemory.PAGE_BYTES;
  }

  private static int countPages(long byteCount) {
    return (int) Math.ceilDiv(Math.max(byteCount, 1), VirtualMemory.PAGE_BYTES);
  }
}
