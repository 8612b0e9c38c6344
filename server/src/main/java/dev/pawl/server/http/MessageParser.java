package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.pawl.client.Message;
import dev.pawl.input.Advice;
import dev.pawl.input.ExtraFields;
import dev.pawl.input.InputRow;
import dev.pawl.input.InputText;
import dev.pawl.input.JsonRowReader;
import dev.pawl.input.KeySource;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the body of a send, as the command line reads a file. */
final class MessageParser {
  private static final int MAX_MESSAGES = 10_000;
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final Advice ADVICE =
      new Advice(
          "the body must be UTF-8, with no unpaired surrogate",
          "a message has \"key\", and one of \"payload\" and \"payload_base64\"");

  private MessageParser() {}

  /** Returns every message, or throws a {@link PawlException} for the first invalid one. */
  static List<InputRow> parseMessages(byte[] body, KeySource keySource, ExtraFields extraFields)
      throws IOException {
    RowReader plain = JsonRowReader.tryOpenPlain(body, keySource, extraFields, ADVICE);
    if (plain != null) {
      try {
        return readMessages(plain);
      } catch (PawlException _) {
        // The general reader words every refusal, so that none depends on the body's characters.
      }
    }
    Reader text = InputText.decode(new ByteArrayInputStream(body), UTF_8);
    return readMessages(new JsonRowReader(text, keySource, extraFields, ADVICE));
  }

  private static List<InputRow> readMessages(RowReader reader) throws IOException {
    List<InputRow> messages = new ArrayList<>();
    try (reader) {
      for (InputRow row; (row = reader.readRow()) != null; ) {
        if (messages.size() == MAX_MESSAGES) {
          throw new PawlException(
              ErrorCode.TOO_LARGE, "a request may have at most " + MAX_MESSAGES + " messages");
        }
        messages.add(row);
      }
    }
    if (messages.isEmpty()) {
      throw Problems.createInvalidArgument("the body has no message");
    }
    return messages;
  }

  /** Returns the strings of a JSON array, which has at most as many as a send has messages. */
  static List<String> parseStreamPaths(byte[] body) {
    String expected = "the body must be a JSON array of at most " + MAX_MESSAGES + " strings";
    List<String> paths = new ArrayList<>();
    try (JsonParser parser =
        FACTORY.createParser(InputText.decode(new ByteArrayInputStream(body), UTF_8))) {
      if (parser.nextToken() == JsonToken.START_ARRAY) {
        while (parser.nextToken() == JsonToken.VALUE_STRING && paths.size() < MAX_MESSAGES) {
          paths.add(parser.getText());
        }
      }
      if (parser.hasToken(JsonToken.END_ARRAY) && parser.nextToken() == null) {
        return paths;
      }
    } catch (IOException e) {
      throw Problems.createInvalidArgument(expected + ": " + e.getMessage());
    }
    throw Problems.createInvalidArgument(expected);
  }

  /** Returns the parsed {@code rows} of a body with the whitespace of their JSON payloads. */
  static List<Message> restoreWhitespace(byte[] body, List<InputRow> rows) throws IOException {
    List<Message> restored = new ArrayList<>(rows.stream().map(InputRow::toMessage).toList());
    try (JsonParser parser = FACTORY.createParser(body)) {
      int index = -1;
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token == JsonToken.START_OBJECT) {
          index++;
        } else if (token == JsonToken.FIELD_NAME && parser.nextToken().isStructStart()) {
          int start = (int) parser.currentTokenLocation().getByteOffset();
          int end = (int) parser.skipChildren().currentLocation().getByteOffset();
          // A body in UTF-16 has no byte offsets.
          if (parser.currentName().equals("payload")
              && start >= 0
              && end - start <= Limits.MAX_PAYLOAD_BYTES) {
            restored.set(
                index, Message.of(rows.get(index).key(), Arrays.copyOfRange(body, start, end)));
          }
        }
      }
    }
    return restored;
  }
}
