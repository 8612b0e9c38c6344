package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.foldWord;
import static dev.pawl.bench.workload.GuestMath.getLong;
import static dev.pawl.bench.workload.GuestMath.putLong;

import org.jspecify.annotations.Nullable;

/**
 * The handler of the {@code zipf} workload in Java: the model of {@code zipf.c}, and the code that
 * a peer system runs.
 *
 * <pre>
 * payload  0: masked send time       8: 11 random words   96: u32 selector
 * state    0: 4 accumulators        32: 224 constant random bytes
 * output   0: accumulator 0          8: send time          (when selector % 100 == 0)
 * </pre>
 */
public final class ZipfHandler {
  public static final int PAYLOAD_SIZE = 100;
  public static final int STATE_SIZE = 256;

  static final int WORDS_OFFSET = 8;
  static final int WORD_COUNT = 11;
  static final int SELECTOR_OFFSET = 96;

  private static final int ACCUMULATOR_COUNT = 4;

  private ZipfHandler() {}

  /** Returns the state to which a key's first {@code payload} is applied. */
  public static byte[] createState(byte[] payload) {
    return createState(payload, STATE_SIZE);
  }

  static byte[] createState(byte[] payload, int size) {
    byte[] state = new byte[size];
    GuestMath.scrambleState(state, 0, getLong(payload, WORDS_OFFSET), 0);
    return state;
  }

  /** Updates {@code state} and returns the output, if any. */
  public static byte @Nullable [] apply(byte[] state, byte[] payload) {
    for (int index = 0; index < WORD_COUNT; index++) {
      int offset = index % ACCUMULATOR_COUNT * Long.BYTES;
      long word = getLong(payload, WORDS_OFFSET + index * Long.BYTES);
      putLong(state, offset, foldWord(getLong(state, offset), word));
    }
    if (GuestMath.getUnsignedInt(payload, SELECTOR_OFFSET) % 100 != 0) {
      return null;
    }
    byte[] output = new byte[2 * Long.BYTES];
    putLong(output, 0, getLong(state, 0));
    putLong(output, Long.BYTES, getLong(payload, 0) ^ getSendTimeMask(payload));
    return output;
  }

  /** Returns the mask that makes the send time as incompressible as the rest of the payload. */
  static long getSendTimeMask(byte[] payload) {
    return getLong(payload, WORDS_OFFSET) * GuestMath.GOLDEN_GAMMA;
  }
}
