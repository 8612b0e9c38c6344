package dev.pawl.server.http;

import static dev.pawl.server.http.ResponseMemory.OBJECT_BYTES;
import static dev.pawl.server.http.ResponseMemory.PAGE_BYTES;
import static dev.pawl.server.http.ResponseMemory.REPLAY_BYTES;
import static dev.pawl.server.http.Route.Input.BODY;
import static dev.pawl.server.http.Route.Input.IDEMPOTENCY_KEY;
import static dev.pawl.server.http.Route.MODULE;
import static dev.pawl.server.http.Route.STREAM;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.Admin;
import dev.pawl.client.InstanceImport;
import dev.pawl.client.RebuildSummary;
import dev.pawl.input.InstanceStateReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.NotRebuilt;
import dev.pawl.protocol.PartitionRequest.RebuildConfig;
import dev.pawl.protocol.PartitionRequest.RebuildResult;
import dev.pawl.protocol.PartitionRequest.Rebuilt;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.values.InstanceQuery;
import dev.pawl.server.rendering.QueryRows;
import dev.pawl.server.rendering.ReplayRows;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and changes the instances of a module. */
final class InstanceEndpoints {
  private static final String INSTANCE = MODULE + "/instances/{key}";

  /** Of the changed keys, and of the failures, in the answer to a rebuild of all instances. */
  private static final int MAX_LISTED_COUNT = 100;

  private InstanceEndpoints() {}

  static List<Route> createRoutes(HandlerBinder binder) {
    return List.of(
        Route.of(
            "GET",
            MODULE + "/instances",
            binder.bindAdmin(InstanceEndpoints::listInstances, PAGE_BYTES),
            "page_token",
            "where",
            "fields",
            "count"),
        Route.of(
                "POST",
                MODULE + "/instances",
                binder.bindOnce(InstanceEndpoints::importInstances),
                "overwrite")
            .withInputs(BODY, IDEMPOTENCY_KEY),
        Route.of(
                "PUT",
                INSTANCE,
                binder.bindOnce(InstanceEndpoints::putInstance),
                "if_etag",
                "if_generation",
                "if_state_sha256")
            .withInputs(BODY, IDEMPOTENCY_KEY)
            .allowRepeatIf(Route.hasParameter("if_etag").or(Route.hasParameter("if_generation"))),
        Route.of("GET", INSTANCE, binder.bindAdmin(InstanceEndpoints::getInstance, OBJECT_BYTES)),
        Route.of(
                "DELETE",
                INSTANCE,
                binder.bindAdmin(InstanceEndpoints::deleteInstance),
                "if_generation")
            .withInputs(IDEMPOTENCY_KEY)
            .allowRepeatIf(Route.hasParameter("if_generation")),
        Route.of(
                "POST",
                INSTANCE + "/reset",
                binder.bindAdmin(InstanceEndpoints::resetInstance),
                "if_generation")
            .withInputs(IDEMPOTENCY_KEY)
            .allowRepeatIf(Route.hasParameter("if_generation")),
        Route.of("DELETE", STREAM + "/keys/{key}", binder.bindOnce(InstanceEndpoints::eraseKey))
            .withInputs(IDEMPOTENCY_KEY),
        Route.of("POST", MODULE + "/migrate", binder.bindAdmin(InstanceEndpoints::migrateInstances))
            .allowRepeat(),
        Route.of("POST", MODULE + "/evict", binder.bindAdmin(InstanceEndpoints::evictInstances))
            .allowRepeat(),
        Route.of("POST", INSTANCE + "/evict", binder.bindAdmin(InstanceEndpoints::evictInstance))
            .allowRepeat(),
        Route.of(
                "POST",
                MODULE + "/rebuild",
                binder.bindAdmin(InstanceEndpoints::rebuildInstances),
                "dry_run",
                "config",
                "since")
            .allowRepeat(),
        Route.of(
                "POST",
                INSTANCE + "/rebuild",
                binder.bindAdmin(InstanceEndpoints::rebuildInstance),
                "dry_run",
                "config",
                "since")
            .allowRepeat(),
        Route.of(
            "GET",
            INSTANCE + "/replay",
            binder.bindChunked(InstanceEndpoints::replayInstance, REPLAY_BYTES),
            "verbose"),
        Route.of(
            "GET",
            MODULE + "/replay",
            binder.bindChunked(InstanceEndpoints::replayOutput, REPLAY_BYTES),
            "output_id"));
  }

  static FullHttpResponse getInstance(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    return Responses.createJson(
        Rows.describeInstance(
            admin.getInstance(
                path.tenant(), path.stream(), path.module(), exchange.getPathParameter("key"))));
  }

