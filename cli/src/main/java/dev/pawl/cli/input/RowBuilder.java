package dev.pawl.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.PawlException;
import java.io.IOException;

/** Writes one row's JSON payload at a time, and checks the row's text and size. */
final class RowBuilder {
  /** Stands for bytes that do not decode. No valid text contains an unpaired surrogate. */
  static final String UNDECODABLE = "\uDFFF";

  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .rootValueSeparator((String) null)
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .build();

  /** Unlike a {@code ByteArrayOutputStream}, it takes no lock. */
  private final ByteArrayBuilder buffer = new ByteArrayBuilder();

  private final JsonGenerator generator;
  private long lineNumber;

  RowBuilder() throws IOException {
    generator = FACTORY.createGenerator(buffer);
  }

  static PawlException createError(long lineNumber, String cause) {
    return new PawlException(ErrorCode.INVALID_ARGUMENT, "line " + lineNumber + ": " + cause);
  }

  PawlException createError(String cause) {
    return createError(lineNumber, cause);
  }

  void startRow(long lineNumber) {
    this.lineNumber = lineNumber;
  }

  JsonGenerator getGenerator() {
    return generator;
  }

  /** Returns {@code text}, unless it is not valid Unicode. */
  String checkText(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        throw createError(
            "invalid text; unless the input is UTF-8, name its encoding with --encoding, such as"
                + " UTF-16 or windows-1252; export a spreadsheet as CSV first");
      }
    }
    return text;
  }

  /** Fails once the JSON written so far is too large, so that no row can exhaust the heap. */
  void checkJsonSize() {
    if (buffer.size() > Limits.MAX_PAYLOAD_BYTES) {
      throw createTooLarge("payload exceeds the limit of " + Limits.MAX_PAYLOAD_BYTES + " bytes");
    }
  }

  /** Returns and clears what the generator has written. */
  byte[] takeJson() throws IOException {
    generator.flush();
    byte[] json = buffer.toByteArray();
    buffer.reset();
    return json;
  }

  InputRow finishRow(String key, byte[] payload) {
    InputRow row = new InputRow(lineNumber, checkText(key).getBytes(UTF_8), payload);
    Failure failure = row.toMessage().checkLimits();
    if (failure != null) {
      throw createTooLarge(failure.message());
    }
    return row;
  }

  PawlException createTooLarge(String cause) {
    return new PawlException(ErrorCode.TOO_LARGE, "line " + lineNumber + ": " + cause);
  }
}
