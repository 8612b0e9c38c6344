package dev.pawl.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A message that its key and sequence identify, and that {@code relay.wat} forwards to a depot. */
public record Report(int keyIndex, int sequence) {
  private static final int PAYLOAD_BYTES = 16;
  private static final int DEPOT_COUNT = 1000;

  /** So many consecutive reports of a key go to one depot, which must apply them in order. */
  private static final int REPORTS_PER_DEPOT = 16;

  /** Takes a payload or an output. */
  public static Report decode(byte[] bytes) {
    return new Report(wrapBytes(bytes).getInt(0), wrapBytes(bytes).getInt(Integer.BYTES));
  }

  /** Returns the callback count that the instance of {@code stage}, from 0, added to an output. */
  public static int decodeCount(byte[] output, int stage) {
    return wrapBytes(output).getInt(PAYLOAD_BYTES + stage * Integer.BYTES);
  }

  /** Returns the number of the configuration with which the first stage emitted {@code output}. */
  public static int decodeConfigNumber(byte[] output) {
    return wrapBytes(output).getInt(PAYLOAD_BYTES + Integer.BYTES);
  }

  /** Returns the callback count that an instance of either stage has stored. */
  public static int decodeState(byte[] state) {
    return state.length == 0 ? 0 : wrapBytes(state).getInt(0);
  }

  public static byte[] encodeConfig(int number) {
    return wrapBytes(new byte[Integer.BYTES]).putInt(number).array();
  }

  public String getKey() {
    return History.formatKey(keyIndex);
  }

  public String getDepotKey() {
    return "depot%03d".formatted((keyIndex + sequence / REPORTS_PER_DEPOT) % DEPOT_COUNT);
  }

  public byte[] encodePayload() {
    return wrapBytes(new byte[PAYLOAD_BYTES])
        .putInt(keyIndex)
        .putInt(sequence)
        .put(getDepotKey().getBytes(UTF_8))
        .array();
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
