package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.input.Advice;
import dev.pawl.input.ExtraFields;
import dev.pawl.input.InputRow;
import dev.pawl.input.InputText;
import dev.pawl.input.JsonRowReader;
import dev.pawl.input.KeySource;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;

/** Reads the body of a send, as the command line reads a file. */
final class MessageParser {
  private static final int MAX_MESSAGES = 10_000;
  private static final Advice ADVICE =
      new Advice(
          "the body must be UTF-8, with no unpaired surrogate",
          "a message has \"key\", and one of \"payload\" and \"payload_base64\"");

  private MessageParser() {}

  /** Returns every message, or throws a {@link PawlException} for the first invalid one. */
  static List<InputRow> parseMessages(byte[] body, KeySource keySource, ExtraFields extraFields)
      throws IOException {
    List<InputRow> messages = new ArrayList<>();
    Reader text = InputText.decode(new ByteArrayInputStream(body), UTF_8);
    try (RowReader reader = new JsonRowReader(text, keySource, extraFields, ADVICE)) {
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
}
