package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.pawl.client.Message;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Parses the body of a send: one message object, an array of them, or one per line. */
final class MessageParser {
  private static final int MAX_MESSAGES = 10_000;

  /** The ends of Jackson's messages that name its settings. */
  private static final Pattern PARSER_DETAILS =
      Pattern.compile("(?s)(: enable `| \\((start marker|for \\w+ starting)).*");

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .build();

  private final byte[] body;
  private final JsonParser parser;
  private final List<Message> messages = new ArrayList<>();

  private MessageParser(byte[] body, JsonParser parser) {
    this.body = body;
    this.parser = parser;
  }

  /** Returns every message, or throws a {@link PawlException} for the first invalid one. */
  static List<Message> parseMessages(byte[] body) throws IOException {
    try (JsonParser parser = FACTORY.createParser(body)) {
      return new MessageParser(body, parser).readMessages();
    } catch (JsonProcessingException e) {
      String cause = PARSER_DETAILS.matcher(e.getOriginalMessage()).replaceFirst("");
      throw Problems.createInvalidArgument("the body is not UTF-8 JSON: " + cause);
    }
  }

  private List<Message> readMessages() throws IOException {
    while (parser.nextToken() != null) {
      if (parser.hasToken(JsonToken.START_ARRAY)) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          messages.add(readMessage());
        }
      } else {
        messages.add(readMessage());
      }
    }
    if (messages.isEmpty()) {
      throw Problems.createInvalidArgument("the body has no message");
    }
    return messages;
  }

  private Message readMessage() throws IOException {
    if (messages.size() == MAX_MESSAGES) {
      throw createError(ErrorCode.TOO_LARGE, "a request may have " + MAX_MESSAGES + " messages");
    }
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "expected an object");
    }
    byte[] key = null;
    byte[] payload = null;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      if (name.equals("key") && key == null) {
        key = readString(name);
      } else if (name.equals("payload") && payload == null) {
        payload = readPayload();
      } else if (name.equals("payload_base64") && payload == null) {
        payload = readBase64(name);
      } else {
        throw createError(ErrorCode.INVALID_ARGUMENT, "unknown or repeated field '" + name + "'");
      }
    }
    if (key == null || payload == null) {
      throw createError(
          ErrorCode.INVALID_ARGUMENT, "expected 'key', and one of 'payload' and 'payload_base64'");
    }
    Message message = Message.of(key, payload);
    Failure tooLarge = message.checkLimits();
    if (tooLarge != null) {
      throw createError(tooLarge.code(), tooLarge.message());
    }
    return message;
  }

  /** A string stands for its text, and any other value for its exact bytes in the body. */
  private byte[] readPayload() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return readString("payload");
    }
    if (parser.currentToken().isScalarValue()) {
      return parser.getText().getBytes(UTF_8);
    }
    int start = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren();
    return Arrays.copyOfRange(body, start, (int) parser.currentLocation().getByteOffset());
  }

  private byte[] readBase64(String name) throws IOException {
    try {
      return Base64.getDecoder().decode(readString(name));
    } catch (IllegalArgumentException e) {
      throw createError(
          ErrorCode.INVALID_ARGUMENT, "'" + name + "' is not base64: " + e.getMessage());
    }
  }

  private byte[] readString(String name) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "'" + name + "' must be a string");
    }
    String text = parser.getText();
    byte[] bytes = text.getBytes(UTF_8);
    if (!text.equals(new String(bytes, UTF_8))) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "'" + name + "' has an unpaired surrogate");
    }
    return bytes;
  }

  private PawlException createError(ErrorCode code, String cause) {
    return new PawlException(code, "message at index " + messages.size() + ": " + cause);
  }
}
