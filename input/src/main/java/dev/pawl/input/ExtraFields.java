package dev.pawl.input;

import org.jspecify.annotations.Nullable;

/**
 * What a JSON row names besides its key and payload.
 *
 * @param sequencePath the field with the message's sequence, or null. Unless the row is a {@link
 *     KeySource.Envelope}, it may be a dotted path
 * @param hasStream whether each envelope has a {@code stream}
 */
public record ExtraFields(
    @Nullable String sequencePath, boolean isSequenceOptional, boolean hasStream) {
  public static final ExtraFields NONE = new ExtraFields(null, true, false);

  /** Every row must have a sequence at {@code path}. */
  public static ExtraFields ofSequence(String path) {
    return new ExtraFields(path, false, false);
  }
}
