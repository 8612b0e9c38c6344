package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.GuestMath.getInt;
import static dev.pawl.bench.workload.GuestMath.getLong;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The model of {@code fleet.c}.
 *
 * <pre>
 * state   0: digest of all payloads   8: detector state, masked by the digest   32: random bytes
 * output  the detector's alert, then the send time
 * </pre>
 */
final class FleetModel implements InstanceModel {
  private static final int HEADER_SIZE = Long.BYTES + DetectorModel.STATE_SIZE;
  private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;

  private final DetectorModel detector;
  private final TenantProgram program;
  private final byte[] unmasked = new byte[FleetPayload.SIZE];
  private byte[] state = {};
  private long digest;

  FleetModel(Detector detector, TenantProgram program) {
    this.detector = detector.createModel();
    this.program = program;
  }

  @Override
  public byte @Nullable [] apply(byte[] payload) {
    System.arraycopy(payload, 0, unmasked, 0, FleetPayload.SIZE);
    FleetPayload.toggleMask(unmasked);
    if (state.length == 0) {
      state = new byte[getInt(unmasked, FleetPayload.STATE_SIZE_OFFSET)];
      GuestMath.scrambleState(state, HEADER_SIZE, getLong(unmasked, FleetPayload.NONCE_OFFSET), 0);
    }
    for (int offset = 0; offset < FleetPayload.SIZE; offset += Long.BYTES) {
      if (offset != FleetPayload.SEND_TIME_OFFSET) {
        digest = GuestMath.foldWord(digest, getLong(unmasked, offset));
      }
    }
    digest = program.evaluate(digest);
    if (getInt(unmasked, FleetPayload.REWRITE_FLAG_OFFSET) != 0) {
      GuestMath.scrambleState(state, HEADER_SIZE, digest, LOW_BIT_OF_EACH_BYTE);
    }
    String alert = detector.detect(unmasked);
    if (alert == null) {
      return null;
    }
    return GuestMath.createOutput(alert, getLong(unmasked, FleetPayload.SEND_TIME_OFFSET));
  }

  @Override
  public byte[] getState() {
    Arrays.fill(state, 0, HEADER_SIZE, (byte) 0);
    detector.writeState(ByteBuffer.wrap(state).order(ByteOrder.LITTLE_ENDIAN).putLong(digest));
    GuestMath.toggleMask(state, Long.BYTES, DetectorModel.STATE_SIZE / Long.BYTES, digest);
    return state;
  }
}
