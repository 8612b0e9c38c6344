package dev.pawl.server.http;

import static dev.pawl.server.http.ResponseMemory.CATALOG_BYTES;
import static dev.pawl.server.http.ResponseMemory.OBJECT_BYTES;
import static dev.pawl.server.http.ResponseMemory.PAGE_BYTES;
import static dev.pawl.server.http.ResponseMemory.REPLAY_BYTES;
import static dev.pawl.server.http.ResponseMemory.REPORT_BYTES;
import static dev.pawl.server.http.Route.Input.BODY;
import static dev.pawl.server.http.Route.Input.IDEMPOTENCY_KEY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.pawl.client.Admin;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.node.Definitions;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.server.config.Pools;
import dev.pawl.server.console.ConsoleFile;
import dev.pawl.server.core.Authentication;
import dev.pawl.server.core.Node;
import dev.pawl.server.http.metrics.Metrics;
import dev.pawl.server.http.metrics.ReplicaSampler;
import dev.pawl.server.http.metrics.UsageMetrics;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes requests. Those under {@code /v1} go to the cluster with the id of the caller's token, so
 * this package decides no permission but those for sends and metrics. Thread-safe.
 */
final class Api {
  private static final Logger LOG = LoggerFactory.getLogger(Api.class);
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_OTHER_HOST_COUNT = 3;
  private static final String TENANT = "/v1/tenants/{tenant}";
  private static final String STREAM = TENANT + "/streams/{stream}";
  private static final String DEAD_LETTER = STREAM + "/dead-letters/{id}";
  private static final String NODE = "/v1/nodes/{id}";
  private static final String SUBSCRIPTION = "/subscriptions/{subscription}";
  private static final String MODULE = STREAM + "/modules/{module}";
  private static final String INSTANCE = MODULE + "/instances/{key}";

  /** A handler that calls the cluster. */
  private interface ClientHandler {
    void handle(Exchange exchange, TokenClient client) throws IOException;
  }

  /** A handler that calls the cluster's {@link Admin}, and has a complete response. */
  private interface AdminHandler {
    FullHttpResponse handle(Exchange exchange, Admin admin) throws IOException;
  }

  private final Node node;
  private final GatewayClient gateway;
  private final ReplicaSampler sampler;
  private final Metrics metrics;
  private final ResponseMemory responses;
  private final List<Route> routes;

