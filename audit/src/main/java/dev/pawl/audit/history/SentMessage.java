package dev.pawl.audit.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** One message, over all attempts to send it. Its payload starts with its id. Thread-safe. */
public final class SentMessage {
  private static final int PAYLOAD_BYTES = 64;

  public final int id;
  public final int sourceId;
  public final int keyIndex;
  public final long startNanos;
  private volatile long acknowledgedAtNanos = Interval.NEVER;
  private volatile Outcome outcome = Outcome.UNKNOWN;

  SentMessage(int id, int sourceId, int keyIndex, long startNanos) {
    this.id = id;
    this.sourceId = sourceId;
    this.keyIndex = keyIndex;
    this.startNanos = startNanos;
  }

  public static long decodeId(byte[] payload) {
    return ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }

  public String getKey() {
    return History.formatKey(keyIndex);
  }

  public byte[] encodePayload() {
    return ByteBuffer.allocate(PAYLOAD_BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(id).array();
  }

  /** Records that it has to be applied, and that this happened by {@code timeNanos}. */
  public synchronized void confirm(long timeNanos) {
    acknowledgedAtNanos = Math.min(acknowledgedAtNanos, timeNanos);
    outcome = Outcome.CONFIRMED;
  }

  public void reject() {
    outcome = Outcome.REJECTED;
  }

  public Outcome getOutcome() {
    return outcome;
  }

  public long getAcknowledgedAtNanos() {
    return acknowledgedAtNanos;
  }

  @Override
  public String toString() {
    return "message %d (source %d, %s, %s, sent at %d ns)"
        .formatted(id, sourceId, getKey(), outcome, startNanos);
  }
}
