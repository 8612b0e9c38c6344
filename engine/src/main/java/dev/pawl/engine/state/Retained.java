package dev.pawl.engine.state;

import org.jspecify.annotations.Nullable;

/** An output or a dead letter. Its body stays in memory only until it is stored. */
public final class Retained {
  /** What an entry costs in memory and in the store besides its body. */
  private static final int OVERHEAD_BYTES = 96;

  final long sequence;
  final int streamId;
  final boolean isDeadLetter;
  final int bodyBytes;
  byte @Nullable [] body;
  boolean isCollected;
  boolean isRemoved;

  Retained(long sequence, int streamId, boolean isDeadLetter, int bodyBytes) {
    this.sequence = sequence;
    this.streamId = streamId;
    this.isDeadLetter = isDeadLetter;
    this.bodyBytes = bodyBytes;
  }

  public long getSequence() {
    return sequence;
  }

  public int getStreamId() {
    return streamId;
  }

  /** Returns the size that counts against the tenant's quota. */
  public int getChargedBytes() {
    return bodyBytes + OVERHEAD_BYTES;
  }

  public boolean isRemoved() {
    return isRemoved;
  }
}
