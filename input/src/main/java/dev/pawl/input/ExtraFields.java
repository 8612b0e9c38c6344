package dev.pawl.input;

import org.jspecify.annotations.Nullable;

/**
 * What a JSON row names besides its key and payload.
 *
 * @param sequencePath the field with the message's sequence, or null. Unless the row is a {@link
 *     KeySource.Envelope}, it may be a dotted path
 * @param hasStream whether each envelope has a {@code stream}
 * @param expectedStream the only {@code stream} that an envelope may name, or null for any
 */
public record ExtraFields(
    @Nullable String sequencePath,
    boolean isSequenceOptional,
    boolean hasStream,
    @Nullable String expectedStream) {
  public static final ExtraFields NONE = new ExtraFields(null, true, false, null);

  /** Every row must have a sequence at {@code path}. */
  public static ExtraFields ofSequence(String path) {
    return new ExtraFields(path, false, false, null);
  }

  /** An envelope may have a {@code sequence}. */
  public static ExtraFields ofEnvelope(boolean hasStream) {
    return new ExtraFields("sequence", true, hasStream, null);
  }

  public ExtraFields withExpectedStream(@Nullable String path) {
    return new ExtraFields(sequencePath, isSequenceOptional, hasStream, path);
  }
}
