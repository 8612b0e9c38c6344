package dev.pawl.backup.repository;

import java.util.Random;

/**
 * Splits a byte stream into chunks of about 3 KiB, where a rolling hash of the last 64 bytes has
 * leading zeros. So a change, an insertion or a removal affects only the chunks around it.
 */
public final class Chunker {
  public static final int MAX_CHUNK_BYTES = 16 << 10;
  private static final int MIN_CHUNK_BYTES = 1 << 10;
  private static final int BOUNDARY_BITS = 11;
  private static final long[] BYTE_HASHES = new Random(1).longs(256).toArray();

  interface Sink {
    /** {@code buffer} is valid only during the call. */
    void addChunk(byte[] buffer, int length);
  }

  private final Sink sink;
  private final byte[] buffer = new byte[MAX_CHUNK_BYTES];
  private int length;
  private long hash;

  Chunker(Sink sink) {
    this.sink = sink;
  }

  void addBytes(byte[] bytes) {
    for (byte value : bytes) {
      buffer[length++] = value;
      hash = (hash << 1) + BYTE_HASHES[value & 0xFF];
      if ((hash >>> (Long.SIZE - BOUNDARY_BITS) == 0 && length >= MIN_CHUNK_BYTES)
          || length == MAX_CHUNK_BYTES) {
        endChunk();
      }
    }
  }

  void endChunk() {
    if (length > 0) {
      sink.addChunk(buffer, length);
      length = 0;
    }
  }
}
