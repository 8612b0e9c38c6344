package dev.pawl.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An open file. Methods block. Each write names its offset, so several threads may have writes and
 * syncs outstanding, which complete in any order.
 */
public interface FileHandle extends Closeable {
  long getSizeBytes() throws IOException;

  /** Fills {@code length} bytes of {@code target}, or fewer if the file ends; returns the count. */
  int read(long offset, byte[] target, int length) throws IOException;

  /** Returns {@code length} bytes from {@code offset}, or fewer if the file ends first. */
  default byte[] readBytes(long offset, int length) throws IOException {
    byte[] bytes = new byte[Math.clamp(getSizeBytes() - offset, 0, length)];
    int readBytes = read(offset, bytes, bytes.length);
    return readBytes == bytes.length ? bytes : Arrays.copyOf(bytes, readBytes);
  }

  /** Loads a range into the page cache. */
  void prefetch(long offset, int length) throws IOException;

  /** Writes {@code bytes}, whose position is 0, up to its limit. */
  void write(ByteBuffer bytes, long offset) throws IOException;

  void truncate(long sizeBytes) throws IOException;

  /**
   * Makes durable the writes that completed before this call. After a failure they may still be
   * readable, and yet no later sync covers them.
   */
  void sync() throws IOException;
}