  Api(Node node, GatewayClient gateway, ReplicaSampler sampler, Metrics metrics, Pools pools) {
    this.node = node;
    this.gateway = gateway;
    this.sampler = sampler;
    this.metrics = metrics;
    responses = new ResponseMemory(pools.httpResponses());
    OutputEndpoints outputs = new OutputEndpoints(pools);
    routes =
        List.of(
            Route.of("POST", "/v1/messages", bindSend(SendEndpoint::sendToStreams))
                .withInputs(BODY),
            Route.of("POST", "/v1/stream-ids", bindClient(SendEndpoint::findStreamIds))
                .withInputs(BODY)
                .allowRepeat(),
            Route.of(
                    "POST",
                    STREAM + "/messages",
                    bindSend(SendEndpoint::sendMessages),
                    "key_field",
                    "sequence_field",
                    "sequence_epoch_field")
                .withInputs(BODY, IDEMPOTENCY_KEY),
            Route.of(
                "GET",
                STREAM + "/outputs",
                bindClient(outputs::streamOutputs),
                "subscription",
                "shard",
                "follow"),
            Route.of(
                "GET",
                "/v1/outputs",
                bindClient(outputs::streamOutputs),
                "subscription",
                "shard",
                "follow"),
            Route.of(
                "GET", "/v1/subscriptions", bindClient(SubscriptionEndpoints::listSubscriptions)),
            Route.of(
                "GET",
                STREAM + "/subscriptions",
                bindClient(SubscriptionEndpoints::listSubscriptions)),
            Route.of(
                    "PUT",
                    "/v1" + SUBSCRIPTION,
                    bindClient(SubscriptionEndpoints::createSubscription),
                    "replace_default")
                .allowRepeat(),
            Route.of(
                    "PUT",
                    STREAM + SUBSCRIPTION,
                    bindClient(SubscriptionEndpoints::createSubscription),
                    "replace_default")
                .allowRepeat(),
            Route.of(
                "DELETE",
                "/v1" + SUBSCRIPTION,
                bindClient(SubscriptionEndpoints::deleteSubscription),
                "discard_unread",
                "change_id"),
            Route.of(
                "DELETE",
                STREAM + SUBSCRIPTION,
                bindClient(SubscriptionEndpoints::deleteSubscription),
                "discard_unread",
                "change_id"),
            Route.of(
                    "PUT",
                    "/v1" + SUBSCRIPTION + "/cursor",
                    bindClient(SubscriptionEndpoints::commitCursor))
                .withInputs(BODY)
                .allowRepeat(),
            Route.of(
                    "PUT",
                    STREAM + SUBSCRIPTION + "/cursor",
                    bindClient(SubscriptionEndpoints::commitCursor))
                .withInputs(BODY)
                .allowRepeat(),
            Route.of(
                "GET",
                MODULE + "/instances",
                bindAdmin(InstanceEndpoints::listInstances, PAGE_BYTES),
                "page_token"),
            Route.of(
                    "POST",
                    MODULE + "/instances",
                    bindOnce(InstanceEndpoints::importInstances),
                    "overwrite")
                .withInputs(BODY, IDEMPOTENCY_KEY),
            Route.of(
                    "PUT",
                    INSTANCE,
                    bindOnce(InstanceEndpoints::putInstance),
                    "if_etag",
                    "if_generation",
                    "if_state_sha256")
                .withInputs(BODY, IDEMPOTENCY_KEY)
                .allowRepeatIf(hasParameter("if_etag").or(hasParameter("if_generation"))),
            Route.of("GET", INSTANCE, bindAdmin(InstanceEndpoints::getInstance, OBJECT_BYTES)),
            Route.of(
                    "DELETE",
                    INSTANCE,
                    bindAdmin(InstanceEndpoints::deleteInstance),
                    "if_generation")
                .withInputs(IDEMPOTENCY_KEY)
                .allowRepeatIf(hasParameter("if_generation")),
            Route.of(
                    "POST",
                    INSTANCE + "/reset",
                    bindAdmin(InstanceEndpoints::resetInstance),
                    "if_generation")
                .withInputs(IDEMPOTENCY_KEY)
                .allowRepeatIf(hasParameter("if_generation")),
            Route.of(
                "GET",
                STREAM + "/dead-letters",
                bindAdmin(DiagnosticEndpoints::listDeadLetters, PAGE_BYTES),
                "page_token"),
            Route.of(
                "GET", STREAM + "/sources", bindAdmin(SourceEndpoints::listSources, PAGE_BYTES)),
            Route.of(
                    "DELETE",
                    STREAM + "/sources/{source}",
                    bindOnce(SourceEndpoints::deleteSource),
                    "by_id")
                .withInputs(IDEMPOTENCY_KEY),
            Route.of("DELETE", STREAM + "/keys/{key}", bindOnce(InstanceEndpoints::eraseKey))
                .withInputs(IDEMPOTENCY_KEY),
            Route.of(
                "GET",
                STREAM + "/logs",
                bindAdmin(DiagnosticEndpoints::readLogs, REPORT_BYTES),
                "contains"),
            Route.of("GET", "/v1/cluster", bindClient(ClusterEndpoints::getCluster)),
            Route.of("POST", "/v1/cluster/accept-time", bindClient(ClusterEndpoints::acceptTime))
                .allowRepeat(),
            Route.of(
                    "POST",
                    "/v1/cluster/upgrade",
                    bindClient(ClusterEndpoints::upgradeCluster),
                    "disconnect_old_clients")
                .allowRepeat(),
            Route.of(
                    "POST",
                    "/v1/cluster/partitions",
                    bindClient(ClusterEndpoints::addPartitions),
                    "total")
                .allowRepeat(),
            Route.of("GET", "/v1/traffic", bindClient(ClusterEndpoints::measureTraffic)),
            Route.of("GET", "/v1/caller", this::getCaller),
            Route.of("POST", "/v1/change-ids", bindAdmin(this::createChangeId)).allowRepeat(),
            Route.of("GET", "/v1/tenants", bindAdmin(CatalogEndpoints::listTenants, CATALOG_BYTES)),
            Route.of("GET", TENANT, bindAdmin(CatalogEndpoints::getTenant, OBJECT_BYTES)),
            Route.of("PUT", TENANT, bindAdmin(CatalogEndpoints::createTenant)).allowRepeat(),
            Route.of("DELETE", TENANT, bindAdmin(CatalogEndpoints::removeTenant), "change_id"),
            Route.of(
                "POST",
                TENANT + "/accept-loss",
                bindAdmin(CatalogEndpoints::acceptLoss),
                "change_id"),
            Route.of("GET", TENANT + "/quotas", bindAdmin(QuotaEndpoints::getQuotas)),
            Route.of("PATCH", TENANT + "/quotas", bindAdmin(QuotaEndpoints::changeQuotas))
                .withInputs(BODY)
                .allowRepeat(),
            Route.of(
                "POST",
                TENANT + "/tokens",
                bindAdmin(CatalogEndpoints::createToken),
                "role",
                "expires_in_seconds",
                "change_id"),
            Route.of("DELETE", "/v1/tokens/{id}", bindAdmin(CatalogEndpoints::revokeToken))
                .allowRepeat(),
            Route.of(
                "POST",
                "/v1/tokens/{id}/resume",
                bindAdmin(CatalogEndpoints::resumeTokens),
                "change_id"),
            Route.of(
                "POST",
                TENANT + "/resume-tokens",
                bindAdmin(CatalogEndpoints::resumeTokens),
                "change_id"),
            Route.of(
                "POST",
                "/v1/resume-tokens",
                bindAdmin(CatalogEndpoints::resumeTokens),
                "change_id"),
            Route.of(
                "GET",
                TENANT + "/streams",
                bindAdmin(CatalogEndpoints::listStreams, CATALOG_BYTES)),
            Route.of("GET", MODULE, bindAdmin(CatalogEndpoints::getModule, OBJECT_BYTES)),
            Route.of(
                    "PUT",
                    MODULE,
                    bindAdmin(CatalogEndpoints::deployModule),
                    "reset_state",
                    "percent",
                    "slices",
                    "warm_up",
                    "change_id")
                .withInputs(BODY)
                .allowRepeatIf(
                    exchange -> !"true".equals(exchange.findQueryParameter("reset_state"))),
            Route.of(
                    "POST",
                    MODULE + "/rollback",
                    bindAdmin(CatalogEndpoints::rollBackModule),
                    "version",
                    "change_id")
                .allowRepeatIf(hasParameter("version")),
            Route.of(
                    "POST",
                    MODULE + "/promote",
                    bindAdmin(CatalogEndpoints::promoteRollout),
                    "percent",
                    "change_id")
                .allowRepeat(),
            Route.of(
                    "POST",
                    MODULE + "/abort",
                    bindAdmin(CatalogEndpoints::abortRollout),
                    "change_id")
                .allowRepeat(),
            Route.of(
                "GET",
                MODULE + "/stats",
                bindAdmin(CatalogEndpoints::getModuleStats, OBJECT_BYTES)),
            Route.of(
                "GET",
                MODULE + "/config",
                bindAdmin(CatalogEndpoints::getModuleConfig, CATALOG_BYTES)),
            Route.of("PUT", MODULE + "/config", bindAdmin(CatalogEndpoints::setModuleConfig))
                .withInputs(BODY)
                .allowRepeat(),
            Route.of("DELETE", MODULE, bindAdmin(CatalogEndpoints::removeModule), "change_id"),
            Route.of(
                "DELETE",
                STREAM,
                bindAdmin(CatalogEndpoints::removeStream),
                "discard_forwarded",
                "change_id"),
            Route.of(
                "GET", STREAM + "/slices", bindAdmin(CatalogEndpoints::listSlices, PAGE_BYTES)),
            Route.of(
                "GET",
                MODULE + "/versions",
                bindAdmin(CatalogEndpoints::listVersions, CATALOG_BYTES)),
            Route.of("GET", TENANT + "/usage", bindAdmin(CatalogEndpoints::getUsage, PAGE_BYTES)),
            Route.of(
                "GET",
                "/v1/usage",
                bindAdmin((_, admin) -> CatalogEndpoints.getAllUsage(admin), PAGE_BYTES)),
            Route.of(
                "GET", TENANT + "/tokens", bindAdmin(CatalogEndpoints::listTokens, CATALOG_BYTES)),
            Route.of("GET", "/v1/tokens", bindAdmin(CatalogEndpoints::listTokens, CATALOG_BYTES)),
            Route.of(
                "POST",
                "/v1/tokens",
                bindAdmin(CatalogEndpoints::createToken),
                "role",
                "expires_in_seconds",
                "change_id"),
            Route.of("GET", "/v1/quotas", bindAdmin(QuotaEndpoints::getDefaultQuotas)),
            Route.of("PATCH", "/v1/quotas", bindAdmin(QuotaEndpoints::changeDefaultQuotas))
                .withInputs(BODY)
                .allowRepeat(),
            Route.of("POST", MODULE + "/migrate", bindAdmin(InstanceEndpoints::migrateInstances))
                .allowRepeat(),
            Route.of("POST", MODULE + "/evict", bindAdmin(InstanceEndpoints::evictInstances))
                .allowRepeat(),
            Route.of("POST", INSTANCE + "/evict", bindAdmin(InstanceEndpoints::evictInstance))
                .allowRepeat(),
            Route.of(
                    "POST",
                    MODULE + "/rebuild",
                    bindAdmin(InstanceEndpoints::rebuildInstances),
                    "dry_run",
                    "config")
                .allowRepeat(),
            Route.of(
                    "POST",
                    INSTANCE + "/rebuild",
                    bindAdmin(InstanceEndpoints::rebuildInstance),
                    "dry_run",
                    "config")
                .allowRepeat(),
            Route.of(
                "GET",
                INSTANCE + "/replay",
                bindClient(
                    (exchange, client) ->
                        responses.respondInChunks(
                            exchange,
                            REPLAY_BYTES,
                            () ->
                                InstanceEndpoints.replayInstance(
                                    exchange, client.getAdmin(exchange))))),
            Route.of(
                    "POST",
                    DEAD_LETTER + "/resubmit",
                    bindAdmin(DiagnosticEndpoints::resubmitDeadLetter))
                .allowRepeat(),
            Route.of("DELETE", DEAD_LETTER, bindAdmin(DiagnosticEndpoints::discardDeadLetter))
                .allowRepeat(),
            Route.of(
                    "POST",
                    STREAM + "/dead-letters/resubmit-all",
                    bindOnce(DiagnosticEndpoints::resubmitAllDeadLetters))
                .withInputs(IDEMPOTENCY_KEY),
            Route.of(
                    "POST",
                    STREAM + "/dead-letters/discard-all",
                    bindOnce(DiagnosticEndpoints::discardAllDeadLetters))
                .withInputs(IDEMPOTENCY_KEY),
            Route.of("GET", "/v1/nodes", bindClient(NodeEndpoints::listNodes)),
            Route.of("PUT", NODE, bindClient(NodeEndpoints::addNode))
                .withInputs(BODY)
                .allowRepeat(),
            Route.of("DELETE", NODE, bindClient(NodeEndpoints::removeNode)).allowRepeat(),
            Route.of("PUT", NODE + "/drain", bindClient(NodeEndpoints::drainNode)).allowRepeat(),
            Route.of("DELETE", NODE + "/drain", bindClient(NodeEndpoints::cancelDrain))
                .allowRepeat(),
            Route.of("PUT", NODE + "/address", bindAdmin(NodeEndpoints::setAddress))
                .withInputs(BODY)
                .allowRepeat(),
            Route.of("GET", "/healthz", this::checkHealth),
            Route.of("GET", "/readyz", this::checkReadiness),
            Route.of("GET", "/metrics", this::getMetrics),
            Route.of(
                "GET",
                "/metrics/usage",
                bindAdmin(
                    (_, admin) -> createMetricsResponse(UsageMetrics.fetchSample(admin)),
                    PAGE_BYTES)),
            Route.of("GET", "/openapi.yaml", Api::getSpecification),
            Route.of("GET", "/", exchange -> getConsoleFile(exchange, "index.html")),
            Route.of(
                "GET",
                "/console/{file}",
                exchange -> getConsoleFile(exchange, exchange.getPathParameter("file"))));
  }

