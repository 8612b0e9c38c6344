package dev.pawl.storage.simulated;

import dev.pawl.storage.disk.FileSystem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A file's bytes. A page is never modified, so copies share it. An absent page has zeros. */
final class Pages {
  static final int PAGE_BYTES = FileSystem.BLOCK_BYTES;
  private static final byte[] ZEROS = new byte[PAGE_BYTES];

  private final List<byte[]> pages = new ArrayList<>();
  private long sizeBytes;

  Pages copy() {
    Pages copy = new Pages();
    copy.pages.addAll(pages);
    copy.sizeBytes = sizeBytes;
    return copy;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  byte[] getPage(int index) {
    return index < pages.size() ? pages.get(index) : ZEROS;
  }

  /** Replaces a page, and extends the file to at least {@code minSizeBytes}. */
  void setPage(int index, byte[] page, long minSizeBytes) {
    while (pages.size() <= index) {
      pages.add(ZEROS);
    }
    pages.set(index, page);
    sizeBytes = Math.max(sizeBytes, minSizeBytes);
  }

  void resize(long newSizeBytes) {
    int index = (int) (newSizeBytes / PAGE_BYTES);
    if (newSizeBytes < sizeBytes && index < pages.size()) {
      byte[] keptBytes = Arrays.copyOf(pages.get(index), (int) (newSizeBytes % PAGE_BYTES));
      pages.subList(index, pages.size()).clear();
      pages.add(Arrays.copyOf(keptBytes, PAGE_BYTES));
    }
    sizeBytes = newSizeBytes;
  }

  int read(long offset, byte[] target, int maxLength) {
    int length = Math.clamp(sizeBytes - offset, 0, maxLength);
    for (int copiedBytes = 0; copiedBytes < length; ) {
      long position = offset + copiedBytes;
      int start = (int) (position % PAGE_BYTES);
      int count = Math.min(PAGE_BYTES - start, length - copiedBytes);
      System.arraycopy(getPage((int) (position / PAGE_BYTES)), start, target, copiedBytes, count);
      copiedBytes += count;
    }
    return length;
  }

  void flipBit(long bitOffset) {
    long offset = bitOffset / Byte.SIZE;
    int index = (int) (offset / PAGE_BYTES);
    byte[] page = getPage(index).clone();
    page[(int) (offset % PAGE_BYTES)] ^= (byte) (1 << (bitOffset % Byte.SIZE));
    setPage(index, page, 0);
  }
}
