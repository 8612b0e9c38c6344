package dev.pawl.input;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Limits;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON Lines with {@code key}, {@code state_base64} and optionally {@code module_version},
 * and ignores their other fields.
 */
public final class InstanceStateReader {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(2 * Limits.MAX_STATE_BYTES).build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private InstanceStateReader() {}

  /** Passes each state to {@code action}, and returns their count. An error names its line. */
  public static long readAll(InputStream input, Consumer<InstanceState> action) throws IOException {
    try (JsonParser parser = FACTORY.createParser(input)) {
      long count = 0;
      for (InstanceState state = readNext(parser); state != null; state = readNext(parser)) {
        action.accept(state);
        count++;
      }
      return count;
    }
  }

  private static @Nullable InstanceState readNext(JsonParser parser) throws IOException {
    try {
      return parser.nextToken() == null ? null : readObject(parser);
    } catch (JsonProcessingException e) {
      throw createError(
          parser, ErrorCode.INVALID_ARGUMENT, "invalid JSON: " + e.getOriginalMessage());
    } catch (IllegalArgumentException e) {
      throw createError(
          parser, ErrorCode.INVALID_ARGUMENT, "state_base64 is not base64: " + e.getMessage());
    } catch (PawlException e) {
      throw createError(parser, e.getCode(), e.toFailure().message());
    }
  }

  private static InstanceState readObject(JsonParser parser) throws IOException {
    String key = null;
    byte[] state = null;
    int moduleVersion = PartitionRequest.UNCHECKED;
    boolean isObject = parser.isExpectedStartObjectToken();
    while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      JsonToken value = parser.nextToken();
      if (name.equals("module_version") && value != JsonToken.VALUE_NULL) {
        if (value != JsonToken.VALUE_NUMBER_INT || parser.getIntValue() < 1) {
          throw new PawlException(
              ErrorCode.INVALID_ARGUMENT, "module_version must be a positive integer");
        }
        moduleVersion = parser.getIntValue();
      } else if (value != JsonToken.VALUE_STRING) {
        parser.skipChildren();
      } else if (name.equals("key")) {
        key = parser.getText();
      } else if (name.equals("state_base64")) {
        state = Base64.getDecoder().decode(parser.getText());
      }
    }
    if (key == null || state == null) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "expected a JSON object with the strings key and state_base64");
    }
    InstanceState instance = new InstanceState(key, state, moduleVersion);
    instance.checkSize();
    return instance;
  }

  private static PawlException createError(JsonParser parser, ErrorCode code, String reason) {
    return new PawlException(code, "line " + parser.currentLocation().getLineNr() + ": " + reason);
  }
}
