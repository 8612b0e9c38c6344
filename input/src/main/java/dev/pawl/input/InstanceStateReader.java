package dev.pawl.input;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.Etag;
import dev.pawl.protocol.values.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.Locale;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON Lines with {@code key}, {@code state_base64} and optionally {@code module_version} and
 * {@code etag}. The other fields of a listing describe the instance, and are ignored.
 */
public final class InstanceStateReader {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(2 * Limits.MAX_STATE_BYTES).build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private record Line(long number, InstanceState state) {}

  private InstanceStateReader() {}

  /**
   * Passes each state to {@code action} with its line number, and returns their count. An error
   * names its line.
   *
   * @param overwrites whether to drop the etags
   */
  public static long readAll(
      InputStream input, boolean overwrites, ObjLongConsumer<InstanceState> action)
      throws IOException {
    try (JsonParser parser = FACTORY.createParser(input)) {
      long count = 0;
      for (Line line; (line = readNext(parser, overwrites)) != null; count++) {
        action.accept(line.state(), line.number());
      }
      return count;
    }
  }

  private static @Nullable Line readNext(JsonParser parser, boolean overwrites) throws IOException {
    try {
      return parser.nextToken() == null
          ? null
          : new Line(parser.currentTokenLocation().getLineNr(), readObject(parser, overwrites));
    } catch (JsonProcessingException e) {
      throw createError(parser, ErrorCode.INVALID_ARGUMENT, JsonRowReader.describeSyntaxError(e));
    } catch (IllegalArgumentException e) {
      throw createError(
          parser, ErrorCode.INVALID_ARGUMENT, "state_base64 is not base64: " + e.getMessage());
    } catch (PawlException e) {
      throw createError(parser, e.getCode(), e.toFailure().message());
    }
  }

  private static InstanceState readObject(JsonParser parser, boolean overwrites)
      throws IOException {
    String key = null;
    byte[] state = null;
    String etag = null;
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
      } else if (name.toLowerCase(Locale.ROOT).contains("etag")
          && value != JsonToken.VALUE_NULL
          && !overwrites) {
        if (!name.equals("etag")) {
          throw new PawlException(
              ErrorCode.INVALID_ARGUMENT, "field \"" + name + "\" must be spelled \"etag\"");
        }
        etag = parser.getText();
        Etag.checkCondition(etag);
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
    InstanceState instance = new InstanceState(key, state, moduleVersion, etag);
    instance.checkSize();
    return instance;
  }

  private static PawlException createError(JsonParser parser, ErrorCode code, String reason) {
    return new PawlException(code, "line " + parser.currentLocation().getLineNr() + ": " + reason);
  }
}
