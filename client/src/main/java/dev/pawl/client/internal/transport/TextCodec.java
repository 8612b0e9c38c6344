package dev.pawl.client.internal.transport;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.Base64;
import java.util.function.Function;

/** The URL-safe text form of the records that callers store and pass back. */
public final class TextCodec {
  private TextCodec() {}

  public static <T> String encode(Class<T> type, T value) {
    return encode(RecordCodec.encode(type, value));
  }

  public static String encode(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  public static <T> T decode(Class<T> type, String text, String description) {
    return decode(text, description, bytes -> RecordCodec.decode(type, bytes));
  }

  public static <T> T decode(String text, String description, Function<byte[], T> parser) {
    try {
      return parser.apply(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "malformed " + description + ": " + e.getMessage());
    }
  }
}
