package dev.pawl.server.http;

import dev.pawl.client.Admin;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.List;

/** Reads a stream's guest logs, and reads and removes its dead letters. */
final class DiagnosticEndpoints {
  private static final int MAX_LOG_LINES = 1_000;

  private DiagnosticEndpoints() {}

  static FullHttpResponse listDeadLetters(Exchange exchange, Admin admin) throws IOException {
    Admin.DeadLetterList page =
        admin.listDeadLetters(
            exchange.getPathParameter("tenant"),
            exchange.getPathParameter("stream"),
            exchange.findQueryParameter("page_token"));
    return Responses.createJson(
        new Row()
            .add("dead_letters", page.deadLetters().stream().map(Rows::describeDeadLetter).toList())
            .add("next_page_token", page.nextPageToken()));
  }

  static FullHttpResponse resubmitDeadLetter(Exchange exchange, Admin admin) {
    admin.resubmitDeadLetter(
        exchange.getPathParameter("tenant"),
        exchange.getPathParameter("stream"),
        exchange.getPathParameter("id"));
    return Responses.createEmpty();
  }

  static FullHttpResponse discardDeadLetter(Exchange exchange, Admin admin) {
    admin.discardDeadLetter(
        exchange.getPathParameter("tenant"),
        exchange.getPathParameter("stream"),
        exchange.getPathParameter("id"));
    return Responses.createEmpty();
  }

  static FullHttpResponse readLogs(Exchange exchange, Admin admin) throws IOException {
    List<LogLine> lines =
        admin.readLogs(exchange.getPathParameter("tenant"), exchange.getPathParameter("stream"));
    List<LogLine> newest = lines.subList(Math.max(0, lines.size() - MAX_LOG_LINES), lines.size());
    return Responses.createJson(
        new Row()
            .add("lines", newest.stream().map(Rows::describeLogLine).toList())
            .add("omitted_count", lines.size() - newest.size()));
  }
}
