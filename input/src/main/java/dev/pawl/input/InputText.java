package dev.pawl.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;
import java.util.stream.Stream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** Turns an input's bytes into text. */
public final class InputText {
  /**
   * Stands for bytes that do not decode, so that the error can name their row. No valid text
   * contains an unpaired surrogate.
   */
  private static final String UNDECODABLE = "\uDFFF";

  private static final ByteOrderMark GZIP_SIGNATURE = new ByteOrderMark("gzip", 0x1f, 0x8b);

  private InputText() {}

  /** Decodes as the byte order mark says or, without one, as {@code defaultCharset}. */
  public static Reader decode(InputStream input, Charset defaultCharset) throws IOException {
    BOMInputStream stream =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(
                GZIP_SIGNATURE,
                ByteOrderMark.UTF_8,
                ByteOrderMark.UTF_16LE,
                ByteOrderMark.UTF_16BE,
                ByteOrderMark.UTF_32LE,
                ByteOrderMark.UTF_32BE)
            .get();
    if (stream.hasBOM(GZIP_SIGNATURE)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the input is compressed with gzip; decompress it first");
    }
    Charset charset =
        stream.hasBOM() ? Charset.forName(stream.getBOMCharsetName()) : defaultCharset;
    return new InputStreamReader(
        stream,
        charset
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(UNDECODABLE));
  }

  /** Converts text that starts with a byte order mark of UTF-16. Returns other bytes unchanged. */
  public static byte[] convertUtf16ToUtf8(byte[] bytes) {
    boolean isUtf16 =
        Stream.of(ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .anyMatch(mark -> Arrays.equals(mark.getBytes(), Arrays.copyOf(bytes, mark.length())));
    return isUtf16 ? new String(bytes, UTF_16).getBytes(UTF_8) : bytes;
  }

  /** Returns whether {@code text} has no undecodable byte and no unpaired surrogate. */
  static boolean isValid(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        return false;
      }
    }
    return true;
  }
}
