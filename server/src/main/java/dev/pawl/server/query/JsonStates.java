package dev.pawl.server.query;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Utf8;
import com.google.common.primitives.UnsignedLong;
import dev.cel.common.values.NullValue;
import dev.pawl.engine.log.Slice;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses states as UTF-8 JSON. Each method throws {@link IOException} for any other state. */
final class JsonStates {
  private static final int MAX_NESTING_DEPTH = 128;
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(createFactory())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** A factory keeps the field names that it has seen, so an instance must be short-lived. */
  private final JsonFactory factory = createFactory();

  private static JsonFactory createFactory() {
    return JsonFactory.builder()
        .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
        .disable(JsonFactory.Feature.CHARSET_DETECTION)
        .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
        .build();
  }

  /**
   * Returns the state as CEL's values. A number is a double, unless only an int or uint holds it
   * exactly.
   */
  Object readValue(Slice state) throws IOException {
    try (JsonParser parser = createParser(state)) {
      Object value = readValue(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "the state has more than one value");
      }
      return value;
    }
  }

  private JsonParser createParser(Slice state) throws IOException {
    // The parser would take an overlong sequence for its character.
    if (!Utf8.isWellFormed(state.getArray(), state.getOffset(), state.getLength())) {
      throw new JsonParseException("the state is not UTF-8");
    }
    // A script's {} is stored as no bytes, like the state of a new instance.
    JsonParser parser =
        state.getLength() == 0
            ? factory.createParser("{}")
            : factory.createParser(state.getArray(), state.getOffset(), state.getLength());
    if (parser.nextToken() == null) {
      parser.close();
      throw new JsonParseException("the state has no value");
    }
    return parser;
  }

  private static Object readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        Map<String, Object> object = new LinkedHashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          object.put(name, readValue(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        List<Object> array = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readValue(parser));
        }
        yield array;
      }
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(parser);
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> NullValue.NULL_VALUE;
    };
  }

  private static Object readNumber(JsonParser parser) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT) {
      if (parser.getNumberType() == JsonParser.NumberType.LONG) {
        long value = parser.getLongValue();
        if (value > MAX_EXACT_DOUBLE || value < -MAX_EXACT_DOUBLE) {
          return value;
        }
      } else if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
        BigInteger value = parser.getBigIntegerValue();
        if (value.signum() > 0 && value.bitLength() == Long.SIZE) {
          return UnsignedLong.valueOf(value);
        }
      }
    }
    return parser.getDoubleValue();
  }

  /**
   * Returns a JSON object that maps each of {@code paths} that the state has to its exact value.
   */
  byte[] selectFields(Slice state, List<String> paths) throws IOException {
    JsonNode root;
    try (JsonParser parser = createParser(state)) {
      root = MAPPER.readTree(parser);
    } catch (NumberFormatException e) {
      throw new IOException("an exponent is out of range", e);
    }
    ObjectNode fields = MAPPER.createObjectNode();
    for (String path : paths) {
      JsonNode value = root;
      for (String name : path.split("\\.", -1)) {
        value = value.path(name);
      }
      if (!value.isMissingNode()) {
        fields.set(path, value);
      }
    }
    return MAPPER.writeValueAsBytes(fields);
  }
}
