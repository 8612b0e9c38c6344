package dev.pawl.server.http;

import static dev.pawl.server.http.Route.STREAM;
import static dev.pawl.server.http.Route.TENANT;
import static java.util.Objects.requireNonNullElse;

import dev.pawl.client.Admin;
import dev.pawl.protocol.CatalogRequest.AuditPage;
import dev.pawl.protocol.CatalogRequest.ListAuditEntries;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.List;

/** Reads the audit log. */
final class AuditEndpoints {
  private static final String FIRST_PAGE_TOKEN = "0-0";

  private AuditEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    Route.Handler list =
        binder.bindAdmin(AuditEndpoints::listEntries, ResponseMemory.CATALOG_BYTES);
    return List.of(
        Route.of("GET", "/v1/audit", list, "page_token"),
        Route.of("GET", TENANT + "/audit", list, "page_token"),
        Route.of("GET", STREAM + "/keys/{key}/hash", binder.bindClient(AuditEndpoints::hashKey)));
  }

  private static FullHttpResponse listEntries(Exchange exchange, Admin admin) throws IOException {
    String pageToken =
        requireNonNullElse(exchange.findQueryParameter("page_token"), FIRST_PAGE_TOKEN);
    if (!pageToken.matches("[0-9]{1,10}-[0-9]{1,18}")) {
      throw Problems.createInvalidArgument("page_token is not from an earlier page");
    }
    int separatorIndex = pageToken.indexOf('-');
    ListAuditEntries request =
        new ListAuditEntries(
            exchange.findPathParameter("tenant"),
            Math.clamp(
                Long.parseLong(pageToken.substring(0, separatorIndex)), 0, Integer.MAX_VALUE),
            Long.parseLong(pageToken.substring(separatorIndex + 1)));
    AuditPage page = admin.readAuditPage(request);
    String nextPageToken =
        page.hasMore() ? page.lastTenantId() + "-" + page.entries().getLast().number() : null;
    return Responses.createJson(
        new Row()
            .add("entries", page.entries().stream().map(Rows::describeAuditEntry).toList())
            .add("next_page_token", nextPageToken));
  }

  private static void hashKey(Exchange exchange, TokenClient client) throws IOException {
    String hash =
        client
            .getClient()
            .getAdmin()
            .computeKeyHash(client.findStreamId(exchange), exchange.getPathParameter("key"));
    exchange.respond(Responses.createJson(new Row().add("key_hash", hash)));
  }
}
