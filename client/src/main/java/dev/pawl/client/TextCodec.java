package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.MalformedDataException;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.RecordCodec;
import java.util.Base64;

/** The URL-safe text form of the records that callers store and pass back. */
final class TextCodec {
  private TextCodec() {}

  static <T> String encode(Class<T> type, T value) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(RecordCodec.encode(type, value));
  }

  static <T> T decode(Class<T> type, String text, String description) {
    try {
      return RecordCodec.decode(type, Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "malformed " + description + ": " + e.getMessage());
    }
  }
}
