package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Parses the small JSON bodies of administrative requests. */
final class JsonBodies {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** A parsed tree takes many times the size of its text. */
  private static final int MAX_BODY_BYTES = 4 << 10;

  private JsonBodies() {}

  static JsonNode readObject(Exchange exchange) throws IOException {
    byte[] body = exchange.readBody();
    String expected = "the body must be a JSON object of at most " + MAX_BODY_BYTES + " bytes";
    try {
      if (body.length <= MAX_BODY_BYTES
          && JSON.readTree(new String(body, UTF_8)) instanceof ObjectNode object) {
        return object;
      }
    } catch (JsonProcessingException e) {
      throw Problems.createInvalidArgument(expected + ": " + e.getOriginalMessage());
    }
    throw Problems.createInvalidArgument(expected);
  }

  /** Returns the object's values for {@code names}, which must be strings and its only fields. */
  static List<String> readStrings(Exchange exchange, String... names) throws IOException {
    JsonNode object = readObject(exchange);
    if (object.size() != names.length
        || !Stream.of(names).allMatch(name -> object.path(name).isTextual())) {
      throw Problems.createInvalidArgument(
          "the body must have exactly the string fields " + String.join(", ", names));
    }
    return Stream.of(names).map(name -> object.get(name).asText()).toList();
  }
}
