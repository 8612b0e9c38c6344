package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getLong;
import static dev.pawl.bench.workload.GuestMath.getRandom;
import static dev.pawl.bench.workload.GuestMath.putInt;
import static dev.pawl.bench.workload.GuestMath.putLong;

/**
 * The 200-byte payload of the fleet workloads.
 *
 * <pre>
 *   0: telemetry report   112: send time   120: u32 state size   124: u32 rewrite flag
 * 128: random padding     192: nonce, which masks the first 128 bytes
 * </pre>
 */
final class FleetPayload {
  static final int SIZE = 200;
  static final int SEND_TIME_OFFSET = 112;
  static final int STATE_SIZE_OFFSET = 120;
  static final int REWRITE_FLAG_OFFSET = 124;
  static final int NONCE_OFFSET = 192;

  private static final int PADDING_OFFSET = 128;

  private FleetPayload() {}

  /** Completes and masks a {@code payload} that holds a report. */
  static void seal(
      byte[] payload, long sendTime, int stateSize, boolean rewritesState, long nonce) {
    putLong(payload, SEND_TIME_OFFSET, sendTime);
    putInt(payload, STATE_SIZE_OFFSET, stateSize);
    putInt(payload, REWRITE_FLAG_OFFSET, rewritesState ? 1 : 0);
    for (int offset = PADDING_OFFSET; offset < NONCE_OFFSET; offset += Long.BYTES) {
      putLong(payload, offset, getRandom(nonce, offset));
    }
    putLong(payload, NONCE_OFFSET, nonce);
    toggleMask(payload);
  }

  static void toggleMask(byte[] payload) {
    GuestMath.toggleMask(payload, 0, PADDING_OFFSET / Long.BYTES, getLong(payload, NONCE_OFFSET));
  }
}
