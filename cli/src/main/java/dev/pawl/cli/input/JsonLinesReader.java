package dev.pawl.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.pawl.protocol.Limits;
import java.io.IOException;
import java.io.Reader;
import java.util.Base64;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON Lines: either envelopes of a key and a payload, or whole rows with a key field. JSON
 * payloads lose their whitespace, but numbers keep their exact text.
 */
final class JsonLinesReader implements RowReader {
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

  private final JsonParser parser;
  private final @Nullable String keyField;
  private final RowBuilder builder = new RowBuilder();
  private long previousLineNumber;

  JsonLinesReader(Reader reader, @Nullable String keyField) throws IOException {
    parser = FACTORY.createParser(reader);
    this.keyField = keyField;
  }

  @Override
  public @Nullable InputRow readRow() throws IOException {
    boolean isInsideRow = false;
    try {
      if (parser.nextToken() == null) {
        return null;
      }
      long lineNumber = parser.currentTokenLocation().getLineNr();
      builder.startRow(lineNumber);
      isInsideRow = true;
      if (!parser.isExpectedStartObjectToken() || lineNumber == previousLineNumber) {
        throw builder.createError("expected one JSON object per line");
      }
      previousLineNumber = lineNumber;
      return keyField == null ? readEnvelope() : readWholeRow(keyField);
    } catch (StreamConstraintsException e) {
      throw builder.createTooLarge(
          "a value is too long or too deeply nested; a payload is at most "
              + Limits.MAX_PAYLOAD_BYTES
              + " bytes");
    } catch (JsonProcessingException e) {
      if (!isInsideRow) {
        builder.startRow(parser.currentLocation().getLineNr());
      }
      String cause = PARSER_DETAILS.matcher(e.getOriginalMessage()).replaceFirst("");
      throw builder.createError("invalid JSON: " + builder.checkText(cause));
    }
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private InputRow readEnvelope() throws IOException {
    String key = null;
    byte[] payload = null;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      if (name.equals("key")) {
        key = readKey(name, key);
      } else if (!name.equals("payload") && !name.equals("payload_base64")) {
        parser.skipChildren();
      } else if (payload != null) {
        throw builder.createError("expected only one of \"payload\" and \"payload_base64\"");
      } else {
        payload = name.equals("payload") ? readPayload() : readBase64Payload();
      }
    }
    if (key == null || payload == null) {
      throw builder.createError(
          "missing field \"%s\"; to send whole rows, pass --key-field"
              .formatted(key == null ? "key" : "payload"));
    }
    return builder.finishRow(key, payload);
  }

  private InputRow readWholeRow(String keyField) throws IOException {
    JsonGenerator generator = builder.getGenerator();
    String key = null;
    generator.writeStartObject();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      generator.writeFieldName(builder.checkText(name));
      parser.nextToken();
      if (name.equals(keyField)) {
        key = readKey(name, key);
      }
      copyValue();
    }
    generator.writeEndObject();
    if (key == null) {
      throw builder.createError("missing key field \"" + keyField + "\"");
    }
    return builder.finishRow(key, builder.takeJson());
  }

  private String readKey(String name, @Nullable String earlierKey) throws IOException {
    if (earlierKey != null) {
      throw builder.createError("field \"" + name + "\" appears twice");
    } else if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.currentToken().isNumeric()) {
      throw builder.createError("field \"" + name + "\" must be a string or a number");
    }
    return parser.getText();
  }

  private byte[] readPayload() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return builder.checkText(parser.getText()).getBytes(UTF_8);
    }
    copyValue();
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

  private void copyValue() throws IOException {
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
