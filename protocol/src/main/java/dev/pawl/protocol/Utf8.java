package dev.pawl.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Encodes text without loss. {@link String}'s own conversions substitute a character for whatever
 * is malformed, which would merge distinct keys and names.
 */
public final class Utf8 {
  private Utf8() {}

  /** Encodes {@code text}, after {@link #requireWellFormed}. */
  public static byte[] encode(String text, String description) {
    return requireWellFormed(text, description).getBytes(UTF_8);
  }

  /**
   * Returns {@code text}, or throws {@link ErrorCode#INVALID_ARGUMENT} if it has an unpaired
   * surrogate.
   *
   * @param description names the text in the error message
   */
  public static String requireWellFormed(String text, String description) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new PawlException(
            ErrorCode.INVALID_ARGUMENT,
            "%s has the unpaired surrogate U+%X at index %d"
                .formatted(description, codePoint, index));
      }
      index += Character.charCount(codePoint);
    }
    return text;
  }
}