  static FullHttpResponse listInstances(Exchange exchange, Admin admin) throws IOException {
    String where = exchange.findQueryParameter("where");
    String fields = exchange.findQueryParameter("fields");
    if (exchange.getBooleanParameter("count", false)) {
      return countInstances(exchange, admin, where);
    } else if (where != null || fields != null) {
      return listMatches(
          exchange,
          admin,
          new InstanceQuery(where, fields == null ? List.of() : List.of(fields.split(",", -1))));
    }
    ModulePath path = ModulePath.of(exchange);
    Admin.InstanceList page =
        admin.listInstances(
            path.tenant(), path.stream(), path.module(), exchange.findQueryParameter("page_token"));
    return Responses.createJson(
        new Row()
            .add("instances", page.instances().stream().map(Rows::describeInstance).toList())
            .add("next_page_token", page.nextPageToken()));
  }

  private static FullHttpResponse countInstances(
      Exchange exchange, Admin admin, @Nullable String where) throws IOException {
    if (exchange.findQueryParameter("fields") != null
        || exchange.findQueryParameter("page_token") != null) {
      throw Problems.createInvalidArgument("count=true takes neither fields nor page_token");
    }
    ModulePath path = ModulePath.of(exchange);
    return Responses.createJson(
        QueryRows.describeSummary(
                admin.countInstances(path.tenant(), path.stream(), path.module(), where))
            .add("instances", List.of())
            .add("next_page_token", null));
  }

  private static FullHttpResponse listMatches(Exchange exchange, Admin admin, InstanceQuery query)
      throws IOException {
    ModulePath path = ModulePath.of(exchange);
    Admin.MatchList page =
        admin.listMatches(
            path.tenant(),
            path.stream(),
            path.module(),
            query,
            exchange.findQueryParameter("page_token"));
    return Responses.createJson(
        QueryRows.describeSummary(page.summary())
            .add(
                "instances",
                page.instances().stream()
                    .map(match -> QueryRows.describeMatch(query, match))
                    .toList())
            .add("next_page_token", page.nextPageToken()));
  }

  static FullHttpResponse putInstance(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    String key = exchange.getPathParameter("key");
    Long generation = findGeneration(exchange);
    String sha256 = exchange.findQueryParameter("if_state_sha256");
    String etag = exchange.findQueryParameter("if_etag");
    if (etag != null) {
      if (generation != null || sha256 != null) {
        throw Problems.createInvalidArgument("if_etag replaces if_generation and if_state_sha256");
      }
      admin.putInstanceIfEtag(
          path.tenant(), path.stream(), path.module(), key, exchange.readBody(), etag);
    } else if (sha256 == null) {
      admin.putInstance(
          path.tenant(), path.stream(), path.module(), key, exchange.readBody(), generation);
    } else if (generation == null) {
      throw Problems.createInvalidArgument("if_state_sha256 needs if_generation");
    } else {
      admin.putInstanceIfUnchanged(
          path.tenant(),
          path.stream(),
          path.module(),
          key,
          exchange.readBody(),
          generation,
          sha256);
    }
    return Responses.createEmpty();
  }

  static FullHttpResponse importInstances(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    byte[] body = exchange.readBody();
    InstanceImport states = admin.startImport(path.tenant(), path.stream(), path.module());
    boolean overwrites = exchange.getBooleanParameter("overwrite", false);
    List<Long> conflictLines = new ArrayList<>();
    states.setConflictListener(conflict -> conflictLines.add(conflict.lineNumber()));
    InstanceStateReader.readAll(
        new ByteArrayInputStream(body), overwrites, (state, _) -> states.checkLayout(state));
    InstanceStateReader.readAll(new ByteArrayInputStream(body), overwrites, states::add);
    states.finish();
    if (conflictLines.isEmpty()) {
      return Responses.createJson(new Row().add("imported_count", states.getImportedCount()));
    }
    exchange.markFailedSteps();
    return describeConflicts(
        states, conflictLines, exchange.hasHeader(SendEndpoint.IDEMPOTENCY_KEY_HEADER));
  }

  /** Without an idempotency key, a repeat would put the lines that have no etag a second time. */
  private static FullHttpResponse describeConflicts(
      InstanceImport states, List<Long> lines, boolean hasIdempotencyKey) {
    ErrorCode cause = ErrorCode.GENERATION_MISMATCH;
    HttpResponseStatus status =
        states.getImportedCount() == 0 || hasIdempotencyKey
            ? Problems.getStatus(cause)
            : Problems.UNREPEATABLE_STATUS;
    String detail =
        "the instances of conflict_lines do not match their etags, and were left unchanged; list them again, or pass overwrite=true";
    ObjectNode problem =
        states.getImportedCount() == 0
            ? Problems.describeProblem(status, cause.name(), detail)
            : Problems.describeProblem(status, "PARTIALLY_APPLIED", detail)
                .put("cause_code", cause.name());
    problem.put("imported_count", states.getImportedCount());
    lines.stream().sorted().forEach(problem.putArray("conflict_lines")::add);
    return Problems.createResponse(problem);
  }

