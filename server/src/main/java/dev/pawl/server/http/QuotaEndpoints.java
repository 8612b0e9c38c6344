package dev.pawl.server.http;

import static dev.pawl.server.http.Route.Input.BODY;
import static dev.pawl.server.http.Route.TENANT;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.client.Admin;
import dev.pawl.protocol.CatalogRequest.Tenant;
import dev.pawl.protocol.Quotas;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Reads and changes a tenant's quotas, and the cluster's defaults. */
final class QuotaEndpoints {
  private QuotaEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of("GET", TENANT + "/quotas", binder.bindAdmin(QuotaEndpoints::getQuotas)),
        Route.of("PATCH", TENANT + "/quotas", binder.bindAdmin(QuotaEndpoints::changeQuotas))
            .withInputs(BODY)
            .allowRepeat(),
        Route.of("GET", "/v1/quotas", binder.bindAdmin(QuotaEndpoints::getDefaultQuotas)),
        Route.of("PATCH", "/v1/quotas", binder.bindAdmin(QuotaEndpoints::changeDefaultQuotas))
            .withInputs(BODY)
            .allowRepeat());
  }

  static FullHttpResponse getQuotas(Exchange exchange, Admin admin) throws IOException {
    return describeQuotas(admin.getTenant(exchange.getPathParameter("tenant")));
  }

  static FullHttpResponse changeQuotas(Exchange exchange, Admin admin) throws IOException {
    return describeQuotas(
        admin.changeQuotas(exchange.getPathParameter("tenant"), readLimits(exchange)));
  }

  static FullHttpResponse getDefaultQuotas(Exchange exchange, Admin admin) throws IOException {
    return Responses.createJson(Rows.describeQuotas(admin.getDefaultQuotas()));
  }

  static FullHttpResponse changeDefaultQuotas(Exchange exchange, Admin admin) throws IOException {
    return Responses.createJson(
        Rows.describeQuotas(admin.changeDefaultQuotas(readLimits(exchange))));
  }

  private static List<Quotas.Limit> readLimits(Exchange exchange) throws IOException {
    return JsonBodies.readObject(exchange).properties().stream()
        .map(property -> parseLimit(property.getKey(), property.getValue()))
        .toList();
  }

  private static FullHttpResponse describeQuotas(Tenant tenant) throws IOException {
    return Responses.createJson(Rows.describeQuotas(tenant.quotas()));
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
