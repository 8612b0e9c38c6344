package dev.pawl.engine.guest;

import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.SplitMix;
import dev.pawl.protocol.wire.Bytes;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.ChaCha20ParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The random values of one callback at a time. A seed of 32 bytes gives its ChaCha20 key stream,
 * with a zero nonce and counter, as little-endian integers, and one of 8 bytes gives SplitMix64.
 * Replay depends on both. So a recorded seed gives the same values in every module version.
 */
final class GuestRandom {
  private static final String ALGORITHM = "ChaCha20";
  private static final ChaCha20ParameterSpec PARAMETERS =
      new ChaCha20ParameterSpec(new byte[12], 0);
  private static final byte[] ZERO_BLOCK = new byte[64];

  private final Cipher cipher;
  private final byte[] block = new byte[ZERO_BLOCK.length];
  private byte[] seed = Bytes.EMPTY;
  private int newSeedBytes;
  private long valueCount;
  private boolean hasSeed;

  GuestRandom() {
    try {
      cipher = Cipher.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no cipher " + ALGORITHM, e);
    }
  }

  void startCallback(boolean isSecure) {
    newSeedBytes = isSecure ? Invocation.SECURE_SEED_BYTES : Long.BYTES;
    hasSeed = false;
    restartCallback();
  }

  /** Makes the callback draw the same values again. */
  void restartCallback() {
    valueCount = 0;
  }

  /** Returns the seed that replay needs, which is empty if the callback has drawn no value. */
  byte[] getUsedSeed() {
    return valueCount == 0 ? Bytes.EMPTY : seed;
  }

  long drawValue(Invocation invocation) {
    long index = valueCount++;
    if (!hasSeed) {
      hasSeed = true;
      seed = invocation.drawSeed(newSeedBytes);
    }
    if (seed.length == Long.BYTES) {
      return SplitMix.mix(Bytes.getLong(seed, 0) + valueCount * SplitMix.INCREMENT);
    }
    int offset = (int) (index * Long.BYTES % block.length);
    if (offset == 0) {
      fillBlock(/* isFirst= */ index == 0);
    }
    return Bytes.getLong(block, offset);
  }

  private void fillBlock(boolean isFirst) {
    try {
      if (isFirst) {
        // Both modes give the key stream, but encryption refuses a key twice in a row.
        cipher.init(Cipher.DECRYPT_MODE, new SecretKeySpec(seed, ALGORITHM), PARAMETERS);
      }
      cipher.update(ZERO_BLOCK, 0, ZERO_BLOCK.length, block);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          ALGORITHM + " refuses a seed of " + seed.length + " bytes", e);
    }
  }
}
