package dev.pawl.engine.state;

import dev.pawl.engine.log.Slice;
import org.jspecify.annotations.Nullable;

/** An output or a dead letter, ordered by sequence. Its body is in memory until it is stored. */
public final class Retained implements Comparable<Retained> {
  /** The module id of an output, and of a dead letter that format 1 stored. */
  public static final int UNKNOWN_MODULE_ID = 0;

  /** What an entry costs in memory and in the store besides its body. */
  public static final int OVERHEAD_BYTES = 96;

  public final long sequence;

  /** Below {@link #sequence} only in a {@linkplain #createSpan span}. */
  final long firstSequence;

  public final int streamId;
  public final boolean isDeadLetter;
  final int bodyBytes;
  public final int moduleId;
  final @Nullable Slice body;

  Retained(long sequence, int streamId, boolean isDeadLetter, int bodyBytes, int moduleId) {
    this(sequence, sequence, streamId, isDeadLetter, bodyBytes, moduleId, null);
  }

  Retained(long sequence, int streamId, boolean isDeadLetter, Slice body, int moduleId) {
    this(sequence, sequence, streamId, isDeadLetter, body.getLength(), moduleId, body);
  }

  private Retained(
      long firstSequence,
      long sequence,
      int streamId,
      boolean isDeadLetter,
      int bodyBytes,
      int moduleId,
      @Nullable Slice body) {
    this.firstSequence = firstSequence;
    this.sequence = sequence;
    this.streamId = streamId;
    this.isDeadLetter = isDeadLetter;
    this.bodyBytes = bodyBytes;
    this.moduleId = moduleId;
    this.body = body;
  }

  /** Returns this entry as an index has it, so that it keeps no block in memory. */
  public Retained withoutBody() {
    return new Retained(sequence, streamId, isDeadLetter, bodyBytes, moduleId);
  }

  /** Returns a value to search a queue with. */
  static Retained createProbe(int streamId, long sequence) {
    return new Retained(sequence, streamId, false, 0, UNKNOWN_MODULE_ID);
  }

  /** Returns a value that stands for the entries from {@code firstSequence} to this one. */
  Retained createSpan(long firstSequence) {
    return new Retained(
        firstSequence, sequence, streamId, isDeadLetter, 0, UNKNOWN_MODULE_ID, null);
  }

  public long getSequence() {
    return sequence;
  }

  public int getStreamId() {
    return streamId;
  }

  /** Returns the module whose callback trapped, or {@link #UNKNOWN_MODULE_ID}. */
  public int getModuleId() {
    return moduleId;
  }

  /** Returns the size that counts against the tenant's quota. */
  public int getChargedBytes() {
    return bodyBytes + OVERHEAD_BYTES;
  }

  @Override
  public int compareTo(Retained other) {
    return sequence < other.firstSequence ? -1 : firstSequence > other.sequence ? 1 : 0;
  }
}
