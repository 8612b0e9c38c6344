package dev.pawl.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/**
 * Converts text without loss. {@link String}'s own conversions substitute a character for whatever
 * is malformed, which would merge distinct keys and names.
 */
public final class Utf8 {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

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

  /** Decodes a range of bytes, or throws {@link MalformedDataException}. */
  public static String decode(byte[] array, int offset, int length) {
    String text = new String(array, offset, length, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return text;
    }
    ByteBuffer bytes = ByteBuffer.wrap(array, offset, length);
    try {
      return UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException e) {
      throw new MalformedDataException("invalid UTF-8 at byte " + (bytes.position() - offset));
    }
  }
}
