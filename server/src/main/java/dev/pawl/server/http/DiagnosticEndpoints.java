package dev.pawl.server.http;

import static dev.pawl.server.http.ResponseMemory.PAGE_BYTES;
import static dev.pawl.server.http.ResponseMemory.REPORT_BYTES;
import static dev.pawl.server.http.Route.Input.IDEMPOTENCY_KEY;
import static dev.pawl.server.http.Route.STREAM;

import dev.pawl.client.Admin;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.Principal;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Reads a stream's guest logs, and reads and removes its dead letters. */
final class DiagnosticEndpoints {
  private static final String DEAD_LETTER = STREAM + "/dead-letters/{id}";

  private static final int MAX_LOG_LINES = 1_000;
  private static final long LISTED_ID_BYTES = 64;

  private DiagnosticEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of(
            "GET",
            STREAM + "/dead-letters",
            binder.bindAdmin(DiagnosticEndpoints::listDeadLetters, PAGE_BYTES),
            "page_token"),
        Route.of(
            "GET",
            STREAM + "/logs",
            binder.bindAdmin(DiagnosticEndpoints::readLogs, REPORT_BYTES),
            "contains"),
        Route.of(
                "POST",
                DEAD_LETTER + "/resubmit",
                binder.bindAdmin(DiagnosticEndpoints::resubmitDeadLetter))
            .allowRepeat(),
        Route.of("DELETE", DEAD_LETTER, binder.bindAdmin(DiagnosticEndpoints::discardDeadLetter))
            .allowRepeat(),
        Route.of(
                "POST",
                STREAM + "/dead-letters/resubmit-all",
                binder.bindOnce(DiagnosticEndpoints::resubmitAllDeadLetters))
            .withInputs(IDEMPOTENCY_KEY),
        Route.of(
                "POST",
                STREAM + "/dead-letters/discard-all",
                binder.bindOnce(DiagnosticEndpoints::discardAllDeadLetters))
            .withInputs(IDEMPOTENCY_KEY));
  }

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

  static FullHttpResponse resubmitAllDeadLetters(Exchange exchange, Admin admin)
      throws IOException {
    return removeAllDeadLetters(exchange, admin, /* isDiscarded= */ false);
  }

  static FullHttpResponse discardAllDeadLetters(Exchange exchange, Admin admin) throws IOException {
    return removeAllDeadLetters(exchange, admin, /* isDiscarded= */ true);
  }

  /** Lists all ids before any is used, because a resubmission may add a dead letter. */
  private static FullHttpResponse removeAllDeadLetters(
      Exchange exchange, Admin admin, boolean isDiscarded) throws IOException {
    Principal principal = exchange.getPrincipal();
    principal.requireRole(Principal.Role.ADMIN);
    String tenant = exchange.getPathParameter("tenant");
    String stream = exchange.getPathParameter("stream");
    List<String> ids = new ArrayList<>();
    admin.forEachDeadLetter(
        tenant,
        stream,
        letter -> {
          ids.add(letter.getId());
          exchange.reserveMemory(ids.size() * LISTED_ID_BYTES);
        });
    Map<String, Integer> countsByCode = new TreeMap<>();
    admin.removeDeadLetters(
        tenant,
        stream,
        ids,
        isDiscarded,
        (_, failure) -> {
          if (failure != null) {
            countsByCode.merge(failure.code().name(), 1, Integer::sum);
          }
        });
    if (!countsByCode.isEmpty()) {
      exchange.markFailedSteps();
    }
    Row failures = new Row();
    countsByCode.forEach(failures::add);
    int failedCount = countsByCode.values().stream().mapToInt(Integer::intValue).sum();
    return Responses.createJson(
        new Row().add("removed_count", ids.size() - failedCount).add("failed_counts", failures));
  }

  static FullHttpResponse readLogs(Exchange exchange, Admin admin) throws IOException {
    String text = exchange.findQueryParameter("contains");
    List<LogLine> newest = new ArrayList<>();
    AtomicInteger lineCount = new AtomicInteger();
    admin.forEachLogLine(
        exchange.getPathParameter("tenant"),
        exchange.getPathParameter("stream"),
        line -> {
          if (text != null
              && !String.join("\n", line.key(), line.module(), line.text()).contains(text)) {
            return;
          }
          newest.add(line);
          if (lineCount.incrementAndGet() % MAX_LOG_LINES == 0) {
            retainNewestLines(newest);
          }
        });
    retainNewestLines(newest);
    return Responses.createJson(
        new Row()
            .add("lines", newest.stream().map(Rows::describeLogLine).toList())
            .add("omitted_count", lineCount.get() - newest.size()));
  }

  private static void retainNewestLines(List<LogLine> lines) {
    lines.sort(Comparator.comparingLong(LogLine::timeMillis));
    lines.subList(0, Math.max(0, lines.size() - MAX_LOG_LINES)).clear();
  }
}
