package dev.pawl.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Limits;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes one row's JSON payload at a time, and checks the row's text and size. */
final class RowBuilder implements Closeable {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .rootValueSeparator((String) null)
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .build();

  /** Unlike a {@code ByteArrayOutputStream}, it takes no lock. */
  private final ByteArrayBuilder buffer = new ByteArrayBuilder();

  private final JsonGenerator generator;
  private final Advice advice;
  private long lineNumber;
  private long rowCount;
  private long lastRowLineNumber;
  private long lastSequence;

  RowBuilder(Advice advice) throws IOException {
    this.advice = advice;
    generator = FACTORY.createGenerator(buffer);
  }

  void startRow(long lineNumber) {
    this.lineNumber = lineNumber;
  }

  JsonGenerator getGenerator() {
    return generator;
  }

  /** Returns {@code text}, unless it is not valid Unicode. */
  String checkText(String text) {
    if (!InputText.isValid(text)) {
      throw createError("invalid text; " + advice.onInvalidText());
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

  InputRow finishRow(
      String key,
      byte[] payload,
      long sequenceEpoch,
      long messageSequence,
      @Nullable String stream) {
    long sequence = Math.max(lineNumber, lastSequence + 1);
    InputRow row =
        new InputRow(
            lineNumber,
            sequence,
            checkText(key).getBytes(UTF_8),
            payload,
            false,
            sequenceEpoch,
            messageSequence,
            stream);
    Failure failure = row.toMessage().checkLimits();
    if (failure != null) {
      throw createTooLarge(failure.message());
    }
    rowCount++;
    lastRowLineNumber = lineNumber;
    lastSequence = sequence;
    return row;
  }

  /** Parses the text of the field or column {@code name} as a message's sequence or its epoch. */
  long parseSequence(String name, String text) {
    try {
      if (!text.isEmpty() && hasOnlyDigits(text)) {
        return Long.parseLong(text);
      }
    } catch (NumberFormatException e) {
      // The value has more than 63 bits.
    }
    throw createError(
        "field \"%s\" must be an integer from 0 to %d".formatted(name, Long.MAX_VALUE));
  }

  private static boolean hasOnlyDigits(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }

  PawlException createError(String cause) {
    return new PawlException(ErrorCode.INVALID_ARGUMENT, describePosition() + ": " + cause);
  }

  PawlException createTooLarge(String cause) {
    return new PawlException(ErrorCode.TOO_LARGE, describePosition() + ": " + cause);
  }

  @Override
  public void close() throws IOException {
    generator.close();
  }

  private String describePosition() {
    return lineNumber == lastRowLineNumber
        ? "line " + lineNumber + ", message at index " + rowCount
        : "line " + lineNumber;
  }
}