  static FullHttpResponse resetInstance(Exchange exchange, Admin admin) {
    return changeInstance(exchange, admin, Change.RESET);
  }

  static FullHttpResponse deleteInstance(Exchange exchange, Admin admin) {
    return changeInstance(exchange, admin, Change.DELETE);
  }

  static FullHttpResponse eraseKey(Exchange exchange, Admin admin) {
    admin.eraseKey(
        exchange.getPathParameter("tenant"),
        exchange.getPathParameter("stream"),
        exchange.getPathParameter("key"));
    return Responses.createEmpty();
  }

  static FullHttpResponse migrateInstances(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    return Responses.createJson(
        Rows.describeMigration(
            admin.migrateInstances(path.tenant(), path.stream(), path.module())));
  }

  static FullHttpResponse evictInstances(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    return Responses.createJson(
        new Row()
            .add(
                "evicted_count",
                admin.evictInstances(path.tenant(), path.stream(), path.module())));
  }

  static FullHttpResponse evictInstance(Exchange exchange, Admin admin) {
    return changeInstance(exchange, admin, Change.EVICT);
  }

  static Row replayInstance(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    String key = exchange.getPathParameter("key");
    boolean isVerbose = exchange.getBooleanParameter("verbose", false);
    return describeReplay(
        key, admin.replayInstance(path.tenant(), path.stream(), path.module(), key, isVerbose));
  }

  static Row replayOutput(Exchange exchange, Admin admin) {
    ModulePath path = ModulePath.of(exchange);
    String outputId = exchange.findQueryParameter("output_id");
    if (outputId == null) {
      throw Problems.createInvalidArgument("this operation needs the query parameter output_id");
    }
    return describeReplay(
        "", admin.replayOutput(path.tenant(), path.stream(), path.module(), null, outputId));
  }

  private static Row describeReplay(String key, Replay replay) {
    return ReplayRows.describeReplay(key, replay)
        .add("steps", ReplayRows.describeReplaySteps(replay));
  }

  static FullHttpResponse rebuildInstance(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    String key = exchange.getPathParameter("key");
    return Responses.createJson(
        Rows.describeRebuilt(
            admin.rebuildInstance(
                path.tenant(),
                path.stream(),
                path.module(),
                key,
                isDryRun(exchange),
                getConfig(exchange),
                BacktestEndpoint.findStartTime(exchange))));
  }

  static FullHttpResponse rebuildInstances(Exchange exchange, Admin admin) throws IOException {
    ModulePath path = ModulePath.of(exchange);
    List<String> changedKeys = new ArrayList<>();
    List<Row> failures = new ArrayList<>();
    Consumer<RebuildResult> listResult =
        result -> {
          switch (result) {
            case Rebuilt rebuilt
                when rebuilt.isChanged() && changedKeys.size() < MAX_LISTED_COUNT ->
                changedKeys.add(rebuilt.after().key());
            case NotRebuilt refusal
                when !refusal.isAborted() && failures.size() < MAX_LISTED_COUNT ->
                failures.add(
                    new Row()
                        .add("key", refusal.key())
                        .add("code", refusal.failure().code().name())
                        .add("detail", refusal.failure().message()));
            default -> {}
          }
        };
    RebuildSummary summary =
        admin.rebuildInstances(
            path.tenant(),
            path.stream(),
            path.module(),
            isDryRun(exchange),
            getConfig(exchange),
            BacktestEndpoint.findStartTime(exchange),
            listResult);
    return Responses.createJson(
        Rows.describeRebuildSummary(summary)
            .add("changed_keys", changedKeys)
            .add("failures", failures));
  }

  private static RebuildConfig getConfig(Exchange exchange) {
    return RebuildConfig.parse(exchange.findQueryParameter("config"))
        .orElseThrow(() -> Problems.createInvalidArgument("config must be recorded or current"));
  }

  private static boolean isDryRun(Exchange exchange) {
    return exchange.getBooleanParameter("dry_run", false);
  }

  private static FullHttpResponse changeInstance(Exchange exchange, Admin admin, Change change) {
    ModulePath path = ModulePath.of(exchange);
    admin.changeInstance(
        path.tenant(),
        path.stream(),
        path.module(),
        exchange.getPathParameter("key"),
        change,
        findGeneration(exchange));
    return Responses.createEmpty();
  }

  private static @Nullable Long findGeneration(Exchange exchange) {
    String text = exchange.findQueryParameter("if_generation");
    try {
      return text == null ? null : Long.valueOf(text);
    } catch (NumberFormatException _) {
      throw Problems.createInvalidArgument("if_generation '" + text + "' is not an integer");
    }
  }
}
