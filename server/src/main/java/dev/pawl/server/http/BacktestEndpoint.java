package dev.pawl.server.http;

import static dev.pawl.server.http.Route.Input.BODY;

import dev.pawl.client.Admin;
import dev.pawl.protocol.PartitionRequest.BacktestCounts;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.server.config.TimeParser;
import dev.pawl.server.rendering.BacktestRows;
import dev.pawl.server.rendering.Row;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers one backtest with its counts, and with as many of its findings as fit. */
final class BacktestEndpoint {
  private static final int MAX_LISTED_BYTES = 1 << 20;

  private final List<Row> findings = new ArrayList<>();
  private long listedBytes;
  private long omittedCount;

  private BacktestEndpoint() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of(
                "POST",
                Route.MODULE + "/backtest",
                binder.bindAdmin(
                    (exchange, admin) -> new BacktestEndpoint().backtestModule(exchange, admin),
                    ResponseMemory.REPORT_BYTES),
                "since")
            .withInputs(BODY)
            .allowRepeat());
  }

  /** Returns the query parameter {@code since}, or null. */
  static @Nullable Instant findStartTime(Exchange exchange) {
    String text = exchange.findQueryParameter("since");
    try {
      return text == null ? null : TimeParser.parsePastTime(text);
    } catch (IllegalArgumentException e) {
      throw Problems.createInvalidArgument("since " + e.getMessage());
    }
  }

  private FullHttpResponse backtestModule(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    Instant since = findStartTime(exchange);
    if (since == null) {
      throw Problems.createInvalidArgument(
          "a backtest needs the query parameter since, such as 1h");
    }
    ModuleUpload upload = ModuleUpload.read(exchange);
    BacktestCounts counts =
        admin.backtestModule(
            path.tenant(),
            path.stream(),
            path.module(),
            upload.binary(),
            upload.config(),
            since,
            this::addFinding);
    return Responses.createJson(
        BacktestRows.describeCounts(counts)
            .add("findings", findings)
            .add("omitted_finding_count", omittedCount));
  }

  private void addFinding(BacktestFinding finding) {
    if (listedBytes < MAX_LISTED_BYTES) {
      listedBytes += finding.getSizeBytes();
      findings.add(BacktestRows.describeFinding(finding));
    } else {
      omittedCount++;
    }
  }
}
