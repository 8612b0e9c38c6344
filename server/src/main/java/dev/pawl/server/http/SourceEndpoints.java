package dev.pawl.server.http;

import dev.pawl.client.Admin;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.List;

/** Lists and deletes a stream's named sources. */
final class SourceEndpoints {
  private SourceEndpoints() {}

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
