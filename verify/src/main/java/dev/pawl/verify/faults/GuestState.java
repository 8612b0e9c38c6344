package dev.pawl.verify.faults;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The model of {@code guest.wat}. A message's payload is its sequence. */
record GuestState(long lastSequence, long count, long digest) {
  static final GuestState EMPTY = new GuestState(0, 0, 0);

  private static final int STATE_BYTES = 3 * Long.BYTES;

  /** One callback, as its output describes it. */
  record Callback(long timeMillis, long randomValue, int sequence, GuestState state) {
    static Callback decode(byte[] payload) {
      ByteBuffer buffer = wrapBytes(payload, 2 * STATE_BYTES);
      return new Callback(
          buffer.getLong(), buffer.getLong(), Math.toIntExact(buffer.getLong()), readState(buffer));
    }
  }

  static GuestState decode(byte[] state) {
    return state.length == 0 ? EMPTY : readState(wrapBytes(state, STATE_BYTES));
  }

  static byte[] encodeInput(int sequence) {
    return wrapBytes(new byte[Long.BYTES], Long.BYTES).putLong(sequence).array();
  }

  GuestState applyMessage(int sequence, long timeMillis, long randomValue) {
    return new GuestState(
        sequence,
        count + 1,
        foldValue(foldValue(foldValue(digest, timeMillis), randomValue), sequence));
  }

  private static long foldValue(long digest, long value) {
    return Long.rotateLeft((digest ^ value) * 0x2545F4914F6CDD1DL, 29);
  }

  private static GuestState readState(ByteBuffer buffer) {
    return new GuestState(buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  private static ByteBuffer wrapBytes(byte[] bytes, int expectedLength) {
    if (bytes.length != expectedLength) {
      throw new IllegalArgumentException(
          "the guest wrote %d bytes, but %d arrived".formatted(expectedLength, bytes.length));
    }
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
