package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.Base64;
import java.util.function.Function;

/** The URL-safe text form of the records that callers store and pass back. */
final class TextCodec {
  private TextCodec() {}

  static <T> String encode(Class<T> type, T value) {
    return encode(RecordCodec.encode(type, value));
  }

  static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  static <T> T decode(Class<T> type, String text, String description) {
    return decode(text, description, bytes -> RecordCodec.decode(type, bytes));
  }

  static <T> T decode(String text, String description, Function<byte[], T> parser) {
    try {
      return parser.apply(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "malformed " + description + ": " + e.getMessage());
    }
  }
}
