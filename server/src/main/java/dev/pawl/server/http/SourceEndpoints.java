package dev.pawl.server.http;

import static dev.pawl.server.http.ResponseMemory.PAGE_BYTES;
import static dev.pawl.server.http.Route.Input.IDEMPOTENCY_KEY;
import static dev.pawl.server.http.Route.STREAM;

import dev.pawl.client.Admin;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.List;

/** Lists and deletes a stream's named sources. */
final class SourceEndpoints {
  private SourceEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of(
            "GET", STREAM + "/sources", binder.bindAdmin(SourceEndpoints::listSources, PAGE_BYTES)),
        Route.of(
                "DELETE",
                STREAM + "/sources/{source}",
                binder.bindOnce(SourceEndpoints::deleteSource),
                "by_id")
            .withInputs(IDEMPOTENCY_KEY));
  }

  static FullHttpResponse listSources(Exchange exchange, Admin admin) throws IOException {
    List<Row> rows =
        admin
            .listSources(exchange.getPathParameter("tenant"), exchange.getPathParameter("stream"))
            .stream()
            .map(Rows::describeSource)
            .toList();
    return Responses.createJson(new Row().add("sources", rows));
  }

  static FullHttpResponse deleteSource(Exchange exchange, Admin admin) {
    String tenant = exchange.getPathParameter("tenant");
    String stream = exchange.getPathParameter("stream");
    if (exchange.getBooleanParameter("by_id", false)) {
      admin.deleteSourceById(tenant, stream, exchange.getPathParameter("source"));
    } else {
      admin.deleteSource(tenant, stream, exchange.getPathParameter("source"));
    }
    return Responses.createEmpty();
  }
}
