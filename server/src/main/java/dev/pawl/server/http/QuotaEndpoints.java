package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.Admin;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.Quotas;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Reads and changes a tenant's quotas. */
final class QuotaEndpoints {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** A parsed tree takes many times the size of its text. */
  private static final int MAX_BODY_BYTES = 4 << 10;

  private QuotaEndpoints() {}

  static FullHttpResponse getQuotas(Exchange exchange, Admin admin) throws IOException {
    return describeQuotas(admin.getTenant(exchange.getPathParameter("tenant")));
  }

  static FullHttpResponse changeQuotas(Exchange exchange, Admin admin) throws IOException {
    List<Quotas.Limit> limits =
        parseObject(exchange.readBody()).properties().stream()
            .map(property -> parseLimit(property.getKey(), property.getValue()))
            .toList();
    return describeQuotas(admin.changeQuotas(exchange.getPathParameter("tenant"), limits));
  }

  private static FullHttpResponse describeQuotas(Tenant tenant) throws IOException {
    return Responses.createJson(Rows.describeQuotas(tenant.quotas()));
  }

  private static JsonNode parseObject(byte[] body) {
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

  private static Quotas.Limit parseLimit(String name, JsonNode value) {
    Quotas.Kind kind =
        Arrays.stream(Quotas.Kind.values())
            .filter(candidate -> candidate.getFieldName().equals(name))
            .findAny()
            .orElseThrow(() -> Problems.createInvalidArgument("there is no quota '" + name + "'"));
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw Problems.createInvalidArgument(
          name + " is " + value + ", but must be a 64-bit integer");
    }
    return new Quotas.Limit(kind, value.longValue());
  }
}
