package dev.pawl.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.Timer;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.frames.Etag;
import dev.pawl.protocol.values.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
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

  /** A line of a listing. {@code layout} is null if the line has none. */
  public record ListedInstance(
      long lineNumber, InstanceState state, List<Timer> timers, @Nullable Integer layout) {}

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
    try (JsonParser parser = createParser(input)) {
      long count = 0;
      for (ListedInstance line;
          (line = readNext(parser, overwrites, /* isImport= */ true)) != null;
          count++) {
        action.accept(line.state(), line.lineNumber());
      }
      return count;
    }
  }

  /** Passes each line to {@code action}, with the timers and the layout that an import ignores. */
  public static void readInstances(InputStream input, Consumer<ListedInstance> action)
      throws IOException {
    try (JsonParser parser = createParser(input)) {
      for (ListedInstance line;
          (line = readNext(parser, /* overwrites= */ true, /* isImport= */ false)) != null; ) {
        action.accept(line);
      }
    }
  }

  /** Jackson's own decoder accepts overlong forms, which would merge keys. */
  private static JsonParser createParser(InputStream input) throws IOException {
    return FACTORY.createParser(InputText.decode(input, UTF_8));
  }

  private static void readTimers(JsonParser parser, List<Timer> timers) throws IOException {
    boolean isValid = parser.isExpectedStartArrayToken();
    while (isValid && parser.nextToken() == JsonToken.START_OBJECT) {
      Timer timer = readTimer(parser);
      isValid =
          timer != null
              && timers.size() < Limits.MAX_TIMERS_PER_INSTANCE
              && timers.stream().noneMatch(other -> other.id() == timer.id())
              && timers.add(timer);
    }
    if (!isValid || parser.currentToken() != JsonToken.END_ARRAY) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "timers must be an array of at most %d objects, each with its own integer id and a deadline_millis"
              .formatted(Limits.MAX_TIMERS_PER_INSTANCE));
    }
  }

  private static @Nullable Timer readTimer(JsonParser parser) throws IOException {
    Integer id = null;
    Long deadlineMillis = null;
    while (parser.nextToken() == JsonToken.FIELD_NAME
        && parser.nextToken() == JsonToken.VALUE_NUMBER_INT) {
      if (parser.currentName().equals("id")) {
        id = parser.getIntValue();
      } else if (parser.currentName().equals("deadline_millis")) {
        deadlineMillis = parser.getLongValue();
      }
    }
    return id == null || deadlineMillis == null || parser.currentToken() != JsonToken.END_OBJECT
        ? null
        : new Timer(id, deadlineMillis);
  }

  private static @Nullable ListedInstance readNext(
      JsonParser parser, boolean overwrites, boolean isImport) throws IOException {
    try {
      return parser.nextToken() == null ? null : readObject(parser, overwrites, isImport);
    } catch (JsonProcessingException e) {
      throw createError(parser, ErrorCode.INVALID_ARGUMENT, JsonRowReader.describeSyntaxError(e));
    } catch (IllegalArgumentException e) {
      throw createError(
          parser, ErrorCode.INVALID_ARGUMENT, "state_base64 is not base64: " + e.getMessage());
    } catch (PawlException e) {
      throw createError(parser, e.getCode(), e.toFailure().message());
    }
  }

  private static ListedInstance readObject(JsonParser parser, boolean overwrites, boolean isImport)
      throws IOException {
    long lineNumber = parser.currentTokenLocation().getLineNr();
    List<Timer> timers = new ArrayList<>();
    Integer layout = null;
    String key = null;
    byte[] state = null;
    String etag = null;
    int moduleVersion = PartitionRequest.UNCHECKED;
    boolean isObject = parser.isExpectedStartObjectToken();
    while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      JsonToken value = parser.nextToken();
      if (name.equals("module_version") && value != JsonToken.VALUE_NULL) {
        moduleVersion = readPositiveInteger(parser);
      } else if (!isImport && name.equals("layout") && value != JsonToken.VALUE_NULL) {
        layout = readPositiveInteger(parser);
      } else if (name.toLowerCase(Locale.ROOT).contains("etag")
          && value != JsonToken.VALUE_NULL
          && !overwrites) {
        if (!name.equals("etag")) {
          throw new PawlException(
              ErrorCode.INVALID_ARGUMENT, "field \"" + name + "\" must be spelled \"etag\"");
        }
        etag = parser.getText();
        Etag.checkCondition(etag);
      } else if (!isImport && name.equals("timers")) {
        readTimers(parser, timers);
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
    } else if (!InputText.isValid(key)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "the key is not valid UTF-8, or has an unpaired surrogate");
    }
    InstanceState instance = new InstanceState(key, state, moduleVersion, etag);
    instance.checkSize();
    return new ListedInstance(lineNumber, instance, timers, layout);
  }

  private static int readPositiveInteger(JsonParser parser) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT || parser.getIntValue() < 1) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, parser.currentName() + " must be a positive integer");
    }
    return parser.getIntValue();
  }

  private static PawlException createError(JsonParser parser, ErrorCode code, String reason) {
    return new PawlException(code, "line " + parser.currentLocation().getLineNr() + ": " + reason);
  }
}
