package dev.pawl.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.values.Limits;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON objects that follow each other, as in JSON Lines, or are the elements of arrays. JSON
 * payloads lose their whitespace, but numbers keep their exact text.
 */
public final class JsonRowReader implements RowReader {
  /** Enough for the largest payload in base64. */
  private static final int MAX_STRING_CHARS = 2 * Limits.MAX_PAYLOAD_BYTES;

  /** The ends of Jackson's messages that name its settings, or repeat the location. */
  private static final Pattern PARSER_DETAILS =
      Pattern.compile("(?s)(: enable `| \\((start marker|for \\w+ starting|not recognized)).*");

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_STRING_CHARS).build())
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  private static final JsonFactory PLAIN_FACTORY =
      FACTORY
          .rebuild()
          // Without it, Jackson would decode the bytes, and report no byte offsets.
          .enable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .build();

  private final JsonParser parser;
  private final KeySource keySource;
  private final ExtraFields extraFields;
  private final Advice advice;
  private final RowBuilder builder;

  /** The whole input, if objects and arrays are copied from it instead of being encoded again. */
  private final byte @Nullable [] plainText;

  /** The key of the row that is being read, once it has been found. */
  private @Nullable String key;

  private long sequence;
  private long sequenceEpoch;

  public JsonRowReader(Reader reader, KeySource keySource, Advice advice) throws IOException {
    this(reader, keySource, ExtraFields.NONE, advice);
  }

  public JsonRowReader(Reader reader, KeySource keySource, ExtraFields extraFields, Advice advice)
      throws IOException {
    this(FACTORY.createParser(reader), null, keySource, extraFields, advice);
  }

  private JsonRowReader(
      JsonParser parser,
      byte @Nullable [] plainText,
      KeySource keySource,
      ExtraFields extraFields,
      Advice advice)
      throws IOException {
    this.parser = parser;
    this.plainText = plainText;
    this.extraFields = extraFields;
    this.keySource = keySource;
    this.advice = advice;
    builder = new RowBuilder(advice);
  }

  /**
   * Returns a faster reader, or null unless {@code text} is ASCII without escapes. It yields the
   * same rows, and refuses the same inputs, but its errors may differ.
   */
  public static @Nullable JsonRowReader tryOpenPlain(
      byte[] text, KeySource keySource, ExtraFields extraFields, Advice advice) throws IOException {
    for (byte character : text) {
      if (character <= 0 || character == '\\') {
        return null;
      }
    }
    // A shared factory would retain thousands of field names, of any length.
    return new JsonRowReader(
        PLAIN_FACTORY.copy().createParser(text), text, keySource, extraFields, advice);
  }

  @Override
  public @Nullable InputRow readRow() throws IOException {
    boolean isInsideRow = false;
    try {
      if (!advanceToRow()) {
        return null;
      }
      builder.startRow(parser.currentTokenLocation().getLineNr());
      isInsideRow = true;
      if (!parser.isExpectedStartObjectToken()) {
        throw builder.createError("expected a JSON object");
      }
      key = null;
      sequence = Sources.NO_SEQUENCE;
      sequenceEpoch = Sources.NO_SEQUENCE;
      return switch (keySource) {
        case KeySource.Envelope _ -> readEnvelope();
        case KeySource.Field field -> readRowWithKeyField(field.name());
        case KeySource.Constant constant -> finishRow(constant.key(), copyRow(null), null);
      };
    } catch (StreamConstraintsException e) {
      throw builder.createTooLarge(
          "a value is too long or too deeply nested; a payload is at most "
              + Limits.MAX_PAYLOAD_BYTES
              + " bytes");
    } catch (JsonProcessingException e) {
      if (!isInsideRow) {
        builder.startRow(parser.currentLocation().getLineNr());
      }
      throw builder.createError(builder.checkText(describeSyntaxError(e)));
    }
  }

  @Override
  public void close() throws IOException {
    builder.close();
    parser.close();
  }

  /** Omits the parser's advice on its own settings, which a user cannot change. */
  static String describeSyntaxError(JsonProcessingException error) {
    return "invalid JSON: " + PARSER_DETAILS.matcher(error.getOriginalMessage()).replaceFirst("");
  }

  /** Skips the brackets of top-level arrays, and returns whether a value follows. */
  private boolean advanceToRow() throws IOException {
    JsonToken token = parser.nextToken();
    while (token == JsonToken.END_ARRAY
        || (token == JsonToken.START_ARRAY && parser.getParsingContext().getNestingDepth() == 1)) {
      token = parser.nextToken();
    }
    return token != null;
  }

  private InputRow readEnvelope() throws IOException {
    byte[] payload = null;
    String stream = null;
    String unknownName = null;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      if (name.equals("key")) {
        readKey(name);
      } else if (name.equals(extraFields.sequencePath())) {
        sequence = readSequence(name, sequence);
      } else if (name.equals(extraFields.getEnvelopeEpochName())) {
        sequenceEpoch = readSequence(name, sequenceEpoch);
      } else if (extraFields.hasStream() && name.equals("stream")) {
        if (stream != null || !parser.hasToken(JsonToken.VALUE_STRING)) {
          throw builder.createError("field \"stream\" must appear once, as a string");
        }
        stream = parser.getText();
      } else if (extraFields.expectedStream() != null
          && name.equals("stream")
          && !parser.hasToken(JsonToken.VALUE_NULL)) {
        if (!parser.getText().equals(extraFields.expectedStream())) {
          throw builder.createError(
              "field \"stream\" differs from "
                  + extraFields.expectedStream()
                  + ", to which this input is sent");
        }
      } else if (!name.equals("payload") && !name.equals("payload_base64")) {
        if (unknownName == null && !name.equals("stream")) {
          unknownName = name;
        }
        parser.skipChildren();
      } else if (payload != null) {
        throw builder.createError("expected only one of \"payload\" and \"payload_base64\"");
      } else {
        payload = name.equals("payload") ? readPayload() : readBase64Payload();
      }
    }
    if (key == null || payload == null) {
      throw builder.createError(
          "missing field \"%s\"; %s"
              .formatted(key == null ? "key" : "payload", advice.onMissingField()));
    } else if (key.isEmpty()) {
      throw builder.createError("field \"key\" is empty");
    } else if (extraFields.hasStream() && stream == null) {
      throw builder.createError("missing field \"stream\"");
    } else if (unknownName != null) {
      throw builder.createError(
          "unknown field \"%.64s\"; a message has only \"key\", \"payload\" or \"payload_base64\", \"%s\", \"%s\" and \"stream\", so move other data into the payload"
              .formatted(
                  builder.checkText(unknownName),
                  requireNonNullElse(extraFields.sequencePath(), "sequence"),
                  extraFields.getEnvelopeEpochName()));
    }
    return finishRow(key, payload, stream);
  }

  private InputRow readRowWithKeyField(String keyField) throws IOException {
    byte[] payload = copyRow(keyField);
    if (key == null) {
      throw builder.createError("missing key field \"" + keyField + "\"");
    } else if (key.isBlank()) {
      throw builder.createError("key field \"" + keyField + "\" is empty");
    }
    return finishRow(key, payload, null);
  }

  private InputRow finishRow(String rowKey, byte[] payload, @Nullable String stream) {
    if (sequence == Sources.NO_SEQUENCE && !extraFields.isSequenceOptional()) {
      throw builder.createError("missing sequence field \"" + extraFields.sequencePath() + "\"");
    } else if (sequenceEpoch == Sources.NO_SEQUENCE && extraFields.epochPath() != null) {
      throw builder.createError("missing sequence epoch field \"" + extraFields.epochPath() + "\"");
    } else if (sequenceEpoch != Sources.NO_SEQUENCE && sequence == Sources.NO_SEQUENCE) {
      throw builder.createError("field \"sequence_epoch\" needs the field \"sequence\"");
    }
    return builder.finishRow(rowKey, payload, Math.max(sequenceEpoch, 0), sequence, stream);
  }

  /** A string is accepted too, because JavaScript's numbers have only 53 bits. */
  private long readSequence(String name, long earlierValue) throws IOException {
    if (earlierValue != Sources.NO_SEQUENCE) {
      throw builder.createError("field \"" + name + "\" appears twice");
    }
    return parser.hasToken(JsonToken.VALUE_NULL)
        ? Sources.NO_SEQUENCE
        : builder.parseSequence(name, parser.getText());
  }

  private void readKey(String name) throws IOException {
    if (key != null) {
      throw builder.createError("field \"" + name + "\" appears twice");
    } else if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.currentToken().isNumeric()) {
      throw builder.createError("field \"" + name + "\" must be a string or a number");
    }
    key = parser.getText();
  }

  private byte[] readPayload() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return builder.checkText(parser.getText()).getBytes(UTF_8);
    } else if (plainText != null && parser.currentToken().isStructStart()) {
      int start = getTokenOffset();
      parser.skipChildren();
      return removeWhitespace(plainText, start, getTokenOffset() + 1);
    }
    copyTokens();
    return builder.takeJson();
  }

  private byte[] readBase64Payload() throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw builder.createError("field \"payload_base64\" must be a string");
    }
    try {
      return Base64.getDecoder().decode(parser.getText());
    } catch (IllegalArgumentException e) {
      throw builder.createError("field \"payload_base64\" is not base64: " + e.getMessage());
    }
  }

  /** Returns the current object without whitespace, and reads its key and its sequence. */
  private byte[] copyRow(@Nullable String keyPath) throws IOException {
    int start = getTokenOffset();
    copyObject(keyPath, extraFields.sequencePath(), extraFields.epochPath());
    return plainText == null
        ? builder.takeJson()
        : removeWhitespace(plainText, start, getTokenOffset() + 1);
  }

  private int getTokenOffset() {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  /** The range must be valid JSON without escapes, so each quote starts or ends a string. */
  private static byte[] removeWhitespace(byte[] text, int start, int end) {
    byte[] json = new byte[end - start];
    int length = 0;
    boolean isInString = false;
    for (int index = start; index < end; index++) {
      byte character = text[index];
      isInString ^= character == '"';
      if (character > ' ' || isInString) {
        json[length++] = character;
      }
    }
    return length == json.length ? json : Arrays.copyOf(json, length);
  }

  /** A field's name may itself contain dots, so each name is matched against the rest of a path. */
  private void copyObject(
      @Nullable String keyPath, @Nullable String sequencePath, @Nullable String epochPath)
      throws IOException {
    JsonGenerator generator = plainText == null ? builder.getGenerator() : null;
    if (generator != null) {
      generator.writeStartObject();
    }
    for (String name; (name = parser.nextFieldName()) != null; ) {
      if (generator != null) {
        generator.writeFieldName(builder.checkText(name));
      }
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      if (name.equals(keyPath)) {
        readKey(name);
      }
      if (name.equals(sequencePath)) {
        sequence = readSequence(name, sequence);
      }
      if (name.equals(epochPath)) {
        sequenceEpoch = readSequence(name, sequenceEpoch);
      }
      String innerKeyPath = isObject ? findInnerPath(keyPath, name) : null;
      String innerSequencePath = isObject ? findInnerPath(sequencePath, name) : null;
      String innerEpochPath = isObject ? findInnerPath(epochPath, name) : null;
      if (innerKeyPath != null || innerSequencePath != null || innerEpochPath != null) {
        copyObject(innerKeyPath, innerSequencePath, innerEpochPath);
      } else if (generator != null) {
        copyTokens();
      } else {
        parser.skipChildren();
      }
    }
    if (generator != null) {
      generator.writeEndObject();
    }
  }

  /** Returns the part of {@code path} that lies inside the field {@code name}, or null. */
  private static @Nullable String findInnerPath(@Nullable String path, String name) {
    return path != null && path.startsWith(name) && path.startsWith(".", name.length())
        ? path.substring(name.length() + 1)
        : null;
  }

  private void copyTokens() throws IOException {
    JsonGenerator generator = builder.getGenerator();
    int depth = 0;
    for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
      switch (token) {
        case FIELD_NAME -> generator.writeFieldName(builder.checkText(parser.currentName()));
        case VALUE_STRING -> generator.writeString(builder.checkText(parser.getText()));
        case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
            generator.writeNumber(
                parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        default -> generator.copyCurrentEvent(parser);
      }
      builder.checkJsonSize();
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (depth == 0) {
        return;
      }
    }
  }
}
