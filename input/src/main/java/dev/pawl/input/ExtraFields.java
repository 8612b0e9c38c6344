package dev.pawl.input;

import org.jspecify.annotations.Nullable;

/**
 * What a JSON row names besides its key and payload.
 *
 * @param sequencePath the field with the message's sequence, or null. Unless the row is a {@link
 *     KeySource.Envelope}, it may be a dotted path
 * @param epochPath likewise for its sequence epoch
 * @param hasStream whether each envelope has a {@code stream}
 * @param expectedStream the only {@code stream} that an envelope may name, or null for any
 */
public record ExtraFields(
    @Nullable String sequencePath,
    @Nullable String epochPath,
    boolean isSequenceOptional,
    boolean hasStream,
    @Nullable String expectedStream) {
  public static final ExtraFields NONE = new ExtraFields(null, null, true, false, null);

  /** Every row must have a sequence at {@code path}, and an epoch if {@code epochPath} is given. */
  public static ExtraFields ofSequence(String path, @Nullable String epochPath) {
    return new ExtraFields(path, epochPath, false, false, null);
  }

  /** An envelope may have a {@code sequence}, and with it a {@code sequence_epoch}. */
  public static ExtraFields ofEnvelope(boolean hasStream) {
    return new ExtraFields("sequence", null, true, hasStream, null);
  }

  /** Returns the field with an envelope's sequence epoch. */
  String getEnvelopeEpochName() {
    return epochPath == null ? "sequence_epoch" : epochPath;
  }

  public ExtraFields withExpectedStream(@Nullable String path) {
    return new ExtraFields(sequencePath, epochPath, isSequenceOptional, hasStream, path);
  }
}