  List<Route> getRoutes() {
    return routes;
  }

  void handle(Exchange exchange) throws IOException {
    handle(exchange, routes);
  }

  static void handle(Exchange exchange, List<Route> routes) throws IOException {
    try {
      dispatch(exchange, routes);
    } catch (RuntimeException e) {
      // No handler has run, so the request had no effect.
      reportFailure(exchange, toPawlException(e), /* isRepeatable= */ true);
    }
  }

  private static Predicate<Exchange> hasParameter(String name) {
    return exchange -> exchange.findQueryParameter(name) != null;
  }

  private static void dispatch(Exchange exchange, List<Route> routes) throws IOException {
    List<String> path = exchange.parsePath();
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> parameters = route.matchPath(path);
      if (parameters == null) {
        continue;
      }
      if (route.method().equals(exchange.isHead() ? "GET" : exchange.getMethod())) {
        exchange.setPathParameters(parameters);
        runRoute(route, exchange);
        return;
      }
      allowedMethods.add(route.method().equals("GET") ? "GET, HEAD" : route.method());
    }
    if (allowedMethods.isEmpty()) {
      throw new PawlException(ErrorCode.NOT_FOUND, "unknown path; /openapi.yaml lists the paths");
    }
    String allowed = String.join(", ", allowedMethods);
    FullHttpResponse response =
        Problems.createResponse(
            Problems.describeProblem(
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                "METHOD_NOT_ALLOWED",
                "the path supports " + allowed));
    response.headers().set(HttpHeaderNames.ALLOW, allowed);
    exchange.respond(response);
  }

  private static void runRoute(Route route, Exchange exchange) throws IOException {
    route.requireKnownInputs(exchange);
    String precondition = route.findPrecondition(exchange);
    if (precondition == null) {
      try {
        route.handler().handle(exchange);
      } catch (RuntimeException e) {
        PawlException error = toPawlException(e);
        if (error.getCode() == ErrorCode.INTERNAL && !route.isRead()) {
          error = error.toUnknownOutcome("the request may have taken effect");
        }
        boolean hasIdentity =
            exchange.hasHeader(SendEndpoint.IDEMPOTENCY_KEY_HEADER)
                || hasParameter("change_id").test(exchange);
        reportFailure(exchange, error, hasIdentity || route.isRepeatable().test(exchange));
      }
      return;
    }
    exchange.respond(
        Problems.createResponse(
            Problems.describeProblem(
                HttpResponseStatus.PRECONDITION_FAILED,
                "PRECONDITION_FAILED",
                "the header %s is not supported; a put of an instance takes the query parameter if_etag, and a reset or delete if_generation"
                    .formatted(precondition))));
  }

  private static PawlException toPawlException(RuntimeException error) {
    if (error instanceof PawlException expected) {
      return expected;
    }
    LOG.error("An HTTP request failed unexpectedly", error);
    return new PawlException(ErrorCode.INTERNAL, "the node's log has the cause");
  }

  private static void reportFailure(Exchange exchange, PawlException error, boolean isRepeatable)
      throws IOException {
    ObjectNode problem = Problems.describeFailure(error.toFailure(), isRepeatable);
    if (exchange.isStreaming()) {
      exchange.writeEvents("event: problem\ndata: " + problem + "\n\n");
    } else {
      exchange.respond(Problems.createResponse(problem));
    }
  }

  private Route.Handler bindClient(ClientHandler handler) {
    return exchange ->
        handler.handle(exchange, new TokenClient(gateway, node, authenticate(exchange)));
  }

  /** No partition sees a send that this node refuses, so the node has their timers held. */
  private Route.Handler bindSend(ClientHandler handler) {
    return exchange -> {
      Authentication authentication = checkToken(exchange);
      TokenClient client = new TokenClient(gateway, node, authentication);
      try {
        exchange.admit(authentication.principal());
        handler.handle(exchange, client);
      } catch (PawlException e) {
        if (e.getCode().isTemporary()) {
          client.reportRefusal(exchange);
        }
        throw e;
      }
    };
  }

  private Route.Handler bindAdmin(AdminHandler handler) {
    return bindAdmin(handler, 0);
  }

  /** {@code reservedBytes} is the memory that the largest response needs while it is built. */
  private Route.Handler bindAdmin(AdminHandler handler, long reservedBytes) {
    return bindClient(
        (exchange, client) ->
            responses.respond(
                exchange,
                reservedBytes,
                () -> handler.handle(exchange, client.getAdmin(exchange))));
  }

  /** A catalog leader of an earlier release would let a delayed change act on a newer version. */
  private FullHttpResponse createChangeId(Exchange exchange, Admin admin) throws IOException {
    if (!isEnabled(ClusterFeature.TARGET_CHECKS)) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          "a change_id needs cluster version %d; upgrade every node, and check max-cluster-version"
              .formatted(ClusterFeature.TARGET_CHECKS.getVersion()));
    }
    return CatalogEndpoints.createChangeId(exchange, admin);
  }

  private boolean isEnabled(ClusterFeature feature) {
    Definitions definitions = node.findDefinitions();
    return definitions != null && definitions.isEnabled(feature);
  }

  /** Binds a change to a stream that an {@code Idempotency-Key} keeps from running twice. */
  private Route.Handler bindOnce(AdminHandler handler) {
    return bindAdmin(
        (exchange, admin) -> {
          if (!exchange.hasHeader(SendEndpoint.IDEMPOTENCY_KEY_HEADER)) {
            return handler.handle(exchange, admin);
          }
          FullHttpResponse response =
              admin.applyOnce(
                  exchange.getPathParameter("tenant"),
                  exchange.getPathParameter("stream"),
                  exchange.computeDigest(),
                  isEnabled(ClusterFeature.RECORDED_COMPLETIONS),
                  () -> {
                    try {
                      return handler.handle(exchange, admin);
                    } catch (IOException e) {
                      throw new UncheckedIOException(e);
                    }
                  },
                  _ -> !exchange.hasFailedSteps());
          return response == null ? Responses.createEmpty() : response;
        });
  }

  /** Checks the request's token, and admits the request within its tenant's share. */
  private Authentication authenticate(Exchange exchange) throws IOException {
    Authentication authentication = checkToken(exchange);
    exchange.admit(authentication.principal());
    return authentication;
  }

  private Authentication checkToken(Exchange exchange) {
    Authentication authentication = PawlClient.await(node.authenticate(getBearerToken(exchange)));
    exchange.setTokenCheck(() -> node.isValid(authentication));
    return authentication;
  }

  static String getBearerToken(Exchange exchange) {
    String header = exchange.findHeader("Authorization");
    if (header == null
        || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new PawlException(
          ErrorCode.UNAUTHENTICATED, "the request needs the header 'Authorization: Bearer TOKEN'");
    }
    return header.substring(BEARER_PREFIX.length()).strip();
  }

  private void checkHealth(Exchange exchange) throws IOException {
    sampler.getStatuses();
    exchange.respond(Responses.createJson(Responses.createObject().put("status", "alive")));
  }

  private void checkReadiness(Exchange exchange) throws IOException {
    if (node.isStopping()) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "the node is stopping");
    }
    if (node.findDefinitions() == null) {
      throw new PawlException(ErrorCode.NOT_INITIALIZED, "the node has no catalog yet");
    }
    String certificateProblem = metrics.findCertificateProblem();
    if (certificateProblem != null) {
      throw new PawlException(ErrorCode.UNAVAILABLE, certificateProblem);
    }
    if (metrics.isVolumeFull()) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "the node's volume is full");
    }
    if (!node.isCatalogCurrent()) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "the node has not caught up with the catalog");
    }
    long unreadyCount =
        sampler.getStatuses().stream()
            .filter(
                status ->
                    status.isRecovering()
                        || !status.isWarm()
                        || status.isRestoringHistory()
                        || status.awaitsPromotion()
                        || status.isSuspended()
                        || status.isDiskStalled()
                        || status.leaderId() == 0)
            .count();
    if (unreadyCount > 0) {
      throw new PawlException(
          ErrorCode.UNAVAILABLE,
          unreadyCount
              + " replicas are recovering, are warming up, are copying history, are demoted, cannot commit or have no leader");
    }
    exchange.respond(Responses.createJson(Responses.createObject().put("status", "ready")));
  }

  private void getMetrics(Exchange exchange) throws IOException {
    authenticate(exchange).principal().require(Principal.Role.READ, Principal.ALL_TENANTS);
    exchange.respond(createMetricsResponse(metrics.formatSample()));
  }

  private static FullHttpResponse createMetricsResponse(String sample) {
    return Responses.createText(
        HttpResponseStatus.OK, "text/plain; version=0.0.4; charset=utf-8", sample);
  }

  private void getCaller(Exchange exchange) throws IOException {
    Principal principal = authenticate(exchange).principal();
    var caller = Responses.createObject();
    var otherHosts = caller.putArray("other_hosts");
    node.listOtherHosts().stream().limit(MAX_OTHER_HOST_COUNT).forEach(otherHosts::add);
    exchange.respond(
        Responses.createJson(
            caller
                .put("role", principal.role().name().toLowerCase(Locale.ROOT))
                .put("is_cluster_wide", principal.canReach(Principal.ALL_TENANTS))
                .put("node_id", node.getId())));
  }

  private static void getConsoleFile(Exchange exchange, String name) throws IOException {
    ConsoleFile file = ConsoleFile.read(name);
    FullHttpResponse response =
        Responses.createText(HttpResponseStatus.OK, file.contentType(), file.text());
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, ConsoleFile.CONTENT_SECURITY_POLICY);
    exchange.respond(response);
  }

  private static void getSpecification(Exchange exchange) throws IOException {
    try (InputStream input = requireNonNull(Api.class.getResourceAsStream("openapi.yaml"))) {
      exchange.respond(
          Responses.createText(
              HttpResponseStatus.OK, "application/yaml", new String(input.readAllBytes(), UTF_8)));
    }
  }
}
