package dev.pawl.server;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/** Reads a {@link SecureRandom} in blocks, since all loops share its lock. Not thread-safe. */
final class BufferedSecureRandom implements RandomGenerator {
  private static final int BLOCK_BYTES = 1024;

  private final SecureRandom source = new SecureRandom();
  private final byte[] bytes = new byte[BLOCK_BYTES];
  private final ByteBuffer block = ByteBuffer.wrap(bytes).position(BLOCK_BYTES);

  @Override
  public long nextLong() {
    if (!block.hasRemaining()) {
      source.nextBytes(bytes);
      block.clear();
    }
    return block.getLong();
  }
}
